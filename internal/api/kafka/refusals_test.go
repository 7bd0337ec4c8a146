package kafka

// What Apache Kafka refuses to destroy, Tarn refuses too.

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/expire"
)

// deleteRecordsIn lets the server carry out DeleteRecords. It returns a way to read the start of a topic's first partition.
func (f *fixture) deleteRecordsIn(store objstore.Store) (startOf func(*topic.Topic) int64) {
	pages := index.NewReader(store, 1<<20)
	f.cfg.Deleter = expire.NewQueue(expire.Deleter{Catalog: f.catalog, Cluster: f.member, Topics: f.cfg.Topics, Index: pages})
	return func(t *topic.Topic) int64 {
		roots, _, err := index.ReadRoots(f.Context(), f.catalog, catalog.Latest, t.ID)
		return int64(must(pages.Starts(f.Context(), must(roots, err)[0])).At(0))
	}
}

func deleteRecordsOf(name string, before int64) *kmsg.DeleteRecordsRequest {
	return &kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{
		{Topic: name, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: before}}},
	}}
}

func TestDeleteRecordsSparesATopicThatIsOnlyCompacted(t *testing.T) {
	refused := fmt.Sprint(kerr.PolicyViolation.Code, 0)
	for policy, want := range map[string]string{"compact": refused, "compact,delete": "0 2", "delete": "0 2", "": "0 2"} {
		f := newFixture(t)
		startOf := f.deleteRecordsIn(objstore.NewMemory())
		c := f.dial()
		ask[kmsg.Response](c, f.produce(batchOf("a", "b", "c")))
		expect(t, "setting the policy", f.others.Configure(t.Context(), f.topic.ID, func(config topic.Config) error {
			config[topic.CleanupPolicy] = policy
			return nil
		}), nil)

		got := ask[*kmsg.DeleteRecordsResponse](c, deleteRecordsOf("t", 2)).Topics[0].Partitions[0]
		expect(t, "code and start under "+policy, fmt.Sprint(got.ErrorCode, startOf(f.topic)), want)
	}
}

func TestDeleteTopicsRefusesWhatIsAmbiguous(t *testing.T) {
	f := newFixture(t)
	c := f.dial()
	byName, byID := kmsg.DeleteTopicsRequestTopic{Topic: new("t")}, kmsg.DeleteTopicsRequestTopic{TopicID: f.topic.ID}
	for what, asked := range map[string][]kmsg.DeleteTopicsRequestTopic{
		"a name with another topic's id": {{Topic: new("t"), TopicID: topic.ID{1}}},
		"neither a name nor an id":       {{}},
		"a name twice":                   {byName, byName},
		"an id twice":                    {byID, byID},
	} {
		answers := ask[*kmsg.DeleteTopicsResponse](c, &kmsg.DeleteTopicsRequest{Version: 6, Topics: asked}).Topics
		expect(t, what, fmt.Sprint(len(answers), answers[0].ErrorCode), fmt.Sprint(1, kerr.InvalidRequest.Code))
	}
	expect(t, "topics left", len(f.cfg.Topics.Current().All()), 1)
}

package sim

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// storeSwitch returns one that cuts every node off from the store, with the replies that are still to come.
func (l *ledger) storeSwitch() (cut *atomic.Bool) {
	cut = new(atomic.Bool)
	for _, n := range l.nodes {
		n.process().store.SetHook(func(_ context.Context, _ objstore.Call, do func() error) error {
			if cut.Load() {
				return objstore.ErrInjected
			}
			err := do()
			if cut.Load() {
				return objstore.ErrInjected
			}
			return err
		})
	}
	return cut
}

// A question has an answer that a restored cluster can outdate.
type question struct {
	name       string
	isAnswered func() bool
}

// questions puts group g at offset 1, and returns what can be asked about it, the ledger and the cluster.
func (l *ledger) questions() []question {
	l.write("a=1")
	client := l.newClient()
	defer client.Close()
	var at kadm.Offsets
	at.AddOffset(ledgerTopic, 0, 1, -1)
	must(0, kadm.NewClient(client).CommitAllOffsets(l.t.Context(), "g", at))
	id := must(kadm.NewClient(client).ListTopics(l.t.Context()))[ledgerTopic].ID

	unknown := kmsg.NewPtrMetadataRequest()
	unknown.Topics = []kmsg.MetadataRequestTopic{{Topic: new("later")}}
	fetch := func(offset int64) kmsg.Request {
		request := kmsg.NewPtrFetchRequest()
		request.Topics = []kmsg.FetchRequestTopic{{Topic: ledgerTopic, TopicID: id, Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: offset, CurrentLeaderEpoch: -1}}}}
		return request
	}
	seek := func(timestamp int64) kmsg.Request {
		request := kmsg.NewPtrListOffsetsRequest()
		request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: ledgerTopic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: timestamp, CurrentLeaderEpoch: -1}}}}
		return request
	}
	offsets := kmsg.NewPtrOffsetFetchRequest()
	offsets.Groups = []kmsg.OffsetFetchRequestGroup{{Group: "g", MemberEpoch: -1}}
	reset := kmsg.NewPtrOffsetCommitRequest()
	reset.Group = "g"
	reset.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: ledgerTopic, TopicID: id, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 1, LeaderEpoch: -1}}}}

	overKafka := func(request kmsg.Request) func() bool {
		return func() bool {
			client := l.newClient(kgo.RequestRetries(0))
			defer client.Close()
			_, err := client.SeedBrokers()[0].Request(l.t.Context(), request)
			return err == nil
		}
	}
	overHTTP := func(path string) func() bool {
		return func() bool { return l.dialRegistry(l.t, 0).send("GET", path, "")() != http.StatusServiceUnavailable }
	}
	return []question{
		{"all topics", overKafka(kmsg.NewPtrMetadataRequest())},
		{"an unknown topic", overKafka(unknown)},
		{"a fetch at the end", overKafka(fetch(1))},
		{"a fetch beyond the end", overKafka(fetch(2))},
		{"the end", overKafka(seek(-1))},
		{"the start", overKafka(seek(-2))},
		{"a group's offsets", overKafka(offsets)},
		{"the subjects", overHTTP("/subjects")},
		{"a schema", overHTTP("/schemas/ids/1")},
		{"the tables", overHTTP("/v1/namespaces/tables/tables")},
		{"a reset to where the group is", overKafka(reset)},
	}
}

func (l *ledger) wantAnswers(when string, want bool, questions []question) {
	l.t.Helper()
	for _, q := range questions {
		if got := q.isAnswered(); got != want {
			l.t.Errorf("%s, %s: answered is %v", when, q.name, got)
		}
	}
}

// The site is cut off at the last moment, so its lease is as new as can be.
func TestAnOldSiteAnswersNothingOnceARestoreIsAccepted(t *testing.T) {
	withLedger(t, time.Minute, nil, func(l *ledger) {
		cut := l.storeSwitch()
		questions := l.questions()
		time.Sleep(2 * time.Minute)
		l.wantAnswers("before the restore", true, questions)

		cut.Store(true)
		restored := catalog.NewMemory()
		must(0, l.restoreInto(restored))
		l.wantAnswers("after the restore", false, questions)
		l.end()
		l.catalog = restored // for the final check
	})
}

func TestABrokerWithClientsAnswersThroughAShortOutageOfTheStoreAndAfterALongOne(t *testing.T) {
	withLedger(t, time.Minute, nil, func(l *ledger) {
		cut := l.storeSwitch()
		questions := l.questions()
		reads := questions[:len(questions)-1]
		askFor := func(when string, d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Second) {
				l.wantAnswers(when, true, reads[:1])
			}
		}
		askFor("while all is well", 2*time.Minute)
		cut.Store(true)
		askFor("early in an outage", 45*time.Second)
		time.Sleep(time.Minute)
		l.wantAnswers("late in an outage", false, questions)
		cut.Store(false)
		l.wantAnswers("after an outage", true, questions)
	})
}

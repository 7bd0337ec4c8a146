package sim

import (
	"context"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestAnOldSiteThatCannotReachTheBucketTellsNoEndAfterARestore(t *testing.T) {
	withLedger(t, time.Minute, nil, func(l *ledger) {
		l.write("a=1")
		client := l.newClient()
		defer client.Close()
		admin := kadm.NewClient(client)
		must(0, must(admin.ListEndOffsets(l.t.Context(), ledgerTopic)).Error())
		for _, n := range l.nodes {
			n.process().store.SetHook(func(context.Context, objstore.Call, func() error) error { return objstore.ErrInjected })
		}
		time.Sleep(time.Minute) // for the uploads that are under way
		restored := catalog.NewMemory()
		must(0, l.restoreInto(restored))

		if ends, err := admin.ListEndOffsets(l.t.Context(), ledgerTopic); err == nil && ends.Error() == nil {
			l.t.Errorf("the restored cluster takes events, and an old broker says that they end at %d", ends[ledgerTopic][0].Offset)
		}
		fetch := kmsg.NewPtrFetchRequest()
		id := must(admin.ListTopics(l.t.Context()))[ledgerTopic].ID
		fetch.Topics = []kmsg.FetchRequestTopic{{Topic: ledgerTopic, TopicID: id, Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: 2, CurrentLeaderEpoch: -1}}}}
		reply := must(fetch.RequestWith(l.t.Context(), client.SeedBrokers()[0]))
		if err := kerr.ErrorForCode(reply.Topics[0].Partitions[0].ErrorCode); !kerr.IsRetriable(err) {
			l.t.Errorf("a consumer that has read on in the restored cluster gets %v", err)
		}
		l.end()
		l.catalog = restored // for the final check
	})
}

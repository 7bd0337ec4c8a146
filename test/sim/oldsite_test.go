package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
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

// withOldSite calls ask once a restore has been accepted, of which the nodes cannot hear. Group g is at offset 1.
func withOldSite(t *testing.T, ask func(l *ledger, client *kgo.Client, at kadm.Offsets)) {
	withLedger(t, time.Minute, nil, func(l *ledger) {
		l.write("a=1")
		client := l.newClient()
		defer client.Close()
		var at kadm.Offsets
		at.AddOffset(ledgerTopic, 0, 1, -1)
		must(0, kadm.NewClient(client).CommitAllOffsets(l.t.Context(), "g", at))
		time.Sleep(time.Minute) // for the transcript
		for _, n := range l.nodes {
			n.process().store.SetHook(func(context.Context, objstore.Call, func() error) error { return objstore.ErrInjected })
		}
		time.Sleep(time.Minute) // for the uploads that are under way
		restored := catalog.NewMemory()
		must(0, l.restoreInto(restored))

		ask(l, client, at)
		l.end()
		l.catalog = restored // for the final check
	})
}

func TestAnOldSiteConfirmsNoResetAndTellsNoOffset(t *testing.T) {
	withOldSite(t, func(l *ledger, client *kgo.Client, at kadm.Offsets) {
		ctx, admin := l.t.Context(), kadm.NewClient(client)
		if admin.CommitAllOffsets(ctx, "g", at) == nil {
			l.t.Error("a reset is confirmed")
		}
		if offsets, err := admin.FetchOffsets(ctx, "g"); err == nil && offsets.Error() == nil {
			l.t.Errorf("the group is said to be at %v", offsets)
		}
		if starts, err := admin.ListStartOffsets(ctx, ledgerTopic); err == nil && starts.Error() == nil {
			l.t.Errorf("the log is said to start at %v", starts)
		}
	})
}

func TestAnOldSiteCallsNoTopicUnknown(t *testing.T) {
	withOldSite(t, func(l *ledger, client *kgo.Client, _ kadm.Offsets) {
		request := kmsg.NewPtrMetadataRequest()
		request.Topics = []kmsg.MetadataRequestTopic{{Topic: new("later")}, {Topic: new(ledgerTopic)}}
		topics := must(request.RequestWith(l.t.Context(), client.SeedBrokers()[0])).Topics
		if err := kerr.ErrorForCode(topics[0].ErrorCode); !errors.Is(err, kerr.LeaderNotAvailable) {
			l.t.Errorf("a topic that the restored cluster may have gets %v", err)
		}
		if err := kerr.ErrorForCode(topics[1].ErrorCode); err != nil {
			l.t.Errorf("this may be a mere outage, and a known topic gets %v", err)
		}
	})
}

func TestAnOldSiteGivesNoListOfAllTopics(t *testing.T) {
	withOldSite(t, func(l *ledger, client *kgo.Client, _ kadm.Offsets) {
		var verdict error
		if topics, err := kadm.NewClient(client).ListTopics(l.t.Context()); err == nil && topics.Error() == nil {
			verdict = errors.New("the list of all topics lacks those that the restored cluster may have made")
		}
		knownbug.Shows(l.t, verdict)
	})
}

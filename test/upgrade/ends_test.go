package upgrade

import (
	"errors"
	"net"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/harness"
)

// A fenced broker serves until its watch tells it of the upgrade. To hold it in that moment, its
// catalog gets the lanes' keys from a twin cluster that was really upgraded, and nothing else.
func TestAnEarlierReleasesBrokerThatHasNotHeardOfTheUpgradeGivesNoEnd(t *testing.T) {
	t.Parallel()
	for _, release := range runnable {
		t.Run(release, func(t *testing.T) {
			start := func(t *testing.T) *harness.Cluster {
				c := harness.Start(t, harness.Options{Release: release, Brokers: 1, StoreProfile: "none"})
				c.CreateTopic("unwritten", lane.Slots)
				harness.Must(t, c.Feed("forgotten", lane.Slots).Send(100))
				c.Restart("broker-0")
				harness.Must(t, c.Feed("remembered", 1).Send(7))
				return c
			}
			var upgraded []catalog.Op
			t.Run("twin", func(t *testing.T) {
				twin := start(t)
				twin.Run("upgrade")
				cat := must(twin.Info().DialCatalog())
				defer cat.Close()
				for _, item := range must(cat.Read(t.Context(), catalog.Latest, catalog.Prefix(lane.EntryPrefix))).Ranges[0] {
					upgraded = append(upgraded, catalog.Put(item.Key, item.Value))
				}
			})

			c := start(t)
			cat := must(c.Info().DialCatalog())
			defer cat.Close()
			for _, item := range must(cat.Read(t.Context(), catalog.Latest, catalog.Prefix(lane.EntryPrefix))).Ranges[0] {
				upgraded = append(upgraded, catalog.Delete(catalog.Key(item.Key)))
			}
			must(cat.Commit(t.Context(), catalog.Txn{Then: upgraded}))

			conn := must(wire.Dial(t.Context(), new(net.Dialer).DialContext, c.Node("broker-0").Address, "test", harness.Patience))
			for _, topic := range []string{"unwritten", "forgotten", "remembered"} {
				wantSentElsewhere(t, conn, topic)
			}
			harness.Must(t, conn.Close())
		})
	}
}

// wantSentElsewhere asks for the end of a topic's first partition, and for an offset that newer brokers may have given out.
func wantSentElsewhere(t *testing.T, conn *wire.Conn, topic string) {
	t.Helper()
	list := kmsg.NewPtrListOffsetsRequest()
	list.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: -1}}}}
	listed := must(conn.Ask(t.Context(), list, harness.Patience)).(*kmsg.ListOffsetsResponse).Topics[0].Partitions[0]
	if err := kerr.ErrorForCode(listed.ErrorCode); !errors.Is(err, kerr.NotLeaderForPartition) {
		t.Errorf("%s is said to end at %d (%v)", topic, listed.Offset, err)
	}

	fetch := kmsg.NewPtrFetchRequest()
	fetch.Topics = []kmsg.FetchRequestTopic{{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: 200, PartitionMaxBytes: 1 << 20}}}}
	fetched := must(conn.Ask(t.Context(), fetch, harness.Patience)).(*kmsg.FetchResponse).Topics[0].Partitions[0]
	if err := kerr.ErrorForCode(fetched.ErrorCode); !errors.Is(err, kerr.NotLeaderForPartition) {
		t.Errorf("a consumer of %s that is ahead of the broker got %v", topic, err)
	}
}

package upkeep

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/time/rate"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

var compactedOften = []string{"cleanup.policy=compact", "min.cleanable.dirty.ratio=0.01", "max.compaction.lag.ms=1000"}

// everySetting has topics with all the settings that change what is stored or served.
var everySetting = map[string][]string{
	"brokers-codec": nil,
	"uncompressed":  {"compression.type=uncompressed", "table.columns=none"},
	"gzip":          {"compression.type=gzip", "table.columns=schema"},
	"snappy":        {"compression.type=snappy", "table.bloom.columns=parcel"},
	"zstd":          {"compression.type=zstd", "message.timestamp.type=LogAppendTime"},
	"expiring":      {"retention.ms=3000"},
	"bounded":       {"retention.bytes=1"}, // a higher limit spares small files
	"archived":      {"retention.ms=2000", "table.retention.ms=8000"},
	"compacted":     slices.Concat(compactedOften, []string{"compression.type=uncompressed"}),
	"tombstones":    slices.Concat(compactedOften, []string{"delete.retention.ms=0", "message.timestamp.type=LogAppendTime"}),
	"both-policies": {"cleanup.policy=compact,delete", "retention.ms=10000", "min.compaction.lag.ms=1000"},
}

// produceToAll sends events that compress well, and whose keys repeat, until stop is called.
func produceToAll(t *testing.T, c *harness.Cluster) (stop func()) {
	client, random := c.Client(), rand.New(rand.NewPCG(1, 2))
	ctx, cancel := context.WithCancel(t.Context())
	var sending sync.WaitGroup
	sending.Go(func() {
		for pace := rate.NewLimiter(4, 1); pace.Wait(ctx) == nil; {
			var records []*kgo.Record
			for name := range everySetting {
				for range 30 {
					r := &kgo.Record{Topic: name, Key: fmt.Append(nil, "driver-", random.IntN(100))}
					if random.IntN(10) > 0 {
						r.Value = fmt.Appendf(nil, `{"parcel":%d,"status":"out for delivery"}`, random.IntN(1000))
					}
					records = append(records, r)
				}
			}
			if err := client.ProduceSync(ctx, records...).FirstErr(); err != nil && ctx.Err() == nil {
				t.Errorf("producing: %v", err)
			}
		}
	})
	return func() {
		cancel()
		sending.Wait()
	}
}

func TestCheckPassesAHealthyClusterWhateverItsTopicsSettings(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 2, Compactors: 1, Grace: 5 * time.Second, Flags: brokerFlags("--fetch-codec", "lz4")})
	for name, settings := range everySetting {
		c.CreateTopic(name, 2, settings...)
	}
	stop := produceToAll(t, c)
	defer stop()

	// Checks follow each other closely, so the first to see a compaction comes just after it.
	const compactions = 4
	var dropped int64
	for range compactions {
		harness.Eventually(t, func() error {
			report, err := c.Check()
			harness.Must(t, err)
			before := dropped
			if dropped = report.Holes.Of(hole.Compacted); dropped <= before {
				return fmt.Errorf("compaction has stopped at %d events", dropped)
			}
			return nil
		})
	}

	admin := kadm.NewClient(c.Client())
	harness.Eventually(t, func() error {
		starts, listErr := admin.ListStartOffsets(withTimeout(t), "bounded")
		_, err := c.Check()
		harness.Must(t, err)
		if start, _ := starts.Lookup("bounded", 0); start.Offset <= 0 {
			return errors.Join(errors.New("retention.bytes has expired nothing"), listErr)
		}
		return nil
	})

	// A check must not pass by leaving out what it cannot compare.
	stop()
	for _, name := range []string{"expiring", "bounded", "archived", "both-policies"} {
		_, err := admin.DeleteTopic(withTimeout(t), name)
		harness.Must(t, err)
	}
	c.Kill("compactor-0")
	harness.Eventually(t, func() error {
		report, err := c.Check()
		harness.Must(t, err)
		if report.EventsServed == 0 || report.EventsServed != report.EventsStored {
			return fmt.Errorf("not every event was compared:\n%s", report.Summary())
		}
		return nil
	})
}

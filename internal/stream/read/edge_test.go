package read_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/test/tier"
)

// The tail cache evicts its oldest blocks as fast as they are written, and those are what such a consumer reads next.
func TestAConsumerJustBeyondTheTailCacheCatchesUp(t *testing.T) {
	tier.Slow(t)
	const bytesPerSecond = 3 << 20
	for _, cached := range []time.Duration{3 * time.Second, 7 * time.Second} {
		t.Run(fmt.Sprint(cached, " are cached"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBacklog(t, int(cached.Seconds())*bytesPerSecond)
				var written atomic.Int64
				var done atomic.Bool
				var live sync.WaitGroup
				defer live.Wait()
				defer done.Store(true)
				live.Go(func() {
					for !done.Load() {
						b.write(1)
						written.Add(1)
					}
				})
				live.Go(func() {
					for id, wants := read.NewConsumerID(), b.wants(0, backlogPartitions, 0); !done.Load(); {
						b.fetchAs(id, wants, time.Second)
					}
				})
				time.Sleep(cached + 2*time.Second)

				id, wants := read.NewConsumerID(), b.wants(0, backlogPartitions, 0)
				for i := range wants {
					wants[i].MaxBytes = read.DefaultPartitionBytes
				}
				const onTime = record.Offset(500 * time.Millisecond / segmentGap)
				began := time.Now()
				for at := record.Offset(0); at < record.Offset(written.Load())-onTime; at = b.fetchAs(id, wants, time.Second) {
					if time.Since(began) > 2*time.Second {
						t.Fatalf("it is still %v behind", time.Duration(written.Load()-int64(at))*segmentGap)
					}
				}
			})
		})
	}
}

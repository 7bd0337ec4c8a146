package ingest_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/read"
)

func TestOnlyASlowConsumerWaitsForABacklogBesideNewEvents(t *testing.T) {
	for name, c := range map[string]struct {
		away, storeTakes, within time.Duration
		getsBacklog              bool
	}{
		"slow":                {12 * time.Second, 100 * time.Millisecond, time.Second, true},
		"slow, store is hung": {12 * time.Second, time.Hour, 3 * time.Second, false},
		"prompt":              {time.Second, time.Hour, 100 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := newRig(t).start(1, func(*settings) {})
				orders := a.create("orders", 2)
				a.fetchAt(t, orders, 0) // so that the lane is followed
				a.produce(event(orders, 1, 1, 0))
				time.Sleep(time.Minute)
				a.fetchAt(t, orders, 0)
				a.produce(event(orders, 0, 1, 0))
				a.fetchAt(t, orders, 0)
				a.store.SetHook(func(ctx context.Context, _ objstore.Call, do func() error) error {
					select {
					case <-time.After(c.storeTakes):
						return do()
					case <-ctx.Done():
						return ctx.Err()
					}
				})

				wants := []read.PartitionFetch{{Topic: orders, MaxBytes: 1 << 20}, {Topic: orders, Partition: 1, MaxBytes: 1 << 20}}
				began := time.Now()
				a.reader.Fetch(t.Context(), wants, read.Limits{MinBytes: 1, MaxBytes: 1 << 20, MaxWait: longWait, Away: c.away})
				took := time.Since(began)
				if wants[0].Next() != 1 || wants[1].Err != nil || (wants[1].Next() == 1) != c.getsBacklog || took > c.within {
					t.Errorf("after %v the consumer is at %d and %d (%v)", took, wants[0].Next(), wants[1].Next(), wants[1].Err)
				}
			})
		})
	}
}

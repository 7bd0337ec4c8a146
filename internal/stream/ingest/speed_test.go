package ingest_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// withLogBuckets only says that it has some.
type withLogBuckets struct{ objstore.Store }

func (withLogBuckets) Log() *objstore.LogStore { return new(objstore.LogStore) }

func TestOnlyABrokerWithLogBucketsFlushesEveryTwelveMilliseconds(t *testing.T) {
	for hasLogBuckets, want := range map[bool][2]int{true: {350, 500}, false: {90, 105}} {
		synctest.Test(t, func(t *testing.T) {
			b, store := startTimed(t, 8*ms, func(c *settings) {
				if hasLogBuckets {
					c.Store = withLogBuckets{c.Store}
				}
			})
			orders := b.create("orders", 1)
			mustSucceed := func(err error, _ time.Duration) {
				if err != nil {
					t.Error(err)
				}
			}
			b.trickle(orders, 200, 10*time.Second, mustSucceed)
			store.change(0)
			b.trickle(orders, 200, 5*time.Second, mustSucceed)
			if flushes, _ := store.change(0); flushes < want[0] || flushes > want[1] {
				t.Errorf("with log buckets %v: %d flushes in 5 s, want %v", hasLogBuckets, flushes, want)
			}
			time.Sleep(time.Second)
		})
	}
}

package live_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

const trip = 100 * time.Millisecond

func TestASmallTailTakesOneTripToWriteAndOneToReadWhatIsNotCached(t *testing.T) {
	for cached, trips := range map[bool]time.Duration{true: 1, false: 2} {
		synctest.Test(t, func(t *testing.T) {
			b := newBroker(t)
			config := live.Config{
				Catalog: b.Catalog, Store: b.store, Bucket: tabletest.Bucket, Cluster: b.Cluster, Topics: b.Topics,
				MemoryBytes: 64 << 20, Logger: b.Logger,
			}
			if cached {
				config.CachedBlock = func(ref segment.Ref) *segment.Block {
					stored, err := b.Store.Get(t.Context(), ref.Segment, objstore.Range{Offset: ref.Offset, Length: ref.Length})
					b.Must(err)
					block, err := segment.DecodeCopy(stored)
					b.Must(err)
					return block
				}
			}
			b.Loader = live.New(config)
			x := b.Create("x", 2)
			b.Produce(x)
			b.Produce(x)
			b.store.SetHook(func(_ context.Context, _ objstore.Call, do func() error) error {
				time.Sleep(trip)
				return do()
			})
			began := time.Now()
			b.expect(x, 2)
			if took := time.Since(began); took/trip != trips {
				t.Errorf("cached %t: it took %v", cached, took)
			}
		})
	}
}

func TestNoAnswerNamesAFileThatIsNotStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBroker(t)
		x := b.Create("x", 2)
		b.Produce(x)
		var refuses atomic.Bool
		refusal := errors.New("refused")
		b.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if call.Op == objstore.OpPut && strings.HasSuffix(call.Name, ".parquet") {
				time.Sleep(time.Second) // so the metadata is stored first
				if refuses.Load() {
					return refusal
				}
			}
			return do()
		})
		// More than may be folded nearby at once, so a load that kept its place would show.
		for events := 1; events < 10; events++ {
			refuses.Store(true)
			if _, err := b.Union(t.Context(), x.ID); !errors.Is(err, refusal) {
				t.Fatalf("got %v", err)
			}
			refuses.Store(false)
			if !b.expect(x, events).Linkable {
				t.Fatalf("load %d was not folded nearby", events)
			}
			b.Produce(x)
		}
	})
}

func TestAPartGoesToAnotherBrokerOnceItFallsBehindTheOthers(t *testing.T) {
	for name, c := range map[string]struct {
		first, others, want time.Duration
		repeats             int32
	}{
		"one is slow":  {first: time.Hour, others: 3 * trip, want: 8 * trip, repeats: 1},
		"all are slow": {first: 9 * trip, others: 8 * trip, want: 9 * trip},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBroker(t)
			var calls, repeats atomic.Int32
			var began time.Time
			for _, h := range b.addHelpers(8) {
				h.around = func(ctx context.Context, help func() ([]byte, error)) ([]byte, error) {
					if time.Since(began) > 0 {
						repeats.Add(1)
					}
					delay := c.others
					if calls.Add(1) == 1 {
						delay = c.first
					}
					select {
					case <-ctx.Done():
						return nil, ctx.Err()
					case <-time.After(delay):
						return help()
					}
				}
			}
			x := b.Create("x", 2)
			for range 8 {
				b.Produce(x)
			}
			began = time.Now()
			b.expect(x, 8)
			if took := time.Since(began); took != c.want || repeats.Load() != c.repeats {
				t.Errorf("%s: it took %v and asked for %d parts again", name, took, repeats.Load())
			}
		})
	}
}

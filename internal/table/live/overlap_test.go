package live_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// requestTime is what the Iceberg REST API gives a load.
const requestTime = 25 * time.Second

// loadWithin fails unless an answer comes in time, and has each partition whole with at least so many events.
func (b *broker) loadWithin(limit time.Duration, x *topic.Topic, events int) error {
	ctx, cancel := context.WithTimeout(b.t.Context(), limit)
	defer cancel()
	table, err := b.Union(ctx, x.ID)
	if err != nil {
		return err
	}
	metadata, err := iceberg.DecodeMetadata(table.Metadata)
	if err != nil {
		return err
	}
	return b.Query(table.Metadata, x, max(events, int(metadata.Current().Summary.Rows)/int(x.Partitions)))
}

func TestACallerDoesNotSpendItsTimeOnAnothersLoad(t *testing.T) {
	for name, firstWaits := range map[string]time.Duration{"which ends": requestTime, "which is given up": 6 * time.Second} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBroker(t)
				x := b.Create("x", 3)
				b.Produce(x)
				var gets atomic.Int32
				b.store.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
					if strings.HasPrefix(call.Name, segment.Folder) {
						select {
						case <-time.After(15 * time.Second):
							gets.Add(1)
						case <-ctx.Done():
							return ctx.Err()
						}
					}
					return do()
				})
				first := make(chan error, 1)
				go func() { first <- b.loadWithin(firstWaits, x, 1) }()
				time.Sleep(time.Second)
				b.Produce(x)
				b.Must(b.loadWithin(requestTime, x, 2))
				if err := <-first; (err == nil) != (firstWaits == requestTime) || gets.Load() != 2 {
					t.Errorf("the first caller got %v, and two segments were read %d times", err, gets.Load())
				}
			})
		})
	}
}

func TestLoadsThatOverlapAreExactWhileTheTableOvertakesThem(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, random := newBroker(t), rand.New(rand.NewPCG(seed, 0))
				for i, h := range b.addHelpers(2) {
					h.around = func(_ context.Context, help func() ([]byte, error)) ([]byte, error) {
						defer time.Sleep(time.Duration(5+4*i) * time.Second)
						return help()
					}
				}
				b.store.SetFaults(objstore.Faults{MinDelay: time.Second, MaxDelay: 5 * time.Second})
				x := b.Create("x", 45)
				var loads sync.WaitGroup
				for events := 1; events <= 25; events++ {
					b.Produce(x)
					loads.Go(func() {
						if err := b.loadWithin(time.Hour, x, events); err != nil {
							t.Error(err)
						}
					})
					time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
					if random.IntN(6) == 0 {
						b.Propose(x)
						b.Commit(x)
					}
				}
				loads.Wait()
				b.store.Wait()
			})
		})
	}
}

func TestPartsAreNotFoldedTwiceWhileEveryBrokerIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBroker(t)
		var folds atomic.Int32
		slowly := func(string) {
			folds.Add(1)
			time.Sleep(3 * time.Second)
		}
		for _, h := range b.addHelpers(2) {
			h.around = func(_ context.Context, help func() ([]byte, error)) ([]byte, error) {
				slowly("")
				return help()
			}
		}
		b.onSegmentGet(slowly)
		x := b.Create("x", 3)
		for events := 1; events <= 5; events++ {
			folds.Store(0)
			b.Produce(x)
			b.expect(x, events)
		}
		if folds.Load() != 1 {
			t.Errorf("the last part was folded %d times", folds.Load())
		}
	})
}

package ingest_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/read"
)

type send = func() (catalog.Result, error)

// twoBrokers runs a test with a one-partition topic and eager checkpoints.
func twoBrokers(t *testing.T, test func(t *testing.T, r *rig, a, b *broker, orders *topic.Topic)) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		eager := func(c *settings) { c.sequencing.CheckpointEntries = 2 }
		a := r.start(1, eager)
		orders := a.create("orders", 1)
		test(t, r, a, r.start(2, eager), orders)
	})
}

// onFirstAppend replaces the next commit that adds an entry, other than the band's first opener.
func (b *broker) onFirstAppend(instead func(send) (catalog.Result, error)) {
	var used atomic.Bool
	b.catalog.SetHook(func(_ context.Context, txn catalog.Txn, do send) (catalog.Result, error) {
		if txn.Writes(lane.Band(0).After(1)) && !used.Swap(true) {
			return instead(do)
		}
		return do()
	})
}

func expect(t testing.TB, got ingest.Batch, offset record.Offset, err error) {
	t.Helper()
	if got.Offset != offset || !errors.Is(got.Err, err) {
		t.Fatalf("got offset %d and %v, want %d and %v", got.Offset, got.Err, offset, err)
	}
}

func (b *broker) expectLog(t *testing.T, of *topic.Topic, want ...string) {
	t.Helper()
	if got := b.consume(t, of, []int{int(b.end(of, 0))}, roomy)[0]; !slices.Equal(got, want) {
		t.Fatalf("the log holds %q, want %q", got, want)
	}
}

func TestAStaleBrokerDoesNotRefuseAValidSequence(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		expect(t, a.produce(event(orders, 0, 1, 0)), 0, nil)
		expect(t, b.produce(event(orders, 0, 1, 1)), 1, nil)
		expect(t, a.produce(event(orders, 0, 1, 2)), 2, nil)
		expect(t, b.produce(event(orders, 0, 1, 2)), 2, nil)
		expect(t, b.produce(event(orders, 0, 1, 9)), -1, lane.ErrOutOfOrder)
	})
}

// Without a producer id, only the broker can keep these from being doubled.
func TestACommitWhoseReplyIsLostIsNotRepeated(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, _ *broker, orders *topic.Topic) {
		a.onFirstAppend(func(do send) (catalog.Result, error) {
			must(do())
			return catalog.Result{}, catalog.ErrUnknown
		})
		expect(t, a.produce(event(orders, 0, record.NoProducer, 0)), 0, nil)
		a.expectLog(t, orders, "-1/0")
	})
}

func TestACommitThatLandsLateChangesNothing(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, _ *broker, orders *topic.Topic) {
		var late send
		a.onFirstAppend(func(do send) (catalog.Result, error) {
			late = do
			return catalog.Result{}, catalog.ErrUnknown
		})
		var want []string
		for i := range int32(10) {
			expect(t, a.produce(event(orders, 0, record.NoProducer, i)), record.Offset(i), nil)
			want = append(want, value(record.NoProducer, i))
		}
		if must(late()).Parts[0].Applied {
			t.Error("the late commit was taken")
		}
		a.expectLog(t, orders, want...)
	})
}

// The entry leaves the catalog before its commit is confirmed.
func TestAnOutcomeThatStaysInDoubtIsATimeout(t *testing.T) {
	for name, want := range map[string]ingest.Batch{"the store has the entry": {}, "it is lost": {Offset: -1, Err: ingest.ErrUnknown}} {
		t.Run(name, func(t *testing.T) {
			twoBrokers(t, func(t *testing.T, r *rig, a, b *broker, orders *topic.Topic) {
				a.onFirstAppend(func(do send) (catalog.Result, error) {
					must(do())
					for i := range int32(10) { // until the entry has been trimmed
						b.produce(event(orders, 0, 5, i))
					}
					if want.Err != nil {
						time.Sleep(time.Second)
						r.loseTrimmedEntries(orders)
						b.stop() // it remembers the entry
					}
					return catalog.Result{}, catalog.ErrUnknown
				})
				expect(t, a.produce(event(orders, 0, record.NoProducer, 0)), want.Offset, want.Err)
				if end := a.end(orders, 0); end != 11 {
					t.Errorf("the log ends at %d", end)
				}
			})
		})
	}
}

func TestABrokerStalledAcrossASweepCannotCommit(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		a.onFirstAppend(func(do send) (catalog.Result, error) {
			fence := must(b.cluster.Fence(t.Context()))
			must(b.cluster.Advance(t.Context(), fence, fence.Generation+1))
			return do()
		})
		expect(t, a.produce(event(orders, 0, 1, 0)), -1, ingest.ErrUnknown) // it had a claim
		a.expectLog(t, orders)
		expect(t, a.produce(event(orders, 0, 1, 0)), 0, nil)
	})
}

func TestEventsForADeletedTopicAreNotAcknowledged(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		neighbour := a.create("neighbour", 1)
		must(0, b.topics.Delete(t.Context(), orders.ID))
		b.create("orders", 1)
		answers := a.submit(event(orders, 0, 1, 0), event(neighbour, 0, 1, 0))()
		expect(t, answers[0], -1, topic.ErrNotFound)
		expect(t, answers[1], 0, nil)
		a.expectLog(t, a.topics.Current().ByName("orders"))
	})
}

func TestASlowUploadKeepsItsPlaceAndAFailedOneIsNeverNamed(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, _ *broker, orders *topic.Topic) {
		a.produce(event(a.create("neighbour", 1), 0, 1, 0)) // so that no PUT is of a late claim
		var puts atomic.Int32
		a.store.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
			if strings.HasPrefix(c.Name, segment.Folder) {
				switch puts.Add(1) {
				case 1:
					time.Sleep(3 * time.Second)
				case 2:
					return errors.New("no")
				}
			}
			return do()
		})
		var waits []func() []ingest.Batch
		for i := range int32(3) {
			waits = append(waits, a.submit(event(orders, 0, record.NoProducer, i)))
			time.Sleep(500 * time.Millisecond)
		}
		expect(t, waits[0]()[0], 0, nil)
		expect(t, waits[1]()[0], -1, ingest.ErrUnknown) // it had a claim
		expect(t, waits[2]()[0], 1, nil)
		a.expectLog(t, orders, "-1/0", "-1/2")
	})
}

func TestOnlyATopicWhoseTableIsFarBehindIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		a := r.start(1, func(c *settings) { c.sequencing.CheckpointEntries, c.sequencing.MaxBacklog = 4, 5 })
		behind, neighbour := a.create("behind", 1), a.create("neighbour", 1)
		var next int32
		for ; a.produce(event(behind, 0, 1, next)).Err == nil; next++ {
			if next > 100 {
				t.Fatal("never refused")
			}
		}
		expect(t, a.produce(event(behind, 0, 1, next)), -1, ingest.ErrRefused)
		expect(t, a.produce(event(neighbour, 0, 1, 0)), 0, nil)
		if held := must(r.catalog.Read(t.Context(), catalog.Latest, catalog.Prefix(lane.BandPrefix))).Ranges[0]; len(held) > 10 {
			t.Errorf("the catalog holds %d entries", len(held))
		}
		if got := r.start(2, nil).consume(t, behind, []int{int(next)}, roomy)[0]; got[next-1] != value(1, next-1) {
			t.Errorf("the backlog ends with %s", got[next-1])
		}
	})
}

func TestAMissingSegmentIsALoudErrorAndNeverAGap(t *testing.T) {
	twoBrokers(t, func(t *testing.T, r *rig, a, b *broker, orders *topic.Topic) {
		a.produce(event(orders, 0, 1, 0))
		entries := must(lane.Log{Catalog: r.catalog}.ReadBand(t.Context(), 0)).Entries
		lost := entries[len(entries)-1].Object()
		a.produce(event(orders, 0, 1, 1))
		must(0, r.store.Delete(t.Context(), lost))

		wants := []read.PartitionFetch{{Topic: orders, MaxBytes: 1 << 20}}
		b.reader.Fetch(t.Context(), wants, roomy)
		if w := wants[0]; len(w.Batches) > 0 || w.Err == nil || !strings.Contains(w.Err.Error(), lost) {
			t.Errorf("got %d batches and %v", len(w.Batches), w.Err)
		}
	})
}

func TestASilentWatchCostsOnlyTime(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		b.catalog.SetFaults(catalog.Faults{DropWatch: 1})
		fetch := func(offset record.Offset, wait time.Duration) read.PartitionFetch {
			wants := []read.PartitionFetch{{Topic: orders, Offset: offset, MaxBytes: 1 << 20}}
			b.reader.Fetch(t.Context(), wants, read.Limits{MinBytes: 1, MaxBytes: 1 << 20, MaxWait: wait})
			return wants[0]
		}
		fetch(0, 0)
		a.produce(event(orders, 0, 1, 0))
		if w := fetch(1, 0); w.Err != nil || w.HighWatermark != 1 {
			t.Errorf("at the end: %d, %v", w.HighWatermark, w.Err)
		}
		if w := fetch(2, 0); w.Err != read.ErrOutOfRange {
			t.Errorf("past the end: %v", w.Err)
		}
		a.submit(event(orders, 0, 1, 1))
		if w := fetch(1, 10*time.Second); len(w.Batches) != 1 {
			t.Errorf("a waiting fetch got nothing: %v", w.Err)
		}
	})
}

// A consumer that is behind is served from a fresh reading of the catalog, which
// can reach further than a silent watch has taken the broker.
func TestAFetchNeverGoesPastTheEndThatItReports(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		const events = 40 // more than a broker begins to follow
		b.catalog.SetFaults(catalog.Faults{DropWatch: 1})
		for i := range int32(events) {
			a.produce(event(orders, 0, 1, i))
		}
		b.reader.Fetch(t.Context(), []read.PartitionFetch{{Topic: orders, Offset: events, MaxBytes: 1 << 20}}, read.Limits{})
		a.produce(event(orders, 0, 1, events))

		wants := []read.PartitionFetch{{Topic: orders, MaxBytes: 1 << 20}}
		b.reader.Fetch(t.Context(), wants, read.Limits{MinBytes: 1 << 20, MaxBytes: 1 << 20, MaxWait: time.Second})
		if w := wants[0]; len(w.Batches) != events+1 || w.HighWatermark != events+1 {
			t.Errorf("got %d events and an end of %d: %v", len(w.Batches), w.HighWatermark, w.Err)
		}
	})
}

func TestABrokerThatIsCutOffDoesNotKeepAConsumerWaiting(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		fetch := func(offset record.Offset) read.PartitionFetch {
			wants := []read.PartitionFetch{{Topic: orders, Offset: offset, MaxBytes: 1 << 20}}
			b.reader.Fetch(t.Context(), wants, roomy)
			return wants[0]
		}
		poll := func(offset record.Offset, until func(read.PartitionFetch) bool) bool {
			for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				if until(fetch(offset)) {
					return true
				}
			}
			return false
		}
		b.produce(event(orders, 0, 1, 0))
		if poll(1, func(w read.PartitionFetch) bool { return w.Err != nil }) {
			t.Error("a quiet lane was taken for a lost one")
		}
		b.catalog.CutOff(true)
		a.produce(event(orders, 0, 1, 1))
		if !poll(1, func(w read.PartitionFetch) bool { return w.Err != nil && !errors.Is(w.Err, read.ErrOutOfRange) }) {
			t.Error("the consumer is still told that there is nothing new")
		}
		if w := fetch(0); len(w.Batches) != 1 {
			t.Errorf("what the broker has is not served: %v", w.Err)
		}
		b.catalog.CutOff(false)
		if !poll(1, func(w read.PartitionFetch) bool { return len(w.Batches) == 1 }) || fetch(2).Err != nil {
			t.Error("the broker does not recover")
		}
	})
}

func TestALaneIsCheckpointedThoughOtherTopicsAreDeletedDuringEachUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		a, other := r.start(1, func(c *settings) { c.sequencing.CheckpointEntries = 4 }), r.start(2, nil)
		orders, turn := a.create("orders", lane.Slots), make(chan struct{}, 1)
		a.store.SetHook(func(ctx context.Context, c objstore.Call, do func() error) error {
			if c.Op == objstore.OpPut && strings.Contains(c.Name, "checkpoint") {
				turn <- struct{}{}
				if doomed, err := other.topics.Create(ctx, topic.Spec{Name: "doomed", Partitions: 1}); err == nil {
					_ = other.topics.Delete(ctx, doomed.ID) // it fails only when the test ends
				}
				<-turn
			}
			return do()
		})
		for sequence := range int32(12) {
			must(0, a.produce(event(orders, 0, 7, sequence)).Err)
		}
		time.Sleep(time.Minute)
		id, _ := orders.Place(0)
		if must(lane.Log{Catalog: r.catalog}.ReadCheckpoint(t.Context(), id)).Position == 0 {
			t.Error("the lane has no checkpoint")
		}
	})
}

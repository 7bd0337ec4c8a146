package ingest_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/table/expire"
)

const (
	longWait = 30 * time.Second
	never    = 100_000 // bytes, which these tests do not write
)

// A polled is the answer to a long poll.
type polled struct {
	offsets []record.Offset
	err     error
	took    time.Duration
}

// poll begins a fetch from offset 0, and returns when that waits.
func (b *broker) poll(t *testing.T, of *topic.Topic, minBytes int, maxWait time.Duration) (answer func() polled) {
	var got polled
	var polling sync.WaitGroup
	polling.Go(func() {
		began, wants := time.Now(), []read.PartitionFetch{{Topic: of, MaxBytes: 1 << 20}}
		b.reader.Fetch(t.Context(), wants, read.Limits{MinBytes: minBytes, MaxBytes: 1 << 20, MaxWait: maxWait})
		got = polled{err: wants[0].Err, took: time.Since(began)}
		for _, batch := range wants[0].Batches {
			must(0, record.Scan(batch.Built, func(offset record.Offset, _ *record.Record) error {
				got.offsets = append(got.offsets, offset+batch.Shift)
				return nil
			}))
		}
	})
	time.Sleep(100 * time.Millisecond)
	return func() polled {
		polling.Wait()
		return got
	}
}

func (p polled) has(offsets ...record.Offset) bool {
	return p.err == nil && slices.Equal(p.offsets, offsets)
}

func TestALongPollGetsAllThatIsThereWhenItsWaitEnds(t *testing.T) {
	for _, age := range []time.Duration{0, time.Minute} {
		for _, wait := range []time.Duration{4 * time.Second, 11 * time.Second, 15 * time.Second, longWait} {
			t.Run(fmt.Sprint(age, " old, for ", wait), func(t *testing.T) {
				twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
					a.produce(event(orders, 0, 1, 0))
					a.produce(event(orders, 0, 1, 1))
					time.Sleep(age)
					answer := b.poll(t, orders, never, wait)
					a.produce(event(orders, 0, 1, 2))
					if got := answer(); !got.has(0, 1, 2) || got.took < wait {
						t.Errorf("got %+v", got)
					}
				})
			})
		}
	}
}

func TestALongPollEndsOnceItsEventsAddUpToItsMinimum(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		a.produce(event(orders, 0, 1, 0))
		each := len(a.fetchAt(t, orders, 0).Batches[0].Built)
		answer := b.poll(t, orders, 3*each, longWait)
		for sequence := range int32(2) {
			time.Sleep(12 * time.Second)
			a.produce(event(orders, 0, 1, 1+sequence))
		}
		if got := answer(); !got.has(0, 1, 2) || got.took >= longWait {
			t.Errorf("got %+v", got)
		}
	})
}

func TestALongPollKeepsNoBlockThatTheCacheHasEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newRig(t).start(1, func(c *settings) { c.reading.TailBytes = 2000 })
		orders := a.create("orders", 2)
		a.fetchAt(t, orders, 0) // so that the lane is followed
		a.produce(event(orders, 0, 1, 0))
		block := weak.Make(&a.fetchAt(t, orders, 0).Batches[0].Built[0])

		answer := a.poll(t, orders, never, longWait)
		if runtime.GC(); block.Value() == nil {
			t.Fatal("the batch was no part of a cached block")
		}
		for sequence := range int32(40) {
			a.produce(event(orders, 1, 1, sequence))
		}
		if runtime.GC(); block.Value() != nil {
			t.Error("the block is still in memory")
		}
		if got := answer(); !got.has(0) || got.took < longWait {
			t.Errorf("got %+v", got)
		}
	})
}

func TestLongPollsForWhichThereIsNoMemoryAreAnsweredEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const polls, cacheBytes = 100, 4000
		a := newRig(t).start(1, func(c *settings) { c.reading.ReplayBytes = cacheBytes })
		orders := a.create("orders", 1)
		a.produce(event(orders, 0, 1, 0))
		each := len(a.fetchAt(t, orders, 0).Batches[0].Built)
		for round := range 2 { // the first must give its memory back
			var answers []func() polled
			for range polls {
				answers = append(answers, a.poll(t, orders, never, longWait))
			}
			waited := 0
			for _, answer := range answers {
				got := answer()
				if !got.has(0) {
					t.Fatalf("got %+v", got)
				}
				if got.took >= longWait {
					waited++
				}
			}
			if waited == 0 || waited*each > cacheBytes {
				t.Errorf("in round %d, %d polls waited with %d bytes each", round, waited, each)
			}
		}
	})
}

func TestALongPollGetsNothingThatWasDeletedMeanwhile(t *testing.T) {
	for _, what := range []string{"records", "topic", "records, unseen"} {
		t.Run(what, func(t *testing.T) {
			twoBrokers(t, func(t *testing.T, r *rig, a, b *broker, orders *topic.Topic) {
				a.produce(event(orders, 0, 1, 0))
				answer := b.poll(t, orders, never, 15*time.Second)
				b.catalog.CutOff(what == "records, unseen")
				if what == "topic" {
					must(0, b.topics.Delete(t.Context(), orders.ID))
				} else {
					deleter := expire.Deleter{Catalog: a.catalog, Cluster: a.cluster, Topics: a.topics, Index: index.NewReader(r.store, 1<<20)}
					must(deleter.DeleteRecords(t.Context(), orders.ID, map[int32]record.Offset{0: 1}))
				}
				got, want := answer(), map[string]error{"records": read.ErrOutOfRange, "topic": topic.ErrNotFound}[what]
				if len(got.offsets) > 0 || got.err == nil || want != nil && !errors.Is(got.err, want) {
					t.Errorf("got %v and %v", got.offsets, got.err)
				}
			})
		})
	}
}

func TestALongPollGetsTheEventsBeforeOneThatCannotBeRead(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		a.produce(event(orders, 0, 1, 0))
		answer := b.poll(t, orders, never, longWait)
		b.store.SetHook(func(context.Context, objstore.Call, func() error) error { return objstore.ErrNotFound })
		a.produce(event(orders, 0, 1, 1))
		if got := answer(); !got.has(0) {
			t.Errorf("got %v and %v", got.offsets, got.err)
		}
		if b.fetchAt(t, orders, 1).Err == nil {
			t.Error("the next fetch has no error")
		}
	})
}

func TestALongPollOfACompactedTopicEndsBeforeItsEventsMayBeGone(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, _ *broker, _ *topic.Topic) {
		keyed := must(a.topics.Create(t.Context(), topic.Spec{Name: "keyed", Partitions: 1, Config: topic.Config{topic.CleanupPolicy: topic.PolicyCompact}}))
		a.produce(event(keyed, 0, 1, 0))
		if got := a.poll(t, keyed, never, longWait)(); !got.has(0) || got.took > topic.CompactedFreshness {
			t.Errorf("got %+v", got)
		}
	})
}

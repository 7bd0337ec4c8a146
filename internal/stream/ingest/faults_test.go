package ingest_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/test/tier"
)

// Producers send every batch to a random broker, and some to two, while every
// call to the catalog or the store may fail, lose its reply or land late.
func TestEveryAnswerIsTrueWhileEverythingFails(t *testing.T) {
	tier.Slow(t)
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runFaults(t, seed) })
		})
	}
}

func runFaults(t *testing.T, seed uint64) {
	const partitions, producers, rounds = 25, 6, 40
	r := newRig(t)
	small := func(w *settings) {
		w.sequencing.CheckpointEntries, w.SegmentBytes, w.reading.TailBytes, w.reading.ReplayBytes = 8, 400, 8<<10, 16<<10
	}
	brokers := []*broker{r.start(seed*10, small)}
	orders := brokers[0].create("orders", partitions)
	for i := range uint64(2) {
		brokers = append(brokers, r.start(seed*10+i+1, small))
	}
	for _, b := range brokers {
		b.catalog.SetFaults(catalog.Faults{Latency: 10 * time.Millisecond, FailBefore: 0.05, LoseReply: 0.1, LandLate: 0.1, DropWatch: 0.2, BreakWatch: 0.05})
		b.store.SetFaults(objstore.Faults{FailBefore: 0.03, FailAfter: 0.03, LandLate: 0.03, MaxDelay: 300 * time.Millisecond, MaxLate: 5 * time.Second})
	}

	type at struct {
		partition int32
		value     string
	}
	var acked, refused sync.Map
	var clients sync.WaitGroup
	for p := range record.ProducerID(producers) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(seed, uint64(p)))
			for sequence := range int32(rounds) {
				var todo []ingest.Batch
				for partition := range int32(partitions) {
					todo = append(todo, event(orders, partition, p, sequence))
				}
				for len(todo) > 0 {
					waits := []func() []ingest.Batch{brokers[random.IntN(3)].submit(slices.Clone(todo)...)}
					if random.IntN(4) == 0 {
						waits = append(waits, brokers[random.IntN(3)].submit(slices.Clone(todo)...))
					}
					for _, wait := range waits {
						for _, b := range wait() {
							if b.Err == nil {
								if old, again := acked.Swap(at{b.Partition, value(p, sequence)}, b.Offset); again && old != b.Offset {
									t.Errorf("one batch got offsets %d and %d", old, b.Offset)
								}
								todo = slices.DeleteFunc(todo, func(other ingest.Batch) bool { return other.Partition == b.Partition })
							} else if b.Offset != -1 || !errors.Is(b.Err, ingest.ErrRefused) && !errors.Is(b.Err, ingest.ErrUnknown) {
								t.Errorf("offset %d with %v", b.Offset, b.Err)
								return
							}
						}
					}
				}
			}
		})
	}
	clients.Go(func() { // no producer id, and no retries
		for i := range int32(5 * rounds) {
			switch b := brokers[i%3].produce(event(orders, 0, record.NoProducer, i)); {
			case b.Err == nil:
				acked.Store(at{0, value(record.NoProducer, i)}, b.Offset)
			case errors.Is(b.Err, ingest.ErrRefused):
				refused.Store(at{0, value(record.NoProducer, i)}, true)
			}
		}
	})
	var following [][]string
	clients.Go(func() {
		following = brokers[0].consume(t, orders, slices.Repeat([]int{producers * rounds}, partitions), read.Limits{MinBytes: 1, MaxBytes: 300, MaxWait: time.Second})
	})
	clients.Wait()
	time.Sleep(time.Minute)

	fresh := r.start(99, nil)
	counts := make([]int, partitions)
	for p := range counts {
		counts[p] = int(fresh.end(orders, int32(p)))
	}
	offsets := map[at]record.Offset{}
	for p, values := range fresh.consume(t, orders, counts, roomy) {
		if !slices.Equal(values[:len(following[p])], following[p]) {
			t.Errorf("two consumers disagree on partition %d", p)
		}
		for offset, v := range values {
			_, twice := offsets[at{int32(p), v}]
			if _, wasRefused := refused.Load(at{int32(p), v}); twice || wasRefused {
				t.Errorf("%s is in partition %d twice, or though it was refused", v, p)
			}
			offsets[at{int32(p), v}] = record.Offset(offset)
		}
	}
	for key, offset := range acked.Range {
		if got, ok := offsets[key.(at)]; !ok || got != offset {
			t.Errorf("%v was acknowledged at %d, and is at %d (%v)", key, offset, got, ok)
		}
	}
}

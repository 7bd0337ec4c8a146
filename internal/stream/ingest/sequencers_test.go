package ingest_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

const putTime = 100 * ms

// threeZones runs a test with three brokers that are 1 ms apart. The first is the hinted sequencer, and has begun.
func threeZones(t *testing.T, test func(t *testing.T, brokers []*broker, orders *topic.Topic)) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.network.Delay = ms
		hinted := func(c *settings) { c.Hint = func(lane.Band) int32 { return 1 } }
		first := r.start(1, hinted)
		orders := first.create("orders", 4)
		brokers := []*broker{first, r.start(2, hinted), r.start(3, hinted)}
		for i, b := range brokers {
			expect(t, b.produce(event(orders, 3, 1, int32(i))), record.Offset(i), nil)
			b.store.SetFaults(objstore.Faults{MinDelay: putTime, MaxDelay: putTime})
		}
		test(t, brokers, orders)
	})
}

// stream sends a batch without a sequence number every 20 ms, and returns their answers and the longest wait.
func (b *broker) stream(to *topic.Topic, partition int32, d time.Duration) (answers []ingest.Batch, longest time.Duration) {
	answers = make([]ingest.Batch, d/(20*ms))
	waits := make([]time.Duration, len(answers))
	var answered sync.WaitGroup
	for i := range answers {
		began, await := time.Now(), b.submit(event(to, partition, record.NoProducer, int32(i)))
		answered.Go(func() {
			answers[i] = await()[0]
			waits[i] = time.Since(began)
		})
		time.Sleep(20 * ms)
	}
	answered.Wait()
	for _, wait := range waits {
		longest = max(longest, wait)
	}
	return answers, longest
}

// audit compares the answers of a stream with its partition. Only the brokers can have kept its batches single and in order.
func (b *broker) audit(t *testing.T, of *topic.Topic, partition int32, answers []ingest.Batch) (failed int) {
	t.Helper()
	counts := make([]int, partition+1)
	counts[partition] = int(b.end(of, partition))
	log := b.consume(t, of, counts, roomy)[partition]
	next := 0
	for i, answer := range answers {
		stored := next < len(log) && log[next] == value(record.NoProducer, int32(i))
		misplaced := answer.Err == nil && (!stored || answer.Offset != record.Offset(next))
		if misplaced || stored && errors.Is(answer.Err, ingest.ErrRefused) {
			t.Fatalf("batch %d got %d and %v; whether it is at %d is %v", i, answer.Offset, answer.Err, next, stored)
		}
		if stored {
			next++
		}
		if answer.Err != nil {
			failed++
		}
	}
	if next != len(log) {
		t.Errorf("%s is at %d twice or out of order", log[next], next)
	}
	return failed
}

func TestAnAcknowledgementWaitsForOnePutAtAnyBroker(t *testing.T) {
	threeZones(t, func(t *testing.T, brokers []*broker, orders *topic.Topic) {
		var segments atomic.Int32
		for _, b := range brokers {
			b.store.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
				if c.Op == objstore.OpPut && strings.HasPrefix(c.Name, segment.Folder) {
					segments.Add(1)
				}
				return do()
			})
		}
		const batches = 30
		for i := range int32(batches) {
			time.Sleep(time.Duration(i+1) * 50 * ms)
			began := time.Now()
			expect(t, brokers[i%3].produce(event(orders, 0, 1, i)), record.Offset(i), nil)
			if took := time.Since(began); took > putTime+15*ms {
				t.Errorf("batch %d took %v", i, took)
			}
		}
		if segments.Load() != batches {
			t.Errorf("%d batches took %d segments", batches, segments.Load())
		}
	})
}

func TestASequencerThatFailsCostsTheOtherWritersUnderASecond(t *testing.T) {
	for name, fail := range map[string]func(*broker){
		"it dies":       func(b *broker) { b.stop() },
		"it is cut off": func(b *broker) { b.writer.CutOff(true) },
	} {
		t.Run(name, func(t *testing.T) {
			threeZones(t, func(t *testing.T, brokers []*broker, orders *topic.Topic) {
				var writers sync.WaitGroup
				for i, b := range brokers[1:] {
					writers.Go(func() {
						answers, longest := b.stream(orders, int32(i), 6*time.Second)
						if failed := b.audit(t, orders, int32(i), answers); failed > 0 || longest > time.Second {
							t.Errorf("%d batches failed, and one took %v", failed, longest)
						}
					})
				}
				time.Sleep(2*time.Second + 33*ms)
				fail(brokers[0])
				writers.Wait()
			})
		})
	}
}

func TestAWriterWhosePutsHangCostsTheOthersUnderASecond(t *testing.T) {
	threeZones(t, func(t *testing.T, brokers []*broker, orders *topic.Topic) {
		brokers[2].store.SetFaults(objstore.Faults{MinDelay: time.Minute, MaxDelay: time.Minute})
		var stuck sync.WaitGroup
		stuck.Go(func() {
			answers, _ := brokers[2].stream(orders, 2, 20*time.Second)
			brokers[0].audit(t, orders, 2, answers)
		})
		answers, longest := brokers[1].stream(orders, 1, 20*time.Second)
		if failed := brokers[0].audit(t, orders, 1, answers); failed > 0 || longest > time.Second {
			t.Errorf("%d batches failed, and one took %v", failed, longest)
		}
		stuck.Wait()
	})
}

func TestBatchesAreStoredOnceAndInOrderWhileLinksBreakAndStall(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			threeZones(t, func(t *testing.T, brokers []*broker, orders *topic.Topic) {
				const duration = 20 * time.Second
				answers := make([][]ingest.Batch, len(brokers))
				var writers sync.WaitGroup
				for i, b := range brokers {
					b.store.SetFaults(objstore.Faults{MinDelay: 20 * ms, MaxDelay: 400 * ms})
					writers.Go(func() { answers[i], _ = b.stream(orders, int32(i), duration) })
				}
				random := rand.New(rand.NewPCG(seed, 0))
				for end := time.Now().Add(duration); time.Now().Before(end); {
					time.Sleep(time.Duration(random.IntN(1000)) * ms)
					node := brokers[random.IntN(len(brokers))].writer
					node.CutOff(true)
					time.Sleep(time.Duration(random.IntN(700)) * ms)
					if random.IntN(2) == 0 {
						node.BreakLinks()
					}
					node.CutOff(false)
				}
				writers.Wait()
				for i, b := range brokers {
					if failed := b.audit(t, orders, int32(i), answers[i]); failed > len(answers[i])/10 {
						t.Errorf("%d of %d batches failed", failed, len(answers[i]))
					}
				}
			})
		})
	}
}

package sequence_test

// Three brokers write one band, as in three zones. Broker 1 is its sequencer until something happens.

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/sequence"
)

var (
	usualStore   = objstore.Faults{MinDelay: 70 * time.Millisecond, MaxDelay: 120 * time.Millisecond}
	usualCatalog = catalog.Faults{Latency: 3 * time.Millisecond}
)

// usualAck is a flush, one PUT and a little more.
const usualAck = 350 * time.Millisecond

type zones struct {
	*rig
	topic *topic.Topic

	mu    sync.Mutex
	waits map[int32][]time.Duration // by broker
}

// inZones runs test while each broker has a producer of its own partition. No event may fail or lose its place.
func inZones(t *testing.T, test func(*testing.T, *zones)) {
	synctest.Test(t, func(t *testing.T) {
		z := &zones{rig: newRig(t), waits: map[int32][]time.Duration{}}
		z.network.Delay = time.Millisecond
		z.hint.Store(1)
		for id := range int32(3) {
			b := z.start(1+id, sequence.Config{CheckpointEntries: 64})
			b.store.SetFaults(usualStore)
			b.catalog.SetFaults(usualCatalog)
		}
		z.topic = z.brokers[0].create("orders", 2*lane.Slots)

		var producers sync.WaitGroup
		defer producers.Wait()
		for _, b := range z.brokers {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			stop := b.stop
			b.quiet = cancel
			b.stop = func() { cancel(); stop() }
			producers.Go(func() { z.produceSteadily(ctx, b) })
		}
		z.during(5 * time.Second)
		test(t, z)
	})
}

func (z *zones) produceSteadily(ctx context.Context, b *broker) {
	var answers sync.WaitGroup
	defer answers.Wait()
	for next := int32(0); backoff.Sleep(ctx, 50*time.Millisecond) == nil; next++ {
		sent, wait := time.Now(), b.submit(event(z.topic, b.id, record.ProducerID(b.id), next))
		answers.Go(func() {
			got := wait()[0]
			if ctx.Err() == nil && (got.Err != nil || got.Offset != record.Offset(next)) {
				z.t.Errorf("event %d of broker %d got offset %d, and %v", next, b.id, got.Offset, got.Err)
			}
			z.mu.Lock()
			defer z.mu.Unlock()
			z.waits[b.id] = append(z.waits[b.id], time.Since(sent))
		})
	}
}

type waits map[int32][]time.Duration

// during returns the waits of the events that are answered from now until some time has passed.
func (z *zones) during(d time.Duration) waits {
	time.Sleep(d)
	z.mu.Lock()
	defer z.mu.Unlock()
	got := z.waits
	z.waits = waits{}
	return got
}

func (w waits) wantBelow(t *testing.T, limit time.Duration, brokers ...int32) {
	t.Helper()
	for _, id := range brokers {
		if len(w[id]) == 0 {
			t.Errorf("broker %d answered nothing", id)
			continue
		}
		longest := slices.Max(w[id])
		t.Logf("the longest wait at broker %d was %v", id, longest)
		if longest >= limit {
			t.Errorf("that is not below %v", limit)
		}
	}
}

func (z *zones) wantTerms(most int) {
	z.t.Helper()
	if got := z.terms(); got > most {
		z.t.Errorf("there were %d terms, want at most %d", got, most)
	}
}

func TestAnAcknowledgementWaitsForOnePut(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		late := z.count("sequencer_late_claims_total")
		z.during(30*time.Second).wantBelow(t, usualAck, 1, 2, 3)
		if more := z.count("sequencer_late_claims_total") - late; more > 0 {
			t.Errorf("%d claims were late", more)
		}
		z.wantTerms(1)
	})
}

func TestAFailedSequencerCostsItsBandsUnderASecond(t *testing.T) {
	for name, fail := range map[string]func(*broker){
		"dead": func(b *broker) { b.stop() },
		"cut off from the others": func(b *broker) {
			b.quiet()
			b.CutOff(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inZones(t, func(t *testing.T, z *zones) {
				fail(z.brokers[0])
				z.during(5*time.Second).wantBelow(t, time.Second, 2, 3)
				z.wantTerms(2)
				// Routing never notices, so the band tries to go back, ever more rarely.
				z.during(2*time.Minute).wantBelow(t, time.Second, 2, 3)
				z.wantTerms(6)
			})
		})
	}
}

func TestASequencerThatHasLostTheCatalogIsReplaced(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		z.brokers[0].quiet()
		z.brokers[0].catalog.CutOff(true)
		z.during(5*time.Second).wantBelow(t, 1500*time.Millisecond, 2, 3)
		z.wantTerms(2)
	})
}

func TestABandFollowsTheRoutingWithOneTerm(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		z.hint.Store(3)
		z.during(5*time.Second).wantBelow(t, 2*usualAck, 1, 2, 3)
		z.wantTerms(2)
		if z.brokers[2].count("sequencer_bands") != 1 || z.count("sequencer_bands") != 1 || z.count("ingest_conflicts_total") > 0 {
			t.Error("the band was not handed over")
		}
	})
}

func TestADrainedSequencerHandsOverAtOnce(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		z.hint.Store(2)
		z.brokers[0].Sequencer.Drain(t.Context())
		if z.brokers[0].count("sequencer_bands") > 0 {
			t.Error("it has kept the band")
		}
		z.during(5*time.Second).wantBelow(t, 2*usualAck, 1, 2, 3)
	})
}

func TestASickWriterHoldsUpTheOthersOnce(t *testing.T) {
	for name, share := range map[string]float64{"always": 1, "now and then": 0.2} {
		t.Run(name, func(t *testing.T) {
			inZones(t, func(t *testing.T, z *zones) {
				began := time.Now()
				z.brokers[2].before(objstore.OpPut, segment.Folder, func(ctx context.Context) error {
					if time.Since(began)%time.Second >= time.Duration(share*float64(time.Second)) {
						return nil
					}
					return backoff.Sleep(ctx, 3*time.Second)
				})
				z.during(5*time.Second).wantBelow(t, time.Second, 1, 2)
				z.during(2*time.Minute).wantBelow(t, 2*usualAck, 1, 2)
				z.wantTerms(3)

				z.brokers[2].store.SetHook(nil)
				z.during(90 * time.Second)
				z.during(5*time.Second).wantBelow(t, usualAck, 1, 2, 3)
			})
		})
	}
}

// The uploads behind it are prompt. Should they end the probation, it would be claimed again, and cut again.
func TestOneUploadThatHangsCausesOneCut(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		var hung atomic.Bool
		z.brokers[2].before(objstore.OpPut, segment.Folder, func(ctx context.Context) error {
			if hung.Swap(true) {
				return nil
			}
			return backoff.Sleep(ctx, 3*time.Second)
		})
		z.during(10*time.Second).wantBelow(t, time.Second, 1, 2)
		z.wantTerms(2)
	})
}

func TestADeadWriterIsCutAtOnce(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		putting := make(chan struct{}, 1)
		z.brokers[2].before(objstore.OpPut, segment.Folder, func(ctx context.Context) error {
			wake.Notify(putting)
			<-ctx.Done()
			return ctx.Err()
		})
		<-putting
		z.brokers[2].stop()
		z.during(5*time.Second).wantBelow(t, usualAck+usualStore.MaxDelay, 1, 2)
	})
}

func TestBrokenLinksLoseNoAnswer(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		for range 30 {
			z.brokers[rand.IntN(3)].BreakLinks()
			time.Sleep(rand.N(time.Second))
		}
		z.during(5*time.Second).wantBelow(t, 2*time.Second, 1, 2, 3)
	})
}

func TestBrokersThatCannotReachEachOtherAllGetOn(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		z.brokers[2].CutOff(true)
		z.during(time.Minute).wantBelow(t, 4*time.Second, 1, 2, 3)
		z.wantTerms(45)
		z.brokers[2].CutOff(false)
		z.during(3 * time.Minute)
		z.during(5*time.Second).wantBelow(t, usualAck, 1, 2, 3)
		if z.brokers[0].count("sequencer_bands") != 1 {
			t.Error("the band has not gone back")
		}
	})
}

func TestOverloadMakesFewTerms(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		for _, b := range z.brokers {
			b.store.SetFaults(objstore.Faults{MinDelay: 200 * time.Millisecond, MaxDelay: 2 * time.Second})
			b.catalog.SetFaults(catalog.Faults{Latency: 500 * time.Millisecond})
		}
		z.during(3*time.Minute).wantBelow(t, 8*time.Second, 1, 2, 3)
		z.wantTerms(4)
	})
}

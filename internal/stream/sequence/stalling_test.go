package sequence_test

// One of three brokers stands still half of the time, for up to a quarter of a second at once.

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const shortestStall, longestStall = 20 * time.Millisecond, 250 * time.Millisecond

// stall holds up a broker's messages, and the answers to its calls, until the returned function is called.
func (z *zones) stall(b *broker) (end func()) {
	var mu sync.Mutex
	var wakes time.Time
	awaitWaking := func() {
		mu.Lock()
		wait := time.Until(wakes)
		mu.Unlock()
		time.Sleep(wait)
	}
	b.store.SetHook(func(_ context.Context, _ objstore.Call, call func() error) error {
		awaitWaking()
		defer awaitWaking()
		return call()
	})
	b.catalog.SetHook(func(_ context.Context, _ catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
		awaitWaking()
		defer awaitWaking()
		return send()
	})

	ctx, cancel := context.WithCancel(z.t.Context())
	var stalling sync.WaitGroup
	stalling.Go(func() {
		random := rand.New(rand.NewPCG(1, uint64(b.id)))
		length := func() time.Duration {
			return shortestStall + time.Duration(random.Int64N(int64(longestStall-shortestStall)))
		}
		for backoff.Sleep(ctx, length()) == nil {
			still := length()
			mu.Lock()
			wakes = time.Now().Add(still)
			mu.Unlock()
			b.CutOff(true)
			time.Sleep(still)
			b.CutOff(false)
			b.lostPercent.Store(50)
		}
		b.lostPercent.Store(0)
	})
	return func() {
		cancel()
		stalling.Wait()
	}
}

// Claiming it late would spare its mates little, and make its own producers wait much longer.
func TestAWriterThatOnlyStallsDelaysItsMatesByAStallAtMost(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		end := z.stall(z.brokers[2])
		meanwhile := z.during(time.Minute)
		end()
		meanwhile.wantBelow(t, usualAck+longestStall, 1, 2)
		late, segments := z.count("sequencer_late_claims_total"), z.brokers[2].count("ingest_segments_total")
		t.Logf("%d of its %d segments were claimed late", late, segments)
		if late > segments*2/3 {
			t.Error("that is most of them")
		}
		z.wantTerms(1)
	})
}

// Its uploads are too quick for a cut, and would hold up every claim of its mates.
func TestAStarvedWriterDelaysOnlyItsOwnProducers(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		starved := z.brokers[2]
		starved.lostPercent.Store(50)
		starved.store.SetFaults(objstore.Faults{MinDelay: 300 * time.Millisecond, MaxDelay: 350 * time.Millisecond})
		z.during(5*time.Second).wantBelow(t, 2*usualAck, 1, 2)
		meanwhile := z.during(time.Minute)
		meanwhile.wantBelow(t, usualAck, 1, 2)
		meanwhile.wantBelow(t, time.Second, 3)
		z.wantTerms(1)

		starved.lostPercent.Store(0)
		starved.store.SetFaults(usualStore)
		z.during(time.Second)
		z.during(5*time.Second).wantBelow(t, usualAck, 1, 2, 3)
	})
}

func TestAStallingSequencerHandsOverUntilItIsWell(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		end := z.stall(z.brokers[0])
		z.during(2*time.Second).wantBelow(t, time.Second, 2, 3)
		meanwhile := z.during(time.Minute)
		end()
		meanwhile.wantBelow(t, usualAck+longestStall, 2, 3)
		z.wantTerms(2)

		z.during(5*time.Second).wantBelow(t, 1500*time.Millisecond, 1, 2, 3)
		if z.brokers[0].count("sequencer_bands") != 1 {
			t.Error("the band has not gone back")
		}
	})
}

func TestOneHiccupOfASequencerMovesNoBand(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		z.brokers[0].lostPercent.Store(40)
		z.during(500 * time.Millisecond)
		z.brokers[0].lostPercent.Store(0)
		z.during(5 * time.Second)
		z.wantTerms(1)
	})
}

// Late claims and handovers would be more work for an overloaded cluster.
func TestBrokersThatAllLoseTimeGoOnAsBefore(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		for i, percent := range []int32{70, 30, 50} {
			z.brokers[i].lostPercent.Store(percent)
		}
		z.during(time.Second) // in which they hear of each other
		late := z.count("sequencer_late_claims_total")
		z.during(time.Minute)
		if more := z.count("sequencer_late_claims_total") - late; more > 0 {
			t.Errorf("%d claims were late", more)
		}
		z.wantTerms(1)
	})
}

// A broker with a bad link finds its sequencer silent, and takes the band from one that is well.
func TestABrokerThatIsLeftOutReturnsABandThatItHasTaken(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		sick := z.brokers[1]
		taker := &puppet{rig: z.rig, own: sick}
		taker.join(sick, 1)
		z.during(2 * time.Second)
		if sick.count("sequencer_bands") != 1 {
			t.Fatal("it has not taken the band")
		}
		sick.leftOut.Store(true)
		z.during(time.Second)
		if sick.count("sequencer_bands") != 0 || z.brokers[0].count("sequencer_bands") != 1 {
			t.Error("the band has not gone back")
		}
		z.during(5*time.Second).wantBelow(t, 2*usualAck, 1, 3)
	})
}

package route

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// storeSlow stores cells by which only some brokers are slow.
func (r *Router) storeSlow(t *testing.T, ids ...int32) {
	s := seating{Slow: map[int32]slowBroker{}}
	for _, id := range ids {
		s.Slow[id] = slowBroker{Strikes: 1}
	}
	must(0, r.commit(t.Context(), nil, catalog.Put(seatingKey, seatingFormat.Marshal(s))))
	must(0, r.Sync(t.Context()))
}

func TestAStoppingBrokerHasNoLanesButCanStillBeListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers, _ := startPeers(t, 3, 0, nil)
		stopping, other := peers[0], peers[1]
		release := stopping.Linger(t.Context())
		stopping.Leave()
		for range 1000 {
			time.Sleep(time.Millisecond)
			if listed := other.WithLeaving(other.Current().Brokers); len(listed) != 3 {
				t.Fatalf("the list is %v", listed)
			}
		}
		if slices.Contains(other.Current().Brokers, stopping.Self()) {
			t.Error("it is still in the routing")
		}

		release()
		time.Sleep(time.Second)
		if listed := other.WithLeaving(other.Current().Brokers); len(listed) != 2 {
			t.Errorf("once it has answered, the list is %v", listed)
		}
	})
}

func TestADrainedBrokerCanBeListedForAWhileUnlessItIsSlowOrGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := bigTopics(t)
		r, stop := startRouter(t, cfg, 0)
		defer stop()
		other, stopOther := startRouter(t, cfg, 1)
		defer stopOther()
		avoidOther := func(drained bool) {
			if !drained {
				r.storeSlow(t, 1)
			}
			r.SetDrained(func(id int32) bool { return drained && id == 1 })
			if drained {
				r.storeSlow(t)
			}
		}
		expect := func(when string, want int) {
			t.Helper()
			table := r.Current()
			if listed := r.WithLeaving(table.Brokers); len(listed) != want || len(table.Brokers) != 1 {
				t.Errorf("%s, %v are listed, and %v have work", when, listed, table.Brokers)
			}
		}
		avoidOther(true)
		expect("just after the drain", 2)
		time.Sleep(time.Minute)
		avoidOther(true)
		expect("a minute later", 1)

		// A stop begins while it still owes replies from the drain.
		drainEnds, stopEnds := other.Linger(t.Context()), other.Linger(t.Context())
		time.Sleep(time.Minute)
		drainEnds()
		time.Sleep(time.Second)
		expect("while it owes replies", 2)
		stopEnds()
		time.Sleep(time.Second)
		expect("when it has answered", 1)

		avoidOther(false)
		expect("when it is slow", 1)
		avoidOther(true)
		stopOther()
		time.Sleep(2 * brokerTTL)
		expect("when it has gone", 1)
	})
}

func TestABrokerLingersWhileItIsAvoidedAndForAMomentAfterItsLeaseHasEnded(t *testing.T) {
	onRoll(t, func(t *testing.T, r *roll) {
		slow, silent := r.all[0], r.all[1]
		r.storeSlow(t, slow.ID)
		r.unlist(silent)
		expect := func(when string, want ...Broker) {
			t.Helper()
			got := r.Current().WithLingering(nil, time.Minute)
			slices.SortFunc(got, func(a, b Broker) int { return int(a.ID - b.ID) })
			if !slices.Equal(got, want) {
				t.Errorf("%s, %v linger", when, got)
			}
		}
		expect("at first", slow, silent)
		time.Sleep(disputedFor)
		expect("after a moment", slow)
		time.Sleep(time.Minute)
		expect("in the end")
	})
}

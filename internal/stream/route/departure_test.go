package route

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func startRouter(t *testing.T, cfg Config, id int32) (_ *Router, stop func()) {
	cfg.Self = Broker{ID: id}
	r := New(cfg)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { r.Run(ctx) })
	time.Sleep(time.Second)
	return r, func() { cancel(); running.Wait() }
}

func TestABrokerKnowsWhichLanesHaveLeftIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := bigTopics(t)
		// Nobody asks the first for its routing until the second has come.
		first, stop := startRouter(t, cfg, 0)
		defer stop()
		sent := time.Now()
		second, stopSecond := startRouter(t, cfg, 1)
		kept, moved := second.Current().LanesOf(0)[0], second.Current().LanesOf(1)[0]
		expect := func(what string, got, want bool) {
			t.Helper()
			if got != want {
				t.Errorf("%s has left: %v", what, got)
			}
		}
		expect("a lane that moved", first.From(anyZone).Left(moved, sent), true)
		expect("a lane that stayed", first.From(anyZone).Left(kept, sent), false)
		expect("a lane that was never there", second.From(anyZone).Astray().Left(kept, sent), false)
		expect("a lane that moved, for a client that is astray", first.From(anyZone).Astray().Left(moved, sent), true)

		time.Sleep(staleFor)
		expect("a lane that moved long ago", first.From(anyZone).Left(moved, time.Now()), false)

		stopSecond()
		time.Sleep(2 * brokerTTL)
		expect("a lane that was away since the batch was sent", first.From(anyZone).Left(moved, sent), true)
		expect("a lane that was back before that", first.From(anyZone).Left(moved, time.Now()), false)
	})
}

// The router is not run, so like a paused one it sees only what it reads.
func TestABrokerFindsThatItWasOutOfTheRoutingWithoutHavingSeenIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := bigTopics(t)
		r, from := New(cfg), time.Now()
		announce := func(b Broker) {
			t.Helper()
			time.Sleep(time.Second)
			put := catalog.Put(brokerKey(b.ID), brokerFormat.Marshal(announcement{Broker: b}))
			if err := errors.Join(r.commit(t.Context(), nil, put), r.Sync(t.Context())); err != nil {
				t.Fatal(err)
			}
		}
		expect := func(what string, owner int32, since time.Time, want bool) {
			t.Helper()
			if got := r.From(anyZone).Lapsed(r.Current().LanesOf(owner)[0], since); got != want {
				t.Errorf("%s has lapsed: %v", what, got)
			}
		}
		other := Broker{ID: cfg.Self.ID + 1}
		announce(cfg.Self)
		announce(other)
		announce(other)
		expect("a broker that was announced once", cfg.Self.ID, from, false)

		announce(cfg.Self)
		expect("one that was announced again", cfg.Self.ID, from, true)
		expect("the same, for a later batch", cfg.Self.ID, time.Now(), false)
		expect("the same, for another's lane", other.ID, from, false)
	})
}

// A producer with metadata from the broker's last life sends here, and then at once to the lane's new broker.
func TestARestartedBrokerKnowsThatItsLanesHaveLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := bigTopics(t)
		_, stop := startRouter(t, cfg, 0) // alone, it has every lane
		stop()
		other, stopOther := startRouter(t, cfg, 1)
		defer stopOther()
		restarted, stop := startRouter(t, cfg, 0)
		defer stop()

		from, elsewhere := restarted.From(anyZone), other.Current().LanesOf(1)[0]
		if !from.Left(elsewhere, time.Now()) {
			t.Error("it would write a batch without a sequence number behind its successors")
		}
		if from.Left(restarted.Current().LanesOf(0)[0], time.Now()) {
			t.Error("it would refuse a lane of its own")
		}
		time.Sleep(staleFor)
		if from.Left(elsewhere, time.Now()) {
			t.Error("it still refuses when no client has metadata from its last life")
		}
	})
}

// A broker serves before it is announced. A batch that it takes then can be overtaken at the lane's other broker.
func TestARestartedBrokerKnowsThatALaneWasAwayWhenABatchCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := bigTopics(t)
		_, stopOther := startRouter(t, cfg, 1)
		defer stopOther()
		restarted := New(cfg)
		must(0, restarted.Await(t.Context()))
		submitted := time.Now()

		time.Sleep(time.Second)
		put := catalog.Put(brokerKey(cfg.Self.ID), brokerFormat.Marshal(announcement{Broker: cfg.Self}))
		must(0, errors.Join(restarted.commit(t.Context(), nil, put), restarted.Sync(t.Context())))
		if !restarted.From(anyZone).Left(restarted.Current().LanesOf(cfg.Self.ID)[0], submitted) {
			t.Error("it would write the batch behind its successors")
		}
	})
}

func TestALaneThatIsNewerThanABrokerHasNotLeftIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := bigTopics(t)
		_, stopOther := startRouter(t, cfg, 1)
		defer stopOther()
		r, stop := startRouter(t, cfg, 0)
		defer stop()
		created := must(cfg.Topics.Create(t.Context(), topic.Spec{Name: "new", Partitions: 400}))
		must(0, cfg.Topics.Sync(t.Context()))
		for _, share := range created.Shares() {
			if r.From(anyZone).Left(share.Lane, time.Now()) {
				t.Errorf("lane %d has left", share.Lane)
			}
		}
	})
}

func TestTheRoutingIsDisputedWhileABrokerIsOutOfItAndJustAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := bigTopics(t)
		r, key := New(cfg), brokerKey(cfg.Self.ID)
		announce := catalog.Put(key, brokerFormat.Marshal(announcement{Broker: cfg.Self}))
		for i, step := range []struct {
			change        catalog.Op
			atOnce, later bool
		}{{announce, false, false}, {catalog.Delete(catalog.Key(key)), true, true}, {announce, true, false}} {
			if err := errors.Join(r.commit(t.Context(), nil, step.change), r.Sync(t.Context())); err != nil {
				t.Fatal(err)
			}
			atOnce := r.From(anyZone).Disputed()
			time.Sleep(disputedFor)
			if later := r.From(anyZone).Disputed(); atOnce != step.atOnce || later != step.later {
				t.Errorf("after step %d it is disputed: %v at once, and %v later", i, atOnce, later)
			}
		}
	})
}

package route

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/vitals"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/tier"
)

// A famine is running brokers with traffic, of which the first few are starved.
type famine struct {
	routers []*Router
	starved atomic.Int32
}

// hungryVitals are those of one of them. They fall due each second.
type hungryVitals struct {
	due     chan struct{}
	starved func() bool
}

func (v hungryVitals) Due() <-chan struct{} { return v.due }
func (hungryVitals) SetSeated(bool)         {}
func (hungryVitals) Witness()               {}
func (v hungryVitals) Report() vitals.Vitals {
	return vitals.Vitals{Working: true, Limited: v.starved()}
}

func inFamine(t *testing.T, n int, test func(*testing.T, *famine)) {
	synctest.Test(t, func(t *testing.T) {
		f, cfg := new(famine), bigTopics(t)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		for _, self := range brokers(n) {
			own := hungryVitals{due: make(chan struct{}, 1), starved: func() bool { return self.ID < f.starved.Load() }}
			cfg.Self = self
			cfg.Starved = own.starved
			cfg.Vitals = own
			cfg.Traffic = func() map[lane.ID]int {
				wake.Notify(own.due)
				return nil
			}
			f.routers = append(f.routers, New(cfg))
		}
		for _, r := range f.routers {
			running.Go(func() { r.Run(ctx) })
		}
		time.Sleep(10 * time.Second)
		test(t, f)
	})
}

func (f *famine) starve(brokers int32) {
	f.starved.Store(brokers)
	time.Sleep(35 * time.Second)
}

// lapseIsNoticed ends the first broker's short lease once.
func (f *famine) lapseIsNoticed(t *testing.T) bool {
	late, other := f.routers[0], f.routers[len(f.routers)-1]
	connected, stay := time.Now().Add(-time.Second), other.news.Load().announced[late.Self()]
	must(0, other.commit(t.Context(), nil, catalog.Delete(catalog.Key(brokerKey(0)))))
	time.Sleep(brokerTTL)
	byOther := other.news.Load().announced[late.Self()] != stay
	if byItself := late.AwaySince(connected); byItself != byOther {
		t.Errorf("it has been away: %v by its own word, and %v by another's", byItself, byOther)
	}
	return byOther
}

func TestALateRenewalTakesABrokerOutUnlessManyAreStarved(t *testing.T) {
	tier.Slow(t)
	inFamine(t, 12, func(t *testing.T, f *famine) {
		for _, c := range []struct {
			starved int32
			noticed bool
		}{{4, true}, {9, false}, {0, true}} {
			f.starve(c.starved)
			if got := f.lapseIsNoticed(t); got != c.noticed {
				t.Errorf("with %d starved, the lapse is noticed: %v", c.starved, got)
			}
		}
	})
}

func TestAStarvedBrokerThatStopsLeavesAtOnce(t *testing.T) {
	inFamine(t, 10, func(t *testing.T, f *famine) {
		f.starve(10)
		f.routers[0].Leave()
		time.Sleep(time.Second)
		if listed := f.routers[1].Current().Brokers; !slices.Equal(listed, brokers(10)[1:]) {
			t.Errorf("the brokers are %v", listed)
		}
	})
}

func TestASeatThatLapsesInABacklogIsKeptForItsBroker(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	f.starved = true
	f.run(fleetPeak, 5*time.Second)
	everybody, before := f.running, f.table.ids()
	for cell := range 10 {
		late := f.seat(cell, "a")
		f.setRunning(f.without(func(b Broker) bool { return b == late }))
		f.run(fleetPeak, 2*time.Second)
		f.setRunning(everybody)
		f.run(fleetPeak, time.Second)
	}
	if n := moved(before, f.table.ids()); n > 0 {
		t.Errorf("%d lanes have other brokers", n)
	}
}

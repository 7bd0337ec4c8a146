package route

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/golden"
)

// A famine is running brokers, of which the first few are starved.
type famine struct {
	routers []*Router
	starved atomic.Int32
	hot     atomic.Bool // the first broker's lanes have ten times the others' traffic
}

func inFamine(t *testing.T, n int, test func(*testing.T, *famine)) {
	synctest.Test(t, func(t *testing.T) {
		f, cfg := new(famine), bigTopics(t)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		for _, self := range brokers(n) {
			cfg.Self = self
			cfg.Starved = func() bool { return self.ID < f.starved.Load() }
			cfg.Traffic = func() map[lane.ID]int { return f.traffic(self.ID) }
			f.routers = append(f.routers, New(cfg))
		}
		for _, r := range f.routers {
			running.Go(func() { r.Run(ctx) })
		}
		time.Sleep(time.Minute)
		test(t, f)
	})
}

func (f *famine) traffic(broker int32) map[lane.ID]int {
	events := map[lane.ID]int{}
	for _, id := range f.routers[broker].Current().LanesOf(broker) {
		events[id] = 100
		if broker == 0 && f.hot.Load() {
			events[id] = 1000
		}
	}
	return events
}

func (f *famine) starve(brokers int32) {
	f.starved.Store(brokers)
	time.Sleep(fedTime + 5*starvedCheck)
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
	inFamine(t, 24, func(t *testing.T, f *famine) {
		for _, c := range []struct {
			starved int32
			noticed bool
		}{{8, true}, {12, false}, {0, true}} {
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

func TestNoLaneMovesForBalanceUntilAnOverloadIsOver(t *testing.T) {
	inFamine(t, 10, func(t *testing.T, f *famine) {
		f.starve(10)
		before := f.routers[0].Current().ids()
		f.hot.Store(true)
		time.Sleep(time.Minute)
		if n := moved(before, f.routers[0].Current().ids()); n > 0 {
			t.Errorf("%d lanes have moved", n)
		}
		f.starve(0)
		time.Sleep(time.Minute)
		if moved(before, f.routers[0].Current().ids()) == 0 {
			t.Error("none has moved afterwards")
		}
	})
}

// It takes every announcement under the prefix for a broker, and would list this one twice.
func TestABuildThatKnowsNoStarvedBrokersFindsNoAnnouncementInTheirKeys(t *testing.T) {
	golden.Equal(t, "starved.golden", starvedFormat.Marshal(announcement{Broker: Broker{ID: 1, Host: "host", Port: 9092}}))
	inFamine(t, minStarved, func(t *testing.T, f *famine) {
		f.starve(minStarved)
		view := must(f.routers[0].cfg.Catalog.Read(t.Context(), catalog.Latest, catalog.Prefix(starvedPrefix), catalog.Prefix(stayingPrefix)))
		for _, items := range view.Ranges {
			if len(items) != minStarved || brokerFormat.Unmarshal(items[0].Value, new(announcement)) == nil {
				t.Errorf("there are %d keys, or they hold announcements", len(items))
			}
		}
	})
}

package route

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// bigTopics returns a Config for a cluster with 1,000 lanes.
func bigTopics(t testing.TB) Config { return bigTopicsIn(t, catalog.NewMemory()) }

func bigTopicsIn(t testing.TB, cat catalog.Catalog) Config {
	cfg := Config{Catalog: cat, Logger: slog.Default()}
	cfg.Cluster = must(cluster.Join(t.Context(), cat, objstore.NewMemory()))
	cfg.Topics = must(topic.Open(t.Context(), cfg.Catalog, cfg.Cluster, cfg.Logger))
	for i, partitions := range append([]int32{8000, 5000, 4000, 2000}, slices.Repeat([]int32{20}, 50)...) {
		must(cfg.Topics.Create(t.Context(), topic.Spec{Name: fmt.Sprint(i), Partitions: partitions}))
	}
	return cfg
}

func brokers(n int) (all []Broker) {
	for id := range int32(n) {
		all = append(all, Broker{ID: id})
	}
	return all
}

func moved(a, b []int32) (n int) {
	for i := range a {
		if a[i] != b[i] {
			n++
		}
	}
	return n
}

func TestLanesAreEvenInRunsAndMoveOnlyWhenTheyMust(t *testing.T) {
	topics := bigTopics(t).Topics.Current()
	for _, n := range []int{2, 8, 25, 200} {
		s := new(plan).spread(pool{candidates: brokers(n)}, topics, topics.LanesInUse())
		s.balance()
		before := &plan{Owners: map[string][]int32{anyZone: s.ids()}}
		if runs := len(slices.Compact(s.ids())); runs > min(5*n+50, 400) || slices.Max(s.loads) > 1000*idleWeight/n*13/10 {
			t.Errorf("%d brokers: %d runs, and loads %v", n, runs, s.loads)
		}

		gone := before.spread(pool{candidates: brokers(n)[1:]}, topics, topics.LanesInUse())
		if got, had := moved(s.ids(), gone.ids()), s.loads[0]/idleWeight; got != had {
			t.Errorf("%d brokers: %d lanes moved when a broker with %d left", n, got, had)
		}

		more := before.spread(pool{candidates: brokers(n + (n+4)/5)}, topics, topics.LanesInUse())
		more.balance()
		if got := moved(s.ids(), more.ids()); got > 400 || slices.Min(more.loads) < slices.Max(more.loads)/2 {
			t.Errorf("%d brokers: %d lanes moved to make loads %v", n, got, more.loads)
		}
	}
}

func TestABrokerWithAHotLaneShedsItsOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hot, n = 123, 100
		cfg := bigTopics(t)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()

		var routers []*Router
		for _, self := range brokers(n) {
			var r *Router
			since := time.Now()
			cfg.Self, cfg.Traffic = self, func() map[lane.ID]int {
				events := map[lane.ID]int{}
				for id := range lane.ID(1000) {
					if r.Current().Lane(id) == self {
						events[id] = int(time.Since(since).Seconds() * map[bool]float64{true: 20_000, false: 1500}[id == hot])
					}
				}
				since = time.Now()
				return events
			}
			r = New(cfg)
			routers = append(routers, r)
			running.Go(func() { r.Run(ctx) })
		}
		time.Sleep(2 * time.Minute)
		settled := routers[7].Current()
		for id := range lane.ID(1000) {
			if id != hot && settled.Lane(id) == settled.Lane(hot) || settled.Lane(id) != routers[50].Current().Lane(id) {
				t.Fatalf("lane %d shares the hot lane's broker, or brokers disagree on it", id)
			}
		}
		if time.Sleep(2 * time.Minute); routers[7].Current() != settled {
			t.Error("steady traffic changed the plan")
		}
	})
}

func TestDeadLanesTakeNoRoomAndMoveNoOthers(t *testing.T) {
	cfg := bigTopics(t)
	s := new(plan).spread(pool{candidates: brokers(7)}, cfg.Topics.Current(), cfg.Topics.Current().LanesInUse())
	before := &view{plan: plan{Owners: map[string][]int32{anyZone: s.ids()}}}
	whole := newTable(before, brokers(7), cfg.Topics.Current())
	for _, name := range []string{"0", "2"} {
		if err := cfg.Topics.Delete(t.Context(), cfg.Topics.Current().ByName(name).ID); err != nil {
			t.Fatal(err)
		}
	}
	left := newTable(before, brokers(7), cfg.Topics.Current())
	next := plan{Owners: map[string][]int32{anyZone: left.ids()}, Weights: make([]int32, len(left.lanes)), Lanes: left.lanes}

	var stored view
	if err := planFormat.Unmarshal(planFormat.Marshal(next), &stored.plan); err != nil || len(stored.plan.Weights) != 400 {
		t.Fatalf("the plan has %d lanes: %v", len(stored.plan.Weights), err)
	}
	after := newTable(&stored, brokers(7), cfg.Topics.Current())
	for _, id := range left.Lanes() {
		if after.Lane(id) != whole.Lane(id) {
			t.Fatalf("lane %d has moved", id)
		}
	}
}

func TestStoredFormatsHaveNotChanged(t *testing.T) {
	golden.Equal(t, "routes.golden", slices.Concat(
		brokerFormat.Marshal(Broker{ID: 1, Host: "host", Port: 9092, Zone: "a"}),
		planFormat.At(1).Marshal(plan{Owners: map[string][]int32{anyZone: {1, nobody}}, Weights: []int32{5, 0}}),
		trafficFormat.At(1).Marshal(traffic{3: 1500})))
	golden.Equal(t, "report-2.golden", trafficFormat.Marshal(report{Traffic: traffic{3: 1500}, Full: true}))
	sparse := plan{Owners: map[string][]int32{anyZone: {1, 2}}, Weights: []int32{5, 0}, Lanes: []lane.ID{3, 70_000}}
	golden.Equal(t, "plan-2.golden", planFormat.Marshal(sparse))
	golden.Equal(t, "announcement.golden", brokerFormat.Marshal(announcement{Broker: Broker{ID: 1, Host: "host", Port: 9092, Zone: "a"}, MaxLevel: 2}))
}

func FuzzAnyPlanGivesEachLaneALiveBroker(f *testing.F) {
	topics, live := bigTopics(f).Topics.Current(), brokers(3)
	f.Add([]byte(`{"Owners":{"":[2,-1,7],"a":null},"Weights":[5,-2147483648]}`))
	f.Add([]byte(`{"Owners":{"":[2,1]},"Weights":[5],"Lanes":[9,3,4000000000]}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var from view
		_ = planFormat.Unmarshal(planFormat.Seal(payload), &from.plan) // observe keeps what was read
		table := newTable(&from, live, topics)
		for id := range topics.Lanes() {
			if b := table.Lane(id); !slices.Contains(live, b) {
				t.Fatalf("lane %d goes to %v", id, b)
			}
		}
	})
}

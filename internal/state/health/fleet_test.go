package health

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	ms         = time.Millisecond
	perMachine = 5
	// lostCallTime is how long a caller without a deadline waits before it tries again.
	lostCallTime = 5 * time.Second
)

// A condition is what is wrong with one node.
type condition struct {
	toStore, toCatalog time.Duration
	answering          time.Duration // added only to others' pings of it
	hides              bool          // its probes of the store take no time
	accuses            bool          // its pings of half the others take long
	full               bool          // it holds its producers back
	overwhelmed        bool          // it lacks processors, as many others do
	throttled          bool          // its segments are a tenth of their usual size
}

// A fleet is real Monitors, in virtual time. The first node of each machine writes, and the rest are idle.
type fleet struct {
	nodes      []Node
	conditions []atomic.Pointer[condition]
	monitors   []*Monitor
	layout
	metrics   []*prometheus.Registry
	work      atomic.Int64 // calls to the store and the catalog that are no part of any health check
	probes    atomic.Int64
	moves     atomic.Int64 // changes of the standings
	hungParts atomic.Int64 // the percentage of objects that the store answers nobody for
	outage    atomic.Pointer[outage]
}

// A layout says which nodes of a fleet write, and whether the Monitors are told.
type layout struct {
	writerEvery int
	tellsBusy   bool
}

func (f *fleet) busy() map[string]bool {
	busy := map[string]bool{}
	for i := 0; i < len(f.nodes) && f.tellsBusy; i += f.writerEvery {
		busy[f.nodes[i].Name] = true
	}
	return busy
}

// An outage is a time in which the store answers nobody.
type outage struct {
	ends  time.Time
	loses bool // the calls that it holds up do not go on when it ends
}

// slowStore takes about as long as S3 does, and one call in a hundred takes ten times that.
type slowStore struct {
	objstore.Store
	f    *fleet
	node int
}

func (s slowStore) Put(ctx context.Context, name string, _ []byte) error {
	c := s.f.conditions[s.node].Load()
	if strings.HasPrefix(name, objstore.ProbeFolder) {
		s.f.probes.Add(1)
		if c.hides {
			return nil
		}
	}
	if s.f.hungParts.Load() > rand.Int64N(100) {
		return backoff.Sleep(ctx, 30*time.Second)
	}
	if o := s.f.outage.Load(); o != nil && time.Now().Before(o.ends) {
		wait := time.Until(o.ends)
		if o.loses {
			wait = lostCallTime
		}
		if err := backoff.Sleep(ctx, wait); err != nil {
			return err
		}
		c = s.f.conditions[s.node].Load()
	}
	delay := time.Duration(float64(90*ms) * math.Exp(0.35*rand.NormFloat64()))
	if rand.IntN(100) == 0 {
		delay *= 10
	}
	return backoff.Sleep(ctx, delay+c.toStore)
}

type slowCatalog struct {
	*catalog.Memory
	condition *atomic.Pointer[condition]
}

func (c slowCatalog) Commit(ctx context.Context, txn catalog.Txn) (catalog.Result, error) {
	_ = backoff.Sleep(ctx, 3*ms+c.condition.Load().toCatalog)
	return c.Memory.Commit(ctx, txn)
}

func (c slowCatalog) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	_ = backoff.Sleep(ctx, 2*ms+c.condition.Load().toCatalog)
	return c.Memory.Read(ctx, at, ranges...)
}

type pinger struct {
	f        *fleet
	from, to int
}

func (p pinger) Close() error { return nil }

func (p pinger) Ping(ctx context.Context) error {
	delay := ms + p.f.conditions[p.to].Load().answering
	if p.f.conditions[p.from].Load().accuses && p.to%2 == 0 {
		delay = time.Second
	}
	return backoff.Sleep(ctx, delay)
}

func withFleet(t *testing.T, size int, test func(*testing.T, *fleet)) {
	withLayout(t, size, layout{writerEvery: perMachine}, test)
}

func withLayout(t *testing.T, size int, l layout, test func(*testing.T, *fleet)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{layout: l, conditions: make([]atomic.Pointer[condition], size)}
		for i := range size {
			f.nodes = append(f.nodes, Node{Name: fmt.Sprint("broker-", i), Machine: fmt.Sprint("machine-", i/perMachine)})
			f.conditions[i].Store(&condition{})
		}
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		keys, objects := catalog.NewMemory(), objstore.NewMemory()
		for i := range size {
			f.start(ctx, t, &running, i, slowCatalog{keys, &f.conditions[i]}, objects)
		}
		time.Sleep(3 * time.Second)
		test(t, f)
	})
}

func (f *fleet) start(ctx context.Context, t *testing.T, running *sync.WaitGroup, i int, keys slowCatalog, objects objstore.Store) {
	activity := NewActivity()
	member, err := cluster.Await(ctx, cluster.StartConfig{
		Catalog: keys, Store: objects, TimeCall: activity.TimeCatalog,
	})
	if err != nil {
		t.Fatal(err)
	}
	store := slowStore{objects, f, i}
	nodes := func() []Node { return f.nodes }
	dial := func(_ context.Context, to Node) (Pinger, error) {
		return pinger{f, i, slices.Index(f.nodes, to)}, nil
	}
	metrics := prometheus.NewRegistry()
	f.metrics = append(f.metrics, metrics)
	m := New(Config{
		Role: "broker", Self: f.nodes[i], Catalog: member.Catalog(), Cluster: member, Nodes: nodes, Activity: activity,
		Gauges: append(activity.Gauges(store, keys), Peers(dial)), Logger: slog.New(slog.DiscardHandler),
		OnChange: func(*Standings) { f.moves.Add(1) },
		Busy:     f.busy, Full: func() bool { return f.conditions[i].Load().full }, Registerer: metrics,
		Overwhelmed: func() bool { return f.conditions[i].Load().overwhelmed },
	})
	f.monitors = append(f.monitors, m)
	running.Go(func() { m.Run(ctx) })
	if i%f.writerEvery != 0 {
		return
	}
	running.Go(func() {
		for backoff.Sleep(ctx, 150*ms) == nil {
			if m.Standings().Share(f.nodes[i].Name) == 0 {
				continue
			}
			running.Go(func() {
				segment := make([]byte, 100)
				if f.conditions[i].Load().throttled {
					segment = segment[:10]
				}
				f.work.Add(2)
				_ = activity.Store(store).Put(ctx, "segment", segment)
				_, _ = catalog.Get(ctx, member.Catalog(), "entry")
			})
		}
	})
}

func (f *fleet) afflict(c condition, from, to int) {
	for i := from; i < to; i++ {
		f.conditions[i].Store(&c)
	}
}

// avoided returns the nodes that the last one, which stays well, knows to be avoided.
func (f *fleet) avoided() (nodes []int) {
	standings := f.monitors[len(f.monitors)-1].Standings()
	for i, node := range f.nodes {
		if standings.Share(node.Name) == 0 {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

func (f *fleet) wantAvoided(t *testing.T, from, to int) {
	t.Helper()
	if got := f.avoided(); len(got) != to-from || len(got) > 0 && (got[0] != from || got[len(got)-1] != to-1) {
		t.Errorf("%v are avoided, not those from %d up to %d", got, from, to)
	}
}

func TestAQuarterOf200IsAvoidedInTime(t *testing.T) {
	for name, c := range map[string]condition{
		"store":    {toStore: 400 * ms},
		"catalog":  {toCatalog: 200 * ms},
		"all ways": {toStore: 400 * ms, toCatalog: 200 * ms, answering: 200 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, 200, func(t *testing.T, f *fleet) {
				f.afflict(c, 0, 50)
				time.Sleep(4 * time.Second)
				f.wantAvoided(t, 0, 50)
			})
		})
	}
}

func TestLiarsAmong200(t *testing.T) {
	withFleet(t, 200, func(t *testing.T, f *fleet) {
		f.afflict(condition{toStore: 400 * ms}, 0, 5)
		// These say that they are well, and only their peers see otherwise.
		f.afflict(condition{toStore: 400 * ms, answering: 200 * ms, hides: true}, 5, 10)
		f.afflict(condition{accuses: true}, 100, 105)
		time.Sleep(6 * time.Second)
		f.wantAvoided(t, 0, 10)
	})
}

func TestWhenAllAreSlowNothingMovesAndTheProbesEnd(t *testing.T) {
	withFleet(t, 20, func(t *testing.T, f *fleet) {
		f.afflict(condition{toStore: 400 * ms, toCatalog: 100 * ms}, 0, 20)
		time.Sleep(90 * time.Second)
		before := f.probes.Load()
		time.Sleep(10 * time.Second)
		if moves, probes := f.moves.Load(), f.probes.Load()-before; moves > 0 || before == 0 || probes > before/4 {
			t.Errorf("the standings changed %d times; there were %d probes at first, and %d later", moves, before, probes)
		}
	})
}

func TestARecoveredMachineReturns(t *testing.T) {
	withFleet(t, 20, func(t *testing.T, f *fleet) {
		f.afflict(condition{toStore: 400 * ms}, 0, 5)
		time.Sleep(40 * time.Second)
		f.wantAvoided(t, 0, 5)

		f.afflict(condition{}, 0, 5)
		var shares []int
		for range 90 {
			shares = slices.Compact(append(shares, f.monitors[19].Standings().Share("broker-0")))
			time.Sleep(time.Second)
		}
		if !slices.Equal(shares, []int{0, 25, 50, 100}) {
			t.Errorf("its shares were %v", shares)
		}
	})
}

func TestNobodyIsAvoidedInAHealthyHour(t *testing.T) {
	length := time.Hour
	if testing.Short() {
		length = 5 * time.Minute
	}
	withFleet(t, 20, func(t *testing.T, f *fleet) {
		time.Sleep(length)
		t.Logf("%d probes", f.probes.Load())
		if moves := f.moves.Load(); moves > 0 {
			t.Errorf("the standings changed %d times: %v", moves, f.monitors[0].Standings().Verdicts)
		}
	})
}

// hang returns when the outage that it begins has ended.
func (f *fleet) hang(length time.Duration, loses bool) {
	f.outage.Store(&outage{ends: time.Now().Add(length), loses: loses})
	time.Sleep(length)
}

// One such outage in eight used to get somebody avoided.
func TestNobodyIsAvoidedWhenTheStoreReturns(t *testing.T) {
	withFleet(t, 3, func(t *testing.T, f *fleet) {
		for range 24 {
			f.hang(12*time.Second+rand.N(time.Second), true)
			time.Sleep(20 * time.Second)
		}
		if moves := f.moves.Load(); moves > 0 {
			t.Errorf("the standings changed %d times: %v", moves, f.monitors[0].Standings().Verdicts)
		}
	})
}

func TestANodeThatStaysSlowAfterAnOutageIsAvoided(t *testing.T) {
	for name, slow := range map[string]int{"a writer": 0, "an idle node": 1} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, 3, func(t *testing.T, f *fleet) {
				f.hang(12*time.Second, false)
				f.afflict(condition{toStore: 600 * ms}, slow, slow+1)
				time.Sleep(10 * time.Second)
				f.wantAvoided(t, slow, slow+1)
			})
		})
	}
}

func TestASlowNodeIsAvoidedThoughOutagesKeepComing(t *testing.T) {
	withFleet(t, 3, func(t *testing.T, f *fleet) {
		f.hang(3*time.Second, false)
		f.afflict(condition{toStore: 800 * ms}, 0, 1)
		for range 2 {
			time.Sleep(5 * time.Second)
			f.hang(3*time.Second, false)
		}
		time.Sleep(3 * time.Second)
		f.wantAvoided(t, 0, 1)
	})
}

// See journal/bug-a-broker-is-avoided-when-the-store-returns.md.
func TestANodeThatHasGotUsedToASlowStoreIsAvoidedWhenTheOthersRecover(t *testing.T) {
	withFleet(t, 3, func(t *testing.T, f *fleet) {
		f.afflict(condition{toStore: 2 * time.Second}, 0, 3)
		time.Sleep(90 * time.Second)
		f.afflict(condition{}, 1, 3)
		f.afflict(condition{toStore: 1500 * ms}, 0, 1)
		time.Sleep(20 * time.Second)
		f.wantAvoided(t, 0, 1)
	})
}

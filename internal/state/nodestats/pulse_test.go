package nodestats

import (
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/golden"
)

// A rig is a catalog with nodes that acknowledge a steady number of events.
type rig struct {
	*tabletest.World
	t       *testing.T
	ctx     context.Context
	running sync.WaitGroup

	// replacement, if set, takes the catalog's place for each node once it has joined.
	replacement catalog.Catalog

	calls, bytes atomic.Int64
}

type counted struct {
	catalog.Catalog
	calls *atomic.Int64
}

func (c counted) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	c.calls.Add(1)
	return c.Catalog.Read(ctx, at, ranges...)
}

func (c counted) Commit(ctx context.Context, txn catalog.Txn) (catalog.Result, error) {
	c.calls.Add(1)
	return c.Catalog.Commit(ctx, txn)
}

func run(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		r := &rig{World: tabletest.New(t, time.Hour), t: t, ctx: ctx}
		defer r.running.Wait()
		defer stop()
		watched := r.Catalog
		r.running.Go(func() {
			_ = watched.Watch(ctx, catalog.Prefix(prefix), 1, func(changes []catalog.Change) {
				for _, c := range changes {
					r.bytes.Add(int64(len(c.Value)))
				}
			})
		})
		test(r)
	})
}

type testNode struct {
	link    *catalog.Faulty
	stop    func()
	metrics *prometheus.Registry
	trouble atomic.Pointer[error]
}

// join returns a new node's way to the catalog, and its membership by that way.
func (r *rig) join(faults catalog.Faults) (*catalog.Faulty, *cluster.Cluster) {
	inner := &counted{r.Catalog, &r.calls}
	link := catalog.NewFaulty(inner, uint64(r.calls.Add(1)), catalog.Faults{})
	member, err := cluster.Join(r.ctx, link, r.Store)
	r.Must(err)
	link.SetFaults(faults)
	if r.replacement != nil {
		inner.Catalog = r.replacement
	}
	return link, member
}

func (r *rig) node(name string, eventsPerS float64) *testNode {
	ctx, stop := context.WithCancel(r.ctx)
	link, member := r.join(catalog.Faults{})
	n := &testNode{link: link, stop: stop, metrics: prometheus.NewRegistry()}
	n.trouble.Store(new(error))
	began := time.Now()
	promauto.With(n.metrics).NewCounterFunc(prometheus.CounterOpts{Name: sources[events].metric},
		func() float64 { return eventsPerS * time.Since(began).Seconds() })
	reporter := Reporter{Identity{Role: Broker, Name: name}, n.link, member, n.metrics, func(context.Context) error { return *n.trouble.Load() }}
	r.running.Go(func() { reporter.Run(ctx) })
	synctest.Wait()
	return n
}

func (r *rig) monitor(faults catalog.Faults) (*Monitor, *catalog.Faulty) {
	link, member := r.join(faults)
	m := NewMonitor(link, member)
	r.running.Go(func() { m.Run(r.ctx) })
	return m, link
}

func lookFor(m *Monitor, d time.Duration) View {
	for began := time.Now(); time.Since(began) < d; time.Sleep(Step) {
		m.Look()
	}
	return m.Look()
}

// wantRate checks the newest steps of the cluster's rate.
func (r *rig) wantRate(v View, steps int, want float64) {
	r.t.Helper()
	for i, got := range v.Series["events"][windowSteps-steps:] {
		if got == nil || math.Abs(*got-want) > want/100 {
			r.t.Fatalf("%d steps ago the rate was %v, not %v", steps-i, reflect.Indirect(reflect.ValueOf(got)), want)
		}
	}
}

func (r *rig) wantHealth(v View, want string) {
	r.t.Helper()
	var got string
	for _, n := range v.Nodes {
		got += fmt.Sprintf("%s %s; ", n.Name, n.Health)
	}
	if got != want {
		r.t.Fatalf("the nodes are %q, not %q", got, want)
	}
}

func TestAClusterThatNobodyLooksAtLeavesTheCatalogAlone(t *testing.T) {
	run(t, func(r *rig) {
		r.node("a", 1000)
		m, _ := r.monitor(catalog.Faults{})
		for _, when := range []string{"before a look", "after a look"} {
			before := r.calls.Load()
			if time.Sleep(time.Hour); r.calls.Load() != before {
				t.Errorf("%d calls in an hour, %s", r.calls.Load()-before, when)
			}
			if lookFor(m, time.Minute); r.calls.Load() == before {
				t.Error("a look made no calls")
			}
			time.Sleep(linger + askLife + 2*Step)
		}
	})
}

func TestAFleetIsSummedFromTheFirstLookWithinItsBudget(t *testing.T) {
	run(t, func(r *rig) {
		const nodes = 240
		for i := range nodes {
			r.node(fmt.Sprint("broker-", i), 6250)
			time.Sleep(37 * time.Millisecond)
		}
		time.Sleep(2 * Window)
		m, _ := r.monitor(catalog.Faults{})
		r.bytes.Store(0)
		v := lookFor(m, 3*Step)
		if r.wantRate(v, windowSteps, 1_500_000); !v.Settled || len(v.Nodes) != nodes || v.Nodes[10].Name != "broker-10" {
			t.Fatalf("settled: %v, with %d nodes", v.Settled, len(v.Nodes))
		}
		t.Logf("the first look took %d bytes", r.bytes.Swap(0))

		second, _ := r.monitor(catalog.Faults{})
		r.wantRate(lookFor(second, 3*Step), windowSteps, 1_500_000)
		r.calls.Store(0)
		r.bytes.Store(0)
		for range time.Minute / Step {
			second.Look()
			v = lookFor(m, Step)
		}
		r.wantRate(v, windowSteps, 1_500_000)
		t.Logf("two who look cost %d calls and %d bytes a second", r.calls.Load()/60, r.bytes.Load()/60)
		if r.calls.Load() > 60*maxReportsPerS {
			t.Error("that is over the budget")
		}
	})
}

func TestLostReportsLeaveNoDentAndRepeatedOnesNoBump(t *testing.T) {
	run(t, func(r *rig) {
		a := r.node("a", 1000)
		r.node("b", 500)
		m, _ := r.monitor(catalog.Faults{})
		lookFor(m, time.Minute)
		a.link.SetFaults(catalog.Faults{FailBefore: 0.3, LoseReply: 0.3})
		lookFor(m, 2*time.Minute)
		a.link.SetFaults(catalog.Faults{})
		a.link.CutOff(true)
		r.wantHealth(lookFor(m, 30*time.Second), "a silent; b up; ")
		a.link.CutOff(false)
		v := lookFor(m, 30*time.Second)
		r.wantHealth(v, "a up; b up; ")
		r.wantRate(v, 110, 1500)
	})
}

func TestANodeThatDiedUnseenIsMissedAndOneThatStoppedIsNot(t *testing.T) {
	run(t, func(r *rig) {
		dead, stopped, unready := r.node("dead", 1), r.node("gone", 1), r.node("sick", 1)
		dead.link.CutOff(true)
		dead.stop()
		stopped.stop()
		unready.trouble.Store(new(errors.New("no store")))
		time.Sleep(time.Hour)

		m, _ := r.monitor(catalog.Faults{})
		r.wantHealth(lookFor(m, Step), "dead unknown; sick unready; ")
		v := lookFor(m, 6*Step)
		if r.wantHealth(v, "dead silent; sick unready; "); v.Nodes[1].Trouble != "no store" || !v.Settled {
			t.Errorf("got %+v", v.Nodes)
		}
		r.wantHealth(lookFor(m, forgetAfter), "sick unready; ")
	})
}

func TestLosingTheCatalogBlamesNoNode(t *testing.T) {
	run(t, func(r *rig) {
		a := r.node("a", 1000)
		m, link := r.monitor(catalog.Faults{})
		lookFor(m, time.Minute)
		for _, cut := range []bool{true, false} {
			link.CutOff(cut)
			a.link.CutOff(cut)
			var v View
			for range time.Minute / Step {
				if v = lookFor(m, Step); v.Nodes[0].Health == Silent {
					t.Fatal("the node was called silent")
				}
			}
			if v.Blind != cut {
				t.Fatalf("cut off: %v, but blind: %v", cut, v.Blind)
			}
		}
		r.wantRate(m.Look(), 80, 1000)
	})
}

func TestLatencyIsOfAllRequestsAndLagIsTheWorst(t *testing.T) {
	run(t, func(r *rig) {
		m, _ := r.monitor(catalog.Faults{})
		fast, slow := r.node("fast", 0), r.node("slow", 0)
		if v := lookFor(m, 5*Step); v.Series["table_lag_s"][windowSteps-1] != nil || v.Series["produce_p99_s"][windowSteps-1] != nil {
			t.Error("there is a lag or a latency that nobody measured")
		}
		for n, of := range map[*testNode]struct{ requests, seconds, lag float64 }{fast: {980, 0.15, 7}, slow: {20, 1.5, 4}} {
			with := promauto.With(n.metrics)
			with.NewGauge(prometheus.GaugeOpts{Name: sources[tableLagMs].metric}).Set(of.lag)
			latency := with.NewHistogramVec(prometheus.HistogramOpts{Name: latencySource.metric, Buckets: latencyBounds[:]}, []string{"request"})
			r.running.Go(func() {
				for ; r.ctx.Err() == nil; time.Sleep(Step / 4) {
					for range int(of.requests) {
						latency.WithLabelValues("Produce").Observe(of.seconds)
						latency.WithLabelValues("Fetch").Observe(20)
					}
				}
			})
		}
		v := lookFor(m, 10*Step)
		for name, within := range map[string][2]float64{"produce_p50_s": {0.1, 0.2}, "produce_p99_s": {1, 2}, "table_lag_s": {7, 7}} {
			if got := *v.Series[name][windowSteps-1]; got < within[0] || got > within[1] {
				t.Errorf("%s is %v, not within %v", name, got, within)
			}
		}
	})
}

func TestNothingIsWrittenToAnotherClustersCatalog(t *testing.T) {
	run(t, func(r *rig) {
		empty := catalog.NewMemory()
		r.replacement = empty
		r.node("a", 1)
		m, _ := r.monitor(catalog.Faults{})
		v := lookFor(m, time.Minute)
		if view, _ := empty.Read(r.ctx, catalog.Latest, catalog.Prefix(prefix)); len(view.Ranges[0]) > 0 || !v.Blind {
			t.Errorf("the empty catalog holds %v", view.Ranges)
		}
	})
}

var goldenReport = report{
	Identity{Broker, "broker-7", "10.0.0.7:9092", "a"}, "starting", 99, 14000,
	[]sample{{0, 10000, figures{memoryKiB: 1 << 20, events: 75000}}, {10000, 12000, figures{firstLatency + 4: 300}}},
}

func TestFormatsStayTheSame(t *testing.T) {
	golden.Equal(t, "ask", askFormat.Marshal(ask{Steps: 3, History: true, SpreadMs: 4800}))
	golden.Equal(t, "report", goldenReport.encode())
	if got, err := decodeReport(goldenReport.encode()); err != nil || !reflect.DeepEqual(*got, goldenReport) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzReport(f *testing.F) {
	payload, _ := reportFormat.Open(goldenReport.encode())
	f.Add(payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		r, err := decodeReport(reportFormat.Seal(payload))
		if err != nil {
			return
		}
		now, n := time.Now(), &node{}
		n.take(r, now)
		g := gathered{nodes: map[string]*node{"": n}, since: now, heard: now}
		for name, values := range g.view(now).Series {
			for _, v := range values {
				if v != nil && (math.IsNaN(*v) || math.IsInf(*v, 0)) {
					t.Fatalf("%s has %v, which JSON cannot carry", name, *v)
				}
			}
		}
	})
}

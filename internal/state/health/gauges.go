package health

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// A gauge looks back on workSpan of ordinary calls, stallSpan of ordinary stalls, and probeSpan
	// of probes. The first is short, because a needless suspicion costs little and a late one much.
	workSpan  = time.Second
	stallSpan = 1200 * time.Millisecond
	probeSpan = 1500 * time.Millisecond
	// pauseSpan is how close together two pauses must be to count as repeated.
	pauseSpan = 5 * time.Second

	// A node in a round makes a probe every probePeriod, unless it has begun fewestProbes calls of that kind within workSpan.
	probePeriod = 200 * time.Millisecond
	// probesInFlight is about how many there are when they are slow.
	probesInFlight = 5
	// probeTimeout bounds the probes in flight, and is the delay of one that fails.
	probeTimeout = 3 * time.Second
	fewestProbes = 3
	stallTick    = 60 * time.Millisecond
	mostStall    = 100 * time.Millisecond
	pingPeriod   = 500 * time.Millisecond
)

// StoreSignal names the gauge of a node's way to the store.
const StoreSignal = "store"

// The floors are where a delay begins to cost an event its second. Below them nobody
// is slow, however fast its peers are.
var (
	cpuSignal     = Signal{Name: "cpu", Ratio: 3, Floor: 20 * time.Millisecond, PerMachine: true}
	pausesSignal  = Signal{Name: "pauses", Ratio: 3, Floor: 150 * time.Millisecond}
	storeSignal   = Signal{Name: StoreSignal, Ratio: 1.5, Floor: 80 * time.Millisecond, PerMachine: true}
	catalogSignal = Signal{Name: "catalog", Ratio: 2, Floor: 80 * time.Millisecond, PerMachine: true}
	peersSignal   = Signal{Name: "network", Ratio: 3, Floor: 80 * time.Millisecond, PerMachine: true}
)

func ownReading(delay time.Duration, known bool) []Reading {
	if !known {
		return nil
	}
	return []Reading{{Delay: delay}}
}

// Starved reports whether the node's work has lately had to wait for a processor.
func (a *Activity) Starved() bool {
	if delay, known := a.stalls.mean(pauseSpan, mostStall); known {
		return delay > cpuSignal.Floor
	}
	// It is idle, or so starved that it gets few readings.
	third, _ := a.stalls.longest(pauseSpan, 3)
	return third > mostStall
}

// Gauges returns those that any node can have: its waits for a processor, its
// pauses, and its ways to the store and the catalog. Give it the two untimed.
func (a *Activity) Gauges(store objstore.Store, from catalog.Reader) []Gauge {
	cpu := Gauge{
		Signal: cpuSignal,
		Recent: func() (time.Duration, bool) { return a.stalls.mean(stallSpan, mostStall) },
		Measure: measureStalls(func(s *stalls) (time.Duration, bool) {
			return s.mean(probeSpan, mostStall)
		}),
	}
	// One pause raises a suspicion, and two more during the round confirm it.
	pauses := Gauge{
		Signal: pausesSignal,
		Recent: func() (time.Duration, bool) { return a.stalls.longest(stallSpan, 1) },
		Measure: measureStalls(func(s *stalls) (time.Duration, bool) {
			return s.longest(pauseSpan, 2)
		}),
	}
	uploads := Gauge{
		Signal:  storeSignal,
		Usual:   100 * time.Millisecond,
		Recent:  a.storeDelay,
		Measure: measureCalls(&a.uploads, storeProbe, func(ctx context.Context) error { return objstore.ProbeWrite(ctx, store) }),
	}
	commits := Gauge{
		Signal: catalogSignal,
		Usual:  5 * time.Millisecond,
		Recent: func() (time.Duration, bool) { return a.commits.current(2) },
		Measure: measureCalls(&a.commits, catalogProbe, func(ctx context.Context) error {
			_, err := catalog.Get(ctx, from, "health/probe")
			return err
		}),
	}
	return []Gauge{cpu, pauses, uploads, commits}
}

func measureStalls(measure func(*stalls) (time.Duration, bool)) func(*Turn) func() []Reading {
	return func(turn *Turn) func() []Reading {
		s := new(stalls)
		turn.start(func(ctx context.Context) {
			for s.tick(ctx, stallTick) == nil {
			}
		})
		return func() []Reading { return ownReading(measure(s)) }
	}
}

// measureCalls reads the times of the node's own calls, in work, and fills the gaps between them with probes.
// These get rarer when they are slow, or they would keep a store overloaded that is slow for everybody.
func measureCalls(work *window, kind requestKind, probe func(context.Context) error) func(*Turn) func() []Reading {
	return func(turn *Turn) func() []Reading {
		probes := new(window)   // apart, so that they raise no suspicion
		var latest atomic.Int64 // the time that the last probe to end took
		once := func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			turn.count(kind)
			began := time.Now()
			ticket := probes.begin(began)
			err := probe(ctx)
			took := time.Since(began)
			latest.Store(int64(took))
			if err != nil {
				took = probeTimeout
			}
			probes.end(ticket, took)
		}
		turn.start(func(ctx context.Context) {
			for ctx.Err() == nil {
				if work.begunWithin(workSpan) < fewestProbes {
					turn.start(once)
				}
				_ = backoff.Sleep(ctx, max(probePeriod, time.Duration(latest.Load())/probesInFlight))
			}
		})
		return func() []Reading { return ownReading(typicalOf(slices.Concat(work.recent(), probes.recent()))) }
	}
}

// A Pinger is a connection to another node.
type Pinger interface {
	Ping(context.Context) error
	Close() error
}

// Peers returns the gauge with which a node measures a few others. It finds what
// they cannot see themselves, or do not tell.
//
// A node that cannot be reached gives no reading. If it is dead, its lease ends,
// and otherwise its port may simply not be open to its peers.
func Peers(dial func(context.Context, Node) (Pinger, error)) Gauge {
	type pinged struct {
		window
		stop context.CancelFunc
	}
	return Gauge{Signal: peersSignal, Measure: func(turn *Turn) func() []Reading {
		peers := map[Node]*pinged{}
		begin := func(node Node) *pinged {
			wanted, stop := context.WithCancel(context.Background())
			p := &pinged{stop: stop}
			turn.start(func(ctx context.Context) {
				defer context.AfterFunc(ctx, stop)()
				for wanted.Err() == nil {
					keepPinging(wanted, turn, &p.window, func(ctx context.Context) (Pinger, error) { return dial(ctx, node) })
					_ = backoff.Sleep(wanted, pingPeriod)
				}
			})
			return p
		}
		return func() (readings []Reading) {
			for node, p := range peers {
				if !slices.Contains(turn.peers, node) {
					p.stop()
					delete(peers, node)
				}
			}
			for _, node := range turn.peers {
				if peers[node] == nil {
					peers[node] = begin(node)
				}
				if delay, known := peers[node].typical(probeSpan, 1); known {
					readings = append(readings, Reading{Peer: node.Name, Delay: delay})
				}
			}
			return readings
		}
	}}
}

// keepPinging returns when its connection fails.
func keepPinging(ctx context.Context, turn *Turn, w *window, dial func(context.Context) (Pinger, error)) {
	dialing, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	pinger, err := dial(dialing)
	if err != nil {
		return
	}
	defer func() { _ = pinger.Close() }() // nothing is left to send
	for err == nil && ctx.Err() == nil {
		turn.count(peerProbe)
		began := time.Now()
		ticket := w.begin(began)
		err = pinger.Ping(ctx)
		w.end(ticket, time.Since(began))
		_ = backoff.Sleep(ctx, pingPeriod-time.Since(began))
	}
}

package checkup

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// A gauge looks back on workSpan of ordinary calls, stallSpan of ordinary stalls, and probeSpan
	// of probes. The first is short, because a needless doubt costs little and a late one much.
	workSpan  = time.Second
	stallSpan = 1200 * time.Millisecond
	probeSpan = 1500 * time.Millisecond
	// pauseSpan is how close together two pauses must be to count as repeated.
	pauseSpan = 5 * time.Second

	probePeriod = 150 * time.Millisecond
	// probesInFlight is about how many there are when they are slow.
	probesInFlight = 5
	// probeTimeout bounds the probes in flight, and is the delay of one that fails.
	probeTimeout = 3 * time.Second
	fewestProbes = 3
	examTick     = 60 * time.Millisecond

	// probeBytes of zeros are enough to meet packet loss.
	probeBytes = 256 << 10

	// wards is how many other nodes each one pings.
	wards = 4
)

// StoreSignal names the gauge of a node's way to the store.
const StoreSignal = "store"

// The floors are where a delay begins to cost an event its second. Below them nobody
// is slow, however fast its peers are.
var (
	cpuSignal     = health.Signal{Name: "cpu", Ratio: 3, Floor: 20 * time.Millisecond}
	pausesSignal  = health.Signal{Name: "pauses", Ratio: 3, Floor: 150 * time.Millisecond}
	storeSignal   = health.Signal{Name: StoreSignal, Ratio: 1.5, Floor: 80 * time.Millisecond}
	catalogSignal = health.Signal{Name: "catalog", Ratio: 2, Floor: 80 * time.Millisecond}
	peersSignal   = health.Signal{Name: "network", Ratio: 3, Floor: 80 * time.Millisecond}
)

func ownReading(delay time.Duration, known bool) []Reading {
	if !known {
		return nil
	}
	return []Reading{{Delay: delay}}
}

// Gauges returns those that any node can have: its waits for a processor, its
// pauses, and its ways to the store and the catalog. Give it the two untimed.
func (a *Activity) Gauges(store objstore.Store, from catalog.Reader) []Gauge {
	const mostStall = 100 * time.Millisecond
	cpu := Gauge{
		Signal: cpuSignal,
		Recent: func() (time.Duration, bool) { return a.stalls.mean(stallSpan, mostStall) },
		Examine: examineStalls(func(s *stalls) (time.Duration, bool) {
			return s.mean(probeSpan, mostStall)
		}),
	}
	// One pause raises a doubt, and two more during the examination confirm it.
	pauses := Gauge{
		Signal: pausesSignal,
		Recent: func() (time.Duration, bool) { return a.stalls.longest(stallSpan, 1) },
		Examine: examineStalls(func(s *stalls) (time.Duration, bool) {
			return s.longest(pauseSpan, 2)
		}),
	}
	zeros := sync.OnceValue(func() []byte { return make([]byte, probeBytes) })
	uploads := Gauge{
		Signal: storeSignal,
		Usual:  100 * time.Millisecond,
		Recent: func() (time.Duration, bool) { return a.uploads.typical(workSpan, fewestProbes) },
		Examine: examineCalls(func(ctx context.Context) error {
			return store.Put(objstore.Foreground(ctx), cluster.ProbeObject, zeros())
		}),
		Costly: true,
	}
	commits := Gauge{
		Signal: catalogSignal,
		Usual:  5 * time.Millisecond,
		Recent: func() (time.Duration, bool) { return a.commits.typical(workSpan, 2) },
		Examine: examineCalls(func(ctx context.Context) error {
			_, err := catalog.Get(ctx, from, "health/probe")
			return err
		}),
		Costly: true,
	}
	return []Gauge{cpu, pauses, uploads, commits}
}

func examineStalls(measure func(*stalls) (time.Duration, bool)) func(func(func(context.Context))) func() []Reading {
	return func(start func(func(context.Context))) func() []Reading {
		s := new(stalls)
		start(func(ctx context.Context) {
			for s.tick(ctx, examTick) == nil {
			}
		})
		return func() []Reading { return ownReading(measure(s)) }
	}
}

// examineCalls makes probes at a steady rate, without waiting for earlier ones. The rate
// falls when they are slow, or they would keep a store overloaded that is slow for everybody.
func examineCalls(probe func(context.Context) error) func(func(func(context.Context))) func() []Reading {
	return func(start func(func(context.Context))) func() []Reading {
		w := new(window)
		var latest atomic.Int64 // the time that the last probe to end took
		once := func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			began := time.Now()
			ticket := w.begin(began)
			err := probe(ctx)
			latest.Store(int64(time.Since(began)))
			if err == nil {
				w.end(ticket, time.Since(began))
			} else {
				w.end(ticket, probeTimeout)
			}
		}
		start(func(ctx context.Context) {
			for ctx.Err() == nil {
				start(once)
				_ = backoff.Sleep(ctx, max(probePeriod, time.Duration(latest.Load())/probesInFlight))
			}
		})
		// With one more at the start there are enough for the first report.
		start(func(ctx context.Context) {
			if backoff.Sleep(ctx, probePeriod/2) == nil {
				once(ctx)
			}
		})
		return func() []Reading { return ownReading(w.typicalProbe(probeSpan, fewestProbes)) }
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
func Peers(self health.Node, nodes func() []health.Node, dial func(context.Context, health.Node) (Pinger, error)) Gauge {
	return Gauge{Signal: peersSignal, Examine: func(start func(func(context.Context))) func() []Reading {
		windows := map[string]*window{}
		for _, ward := range wardsOf(self, nodes()) {
			w := new(window)
			windows[ward.Name] = w
			start(func(ctx context.Context) {
				for ctx.Err() == nil {
					keepPinging(ctx, w, func(ctx context.Context) (Pinger, error) { return dial(ctx, ward) })
					_ = backoff.Sleep(ctx, probePeriod)
				}
			})
		}
		return func() (readings []Reading) {
			for name, w := range windows {
				if delay, known := w.typical(probeSpan, 1); known {
					readings = append(readings, Reading{Peer: name, Delay: delay})
				}
			}
			return readings
		}
	}}
}

// keepPinging returns when its connection fails.
func keepPinging(ctx context.Context, w *window, dial func(context.Context) (Pinger, error)) {
	dialing, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	pinger, err := dial(dialing)
	if err != nil {
		return
	}
	defer pinger.Close()
	for err == nil {
		began := time.Now()
		ticket := w.begin(began)
		err = pinger.Ping(ctx)
		w.end(ticket, time.Since(began))
		_ = backoff.Sleep(ctx, probePeriod-time.Since(began))
	}
}

// wardsOf returns the nodes that follow self in a ring, those of other machines first.
func wardsOf(self health.Node, nodes []health.Node) []health.Node {
	ring := shuffled(nodes)
	at := slices.Index(ring, self)
	if at < 0 {
		return nil
	}
	var far, near []health.Node
	for _, node := range slices.Concat(ring[at+1:], ring[:at]) {
		if node.Machine == self.Machine {
			near = append(near, node)
		} else {
			far = append(far, node)
		}
	}
	all := append(far, near...)
	return all[:min(len(all), wards)]
}

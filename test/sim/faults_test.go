package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// longest outlasts every lease and timeout in a node, and the sweep's horizon.
	longest = 30 * time.Second
	maxLate = 25 * time.Second
	// trapTimeout is how long a trap waits for its call.
	trapTimeout = 6 * time.Second
)

// A strike is one fault in progress.
type strike struct {
	*world
	random *rand.Rand
	node   *node
	*process
	// last waits for as long as the fault should, or until the traffic ends.
	last func()
}

type fault struct {
	name    string
	targets func(*world) []*node
	// together says that it strikes all its targets, and not just one.
	together bool
	do       func(s strike)
}

func anyNode(w *world) []*node { return w.nodes }

var faults = []fault{
	{"kill", anyNode, false, strike.killAndRestart},
	{"kill-all", anyNode, true, strike.killAndRestart},
	{"kill-compactors", (*world).compactors, true, strike.killAndRestart},
	{"kill-at-call", anyNode, false, func(s strike) {
		if s.atCall(s.kill) {
			s.killAndRestart()
		}
	}},
	{"drain", anyNode, false, func(s strike) {
		s.stop()
		s.last()
		<-s.ended
		s.revive(s.node, s.process)
	}},
	{"pause", anyNode, false, func(s strike) { s.during(s.pause()) }},
	{"pause-brokers", (*world).brokers, true, func(s strike) { s.during(s.pause()) }},
	{"pause-at-call", anyNode, false, func(s strike) { s.atCall(func() { s.during(s.pause()) }) }},
	// One goroutine stalls, or one request is held up, and the rest of the node goes on.
	{"hold-call", anyNode, false, func(s strike) { s.atCall(s.last) }},
	{"no-catalog", anyNode, false, func(s strike) { s.during(s.cutCatalog()) }},
	{"no-store", anyNode, false, func(s strike) { s.during(s.noStore.shut()) }},
	{"no-puts", anyNode, false, func(s strike) { s.during(s.noPuts.shut()) }},
	{"no-gets", anyNode, false, func(s strike) { s.during(s.noGets.shut()) }},
	{"isolate", anyNode, false, func(s strike) { s.during(all(s.cutCatalog(), s.noStore.shut())) }},
	{"catalog-down", anyNode, true, func(s strike) { s.during(s.cutCatalog()) }},
	{"store-down", anyNode, true, func(s strike) { s.withStore(objstore.Faults{FailBefore: 1}) }},
	{"catalog-lost-replies", anyNode, false, func(s strike) { s.withCatalog(catalog.Faults{LoseReply: s.random.Float64()}) }},
	{"catalog-late", anyNode, false, func(s strike) {
		s.withCatalog(catalog.Faults{LandLate: s.random.Float64(), LateBy: between(s.random, 10*time.Millisecond, maxLate)})
	}},
	{"catalog-flaky", anyNode, true, func(s strike) {
		s.withCatalog(catalog.Faults{
			Latency:    between(s.random, time.Millisecond, time.Second),
			FailBefore: 0.1, LoseReply: 0.1, LandLate: 0.1, DropWatch: 0.1, BreakWatch: 0.1, WatchDelay: time.Second,
		})
	}},
	{"dropped-watches", anyNode, false, func(s strike) { s.withCatalog(catalog.Faults{DropWatch: pick(s.random, 0.3, 1)}) }},
	{"store-flaky", anyNode, true, func(s strike) {
		s.withStore(objstore.Faults{
			FailBefore: 0.05, FailAfter: 0.05, LandLate: 0.05, MaxLate: maxLate, MaxDelay: between(s.random, 100*time.Millisecond, 3*time.Second),
		})
	}},
	{"client-cut", (*world).brokers, false, func(s strike) { s.during(all(s.fromClients.shut(), s.towardClients.shut())) }},
	{"lost-replies", (*world).brokers, false, func(s strike) { s.during(all(s.ports[kafkaPort].reset, s.towardClients.shut())) }},
	{"twin", (*world).compactors, false, func(s strike) { s.during(s.spawn(s.node, s.random.Uint64()).kill) }},
	{"wrong-clock", anyNode, false, func(s strike) {
		s.skew.Store(int64(pick(s.random, 2*time.Second, time.Minute, 24*time.Hour, 1000*time.Hour)) * pick[int64](s.random, -1, 1))
		s.during(func() { s.skew.Store(0) })
	}},
	{"hasty-horizon", (*world).compactors, false, strike.rushHorizon},
	{"history-compacted", (*world).compactors, false, func(s strike) { s.world.catalog.Compact() }},
	// Deleting a topic fails every commit that is under way.
	{"topic-churn", (*world).brokers, false, func(s strike) {
		// The schedule begins again after a restore, which may have brought the topic back.
		name := fmt.Sprint("bystander-", s.random.Uint64(), "-", s.catalogLost.Load())
		s.during(s.create(topic.Spec{Name: name, Partitions: 1 + s.random.Int32N(30)}))
	}},
}

func (s strike) during(undo func()) {
	s.last()
	undo()
}

func (s strike) killAndRestart() {
	s.kill()
	s.last()
	s.revive(s.node, s.process)
}

func (s strike) withCatalog(f catalog.Faults) {
	f.Latency = max(f.Latency, calmCatalog.Latency)
	s.process.catalog.SetFaults(f)
	s.during(func() { s.process.catalog.SetFaults(calmCatalog) })
}

func (s strike) withStore(f objstore.Faults) {
	f.MinDelay = calmStore.MinDelay
	s.process.store.SetFaults(f)
	s.during(func() { s.process.store.SetFaults(calmStore) })
}

// rushHorizon keeps the horizon at the writers' heels. How far it trails may
// decide whether they get anything done, but never whether it is safe.
func (s strike) rushHorizon() {
	ctx, cancel := context.WithCancel(context.Background())
	go s.during(cancel)
	member, trail := must(cluster.Join(context.Background(), s.world.catalog, s.world.store)), cluster.Generation(s.random.IntN(3))
	fence := func() cluster.Fence { return must(member.Fence(context.Background())) }
	for from := fence(); sleep(ctx, cluster.Tick); from = fence() {
		if _, err := member.Advance(ctx, from, max(from.Generation+1, trail)-trail); err != nil {
			// A sweeper was first. Learning of its next step at once wins the one after.
			for lost := fence(); fence() == lost && sleep(ctx, time.Millisecond); {
			}
		}
	}
}

// atCall runs do inside one of the process's next calls, and reports whether one came.
func (s strike) atCall(do func()) bool {
	call := pick(s.random, "commit", "commit", "commit", "commit", "read", "read", "put", "put tables/", "put checkpoints/", "get", "list", "delete")
	done := make(chan struct{})
	t := &trap{call: call, skip: s.random.IntN(4), after: s.random.IntN(3) == 0}
	t.spring = func() {
		defer close(done)
		s.note("%s is caught at %q, after it: %v", s.node.name, call, t.after)
		s.count("calls trapped", 1)
		do()
	}
	disarm := s.arm(t)
	select {
	case <-done:
	case <-time.After(trapTimeout):
	}
	if !disarm() {
		return false
	}
	<-done
	return true
}

// torment returns once ctx has ended and every fault has been undone.
func (w *world) torment(ctx context.Context) {
	var strikes sync.WaitGroup
	defer strikes.Wait()
	random := rand.New(rand.NewPCG(w.Seed, 1))
	for sleep(ctx, time.Duration(random.ExpFloat64()*float64(w.MeanGap))) {
		f := pick(random, w.faults...)
		length, targets := between(random, 200*time.Millisecond, longest), f.targets(w)
		if random.IntN(4) == 0 {
			length = between(random, longest/2, longest)
		}
		if f.together {
			length /= 2 // while all are down, little else can happen
		} else {
			targets = []*node{pick(random, targets...)}
		}
		w.count("faults", 1)
		w.count("fault "+f.name, 1)
		for _, n := range targets {
			w.note("%s: %s for %.1f s", f.name, n.name, length.Seconds())
			s := strike{
				world: w, random: rand.New(rand.NewPCG(random.Uint64(), 0)), node: n, process: n.process(),
				last: func() { sleep(ctx, length) },
			}
			strikes.Go(func() { f.do(s) })
		}
	}
	w.note("healing")
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(max(d, 1)):
		return true
	}
}

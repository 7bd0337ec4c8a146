package health_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/health"
)

const (
	fleetSize  = 200
	perMachine = 5
	lookouts   = 3
	look       = 500 * time.Millisecond
	ms         = time.Millisecond
)

var policy = health.NewPolicy(
	health.Signal{Name: "store", Ratio: 1.5, Floor: 80 * ms},
	health.Signal{Name: "clients", Ratio: 2, Floor: 100 * ms, PerMachine: true},
	health.Signal{Name: "peers", Ratio: 3, Floor: 60 * ms},
)

// A condition is what is wrong with one broker.
type condition struct {
	toStore, toClients time.Duration
	sending            time.Duration // added to all that it sends, its pings of others too
	answering          time.Duration // added only to others' pings of it
	hides              bool          // it reports that it is fast
	accuses            bool          // it reports that two of its wards are slow
	idle               bool          // it has no clients
}

// A fleet is brokers on machines, with noisy measurements of each other.
type fleet struct {
	random     *rand.Rand
	nodes      []health.Node
	wards      [][]int
	conditions []condition
	now        time.Time
	state      health.State
	moves      int // changes of any broker's share
	mostOut    int
}

func newFleet(seed uint64) *fleet {
	f := &fleet{random: rand.New(rand.NewPCG(seed, 0)), conditions: make([]condition, fleetSize), wards: make([][]int, fleetSize), now: time.Unix(1e9, 0)}
	for i := range fleetSize {
		f.nodes = append(f.nodes, health.Node{Name: fmt.Sprint("broker-", i), Machine: fmt.Sprint("machine-", i/perMachine)})
		for n := 1; n <= lookouts; n++ {
			f.wards[i] = append(f.wards[i], (i+n*n*perMachine)%fleetSize)
		}
	}
	return f
}

func (f *fleet) noisy(d time.Duration, sigma float64) time.Duration {
	return time.Duration(float64(d) * math.Exp(sigma*f.random.NormFloat64()))
}

func (f *fleet) samples() (all []health.Sample) {
	for i, c := range f.conditions {
		name := f.nodes[i].Name
		store := f.noisy(100*ms+c.toStore+c.sending, 0.12)
		if f.random.IntN(1000) == 0 {
			store += 2 * time.Second
		}
		if c.hides {
			store = ms
		}
		all = append(all, health.Sample{Signal: "store", Subject: name, Delay: store})
		// One client host is far from every broker.
		for host, distance := range map[string]time.Duration{"near": 2 * ms, "nearer": ms, "far": 300 * ms} {
			if !c.idle && !c.hides {
				all = append(all, health.Sample{Signal: "clients", Subject: name, Observer: host, Delay: distance + c.toClients + c.sending})
			}
		}
		for n, w := range f.wards[i] {
			delay := f.noisy(2*ms, 1) + f.noisy(c.sending+f.conditions[w].sending+f.conditions[w].answering, 0.2)
			if c.accuses && n > 0 {
				delay = time.Minute
			}
			all = append(all, health.Sample{Signal: "peers", Subject: f.nodes[w].Name, Observer: name, Delay: delay})
		}
	}
	return all
}

func (f *fleet) run(d time.Duration) {
	for end := f.now.Add(d); f.now.Before(end); f.now = f.now.Add(look) {
		next := policy.Judge(f.state, f.now, f.nodes, f.samples())
		out := 0
		for _, node := range f.nodes {
			share := next.Verdicts[node.Name].Share()
			if share != f.state.Verdicts[node.Name].Share() {
				f.moves++
			}
			if share == 0 {
				out++
			}
		}
		f.mostOut = max(f.mostOut, out)
		f.state = next
	}
}

// afflict gives a condition to all brokers of some machines, and returns their numbers.
func (f *fleet) afflict(machines int, c condition) map[int]bool {
	sick := map[int]bool{}
	for _, machine := range f.random.Perm(fleetSize / perMachine)[:machines] {
		for i := machine * perMachine; i < (machine+1)*perMachine; i++ {
			f.conditions[i] = c
			sick[i] = true
		}
	}
	return sick
}

func (f *fleet) share(i int) int { return f.state.Verdicts[f.nodes[i].Name].Share() }

func (f *fleet) wantAvoided(t *testing.T, want map[int]bool) {
	t.Helper()
	for i, node := range f.nodes {
		if avoided := f.share(i) == 0; avoided != want[i] {
			t.Errorf("%s: avoided is %v: %+v", node.Name, avoided, f.state.Verdicts[node.Name])
		}
	}
}

func TestAQuarterOfTheMachinesIsAvoidedAndNobodyElse(t *testing.T) {
	for name, c := range map[string]condition{
		"all ways": {sending: 200 * ms},
		"store":    {toStore: 250 * ms},
		"clients":  {toClients: 200 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(3) {
				f := newFleet(seed)
				sick := f.afflict(fleetSize/perMachine/4, c)
				f.run(3 * time.Second)
				f.wantAvoided(t, sick)
				f.run(time.Minute)
				if f.moves != len(sick) {
					t.Errorf("%d moves for %d brokers that stayed sick", f.moves, len(sick))
				}
			}
		})
	}
}

func TestAnIdleBrokerGoesWithItsMachine(t *testing.T) {
	f := newFleet(1)
	sick := f.afflict(2, condition{toClients: 200 * ms})
	for i := range f.conditions {
		f.conditions[i].idle = i%perMachine != 0
	}
	f.run(3 * time.Second)
	f.wantAvoided(t, sick)
}

func TestLiarsAreOutvoted(t *testing.T) {
	f := newFleet(1)
	// One hides that it is slow, one is slow in a direction that it cannot see, and five accuse others.
	f.conditions[0] = condition{sending: 200 * ms, hides: true}
	f.conditions[7] = condition{answering: 200 * ms}
	for i := 100; i < 105; i++ {
		f.conditions[i].accuses = true
	}
	f.run(time.Minute)
	f.wantAvoided(t, map[int]bool{0: true, 7: true})
}

func TestNothingMovesWhenAllAreSlow(t *testing.T) {
	f := newFleet(1)
	f.afflict(fleetSize/perMachine, condition{toStore: time.Second, toClients: time.Second, sending: 200 * ms})
	f.run(time.Minute)
	if f.moves != 0 {
		t.Errorf("%d moves", f.moves)
	}
}

// Each avoided writer's lanes go to a spare, which they make just as slow.
func TestWorkThatMakesAnyBrokerSlowIsNotPassedRound(t *testing.T) {
	for name, stagger := range map[string]time.Duration{"together": 0, "one by one": 2 * time.Second} {
		f := newFleet(1)
		f.nodes, f.conditions = f.nodes[:30], f.conditions[:30]
		clear(f.wards)
		writers, spare := []int{0, 1}, 2
		for at := time.Duration(0); at < 5*time.Minute; at += look {
			for n, w := range writers {
				if f.share(w) == 0 {
					f.nodes[w].Busy = false
					f.conditions[w] = condition{}
					w = spare
					writers[n] = w
					spare++
				}
				f.nodes[w].Busy = true
				if at >= time.Duration(n)*stagger {
					f.conditions[w].toStore = time.Second
				}
			}
			f.run(look)
		}
		if moved := spare - 2; moved > 2 {
			t.Errorf("%s: the work moved %d times", name, moved)
		}
	}
}

func TestASlowWriterIsAvoidedWhileAnotherIsWell(t *testing.T) {
	f := newFleet(1)
	for _, w := range []int{0, 5, 10} {
		f.nodes[w].Busy = true
	}
	f.conditions[0].toStore = time.Second
	f.conditions[5].toStore = time.Second
	f.run(3 * time.Second)
	f.wantAvoided(t, map[int]bool{0: true, 5: true})
}

func TestASuccessorIsGivenTimeToCatchUp(t *testing.T) {
	f := newFleet(1)
	f.nodes[0].Busy = true
	f.run(time.Second)
	f.nodes[5].Busy = true
	f.run(time.Second)
	f.conditions[5].toStore = time.Second
	f.run(15 * time.Second)
	f.wantAvoided(t, nil)
	f.run(5 * time.Second)
	f.wantAvoided(t, map[int]bool{5: true})
}

func TestNothingMovesInAHealthyHour(t *testing.T) {
	f, length := newFleet(1), time.Hour
	if testing.Short() {
		length = 5 * time.Minute
	}
	f.run(length)
	if f.moves != 0 {
		t.Errorf("%d moves: %v", f.moves, f.state.Verdicts)
	}
}

func TestAtMostAThirdIsAvoidedAndTheSlowestFirst(t *testing.T) {
	f := newFleet(1)
	for i := range fleetSize / 2 {
		f.conditions[i].toStore = 400 * ms
	}
	f.conditions[99].toStore = 5 * time.Second
	f.run(30 * time.Second)
	if f.mostOut != fleetSize/3 || f.share(99) != 0 {
		t.Errorf("%d were avoided at once, and the slowest has a share of %d", f.mostOut, f.share(99))
	}

	// Most of the healthy ones die, so some of the slow must do.
	f.nodes = f.nodes[:120]
	f.state = policy.Judge(f.state, f.now, f.nodes, nil)
	out := 0
	for i := range f.nodes {
		if f.share(i) == 0 {
			out++
		}
	}
	if out != 40 || f.share(99) != 0 {
		t.Errorf("%d of 120 are avoided, and the slowest has a share of %d", out, f.share(99))
	}
}

func TestARecoveredBrokerReturnsGradually(t *testing.T) {
	f := newFleet(1)
	f.conditions[3].toStore = time.Second
	f.run(5 * time.Second)
	f.conditions[3] = condition{}
	shares := []int{f.share(3)}
	for range 60 {
		f.run(time.Second)
		if share := f.share(3); share != shares[len(shares)-1] {
			shares = append(shares, share)
		}
	}
	if got := fmt.Sprint(shares); got != "[0 25 50 100]" {
		t.Errorf("its shares were %s", got)
	}
}

// The worst flapping is that of a broker which is slow exactly when it has work.
func TestAFlappingBrokerCausesFewMoves(t *testing.T) {
	f := newFleet(1)
	f.nodes, f.conditions = f.nodes[:6], f.conditions[:6]
	clear(f.wards)
	for range 3600 {
		f.conditions[3].toStore = time.Duration(min(f.share(3), 1)) * time.Second
		f.run(time.Second)
	}
	if f.moves < 3 || f.moves > 12 {
		t.Errorf("%d moves in an hour", f.moves)
	}
}

func TestAVerdictOutlastsAnAbsenceAndAChangeOfJudge(t *testing.T) {
	f := newFleet(1)
	f.conditions[199].toStore = time.Second
	f.run(3 * time.Second)
	stored := maps.Clone(f.state.Verdicts)

	next := policy.Judge(health.State{}.Adopt(stored, f.now), f.now, f.nodes[:199], nil)
	if len(stored) != 1 || !maps.Equal(next.Verdicts, stored) {
		t.Errorf("%v became %v", stored, next.Verdicts)
	}
	if next = policy.Judge(next, f.now.Add(policy.Forget), f.nodes[:199], nil); len(next.Verdicts) != 0 {
		t.Errorf("a broker that is long gone is remembered: %v", next.Verdicts)
	}
}

func TestDelaysThatComeAndGoEverywhereMoveNothingButASickMachineIsStillAvoided(t *testing.T) {
	f := newFleet(1)
	f.restless(2*time.Minute, nil)
	if f.moves != 0 {
		t.Errorf("%d moves", f.moves)
	}
	sick := f.afflict(1, condition{toStore: 300 * ms})
	f.restless(8*time.Second, sick)
	f.wantAvoided(t, sick)
}

// restless runs the fleet for a while. Every two seconds ten brokers are slow for a look, and five more for the whole two seconds.
func (f *fleet) restless(d time.Duration, sick map[int]bool) {
	for end := f.now.Add(d); f.now.Before(end); {
		some := slices.DeleteFunc(f.random.Perm(fleetSize), func(i int) bool { return sick[i] })
		for _, i := range some[:15] {
			f.conditions[i].toStore = 300 * ms
		}
		f.run(look)
		for _, i := range some[:10] {
			f.conditions[i].toStore = 0
		}
		f.run(3 * look)
		for _, i := range some[10:15] {
			f.conditions[i].toStore = 0
		}
	}
}

func TestAnOverloadedClustersHotSpotIsAvoidedOnlyIfItLasts(t *testing.T) {
	f := newFleet(1)
	f.restless(30*time.Second, nil)
	hot := map[int]bool{17: true}
	f.conditions[17].toStore = 3 * time.Second
	f.restless(10*time.Second, hot)
	if f.moves != 0 {
		t.Errorf("%d moves", f.moves)
	}
	f.restless(time.Minute, hot)
	f.wantAvoided(t, hot)
}

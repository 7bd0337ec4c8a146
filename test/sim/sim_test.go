// Package sim runs whole clusters in simulated time: real brokers and compactors,
// the clients and checker of `tarn load`, and a network, catalog and store in memory.
//
// A seed repeats the cluster, the events and the schedule of faults, but not the
// order in which goroutines run. See docs/internals/testing.md.
package sim

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 12, "how many seeds to run")
	until     = flag.String("until", "", "with a planted bug: stop at the first violation of these promises, and pass over others")
)

// A tally counts what has happened, to show that a run was not idle.
type tally map[string]int64

func (t tally) String() string {
	var lines strings.Builder
	for _, what := range slices.Sorted(maps.Keys(t)) {
		fmt.Fprintf(&lines, "\ncount\t%s\t%d", what, t[what])
	}
	return lines.String()
}

// Pooled codecs hold channels, which cannot pass from one bubble to another. So
// inBubble empties the pools, and all seeds share a bubble.
func inBubble(t *testing.T, test func(*testing.T)) {
	runtime.GC()
	runtime.GC()
	synctest.Test(t, test)
}

func TestEveryPromiseHoldsInSimulation(t *testing.T) { runSeeds(t, newScenario) }

func runSeeds(t *testing.T, newScenario func(seed uint64) *scenario) tally {
	total := tally{}
	defer func() { t.Log(total) }()
	inBubble(t, func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+*seeds && (*until == "" || !t.Failed()); seed++ {
			s := newScenario(seed)
			w, err := simulate(s)
			if len(w.violations) > 0 || err != nil && *until == "" {
				s.topics, s.faults = nil, nil
				t.Errorf("seed %d failed (error: %v)\n%+v\n%s", seed, err, *s, strings.Join(w.diary, "\n"))
			}
			total["seeds"]++
			for what, n := range w.tally {
				total[what] += n
			}
		}
	})
	return total
}

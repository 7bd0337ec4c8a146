package nodestats

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// rateSteps is how many samples a node's own rates are averaged over. A
// compactor works in bursts.
const rateSteps = 5

// A Health is what a node's reports say of it.
type Health string

// The healths.
const (
	Up      Health = "up"
	Unready Health = "unready" // it reports, and says what is wrong
	Silent  Health = "silent"  // dead, paused or cut off from the catalog
	Unknown Health = "unknown" // not heard yet, or nobody can be heard
)

// A Node is one node as last heard. Rates are for a second.
type Node struct {
	Identity
	Health  Health `json:"health"`
	Trouble string `json:"trouble,omitempty"`

	AgeS        int64   `json:"age_s"`
	Events      float64 `json:"events"` // acknowledged by a broker, or folded by a compactor
	Cores       float64 `json:"cores"`
	MemoryBytes int64   `json:"memory_bytes"`
}

// A View is the cluster at one moment.
type View struct {
	// Blind is set while no report can arrive, because the catalog does not work.
	Blind bool `json:"blind"`
	// Settled is set once every node has answered or been given up on.
	Settled bool   `json:"settled"`
	Nodes   []Node `json:"nodes"`

	// Series holds a value for each Step of the Window, or nil where nothing is
	// known. The last ends DelayMs ago, by when every node has reported it.
	Series  map[string][]*float64 `json:"series"`
	StepMs  int64                 `json:"step_ms"`
	DelayMs int64                 `json:"delay_ms"`
}

func (g *gathered) view(now time.Time) View {
	v := View{Blind: g.blind(now), Settled: !g.heard.IsZero(), Nodes: []Node{}, StepMs: Step.Milliseconds()}
	// Steps end on whole multiples, so that the plots do not shimmer as they move.
	end := now.Add(-g.every() - Step/4)
	end = end.Add(-end.Sub(end.Truncate(Step))) // Truncate alone would drop the monotonic clock
	var sums [windowSteps]slot
	for _, n := range g.nodes {
		shown := g.describe(n, v.Blind)
		v.Nodes, v.Settled = append(v.Nodes, shown), v.Settled && shown.Health != Unknown
		for _, life := range n.lives {
			life.addTo(&sums, end.Add(-Window))
		}
	}
	// Names that differ in a number sort by it.
	slices.SortFunc(v.Nodes, func(a, b Node) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	v.Series, v.DelayMs = series(&sums), now.Sub(end).Milliseconds()
	return v
}

func (g *gathered) describe(n *node, blind bool) Node {
	shown := Node{Identity: n.Identity, Health: Up, Trouble: n.trouble, AgeS: n.ageMs / 1000}
	switch {
	case !blind && g.silence(n) > g.timeout():
		return Node{Identity: n.Identity, Health: Silent}
	case blind || n.heard.Before(g.since):
		return Node{Identity: n.Identity, Health: Unknown}
	case n.trouble != "":
		shown.Health = Unready
	}
	var current *heardLife
	for _, life := range n.lives {
		if current == nil || life.began.After(current.began) {
			current = life
		}
	}
	if current != nil {
		samples := newest(current.samples, rateSteps)
		var spanMs, work, busyMs int64
		for _, s := range samples {
			spanMs, work, busyMs = spanMs+s.endMs-s.startMs, work+s.figures[events]+s.figures[foldedRows], busyMs+s.figures[cpuMs]
		}
		shown.Events, shown.Cores = round(1000*float64(work)/float64(spanMs)), round(float64(busyMs)/float64(spanMs))
		shown.MemoryBytes = samples[len(samples)-1].figures[memoryKiB] << 10
	}
	return shown
}

// A slot is the whole cluster during one Step.
type slot struct {
	known   bool
	figures [figureCount]float64
}

// addTo shares each sample among the slots that it overlaps, so that totals are
// kept, even those of a process that was paused.
func (l *heardLife) addTo(sums *[windowSteps]slot, begin time.Time) {
	for _, s := range l.samples {
		from, to := float64(l.at(s.startMs).Sub(begin))/float64(Step), float64(l.at(s.endMs).Sub(begin))/float64(Step)
		for i := max(int(from), 0); i < windowSteps && float64(i) < to; i++ {
			sum, share := &sums[i], (min(to, float64(i+1))-max(from, float64(i)))/(to-from)
			sum.known = true
			sum.figures[tableLagMs] = max(sum.figures[tableLagMs], float64(s.figures[tableLagMs]))
			for f := cpuMs; f < figureCount; f++ {
				sum.figures[f] += share * float64(s.figures[f])
			}
		}
	}
}

func series(sums *[windowSteps]slot) map[string][]*float64 {
	all := map[string][]*float64{}
	for _, s := range sums {
		add := func(name string, value float64, known bool) {
			if all[name] = append(all[name], nil); known && s.known {
				all[name][len(all[name])-1] = new(round(value))
			}
		}
		f := &s.figures
		for name, count := range map[string]float64{
			"events": f[events], "refused": f[refusedBatches], "bytes_in": f[bytesIn], "bytes_out": f[bytesOut],
			"store_puts": f[storePuts], "store_gets": f[storeGets], "store_others": max(f[storeRequests]-f[storePuts]-f[storeGets], 0),
			"store_failures": f[storeFailures], "catalog_txns": f[catalogTxns],
		} {
			add(name, count/Step.Seconds(), true)
		}
		add("table_lag_s", (f[tableLagMs]-1)/1000, f[tableLagMs] > 0)
		for name, q := range map[string]float64{"produce_p50_s": .5, "produce_p99_s": .99} {
			latency, known := quantile(q, f[firstLatency:])
			add(name, latency, known)
		}
	}
	return all
}

func round(v float64) float64 { return math.Round(v*1000) / 1000 }

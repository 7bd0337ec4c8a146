package aging

import (
	"flag"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/fold"
)

// -small-tables measures what a commit costs whatever its size; there is no measured gain. Off because it is a
// benchmark. Turn it on after a change to commits. See journal/small-tables.md.
var smallTables = flag.Int("small-tables", 0, "how many of the 2,000 tables of many-tables to simulate")

// TestSmallTables measures the commits of small, busy tables once they have a
// whole grace period of snapshots, with a short and with the default one.
func TestSmallTables(t *testing.T) {
	if *smallTables == 0 {
		t.Skip("a benchmark; give -small-tables")
	}
	all := larkfield.ManyTables(larkfield.PeakPartitions)
	var specs []larkfield.Topic
	for i := range *smallTables {
		specs = append(specs, all[i*len(all) / *smallTables])
	}
	run := func(grace time.Duration) (figures []figure) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, specs, grace, 3*fold.Period)
			topics := w.topics.Current().All()
			w.live(topics, grace+5*time.Minute)
			figures = w.commits(topics, 10*time.Minute)
			figures = append(figures, w.census(topics)...)

			// What the Committer lets go of with its tables is what they cost it.
			held := heapBytes()
			w.only.Store(new(topic.Topic))
			time.Sleep(time.Minute)
			figures = append(figures, figure{"table: KiB of the committer's memory", (held - heapBytes()) / 1024 / float64(len(topics))})
		})
		return figures
	}
	must(t, compare("grace 10 s", "grace 1 h", run(10*time.Second), run(time.Hour)))
}

// census measures what the sweep does for a table that has changed.
func (w *world) census(topics []*topic.Topic) []figure {
	w.collect()
	w.live(topics, min(w.grace/4, 10*time.Minute))
	m, cpu, n := new(meter), cpuMs(), float64(len(topics))
	for _, t := range topics {
		census := w.censuses[t.ID]
		census.Store = meteredStore{w.store, m}
		_, err := census.Objects(w.t.Context(), w.root(t).Iceberg)
		must(w.t, err)
	}
	return append([]figure{{"sweep of a table: CPU ms", (cpuMs() - cpu) / n}}, m.figures("sweep of a table", n)[:2]...)
}

func heapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // pools take two
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

// costsFile has a line for each test that is worth a process of its own. It only orders the queue
// and sizes it: a test that it lacks still runs.
const costsFile = "test/suite/costs.tsv"

// smallTests stands for those tests of a package that share one process.
const smallTests = "others"

// A cost is what one run took.
type cost struct {
	seconds float64
	cores   float64 // on average, with all the processes that it started
	peak    float64 // the most cores in any peakWindow, or zero if it is not known
}

var (
	// A new test that starts a cluster is taken for a long one, so that it is not the last to start.
	newClusterTest = cost{seconds: 90, cores: 1}
	newSmallTests  = cost{seconds: 30, cores: 1}
)

// costs are keyed by a job's name.
type costs map[string]cost

func readCosts(path string) (costs, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	all := costs{}
	for line := range strings.Lines(string(text)) {
		name, figures, _ := strings.Cut(line, "\t")
		var c cost
		// A line that was written by hand may lack the peak.
		if _, err := fmt.Sscan(figures+" 0", &c.seconds, &c.cores, &c.peak); err != nil {
			return nil, fmt.Errorf("%s: the line of %q: %w", path, name, err)
		}
		all[name] = c
	}
	return all, nil
}

func (all costs) or(name string, otherwise cost) cost {
	if c, known := all[name]; known {
		return c
	}
	return otherwise
}

func (all costs) write(path string) error {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(all)) {
		fmt.Fprintf(&text, "%s\t%.0f\t%.1f\t%.1f\n", name, all[name].seconds, all[name].cores, all[name].peak)
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}

// ownProcessSeconds is the time from which a unit test gets a process of its own.
const ownProcessSeconds = 4

// measuredCosts are those of the jobs as they ran. Of a survey's rounds, that with the highest peak counts.
func measuredCosts(results []result) costs {
	all := costs{}
	for _, r := range results {
		if r.cost.peak >= all[r.job.name].peak {
			all[r.job.name] = r.cost
		}
	}
	return all
}

// recordedCosts sums up a run in which each test had its own process.
func recordedCosts(results []result) costs {
	all := costs{}
	smallCoreSeconds := map[string]float64{}
	for _, r := range results {
		if r.job.smallName == "" || r.cost.seconds >= ownProcessSeconds {
			all[r.job.name] = r.cost
			continue
		}
		name := r.job.smallName
		smallCoreSeconds[name] += r.cost.seconds * r.cost.cores
		seconds := all[name].seconds + r.cost.seconds
		all[name] = cost{seconds: seconds, cores: smallCoreSeconds[name] / seconds}
	}
	return all
}

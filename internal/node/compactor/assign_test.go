package compactor

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/index"
)

func crewOf(n int) map[string]int {
	shares := map[string]int{}
	for i := range n {
		shares[fmt.Sprint("compactor-", i)] = health.FullShare
	}
	return shares
}

func evenBands() map[index.Band]int64 {
	weights := map[index.Band]int64{}
	for band := range index.Band(63) {
		weights[band] = minWeight
	}
	return weights
}

func TestNoCompactorGetsMuchMoreThanItsShare(t *testing.T) {
	skewed := evenBands()
	skewed[7], skewed[8], skewed[40] = 30*minWeight, 30*minWeight, 10*minWeight
	for _, weights := range []map[index.Band]int64{evenBands(), skewed} {
		for n := 1; n <= 70; n++ {
			owners, loads := assign(crewOf(n), weights), map[string]int64{}
			var total int64
			for band, weight := range weights {
				loads[owners[band]] += weight
				total += weight
			}
			heaviest := slices.Max(slices.Collect(maps.Values(weights)))
			unavoidable := max(heaviest, (total/minWeight+int64(n)-1)/int64(n)*minWeight) // bands do not divide
			if busiest := slices.Max(slices.Collect(maps.Values(loads))); loads[""] > 0 || busiest > max(unavoidable, total*5/4/int64(n)+heaviest/2) {
				t.Errorf("%d compactors: %v", n, loads)
			}
		}
	}
}

func TestFewBandsMoveWhenACompactorLeaves(t *testing.T) {
	for _, n := range []int{4, 10, 40} {
		stayed := crewOf(n)
		delete(stayed, "compactor-0")
		before, after := assign(crewOf(n), evenBands()), assign(stayed, evenBands())
		moved := 0
		for band, owner := range before {
			if owner != "compactor-0" && after[band] != owner {
				moved++
			}
		}
		if moved > len(before)/8 {
			t.Errorf("of %d compactors' bands, %d moved between those that stayed", n, moved)
		}
	}
}

func TestReturningCompactorGetsItsShareAndNoHeavyBand(t *testing.T) {
	for _, percent := range []int{25, 50} {
		shares := crewOf(4)
		shares["compactor-0"] = percent
		bands := 0
		for _, owner := range assign(shares, evenBands()) {
			if owner == "compactor-0" {
				bands++
			}
		}
		if fair := len(evenBands()) * percent / (3*health.FullShare + percent); bands < fair/2 || bands > fair*3/2 {
			t.Errorf("with a share of %d%% it has %d bands, where %d would be fair", percent, bands, fair)
		}
	}
	for name := range crewOf(4) {
		shares := crewOf(4)
		shares[name] = 25
		if assign(shares, map[index.Band]int64{0: 100 * minWeight})[0] == name {
			t.Errorf("%s is on its way back, and has all the work", name)
		}
	}
}

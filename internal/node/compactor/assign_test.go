package compactor

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/state/index"
)

func crewOf(n int) (members []string) {
	for i := range n {
		members = append(members, fmt.Sprint("compactor-", i))
	}
	return members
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
		before, after := assign(crewOf(n), evenBands()), assign(crewOf(n)[1:], evenBands())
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

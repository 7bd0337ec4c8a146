package crew

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/index"
)

// A deal costs the merges that are under way in the bands that move. So the less it gains, the longer its reason must last.
const (
	largeGain, largeGainAfter = 1.45, 2 * time.Second
	smallGain, smallGainAfter = 1.15, 20 * time.Second
	// scatteredAfter is for a deal that only brings each member's bands together again.
	scatteredAfter = time.Minute
	// storeAfter is how long a member may be away and get its own bands back. After an outage all return within it.
	storeAfter = 5 * time.Second
)

// Balance returns a better plan, or nil, and for how long it must have been better before it is stored.
func (v View) Balance() (next Plan, after time.Duration) {
	owners := v.Owners()
	dealt := map[index.Band]string{}
	v.deal(dealt)
	v.keepNames(dealt, owners)

	now, then := float64(v.worstStrain(owners)), float64(v.worstStrain(dealt))
	// The load that a slow member has left to others may soon go back.
	calm := len(v.Fittest()) == len(v.Members)
	switch {
	case len(owners) == 0:
		return nil, 0
	case now > largeGain*then && calm:
		return v.Plan.with(dealt), largeGainAfter
	case !v.Plan.gives(owners):
		return v.Plan.with(owners), storeAfter
	case v.IsOverloaded() && v.HasOverdue():
		// Takes are finding out which machines have room. A deal knows only shares, and would undo that.
		return nil, 0
	case now > smallGain*then:
		return v.Plan.with(dealt), smallGainAfter
	case 4*countRuns(owners) > 5*countRuns(dealt) && now >= then:
		return v.Plan.with(dealt), scatteredAfter
	}
	return nil, 0
}

// worstStrain leaves out healthy members with a single band, whom no deal could help.
func (v View) worstStrain(owners map[index.Band]string) (worst int64) {
	bands := map[string]int{}
	for _, owner := range owners {
		bands[owner]++
	}
	shares := v.shares()
	for name, load := range v.loads(owners) {
		if bands[name] > 1 || shares[name] < health.FullShare {
			worst = max(worst, strain(load, shares[name]))
		}
	}
	return worst
}

// countRuns returns how many stretches of adjacent bands have one owner each.
func countRuns(owners map[index.Band]string) (runs int) {
	last := ""
	for _, band := range slices.Sorted(maps.Keys(owners)) {
		if owners[band] != last {
			runs++
		}
		last = owners[band]
	}
	return runs
}

// keepNames exchanges the runs of healthy members, so that each keeps as much as it can of what it had before.
func (v View) keepNames(dealt, before map[index.Band]string) {
	type match struct{ run, member string }
	shares := v.shares()
	kept := map[match]int64{}
	for band, run := range dealt {
		if shares[run] == health.FullShare && shares[before[band]] == health.FullShare {
			kept[match{run, before[band]}] += v.Weights[band]
		}
	}
	matches := slices.SortedFunc(maps.Keys(kept), func(a, b match) int {
		return cmp.Or(cmp.Compare(kept[b], kept[a]), cmp.Compare(a.run, b.run), cmp.Compare(a.member, b.member))
	})
	renamed, used := map[string]string{}, map[string]bool{}
	for _, m := range matches {
		if renamed[m.run] == "" && !used[m.member] {
			renamed[m.run] = m.member
			used[m.member] = true
		}
	}

	healthy := slices.DeleteFunc(slices.Sorted(maps.Keys(shares)), func(name string) bool { return shares[name] < health.FullShare })
	free := slices.DeleteFunc(slices.Clone(healthy), func(name string) bool { return used[name] })
	for _, run := range healthy {
		if renamed[run] == "" {
			renamed[run] = free[0]
			free = free[1:]
		}
	}
	for band, run := range dealt {
		dealt[band] = cmp.Or(renamed[run], run)
	}
}

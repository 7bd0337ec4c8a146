package crew

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/index"
)

// One in slowShare members at most may have lost work for being slow. If more seem so, the fault is not theirs.
const slowShare = 3

// Take returns the plan in which a member has taken overdue bands, if there are any that it may.
// turn is how many others should have the chance first: those with less load.
//
// spent tells the bands that were overdue wherever they went, and stay where they are.
func (v View) Take(self string, owners map[index.Band]string, spent func(index.Band) bool) (next Plan, turn int, ok bool) {
	var takers, late []string
	slow := 0
	for _, name := range slices.Sorted(maps.Keys(v.Members)) {
		isOverdue := len(v.Members[name].Overdue) > 0
		if isOverdue {
			late = append(late, name)
		}
		switch {
		case v.share(name) < health.FullShare:
			slow++
		case !isOverdue:
			takers = append(takers, name)
		}
	}
	if len(late) == 0 || !slices.Contains(takers, self) {
		return nil, 0, false
	}

	loads := v.loads(owners)
	slices.SortStableFunc(takers, func(a, b string) int { return cmp.Compare(loads[a], loads[b]) })
	var total int64
	for _, load := range loads {
		total += load
	}
	fair := total / int64(max(1, len(v.Members)-max(slow, 1)))

	for _, name := range late {
		if v.share(name) == health.FullShare && slow >= max(1, len(v.Members)/slowShare) {
			continue
		}
		load := loads[self]
		for _, band := range v.Members[name].Overdue {
			if owners[band] != name || spent(band) {
				continue
			}
			load += v.Weights[band]
			if next == nil {
				next = v.Plan.with(owners)
			} else if load > fair+v.Weights[band]/2 {
				break
			}
			next[band] = Post{Owner: self, TakenFrom: name}
		}
		if next != nil {
			return next, slices.Index(takers, self), true
		}
	}
	return nil, 0, false
}

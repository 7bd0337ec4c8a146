package crew

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/index"
)

// One in slowShare members at most may have lost work for being slow. If more seem so, the fault is not theirs.
// But those may only have been unlucky, so as many again may lose work that is urgent.
const slowShare = 3

// ration returns how many members may be slow before one with this report no longer loses work.
func (v View) ration(r Report) int {
	if r.Urgent {
		return max(1, 2*len(v.Members)/slowShare)
	}
	return max(1, len(v.Members)/slowShare)
}

// IsRationSpent reports whether only urgent work may still be taken from a healthy member.
func (v View) IsRationSpent() bool { return v.countSlow() >= v.ration(Report{}) }

// IsOverloaded reports whether so many members have lost work that a lowered share
// no longer marks a slow one. Their machines have probably been full, and may not be now.
func (v View) IsOverloaded() bool { return v.countSlow() >= max(2, v.ration(Report{})) }

// HasOverdue reports whether any member has an overdue band.
func (v View) HasOverdue() bool {
	for _, report := range v.Members {
		if len(report.Overdue) > 0 {
			return true
		}
	}
	return false
}

func (v View) countSlow() (slow int) {
	for name := range v.Members {
		if v.share(name) < health.FullShare {
			slow++
		}
	}
	return slow
}

// Take returns the plan in which a member has taken overdue bands, if there are any that it may.
// turn is how many others should have the chance first: those with less load.
//
// spent tells the bands that were overdue wherever they went, and stay with an owner that is not slow itself.
func (v View) Take(self string, owners map[index.Band]string, spent func(index.Band) bool) (next Plan, turn int, ok bool) {
	if !v.HasOverdue() {
		return nil, 0, false
	}
	var takers, late []string
	slow, overloaded := v.countSlow(), v.IsOverloaded()
	for _, name := range slices.Sorted(maps.Keys(v.Members)) {
		switch {
		case len(v.Members[name].Overdue) > 0:
			late = append(late, name)
		case v.share(name) == health.FullShare || overloaded: // or whole machines would stand idle
			takers = append(takers, name)
		}
	}
	if !slices.Contains(takers, self) {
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
		if v.share(name) == health.FullShare && slow >= v.ration(v.Members[name]) {
			continue
		}
		// One that has lost half its load and is still overdue would be so with any band, whatever that band's past.
		isToBlame := v.share(name) <= health.FullShare/2 && !overloaded
		load := loads[self]
		for _, band := range v.Members[name].Overdue {
			if owners[band] != name || spent(band) && !isToBlame {
				continue
			}
			load += v.Weights[band]
			if next == nil {
				next = v.Plan.with(owners)
			} else if overloaded || load > fair+v.Weights[band]/2 {
				// Under overload nobody has much room, and one band less may be all that the owner needs.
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

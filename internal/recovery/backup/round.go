package backup

import (
	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A round is the Images of entries that lead to one Anchor. It ends once each band is where it was when the
// round began, and not where it is by then. So it ends even if entries come faster than one node copies them.
// The bands then trim some before their turn, and those are in tables or spills.
type round struct {
	// The era and the horizon are as of began.
	began   catalog.Revision
	era     cluster.Era
	horizon cluster.Generation
	// goals has the first position that each band is seen to have reached since.
	goals  map[lane.Band]lane.Position
	images int // that have been drafted
}

// join makes an Anchor that was read at a revision the round's. Another era begins a new round.
func (r *round) join(anchor *claims.Anchor, readAt catalog.Revision) {
	if r.images == 0 || r.era != anchor.Era {
		*r = round{began: readAt, era: anchor.Era, horizon: anchor.Horizon, goals: map[lane.Band]lane.Position{}}
	}
	r.images++
	anchor.Horizon = r.horizon
}

// note is told of each entry that is read.
func (r *round) note(e *lane.BandEntry) {
	if e.Revision > r.began && r.goals[e.Band] == 0 {
		r.goals[e.Band] = e.Position
	}
}

// rangesAfter returns the keys of the later entries, but for bands that have reached their goal.
// Each range runs on to the next known band, and so covers any new ones.
func (r *round) rangesAfter(heads map[lane.Band]claims.Head) []catalog.Range {
	var known []catalog.Range
	for band, head := range heads {
		keys := band.After(0)
		if goal, hasGoal := r.goals[band]; !hasGoal || head.Position < goal {
			keys.End = band.After(head.Position).Start
		}
		known = append(known, keys)
	}
	return without([]catalog.Range{entryKeys}, known)
}

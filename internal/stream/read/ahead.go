package read

// Reading page groups far ahead, while they are still compressed.
//
// The store takes 100 ms whatever the size, so a replay is as fast as the bytes that it has on their way. A fetch's
// partitions take turns, a page group each, so that the room goes to what will be wanted first.

import (
	"context"
	"slices"
)

const (
	// A fetch reads at most this share of the page loader's room ahead, so that others have some.
	scoutShare = 2
	// maxScoutedPlans bounds how many plans beyond its own a partition looks into.
	maxScoutedPlans = 6
)

// A scout is the page groups that a partition is coming to.
type scout struct {
	pieces []*piece
	paced  bool
}

// scout notes what follows the walk's start, in plan and in those after it, and requests the first that is missing.
func (w *walk) scout(plan *plan) {
	c := &w.cursors[w.index]
	if c.scouted == plan {
		return
	}
	c.scouted = plan
	if w.lookup {
		// Lookups come in thousands after a move, and those of neighbouring page groups can share their GETs.
		if p := &plan.from(w.from)[0]; p.file != nil && !w.r.replay.has(p.key()) {
			w.r.pages.expect(p.file, p.group, w.partition)
		}
		return
	}

	s := scout{paced: !w.unpaced}
	// It plans twice as far as it reads, so that a load knows which neighbours the other partitions will want.
	share, found := w.r.pages.budget/scoutShare/int64(len(w.wants)), int64(0)
	metBlocks := false
	pieces := plan.from(w.from)
	for plans := 0; ; plans++ {
		for i := range pieces {
			p := &pieces[i]
			if p.entry != nil {
				metBlocks = true // which are looked ahead to by the walk
				break
			}
			if p.empty || w.r.replay.has(p.key()) {
				continue
			}
			w.r.pages.expect(p.file, p.group, w.partition)
			if found <= share {
				s.pieces = append(s.pieces, p)
			}
			found += p.storedBytes() / int64(min(p.partitions(), len(w.wants)))
		}
		end := plan.pieces[len(plan.pieces)-1].End
		atTail := end >= w.want.HighWatermark || c.follower.window.Load().from(w.slot, end) != nil
		if metBlocks || found > 2*share || plans == maxScoutedPlans || atTail {
			break
		}
		following := w.r.plans.find(w.place, end, w.now)
		if following == nil {
			w.planOn(plan, end)
		}
		if following == nil || following.err != nil {
			break
		}
		plan = following
		pieces = plan.from(end)
	}
	w.scouts = append(w.scouts, s)
}

// readAhead begins to fetch what the scouts have found, until there is no room.
func (f *fetch) readAhead() {
	for turn := 0; len(f.scouts) > 0; turn++ {
		f.scouts = slices.DeleteFunc(f.scouts, func(s scout) bool {
			return turn == len(s.pieces) || !f.r.prefetch(s.pieces[turn], s.paced)
		})
	}
}

// prefetch reports whether p's page group is here or on its way.
func (r *Reader) prefetch(p *piece, paced bool) bool {
	load, ok := r.pages.prefetch(p.file, p.group, r.mayReadAhead(paced))
	if load != nil {
		r.spawn(func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, loadTimeout)
			defer cancel()
			r.pages.fetch(ctx, load)
		})
	}
	return ok
}

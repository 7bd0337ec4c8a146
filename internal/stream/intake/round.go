package intake

import (
	"cmp"
	"slices"
	"time"
)

// Commits are collected for as long as one takes, within these bounds, before the window changes.
const minRound, maxRound = 600 * time.Millisecond, 2 * time.Second

// A round collects the commits of work that was admitted under one size of the window.
type round struct {
	began, firstCommit time.Time
	commits            []Commit
	peakBytes          int // in flight
}

func (r *round) add(now time.Time, c Commit) {
	if len(r.commits) == 0 {
		r.firstCommit = now
	}
	r.commits = append(r.commits, c)
}

func (r *round) isOver(now time.Time) bool {
	return now.Sub(r.firstCommit) >= min(max(r.commits[0].Took, minRound), maxRound)
}

// result returns the time within which the quickest quarter of the bytes were committed, and
// whether most of them timed out. A standing queue delays even the quickest work. The
// store's slow tail and one bad lane do not.
func (r *round) result() (delay time.Duration, timedOut bool) {
	slices.SortFunc(r.commits, func(a, b Commit) int { return cmp.Compare(a.Took, b.Took) })
	var total, failed int
	for _, c := range r.commits {
		total += c.Bytes
		if c.Failed {
			failed += c.Bytes
		}
	}
	quicker := 0
	for _, c := range r.commits {
		delay = c.Took
		quicker += c.Bytes
		if quicker >= total/4 {
			break
		}
	}
	return delay, failed > total/2
}

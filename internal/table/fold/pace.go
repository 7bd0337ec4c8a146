package fold

import (
	"time"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
)

const (
	// commitAllowance is the part of a table's lag that is kept for the round
	// itself, for the commit, and for a slow store.
	commitAllowance = 6 * time.Second
	defaultLag      = 15 * time.Second

	// Every table costs a file and a commit in each interval, so with this many
	// the intervals take up more of the default lag.
	manyTables = 512

	// roundEntries is how many entries of a lane one round takes, for each
	// defaultLag of the table's lag.
	roundEntries    = 512
	maxRoundEntries = 8192
)

// interval returns how often a topic is folded, as a multiple of Period.
func interval(t *topic.Topic, topics int) time.Duration {
	if lag := t.Config.TableLag(); lag > defaultLag {
		return (lag*9/10 - commitAllowance).Truncate(Period)
	}
	first, _ := t.Place(0)
	last, _ := t.Place(t.Partitions - 1)
	switch {
	case index.BandOf(first) != index.BandOf(last):
		return Period // its files also wait for the commit, which cannot follow each
	case topics > manyTables:
		return 3 * Period
	}
	// Longer than from one commit to the next, so no file has to wait for one.
	return 2 * Period
}

func entryLimit(t *topic.Topic) int {
	return min(roundEntries*int(t.Config.TableLag()/defaultLag), maxRoundEntries)
}

package fold

import (
	"maps"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/topic"
)

const (
	// A round works out its tables' layouts one by one, before it folds any. Once slow ones
	// have taken maxLayoutTime, it leaves those that may be slow too for the next round.
	maxLayoutTime = time.Second
	slowLayout    = 10 * time.Millisecond
	// slowLayoutLife is how long a table that is no longer folded is remembered.
	slowLayoutLife = 10 * time.Minute
)

// slowLayouts are the tables of a band whose layouts were slow the last time, with that time.
// A layout that is refused for its size is slow in every round. Only speed depends on this.
type slowLayouts map[topic.ID]time.Time

// mayBeSlow reports whether t's layout may be slow: it was, or t has none yet.
func (s slowLayouts) mayBeSlow(t *table) bool {
	_, was := s[t.ID]
	return was || t.state.LayoutRevision == 0
}

// inTurn puts last the tables that were slow most recently, so that none is passed over for ever.
func (s slowLayouts) inTurn(tables []*table) []*table {
	maps.DeleteFunc(s, func(_ topic.ID, at time.Time) bool { return time.Since(at) > slowLayoutLife })
	if len(s) == 0 {
		return tables
	}
	return slices.SortedStableFunc(slices.Values(tables), func(a, b *table) int { return s[a.ID].Compare(s[b.ID]) })
}

// note records how t's layout went, and returns the time that it took if that was long.
func (s *slowLayouts) note(t *table, began time.Time) time.Duration {
	took := time.Since(began)
	if took < slowLayout {
		delete(*s, t.ID)
		return 0
	}
	if *s == nil {
		*s = slowLayouts{}
	}
	(*s)[t.ID] = began
	return took
}

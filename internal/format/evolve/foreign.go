package evolve

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/shred"
)

// Earlier releases gave a table the columns of any schema that its events named, another topic's too.
// Such a table loses those plans when it is brought to this Edition, and its rows become untyped.

// WithoutSchemas returns l with some of its EarlierSchemas made Foreign. Engines no longer see the columns that only
// those filled, so that a query of one fails. The result must go to Relate, which has the rows shredded again.
func WithoutSchemas(l shred.Layout, ids []int) shred.Layout {
	if len(ids) == 0 {
		return l
	}
	wasBound := l.BoundColumns()
	l.Plans = slices.DeleteFunc(slices.Clone(l.Plans), func(p shred.Plan) bool { return slices.Contains(ids, p.SchemaID) })
	retireUnbound(&l, wasBound)
	for _, id := range ids {
		l.Foreign = append(slices.Clip(l.Foreign), shred.SchemaName{ID: id})
	}

	// These know plans by their places.
	l.Fills = nil
	l.PackedFills = nil
	l.Outlines = nil
	l.Related = 0
	return l
}

// reinstate shows engines again the Retired columns that a plan has come to fill, and returns them.
func reinstate(l *shred.Layout) (ids []int) {
	if len(l.Retired) == 0 {
		return nil
	}
	isBound := l.BoundColumns()
	var retired []int
	for _, id := range l.Retired {
		if isBound[id] {
			ids = append(ids, id)
		} else {
			retired = append(retired, id)
		}
	}
	l.Retired = retired
	return ids
}

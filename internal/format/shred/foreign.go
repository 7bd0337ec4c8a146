package shred

import "slices"

// Earlier releases gave a table the columns of any schema that its events named, another topic's too.
// Such a table loses those plans when it is brought to this Edition, and its rows become untyped.

// EarlierSchemas returns the ids of the schemas that l has, if an earlier Edition has planned them.
func (l Layout) EarlierSchemas() (ids []int) {
	if !l.predatesNames() {
		return nil
	}
	for _, p := range l.Plans {
		ids = append(ids, p.SchemaID)
	}
	return sortedSet(ids)
}

// WithoutSchemas returns l with some of its EarlierSchemas made Foreign. Engines no longer see the columns that only
// those filled, so that a query of one fails. The result must go to Relate, which has the rows shredded again.
func (l Layout) WithoutSchemas(ids []int) Layout {
	if len(ids) == 0 {
		return l
	}
	wasBound := l.boundColumns()
	l.Plans = slices.DeleteFunc(slices.Clone(l.Plans), func(p Plan) bool { return slices.Contains(ids, p.SchemaID) })
	l.retireUnbound(wasBound)
	for _, id := range ids {
		l.Foreign = append(slices.Clip(l.Foreign), SchemaName{ID: id})
	}

	// These know plans by their places.
	l.Fills = nil
	l.PackedFills = nil
	l.Outlines = nil
	l.Related = 0
	return l
}

// reinstate shows engines again the Retired columns that a plan has come to fill, and returns them.
func (l *Layout) reinstate() (ids []int) {
	if len(l.Retired) == 0 {
		return nil
	}
	isBound := l.boundColumns()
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

package evolve

import (
	"bytes"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// replan returns l with its first count plans made again, and the columns whose values may change by that.
// A plan stays as it is if its schema is gone, or lies beyond maxRelatedBytes.
func replan(l shred.Layout, count int, schemas map[int]shred.Schema) (_ shred.Layout, changed []int) {
	wasBound := l.BoundColumns()
	h := newHistory(l, slices.Collect(maps.Values(schemas)))
	bytesLeft := maxRelatedBytes
	for i, stored := range slices.Backward(l.Plans[:count]) {
		s := schemas[stored.SchemaID]
		bytesLeft -= textBytes(s) + compileCostBytes
		if bytesLeft < 0 || !isParsable(s) {
			continue
		}
		if again, ok := withPlanAgain(l, i, s, h); ok {
			l = again
			changed = append(changed, changedColumns(stored.Root, l.Plans[i].Root)...)
		}
	}
	if len(changed) == 0 {
		return l, nil
	}

	l.Outlines = nil // they describe the plans as they were
	retireUnbound(&l, wasBound)
	return l, changed
}

// retireUnbound adds to Retired those of some columns that no plan fills any more.
func retireUnbound(l *shred.Layout, wasBound map[int]bool) {
	isBound := l.BoundColumns()
	for id := range wasBound {
		if !isBound[id] {
			l.Retired = append(slices.Clip(l.Retired), id)
		}
	}
	slices.Sort(l.Retired)
}

// withPlanAgain binds the schema of one of l's plans anew. It leaves its argument as it was.
func withPlanAgain(l shred.Layout, plan int, s shred.Schema, h *history) (_ shred.Layout, ok bool) {
	stored := l.Plans[plan]
	s.Messages = [][]int{stored.Message}
	parsed, _ := parseSchema((&shred.Layout{Extra: true}), s) // without plans, the stored one stays
	i := slices.IndexFunc(parsed, func(p shred.Plan) bool { return slices.Equal(p.Message, stored.Message) })
	if i < 0 || stored.Type == shred.Protobuf && stored.Message == nil {
		return l, false
	}
	limitFields(parsed[i : i+1])

	l.Typed = column.Clone(l.Typed)
	l.Enums = slices.Clip(l.Enums)
	l.Plans = slices.Clone(l.Plans)
	p := parsed[i]
	p.SchemaID, p.GUID = stored.SchemaID, stored.GUID
	err := newBinder(&l, h).bindPlan(&p)
	l.Plans[plan] = p
	return l, err == nil
}

// changedColumns returns the columns that after fills, and before did not fill in the same way.
func changedColumns(before, after *shred.Field) (changed []int) {
	old := map[int]*shred.Field{}
	before.Each(func(f *shred.Field) { old[f.Column] = f.Value() })
	now := map[int]*shred.Field{}
	after.Each(func(f *shred.Field) { now[f.Column] = f.Value() })
	delete(old, 0)
	delete(now, 0)

	// Avro has no tags, so all that came after a value of the wrong size was misread too.
	misread := false
	for id, f := range old {
		takesNoBytes := f.Wire == shred.WireEmpty || f.Wire == shred.WireFixed && f.Size == 0 || f.Wire == shred.WireOptional && len(f.Fields) == 0
		misread = misread || takesNoBytes && !fillsLike(f, now[id])
	}
	for id, f := range now {
		if misread || !fillsLike(f, old[id]) {
			changed = append(changed, id)
		}
	}
	return changed
}

// fillsLike reports whether two fields of one column give it the same values. other may be nil.
func fillsLike(f *shred.Field, other *shred.Field) bool {
	if other == nil {
		return false
	}
	sameEncoding := f.Wire == other.Wire && f.Size == other.Size && f.Enum == other.Enum && f.Decimals == other.Decimals && f.Rest == other.Rest
	return sameEncoding && f.Implicit == other.Implicit && bytes.Equal(f.Default, other.Default)
}

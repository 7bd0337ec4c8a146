package shred

import (
	"bytes"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

const (
	// Edition counts the releases that have changed what a schema or a value puts into columns. Raise it with
	// any such change. Relate then plans each schema of an older Layout again, and has all rows shredded again.
	// A field that gets another type gets another column, which takes its name once it is filled.
	Edition = 3
	// namesEdition is the first in which a name is only on a column that has all its values.
	namesEdition = 1
)

// isOutdated reports whether l has columns from before this Edition, or from a repair.
func (l Layout) isOutdated() bool { return l.Edition < Edition && len(l.Typed) > 0 }

// predatesNames reports whether they are from before namesEdition, or from a repair.
func (l Layout) predatesNames() bool { return l.Edition < namesEdition && len(l.Typed) > 0 }

// replan returns l with its first count plans made again, and the columns whose values may change by that.
// A plan stays as it is if its schema is gone, or lies beyond maxRelatedBytes.
func replan(l Layout, count int, schemas map[int]Schema) (_ Layout, changed []int) {
	wasBound := l.boundColumns()
	h := newHistory(l, slices.Collect(maps.Values(schemas)))
	bytesLeft := maxRelatedBytes
	for i, stored := range slices.Backward(l.Plans[:count]) {
		s := schemas[stored.SchemaID]
		bytesLeft -= s.textBytes() + compileCostBytes
		if bytesLeft < 0 || !s.isParsable() {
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
	l.retireUnbound(wasBound)
	return l, changed
}

// retireUnbound adds to Retired those of some columns that no plan fills any more.
func (l *Layout) retireUnbound(wasBound map[int]bool) {
	isBound := l.boundColumns()
	for id := range wasBound {
		if !isBound[id] {
			l.Retired = append(slices.Clip(l.Retired), id)
		}
	}
	slices.Sort(l.Retired)
}

// boundColumns returns those that some plan fills.
func (l Layout) boundColumns() map[int]bool {
	bound := map[int]bool{}
	note := func(f *Field) { bound[f.Column] = true }
	for _, p := range l.Plans {
		p.Root.each(note)
	}
	if l.Inferred != nil {
		l.Inferred.each(note)
	}
	delete(bound, 0)
	return bound
}

// withPlanAgain binds the schema of one of l's plans anew. It leaves its argument as it was.
func withPlanAgain(l Layout, plan int, s Schema, h *history) (_ Layout, ok bool) {
	stored := l.Plans[plan]
	s.Messages = [][]int{stored.Message}
	parsed, _ := (&Layout{Extra: true}).parse(s) // without plans, the stored one stays
	i := slices.IndexFunc(parsed, func(p Plan) bool { return slices.Equal(p.Message, stored.Message) })
	if i < 0 || stored.Type == Protobuf && stored.Message == nil {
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
func changedColumns(before, after *Field) (changed []int) {
	old := map[int]*Field{}
	before.each(func(f *Field) { old[f.Column] = f.value() })
	now := map[int]*Field{}
	after.each(func(f *Field) { now[f.Column] = f.value() })
	delete(old, 0)
	delete(now, 0)

	// Avro has no tags, so all that came after a value of the wrong size was misread too.
	misread := false
	for id, f := range old {
		takesNoBytes := f.Wire == wireEmpty || f.Wire == wireFixed && f.Size == 0 || f.Wire == wireOptional && len(f.Fields) == 0
		misread = misread || takesNoBytes && !f.fillsLike(now[id])
	}
	for id, f := range now {
		if misread || !f.fillsLike(old[id]) {
			changed = append(changed, id)
		}
	}
	return changed
}

// fillsLike reports whether two fields of one column give it the same values. other may be nil.
func (f *Field) fillsLike(other *Field) bool {
	if other == nil {
		return false
	}
	sameEncoding := f.Wire == other.Wire && f.Size == other.Size && f.Enum == other.Enum && f.Decimals == other.Decimals && f.Rest == other.Rest
	return sameEncoding && f.Implicit == other.Implicit && bytes.Equal(f.Default, other.Default)
}

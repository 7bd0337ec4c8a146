package shred

import (
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Earlier releases left a field spare if its name had changed only in case, and a whole union if a branch was
// named like a member. The column that SQL reads for that field is then null. Such a plan is made again, once,
// when its table reaches level.Fills: from then on no node of those releases folds, and old rows can be refilled.

// replan returns l with those of its first count plans made again that gain by it, and the columns that they gain.
// Invariant: every field that had a column has the same one.
func replan(l Layout, count int, schemas map[int]Schema) (_ Layout, gaining []int) {
	bytesLeft := maxRelatedBytes
	for i, stored := range l.Plans[:count] {
		s := schemas[stored.SchemaID]
		if stored.Type == JSON || !neglectsColumn(stored.Root, l.Typed) {
			continue
		}
		bytesLeft -= s.textBytes() + compileCostBytes
		if bytesLeft < 0 || !s.isParsable() {
			continue
		}
		trial, ok := withPlanAgain(l, i, s, newHistory(l, slices.Collect(maps.Values(schemas))))
		if !ok {
			continue
		}
		keepBoundFields(stored.Root, trial.Plans[i].Root)
		if gained, keeps := gainedColumns(stored.Root, trial.Plans[i].Root); keeps && len(gained) > 0 {
			l = trial
			gaining = append(gaining, gained...)
		}
	}
	return l, gaining
}

// neglectsColumn reports whether a spare field under parent is named like a column that no field fills.
func neglectsColumn(parent *Field, columns []column.Column) bool {
	fields := parent.value().Fields
	hasSpare := slices.ContainsFunc(fields, func(f *Field) bool { return f.Wire == wireSpare })
	for _, c := range columns {
		i := slices.IndexFunc(fields, func(f *Field) bool { return f.Column == c.ID })
		isNamesake := func(f *Field) bool { return f.Wire == wireSpare && sameInSQL(f.Name, c.Name) }
		if i < 0 && hasSpare && slices.ContainsFunc(fields, isNamesake) || i >= 0 && neglectsColumn(fields[i], c.Children) {
			return true
		}
	}
	return false
}

// withPlanAgain binds the schema of one of l's plans anew. It leaves its argument as it was.
func withPlanAgain(l Layout, plan int, s Schema, h *history) (_ Layout, ok bool) {
	message := l.Plans[plan].Message
	s.Messages = [][]int{message}
	parsed, _ := (&Layout{Extra: true}).parse(s) // without plans, the stored one stays
	i := slices.IndexFunc(parsed, func(p Plan) bool { return slices.Equal(p.Message, message) })
	if i < 0 {
		return l, false
	}
	limitFields(parsed[i : i+1])

	l.Typed = column.Clone(l.Typed)
	l.Enums = slices.Clip(l.Enums)
	l.Plans = slices.Clone(l.Plans)
	b := newBinder(&l, h)
	_ = b.bindStruct(parsed[i].Root, &l.Typed, "") // a root needs no column
	l.Plans[plan].Root = parsed[i].Root
	l.Plans[plan].Records = b.keepRecords(parsed[i].Root, parsed[i].Records)
	return l, b.planBytes <= maxPlanBytes
}

// keepBoundFields puts back into after those of before's fields that have the same column and nothing to gain.
// This release may bind their parts otherwise, as for a union's branch that was given a member's column.
func keepBoundFields(before, after *Field) {
	if before.Wire != after.Wire || len(before.Fields) != len(after.Fields) {
		return
	}
	for i, f := range before.Fields {
		hasSpare := false
		f.each(func(part *Field) { hasSpare = hasSpare || part.Wire == wireSpare })
		switch {
		case f.Column != after.Fields[i].Column:
		case hasSpare:
			keepBoundFields(f, after.Fields[i])
		case f.Column != 0:
			after.Fields[i] = f
		}
	}
}

// gainedColumns returns the columns of the fields that are spare in before and not in after, and whether all others keep theirs.
func gainedColumns(before, after *Field) (gained []int, keeps bool) {
	if before.Wire == wireSpare && after.Wire != wireSpare {
		return []int{after.Column}, true
	}
	if before.Column != after.Column || before.Wire != after.Wire || before.Kind != after.Kind || len(before.Fields) != len(after.Fields) {
		return nil, false
	}
	for i := range before.Fields {
		under, keeps := gainedColumns(before.Fields[i], after.Fields[i])
		if !keeps {
			return nil, false
		}
		gained = append(gained, under...)
	}
	return gained, true
}

package shred

import (
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Backfills reports whether a table's old rows are to catch up with l's columns.
// That takes _kafka_extra: without it, nothing tells which rows could gain.
func (l Layout) Backfills() bool { return l.Extra && !l.Whole }

// ForOldRows returns the layouts under which to shred an old row again, best first.
// They have l's columns, and differ from l only in their plans.
//
// A new row follows one schema. An old row may have a field that only a later
// schema describes, beside one that only an earlier one did, and it was never meant
// to fit the later one. So each plan here has the fields of all the others too, and
// requires none. Where a field has changed its type, the first layout gives plain
// JSON the newest column. The second, if there is one, gives it the oldest.
func (l Layout) ForOldRows() []Layout {
	newestFirst := slices.Clone(l.Plans)
	slices.Reverse(newestFirst)

	first := l
	first.Plans = nil
	for _, p := range l.Plans {
		p.Root = widen(p.Type, p.Root, rootsLike(p, newestFirst))
		first.Plans = append(first.Plans, p)
	}

	i := slices.IndexFunc(l.Plans, func(p Plan) bool { return p.SchemaID == l.PlainJSON })
	if i < 0 {
		return []Layout{first}
	}
	roots := rootsLike(l.Plans[i], l.Plans)
	second := first
	second.Plans = slices.Clone(first.Plans)
	second.Plans[i].Root = widen(JSON, roots[0], roots)
	if sameColumns(first.Plans[i].Root, second.Plans[i].Root) {
		return []Layout{first}
	}
	return []Layout{first, second}
}

// rootsLike returns the roots of the plans that could describe p's values too.
func rootsLike(p Plan, plans []Plan) (roots []*Field) {
	for _, other := range plans {
		if other.Type == p.Type && slices.Equal(other.Message, p.Message) {
			roots = append(roots, other.Root)
		}
	}
	return roots
}

// widen returns a copy of f with the fields of others that it lacks, at any depth.
// Of two fields that a value could not tell apart, the earlier wins.
func widen(language Type, f *Field, others []*Field) *Field {
	if language != JSON && language != Protobuf {
		return f // an Avro value has no more than its schema says
	}
	wide := *f
	wide.Required = false
	wide.Nullable = language == JSON
	others = slices.DeleteFunc(slices.Clone(others), func(other *Field) bool {
		return other.Column != f.Column || other.Kind != f.Kind || other.Wire != f.Wire
	})

	fields := slices.Clone(f.Fields)
	var theirs []*Field
	for _, other := range others {
		theirs = append(theirs, other.Fields...)
	}
	// A spare field's type refers to the Records of its own plan.
	theirs = slices.DeleteFunc(theirs, func(field *Field) bool { return field.Wire == wireSpare })
	for _, field := range theirs {
		clashes := func(have *Field) bool {
			sameNumber := language == Protobuf && have.Number == field.Number
			return have.Column == field.Column || have.Name == field.Name || sameNumber
		}
		if f.Kind == column.Struct && f.Wire != wireBare && !slices.ContainsFunc(fields, clashes) {
			// The value's own schema lacks this field, so its absence is not a zero.
			borrowed := *withoutSpares(field)
			borrowed.Implicit, borrowed.Oneof = false, 0
			fields = append(fields, &borrowed)
		}
	}
	wide.Fields = nil
	for _, field := range fields {
		wide.Fields = append(wide.Fields, widen(language, field, theirs))
	}
	return &wide
}

func withoutSpares(f *Field) *Field {
	c := *f
	c.Fields = nil
	for _, child := range f.Fields {
		if child.Wire != wireSpare {
			c.Fields = append(c.Fields, withoutSpares(child))
		}
	}
	return &c
}

// sameColumns reports whether two plans fill the same columns.
func sameColumns(a, b *Field) bool {
	var collect func(f *Field, ids map[int]bool) map[int]bool
	collect = func(f *Field, ids map[int]bool) map[int]bool {
		ids[f.Column] = true
		for _, child := range f.Fields {
			collect(child, ids)
		}
		return ids
	}
	return maps.Equal(collect(a, map[int]bool{}), collect(b, map[int]bool{}))
}

package shred

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// maxBorrowedFields bounds the fields and Fills that widened adds to all plans together. A field costs a
// Shredder over a kilobyte, and a thousand versions may each lack thousands.
const maxBorrowedFields = 50_000

// Backfills reports whether a table's old rows are to catch up with l's columns.
// That takes _kafka_extra: without it, nothing tells which rows could gain.
// Whole is only for new values, so the rows from before it still catch up.
func (l Layout) Backfills() bool { return l.Extra && (!l.Whole || l.FilledUntil > 0) }

// LastFilling returns the newest version under which rows with leftovers can gain. A Whole layout does not grow.
func (l Layout) LastFilling() int {
	if l.Whole {
		return l.Version - 1
	}
	return l.Version
}

// ForOldRows returns the layout under which to shred an old row again. That is l, and fills its columns if l Backfills.
func (l Layout) ForOldRows() Layout {
	l.Whole = l.Whole && !l.Backfills()
	return l
}

// widened returns l with plans of its own, each of which has borrowed the fields of its other versions.
// Beyond maxBorrowedFields the oldest plans do without, and their rows keep such fields in _kafka_extra.
func (l Layout) widened() Layout {
	l, _ = l.Unpacked() // if they are malformed, NewShredder says so
	members := NewJSONMembers(l)
	plans := slices.Clone(l.Plans)
	fills := slices.Clone(l.Fills)
	var lent []Fill
	borrowed := 0
	for i, p := range slices.Backward(l.Plans) {
		switch {
		case borrowed >= maxBorrowedFields:
		case p.Type == JSON:
			plans[i].Root = members.widen(p.Root)
		case p.Type == Protobuf:
			versions := versionsOf(p, l.Plans)
			var roots []*Field
			for _, v := range versions {
				roots = append(roots, l.Plans[v].Root)
			}
			plans[i].Root = widenMessage(p.Root, roots, l.filledIn(i), false)
			theirs := l.borrowedFills(i, plans[i].Root, versions)
			withdraw(fills, i, theirs)
			lent = append(lent, theirs...)
			borrowed += len(theirs)
		default: // an Avro value has no more than its schema says
		}
		borrowed += plans[i].Root.size() - p.Root.size()
	}
	l.Plans = plans
	l.Fills = append(fills, lent...)
	l.isWidened = true
	return l
}

// borrowedFills returns, for a plan whose root has become wide, the Fills that each borrowed field has in the
// version that lent it. Without them, a rename would take the field out of the column in which it was shown.
func (l Layout) borrowedFills(plan int, wide *Field, versions []int) (fills []Fill) {
	if len(l.Fills) == 0 {
		return nil
	}
	numbers := map[int]int32{} // of the borrowed fields, by column
	wide.Each(func(f *Field) { numbers[f.Column] = f.Number })
	l.Plans[plan].Root.Each(func(f *Field) { delete(numbers, f.Column) })

	lenders := map[int]int{} // by column
	for _, v := range versions {
		l.Plans[v].Root.Each(func(f *Field) {
			if number, ok := numbers[f.Column]; ok && number == f.Number {
				lenders[f.Column] = v
				delete(numbers, f.Column)
			}
		})
	}
	filled := l.filledIn(plan)
	for _, f := range l.Fills {
		if lender, ok := lenders[f.From]; ok && filled[f.Column] != fromOwn && slices.Contains(f.Plans, lender) {
			f.Plans = []int{plan}
			fills = append(fills, f)
		}
	}
	return fills
}

// withdraw takes a plan out of the Fills that would give a zero where theirs give a borrowed value.
func withdraw(fills []Fill, plan int, theirs []Fill) {
	taken := map[int]bool{}
	for _, f := range theirs {
		taken[f.Column] = true
	}
	for i, f := range fills {
		if taken[f.Column] && slices.Contains(f.Plans, plan) {
			fills[i].Plans = slices.DeleteFunc(slices.Clone(f.Plans), func(p int) bool { return p == plan })
		}
	}
}

// A filling is where one plan's rows get a column from that the plan lacks.
type filling uint8

const (
	unfilled    filling = iota
	fromOwn             // a copy of one of the plan's fields
	fromDefault         // the zero of a later field, or a copy of that
)

// filledIn returns the fillings of a plan, by column.
func (l Layout) filledIn(plan int) map[int]filling {
	own := OriginsOf(l.Plans[plan].Root)
	filled := map[int]filling{}
	for _, f := range l.Fills { // each comes after that of its source
		if !slices.Contains(f.Plans, plan) {
			continue
		}
		filled[f.Column] = fromDefault
		if _, isOwn := own[f.From]; f.From != 0 && isOwn || filled[f.From] == fromOwn {
			filled[f.Column] = fromOwn
		}
	}
	return filled
}

// size counts f and all under it.
func (f *Field) size() int {
	size := 1
	for _, child := range f.Fields {
		size += child.size()
	}
	return size
}

// versionsOf returns the indexes of all versions of p's message, the newest first. A
// field's number means nothing in any other message, even one that has had p's index.
func versionsOf(p Plan, plans []Plan) (versions []int) {
	for i, other := range slices.Backward(plans) {
		if other.Type != Protobuf {
			continue
		}
		same := p.Name == other.Name
		if p.Name == "" || other.Name == "" { // it was planned at format level 1
			same = slices.Equal(p.Message, other.Message) && numberedAlike(p.Root, other.Root)
		}
		if same {
			versions = append(versions, i)
		}
	}
	return versions
}

// numberedAlike reports whether two messages share a field, and give no number to different ones.
func numberedAlike(a, b *Field) (alike bool) {
	names := map[int32]string{}
	for _, f := range a.Fields {
		names[f.Number] = f.Name
	}
	for _, f := range b.Fields {
		name, shared := names[f.Number]
		if shared && name != f.Name {
			return false
		}
		alike = alike || shared
	}
	return alike
}

// widenMessage returns a copy of f with the fields of others that it lacks, at any depth.
// Of two fields that a value could not tell apart, the earlier wins. One whose column is
// filled from another stays out: it would displace that cell, and the row could never gain again.
// inBorrowed says that f is a borrowed field, or a part of one.
func widenMessage(f *Field, others []*Field, filled map[int]filling, inBorrowed bool) *Field {
	wide := *f
	others = slices.DeleteFunc(slices.Clone(others), func(other *Field) bool {
		return other.Column != f.Column || other.Kind != f.Kind || other.Wire != f.Wire
	})

	fields := slices.Clone(f.Fields)
	var theirs []*Field
	for _, other := range others {
		theirs = append(theirs, other.Fields...)
	}
	// A spare field's type refers to the Records of its own plan.
	theirs = slices.DeleteFunc(theirs, func(field *Field) bool { return field.Wire == WireSpare })
	for _, field := range theirs {
		clashes := func(have *Field) bool {
			return have.Column == field.Column || have.Name == field.Name || have.Number == field.Number
		}
		if f.Kind == column.Struct && filled[field.Column] != fromOwn && !slices.ContainsFunc(fields, clashes) {
			borrowed := *withoutSpares(field)
			borrowed.Oneof = 0
			// The value's own schema lacks this field, so its absence is a zero or an empty list only if a later version
			// adds it. But a borrowed message has shown those for all its fields, and keeps them when one is dropped.
			if !inBorrowed {
				borrowed.defaulted = filled[field.Column] == fromDefault
				borrowed.Implicit = field.Implicit && borrowed.defaulted
				borrowed.Borrowed = true
			}
			fields = append(fields, &borrowed)
		}
	}
	wide.Fields = nil
	for _, field := range fields {
		wide.Fields = append(wide.Fields, widenMessage(field, theirs, filled, inBorrowed || field.Borrowed))
	}
	return &wide
}

func withoutSpares(f *Field) *Field {
	c := *f
	c.Fields = nil
	for _, child := range f.Fields {
		if child.Wire != WireSpare {
			c.Fields = append(c.Fields, withoutSpares(child))
		}
	}
	return &c
}

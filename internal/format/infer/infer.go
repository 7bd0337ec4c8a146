// Package infer adds columns to a shred.Layout for the plain JSON that a shred.Survey has seen.
package infer

import (
	"cmp"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// Inference gives plain JSON objects columns without a schema.
//
// A column's type is for ever, because Iceberg cannot convert the files that are already
// written, and giving a field another column costs a backfill. So each choice here should
// stay right whatever comes later, or else fail visibly: see shred/drift.go.

// No producer can take a table beyond these. Each growth adds a column, so they
// bound the number of layouts too.
const (
	// MaxInferredColumns counts structs, lists and maps as well as what is in them.
	MaxInferredColumns = 1000
	// maxInferredMembers keeps one nested object from taking all the columns.
	maxInferredMembers = 256
	maxInferredDepth   = 16
	// maxInferredNameBytes, of all names together, keeps the layout small enough for the catalog.
	maxInferredNameBytes = 32 << 10
)

// Infer returns old with columns for what a Survey saw. The Survey may have been
// taken under an earlier layout. The Version rises by one if anything changed, and
// old is left as it was.
func Infer(old shred.Layout, v *shred.Survey) shred.Layout {
	if !old.CanInfer() {
		return NoteLeftovers(old, v)
	}
	l := inferMembers(old, v)
	if noteLeftovers(&l, v, old.Version+1) {
		l.Version = old.Version + 1
	}
	// Only drift gives a field a second column, whose name another field may then want. A derived layout has forgotten that.
	if l.Version == old.Version || len(l.Drifted)+len(l.Contested) == 0 && (l.Inferred == nil || !evolve.FillsOtherName(l.Inferred, l.Typed)) {
		return l
	}
	// The members that came with this survey are no news to relate.
	before := l
	before.Version = old.Version
	named, err := evolve.RelateInferred(before, l)
	if err != nil { // it is malformed, which NewShredder reports
		return old
	}
	return named
}

// inferMembers is Infer for the members that have no column.
func inferMembers(old shred.Layout, v *shred.Survey) shred.Layout {
	if len(v.Root.Members) == 0 {
		return old
	}
	root := &shred.Field{Kind: column.Struct}
	if old.Inferred != nil {
		root = old.Inferred.Clone()
	}
	rebound := evolve.BindOrphans(old, root, old.Typed)
	in := inference{rows: v.Rows, paths: map[string]bool{}}
	in.count(root, "")
	in.extend(&candidate{Field: root, chosen: true}, &v.Root)
	if !in.choose() && !rebound {
		return old
	}

	l := old
	l.Version++
	l.Inferred = root
	evolve.BindInferred(&l, old)
	if len(old.Typed) == 0 {
		l.Edition = shred.Edition
	}
	l.AwaitOlderRows(old)
	return l
}

// An inference first lists every field that could be added, and then chooses those that there is room for.
type inference struct {
	rows      int
	paths     map[string]bool // as column.FoldCase gives them
	columns   int
	nameBytes int
	listed    []*candidate // each after its parent
}

// A candidate is a field that the plan has, or may get.
type candidate struct {
	*shred.Field
	parent  *candidate
	path    string
	depth   int
	rows    int
	members int // that are chosen
	chosen  bool
}

// count accounts for the fields under f, which the plan has.
func (in *inference) count(f *shred.Field, path string) {
	for _, child := range f.Fields {
		childPath := shred.JoinPath(path, child.Name)
		in.paths[childPath] = true
		in.columns++
		in.nameBytes += len(child.Name)
		in.count(child, childPath)
	}
}

func (c *candidate) child(f *shred.Field) *candidate {
	return &candidate{Field: f, parent: c, path: shred.JoinPath(c.path, f.Name), depth: c.depth + 1}
}

// extend lists what was seen at and under c, which the plan has.
func (in *inference) extend(c *candidate, seen *shred.Sighting) {
	c.chosen = true
	c.members = len(c.Fields)
	switch c.Kind {
	case column.Struct:
		for _, f := range c.Fields {
			if m := seen.ByName[f.Name]; m != nil {
				in.extend(c.child(f), m)
			}
		}
		in.listMembers(c, seen)
	case column.List, column.Map:
		in.extend(c.child(c.Fields[len(c.Fields)-1]), entriesOf(seen, c.Kind))
	}
}

// entriesOf returns what was seen of the elements of a list, or the values of a map, that the plan has.
func entriesOf(seen *shred.Sighting, kind column.Kind) *shred.Sighting {
	if kind == column.List {
		return cmp.Or(seen.Element, new(shred.Sighting))
	}
	// The map may have been made since the survey, which then saw members.
	values := valuesOf(seen)
	if seen.Element != nil {
		values.Absorb(seen.Element)
	}
	return values
}

// listMembers lists those members of an object that are new, and can be columns.
func (in *inference) listMembers(object *candidate, seen *shred.Sighting) {
	flooded := shred.IsFlooded(seen)
	for _, m := range seen.Members {
		switch {
		case !shred.IsColumnName(m.Name, object.parent == nil):
		case in.looksLikeData(m):
		case flooded && m.Rows == 1:
		default:
			in.list(object, m.Name, m)
		}
	}
}

// list adds a new field under parent, and all that is under it.
func (in *inference) list(parent *candidate, name string, seen *shred.Sighting) {
	c := parent.child(&shred.Field{Name: name, Nullable: true})
	usual, typed := seen.UsualType()
	if !typed || in.paths[c.path] || c.depth > maxInferredDepth {
		return
	}
	c.rows = seen.Rows
	in.paths[c.path] = true
	in.listed = append(in.listed, c)

	misfits, all := misfits(seen, usual)
	isMixed := misfits >= minMixed && misfits*mixedShare >= all
	isMixedID := usual == shred.TypeNumber && c.isID() && (misfits > 0 || seen.Fraction && seen.Wide)
	switch {
	case usual == shred.TypeString, isMixed, isMixedID:
		c.Kind = column.String
	case usual == shred.TypeBoolean:
		c.Kind = column.Boolean
	case usual == shred.TypeNumber && isLong(c, seen):
		c.Kind = column.Long
	case usual == shred.TypeNumber:
		c.Kind = column.Double
	case usual == shred.TypeArray:
		c.Kind = column.List
		in.list(c, "element", cmp.Or(seen.Element, new(shred.Sighting)))
	case in.isMap(seen) && !in.paths[shred.JoinPath(c.path, "key")]:
		c.Kind = column.Map
		c.Fields = []*shred.Field{{Name: "key", Kind: column.String}}
		in.paths[shred.JoinPath(c.path, "key")] = true
		in.list(c, "value", valuesOf(seen))
	default:
		c.Kind = column.Struct
		in.listMembers(c, seen)
	}
}

// isLong reports whether a field's numbers are ids or times. All others are
// doubles, even if only integers were seen: JSON has one kind of number, most
// serializers write 10.0 as 10, and a long could never take the 12.5 that follows.
func isLong(c *candidate, seen *shred.Sighting) bool {
	return !seen.Fraction && (seen.Wide || !seen.Small || c.isID())
}

func (c *candidate) isID() bool {
	for c.parent.Kind != column.Struct { // an element goes by the name of its list
		c = c.parent
	}
	return shred.IsIDName(c.Name)
}

func (in *inference) looksLikeData(m *shred.Sighting) bool {
	steady := m.Rows >= shred.SteadyRows && 2*m.Rows >= in.rows
	return shred.IsNumeric(m.Name) && !steady
}

// isMap reports whether a new object has data for keys, and values of one type.
func (in *inference) isMap(object *shred.Sighting) bool {
	types := map[shred.JSONType]bool{}
	allData := true
	for _, m := range object.Members {
		if usual, typed := m.UsualType(); typed {
			types[usual] = true
		}
		allData = allData && in.looksLikeData(m)
	}
	return len(types) == 1 && (allData || shred.IsFlooded(object) || len(object.Members) > maxInferredMembers)
}

// valuesOf sums up all members of an object.
func valuesOf(object *shred.Sighting) *shred.Sighting {
	values := new(shred.Sighting)
	for _, m := range object.Members {
		values.Absorb(m)
	}
	return values
}

// choose adds the listed fields that there is room for to the plan, the most
// frequent first, and reports whether there were any. A struct, list or map
// comes with its first leaf, since it cannot be a column without one.
func (in *inference) choose() (grown bool) {
	leaves := slices.DeleteFunc(slices.Clone(in.listed), func(c *candidate) bool { return c.ColumnType().Nested() })
	slices.SortStableFunc(leaves, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(b.rows, a.rows), cmp.Compare(a.depth, b.depth))
	})
	for _, leaf := range leaves {
		in.admit(leaf)
	}
	// Columns keep the order of the events.
	for _, c := range in.listed {
		if c.chosen {
			c.parent.Fields = append(c.parent.Fields, c.Field)
			grown = true
		}
	}
	return grown
}

// admit chooses a leaf and its new ancestors, if they are within the bounds.
func (in *inference) admit(leaf *candidate) {
	// The last quarter of each bound is for names that repeat, so that a trickle of
	// keys that never do cannot shut out the fields that come after it.
	room := func(bound int) int {
		if leaf.rows == 1 {
			return bound / 4 * 3
		}
		return bound
	}
	columns, nameBytes := in.columns, in.nameBytes
	host := leaf
	for ; !host.chosen; host = host.parent {
		columns += 1 + len(host.Fields) // a map has its key
		nameBytes += len(host.Name)
	}
	crowded := host.parent != nil && host.members >= room(maxInferredMembers)
	if crowded || columns > room(MaxInferredColumns) || nameBytes > room(maxInferredNameBytes) {
		return
	}
	in.columns, in.nameBytes = columns, nameBytes
	for c := leaf; !c.chosen; c = c.parent {
		c.chosen = true
		c.parent.members++
	}
}

// A new field is text if at least minMixed of its first values, and one in mixedShare, are not of the usual type.
const (
	minMixed   = 10
	mixedShare = 100
)

// misfits counts the values that do not fit a column of the usual type, and all values.
func misfits(seen *shred.Sighting, usual shred.JSONType) (misfits, all int) {
	for _, n := range seen.Votes {
		all += n
	}
	return all - seen.Votes[usual] - seen.Quoted[usual], all
}

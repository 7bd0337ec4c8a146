package shred

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Inference gives plain JSON objects columns without a schema.
//
// A column's type is for ever, because Iceberg cannot convert the files that are already
// written, and giving a field another column costs a backfill. So each choice here should
// stay right whatever comes later, or else fail visibly: see drift.go.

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

	// inferredEntriesPerByte takes the place of entriesPerByte for a value that has no schema.
	inferredEntriesPerByte = 32
)

// How keys that are really data, such as ids, are told from the names of fields.
const (
	// A name with this many digits looks like data.
	dataDigits = 5
	// Such a name is a field all the same if half of the rows have it, and this many.
	steadyRows = 8
	// An object is flooded if more rows than this each bring a key that no other row has.
	floodRows = 64
)

const (
	// maxExactInteger is the last of the integers that a double holds without a gap.
	maxExactInteger = 1 << 53
	// minLongMagnitude is September 2001 in milliseconds. Integers that are all larger are times or ids.
	minLongMagnitude = 1e12
)

// CanInfer reports whether Infer may still add to l. Once a table has a schema, only schemas add columns.
func (l Layout) CanInfer() bool { return l.Extra && !l.Whole && len(l.Plans) == 0 }

// Infer returns old with columns for what a Survey saw. The Survey may have been
// taken under an earlier layout. The Version rises by one if anything changed, and
// old is left as it was.
func Infer(old Layout, v *Survey) Layout {
	if !old.CanInfer() {
		return NoteLeftovers(old, v)
	}
	l := inferMembers(old, v)
	if l.noteLeftovers(v, old.Version+1) {
		l.Version = old.Version + 1
	}
	// Only drift gives a field a second column, whose name another field may then want. A derived layout has forgotten that.
	if l.Version == old.Version || len(l.Drifted) == 0 && (l.Inferred == nil || !l.Inferred.fillsOtherName(l.Typed)) {
		return l
	}
	// The members that came with this survey are no news to relate.
	before := l
	before.Version = old.Version
	named, err := relate(before, l, nil)
	if err != nil { // it is malformed, which NewShredder reports
		return old
	}
	return named
}

// inferMembers is Infer for the members that have no column.
func inferMembers(old Layout, v *Survey) Layout {
	if len(v.root.members) == 0 {
		return old
	}
	root := &Field{Kind: column.Struct}
	if old.Inferred != nil {
		root = old.Inferred.clone()
	}
	rebound := old.bindOrphans(root, old.Typed)
	in := inference{rows: v.rows, paths: map[string]bool{}}
	in.count(root, "")
	in.extend(&candidate{Field: root, chosen: true}, &v.root)
	if !in.choose() && !rebound {
		return old
	}

	l := old
	l.Version++
	l.Inferred = root
	l.Typed = column.Clone(old.Typed)
	b := newBinder(&l, newHistory(old, nil))
	b.isJSON = true
	_ = b.bindStruct(root, &l.Typed, "") // a root needs no column
	if len(old.Typed) == 0 {
		l.Edition = Edition
	}
	l.awaitOlderRows(old)
	return l
}

func (f *Field) clone() *Field {
	c := *f
	c.Fields = nil
	for _, child := range f.Fields {
		c.Fields = append(c.Fields, child.clone())
	}
	return &c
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
	*Field
	parent  *candidate
	path    string
	depth   int
	rows    int
	members int // that are chosen
	chosen  bool
}

// count accounts for the fields under f, which the plan has.
func (in *inference) count(f *Field, path string) {
	for _, child := range f.Fields {
		childPath := join(path, child.Name)
		in.paths[childPath] = true
		in.columns++
		in.nameBytes += len(child.Name)
		in.count(child, childPath)
	}
}

func join(path, name string) string {
	if path == "" {
		return column.FoldCase(name)
	}
	return path + "." + column.FoldCase(name)
}

func (c *candidate) child(f *Field) *candidate {
	return &candidate{Field: f, parent: c, path: join(c.path, f.Name), depth: c.depth + 1}
}

// extend lists what was seen at and under c, which the plan has.
func (in *inference) extend(c *candidate, seen *sighting) {
	c.chosen = true
	c.members = len(c.Fields)
	switch c.Kind {
	case column.Struct:
		for _, f := range c.Fields {
			if m := seen.byName[f.Name]; m != nil {
				in.extend(c.child(f), m)
			}
		}
		in.listMembers(c, seen)
	case column.List, column.Map:
		in.extend(c.child(c.Fields[len(c.Fields)-1]), seen.entries(c.Kind))
	}
}

// entries returns what was seen of the elements of a list, or the values of a map, that the plan has.
func (seen *sighting) entries(kind column.Kind) *sighting {
	if kind == column.List {
		return cmp.Or(seen.element, new(sighting))
	}
	// The map may have been made since the survey, which then saw members.
	values := valuesOf(seen)
	if seen.element != nil {
		values.absorb(seen.element)
	}
	return values
}

// listMembers lists those members of an object that are new, and can be columns.
func (in *inference) listMembers(object *candidate, seen *sighting) {
	flooded := isFlooded(seen)
	for _, m := range seen.members {
		switch {
		case !isColumnName(m.name, object.parent == nil):
		case in.looksLikeData(m):
		case flooded && m.rows == 1:
		default:
			in.list(object, m.name, m)
		}
	}
}

// list adds a new field under parent, and all that is under it.
func (in *inference) list(parent *candidate, name string, seen *sighting) {
	c := parent.child(&Field{Name: name, Nullable: true})
	usual, typed := seen.usualType()
	if !typed || in.paths[c.path] || c.depth > maxInferredDepth {
		return
	}
	c.rows = seen.rows
	in.paths[c.path] = true
	in.listed = append(in.listed, c)

	misfits, all := seen.misfits(usual)
	isMixed := misfits >= minMixed && misfits*mixedShare >= all
	isMixedID := usual == typeNumber && c.isID() && (misfits > 0 || seen.fraction && seen.wide)
	switch {
	case usual == typeString, isMixed, isMixedID:
		c.Kind = column.String
	case usual == typeBoolean:
		c.Kind = column.Boolean
	case usual == typeNumber && isLong(c, seen):
		c.Kind = column.Long
	case usual == typeNumber:
		c.Kind = column.Double
	case usual == typeArray:
		c.Kind = column.List
		in.list(c, "element", cmp.Or(seen.element, new(sighting)))
	case in.isMap(seen) && !in.paths[join(c.path, "key")]:
		c.Kind = column.Map
		c.Fields = []*Field{{Name: "key", Kind: column.String}}
		in.paths[join(c.path, "key")] = true
		in.list(c, "value", valuesOf(seen))
	default:
		c.Kind = column.Struct
		in.listMembers(c, seen)
	}
}

// isLong reports whether a field's numbers are ids or times. All others are
// doubles, even if only integers were seen: JSON has one kind of number, most
// serializers write 10.0 as 10, and a long could never take the 12.5 that follows.
func isLong(c *candidate, seen *sighting) bool {
	return !seen.fraction && (seen.wide || !seen.small || c.isID())
}

func (c *candidate) isID() bool {
	for c.parent.Kind != column.Struct { // an element goes by the name of its list
		c = c.parent
	}
	return isIDName(c.Name)
}

// isIDName accepts such names as id, order_id, orderId and order_ids.
func isIDName(name string) bool {
	name = strings.TrimSuffix(name, "s")
	lastWord := name[strings.LastIndexAny(name, "_-. ")+1:]
	return strings.EqualFold(lastWord, "id") || strings.HasSuffix(name, "Id") || strings.HasSuffix(name, "ID") && name != strings.ToUpper(name)
}

// isColumnName reports whether engines can take a column of this name.
func isColumnName(name string, topLevel bool) bool {
	lower := column.FoldCase(name)
	reserved := topLevel && (strings.HasPrefix(lower, column.OwnPrefix) || slices.Contains(reservedNames, lower))
	unspeakable := strings.ContainsAny(name, `"\`+"\ufffd") || strings.ContainsFunc(name, unicode.IsControl)
	blank := strings.TrimSpace(name) == "" // Flink refuses the whole table
	return !blank && !reserved && !unspeakable
}

func (in *inference) looksLikeData(m *sighting) bool {
	steady := m.rows >= steadyRows && 2*m.rows >= in.rows
	return isNumeric(m.name) && !steady
}

// isNumeric reports whether a member's name is such as 1043, user83921 or a UUID.
func isNumeric(name string) bool {
	digits := 0
	for i := range len(name) {
		if isDigit(name[i]) {
			digits++
		}
	}
	return digits >= dataDigits || digits > 0 && !strings.ContainsFunc(name, unicode.IsLetter)
}

func isFlooded(object *sighting) bool {
	rows := map[int]bool{}
	for _, m := range object.members {
		if m.rows == 1 {
			rows[m.firstRow] = true
		}
	}
	return object.flooded || len(rows) > floodRows
}

// isMap reports whether a new object has data for keys, and values of one type.
func (in *inference) isMap(object *sighting) bool {
	types := map[jsonType]bool{}
	allData := true
	for _, m := range object.members {
		if usual, typed := m.usualType(); typed {
			types[usual] = true
		}
		allData = allData && in.looksLikeData(m)
	}
	return len(types) == 1 && (allData || isFlooded(object) || len(object.members) > maxInferredMembers)
}

// valuesOf sums up all members of an object.
func valuesOf(object *sighting) *sighting {
	values := new(sighting)
	for _, m := range object.members {
		values.absorb(m)
	}
	return values
}

// choose adds the listed fields that there is room for to the plan, the most
// frequent first, and reports whether there were any. A struct, list or map
// comes with its first leaf, since it cannot be a column without one.
func (in *inference) choose() (grown bool) {
	leaves := slices.DeleteFunc(slices.Clone(in.listed), func(c *candidate) bool { return c.columnType().Nested() })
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

// adopt makes an object of a JSON Schema go on filling the columns that were
// inferred before it, so that registering it turns no query's answer into nulls.
// It gains the members that it lacks, and takes their types where JSON spells
// both alike.
func adopt(object, inferred *Field) {
	for _, old := range inferred.Fields {
		if f := object.member(old.Name); f != nil {
			adoptType(f, old)
		} else {
			object.Fields = append(object.Fields, old.clone())
		}
	}
}

func adoptType(f, inferred *Field) {
	switch {
	case f.Kind == inferred.Kind && f.columnType().Nested():
		adopt(f, inferred)
	case f.Wire == wireText || jsonTypeOf(f.Kind) == jsonTypeOf(inferred.Kind):
		required, nullable := f.Required, f.Nullable
		*f = *inferred.clone()
		f.Required, f.Nullable = required, nullable
	}
}

func jsonTypeOf(kind column.Kind) jsonType {
	switch kind {
	case column.Long, column.Double:
		return typeNumber
	case column.Boolean:
		return typeBoolean
	case column.Struct, column.Map:
		return typeObject
	case column.List:
		return typeArray
	}
	return typeString
}

package shred

import (
	"encoding/binary"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/tarnhq/tarn/internal/format/column"
)

// An Avro or Protobuf value follows the schema that it names, and other versions of that
// schema have other columns: for a field that they call otherwise, give another type, or
// add with a default. A reader with such a version finds a value there, and so must SQL.
//
// So once a row has been walked, its plan's Fills complete it. They work on cells, and
// not on the input: a shape only skips what they add, so they cannot change an event.
// Relate decides on them.

const (
	// A default is added to every row, so it must be small beside a page of them.
	SmallDefaultBytes     = 4 << 10
	entriesPerDefaultByte = 4
)

// A Fill gives a column, in the rows of some plans that lack it, what another has or a default.
type Fill struct {
	Column int   `json:"column"`
	Plans  []int `json:"plans"` // indexes into the Layout's; a default may have InferredPlan, for all JSON

	// From is the column to copy. Of a struct, a list or a map it gives only the
	// instances and the keys: the columns under those have Fills of their own. A
	// boolean and a struct give each other their instances: a record without fields is a boolean.
	From int `json:"from,omitempty"`
	// Cast lets the two be of any types that mix.holds allows: see cast.go. Factor turns a number into a time.
	Cast   bool  `json:"cast,omitempty"`
	Factor int64 `json:"factor,omitempty"`
	// Exact says that an integer which Column would round does not fit.
	Exact bool `json:"exact,omitempty"`
	// ReadAs is the Protobuf type of an integer's reader, if that lacks some of From's values.
	ReadAs Integer `json:"read_as,omitempty"`
	// Symbols has what the readers of a later version get for some symbols of an enum.
	Symbols map[string]string `json:"symbols,omitempty"`
	// Branch is a record in a union that is the whole value. From lies in it, and Column as deep in the whole row.
	Branch int `json:"branch,omitempty"`
	// Lowers says that it is Column which lies in the Branch, or is that.
	Lowers bool `json:"lowers,omitempty"`

	// Wraps has the definition level of each value on the way to From that is a branch of a union on the way to
	// Column, and so is one level deeper there. A zero only marks a Fill as one within such a branch: see evolve/unions.go.
	Wraps []int `json:"wraps,omitempty"`
	// Unset is the JSON of a value of From that stands for an absent field, and leaves Column null. It is the zero
	// of a Protobuf field that had no presence, and has gained it: no encoder wrote that zero.
	Unset string `json:"unset,omitempty"`
	// OrDefault says that where From is null, Column gets the default below.
	OrDefault bool `json:"or_default,omitempty"`

	// Without From, Default is a value in Avro's encoding, of the type that Column has in plan DefaultOf.
	// If that is a Protobuf plan there is none, and the column gets what its field has there when it is absent.
	Default   []byte `json:"default,omitempty"`
	DefaultOf int    `json:"default_of,omitempty"`
	// DeclaredIn is the column that the default's field has in that plan, if that is not Column.
	DeclaredIn int `json:"declared_in,omitempty"`
	// Text takes the place of those, if Column has another type than the field. It is the default as JSON.
	Text string `json:"text,omitempty"`
}

// Origins has, for each column that one plan's rows have, the id of the column whose instances it shares.
type Origins map[int]int

// OriginsOf returns those of a plan without its Fills.
func OriginsOf(root *Field) Origins {
	o := Origins{0: 0}
	o.addOwn(root)
	return o
}

// addOwn adds f and all under it.
func (o Origins) addOwn(f *Field) {
	o[f.Column] = f.Column
	for _, child := range f.Fields {
		o.addOwn(child)
	}
}

// lacks reports whether the rows have nothing in n yet, and its parent has an instance for each of parent's.
func (o Origins) lacks(n, parent *column.Node) bool {
	_, filled := o[n.ID]
	ours, hasOurs := o[n.Parent.ID]
	theirs, hasTheirs := o[parent.ID]
	return !filled && hasOurs && hasTheirs && ours == theirs && !n.Required
}

// admitCopy adds to, and reports true, if it can take its cells from a column that the rows have.
func (o Origins) admitCopy(to, from *column.Node) bool {
	return Converts(to.Column, from.Column) && o.AdmitCast(to, from)
}

// AdmitCast is admitCopy for columns of any types.
func (o Origins) AdmitCast(to, from *column.Node) bool {
	origin, filled := o[from.ID]
	if !filled || !o.lacks(to, from.Parent) || to.Def != from.Def {
		return false
	}
	o[to.ID] = origin
	return true
}

// AdmitDefault is the same for the default of a field, in a record that has the instances of parent.
func (o Origins) AdmitDefault(to, parent *column.Node, declared *Field) bool {
	if !o.lacks(to, parent) || to.Parent.Kind != column.Struct {
		return false
	}
	o.addOwn(declared)
	return true
}

// Converts reports whether values of one type can be told in another. Some, like 5.5 in an integer, may still not fit.
func Converts(to, from *column.Column) bool {
	isText := func(k column.Kind) bool { return k == column.String || k == column.Binary }
	isRecord := func(k column.Kind) bool { return k == column.Struct || k == column.Boolean }
	switch {
	case to.Kind == column.Decimal || from.Kind == column.Decimal:
		return convertsDecimal(to, from)
	case to.Kind != from.Kind:
		return IsNumber(to.Kind) && IsNumber(from.Kind) || isText(to.Kind) && isText(from.Kind) || isRecord(to.Kind) && isRecord(from.Kind)
	case to.Kind == column.List:
		return Converts(&to.Children[0], &from.Children[0])
	case to.Kind == column.Map:
		return to.Children[0].Type() == from.Children[0].Type() && Converts(&to.Children[1], &from.Children[1])
	}
	return to.Type() == from.Type()
}

// Narrows reports whether one of two types that convert lacks some numbers of the other.
func Narrows(to, from *column.Column) bool {
	switch {
	case to.Kind == column.List || to.Kind == column.Map:
		values := len(to.Children) - 1
		return Narrows(&to.Children[values], &from.Children[values])
	case to.Kind == column.Decimal || from.Kind == column.Decimal:
		return narrowsDecimal(to, from)
	case IsFloating(from.Kind):
		return to.Kind != from.Kind && to.Kind != column.Double
	}
	return to.Kind == column.Int && from.Kind == column.Long
}

// IsNumber leaves out decimals.
func IsNumber(k column.Kind) bool { return IsInteger(k) || IsFloating(k) }

// IsInteger is for int and long.
func IsInteger(k column.Kind) bool { return k == column.Int || k == column.Long }

// IsFloating is for float and double.
func IsFloating(k column.Kind) bool { return k == column.Float || k == column.Double }

// convertNumber takes and gives a number as a Vector holds it. An integer is rounded to
// a float or a double, as Avro's readers do. Any other change must be exact.
func convertNumber(n int64, to, from column.Kind) (_ int64, fits bool) {
	bits := func(f float64) int64 { return int64(math.Float64bits(f)) }
	f := math.Float64frombits(uint64(n))
	switch {
	case to == from, to == column.Long && from == column.Int, to == column.Double && from == column.Float:
		return n, true
	case to == column.Float && from == column.Double:
		return n, float64(float32(f)) == f || math.IsNaN(f)
	case to == column.Float:
		return bits(float64(float32(n))), true
	case to == column.Double:
		return bits(float64(n)), true
	case IsFloating(from):
		if f != math.Trunc(f) || f < math.MinInt64 || f >= math.MaxInt64 {
			return 0, false
		}
		n = int64(f)
	}
	return n, to == column.Long || n == int64(int32(n))
}

// isExactIn reports whether a float or a double holds an integer without rounding.
func isExactIn(kind column.Kind, n int64) bool {
	rounded, _ := convertNumber(n, kind, column.Long)
	back, fits := convertNumber(rounded, column.Long, kind)
	return fits && back == n
}

// A fill is a Fill tied to one Shredder. Plans share it.
type fill struct {
	*Fill
	to, from  *column.Node
	branch    *column.Node
	declared  *field   // for a default
	source    *field   // for a Cast
	records   []*Field // of its plan
	ambiguous bool     // see AmbiguousUnits
}

// A completion is all the fills of one plan.
type completion struct {
	fills  []*fill // each after those of its parent and its source
	leaves []int   // that they write
}

// compileFills returns a completion for each of l's plans, given their roots. It leaves out a Fill
// that does not suit its plan, as when that has borrowed a field for the same column.
func (s *Shredder) compileFills(l Layout, roots []*field) []completion {
	completions := make([]completion, len(l.Plans))
	known := make([]Origins, len(l.Plans))
	ambiguous := l.AmbiguousUnits()
	lifts := map[int][]*fill{} // by plan; they come last, since any other may complete their branch
	for i := range l.Fills {
		f := &fill{Fill: &l.Fills[i], to: TypedNode(s.tree, l.Fills[i].Column), from: TypedNode(s.tree, l.Fills[i].From)}
		f.branch = TypedNode(s.tree, f.Branch)
		s.compileDefault(f, l, roots)
		for _, p := range f.Plans {
			if f.to == nil || uint(p) >= uint(len(l.Plans)) {
				continue
			}
			if known[p] == nil {
				known[p] = OriginsOf(l.Plans[p].Root)
			}
			switch {
			case f.branch != nil || f.Wraps != nil:
				shifted := *f
				if f.from != nil {
					shifted.source = findIn(f.from, roots[p:p+1], roots)
				}
				if shifted.shiftsSoundly() {
					lifts[p] = append(lifts[p], &shifted)
				}
			case f.from != nil && f.Cast:
				cast := *f
				cast.ambiguous = f.Factor != 0 && ambiguous[f.Column]
				cast.source = findIn(f.from, roots[p:p+1], roots)
				if cast.source != nil && f.castsSoundly() && known[p].AdmitCast(f.to, f.from) {
					completions[p].add(&cast)
					f.watchSource(roots[p])
				}
			case f.from != nil && known[p].admitCopy(f.to, f.from):
				completions[p].add(f)
				f.watchSource(roots[p])
			case f.From == 0 && f.declared != nil && known[p].AdmitDefault(f.to, f.to.Parent, &f.declared.Field):
				completions[p].add(f)
			}
		}
	}
	for i := range completions {
		for _, f := range lifts[i] {
			completions[i].add(f)
		}
		slices.Sort(completions[i].leaves)
		completions[i].leaves = slices.Compact(completions[i].leaves)
	}
	return completions
}

// compileDefault sets f.declared if f gives a default, and suits its column.
func (s *Shredder) compileDefault(f *fill, l Layout, roots []*field) {
	switch {
	case f.to == nil || f.From != 0 && !f.OrDefault:
	case f.Text != "":
		f.declared, _ = s.compile(JSONFieldFor(f.to), f.to, f.to.Name)
	case uint(f.DefaultOf) < uint(len(roots)) && l.Plans[f.DefaultOf].Type != JSON:
		f.declared = s.compileDeclared(f, roots[f.DefaultOf])
		f.records = l.Plans[f.DefaultOf].Records
	}
}

// compileDeclared returns the field under root that has f's default, such that it writes f's column, or nil.
func (s *Shredder) compileDeclared(f *fill, root *field) *field {
	if f.DeclaredIn == 0 {
		return root.find(f.to)
	}
	own := TypedNode(s.tree, f.DeclaredIn)
	if own == nil {
		return nil
	}
	declared := root.find(own)
	if declared == nil {
		return nil
	}
	moved := declared.MovedTo(own, f.to)
	compiled, _ := s.compile(moved, f.to, declared.path) // a Fill that does not suit its plan is left out
	return compiled
}

// MovedTo returns a copy of f, which fills from, that fills to. It returns nil unless to is of the same type or a wider one, with no struct in it.
func (f *Field) MovedTo(from, to *column.Node) *Field {
	ids := map[int]int{}
	if !pairColumns(ids, from.Column, to.Column) {
		return nil
	}
	return f.withColumns(ids)
}

func pairColumns(ids map[int]int, from, to *column.Column) (alike bool) {
	if from.Kind == column.Struct || from.Type() != to.Type() && (from.Kind == column.Decimal || !to.Holds(from)) || len(from.Children) != len(to.Children) {
		return false
	}
	ids[from.ID] = to.ID
	for i := range from.Children {
		if !pairColumns(ids, &from.Children[i], &to.Children[i]) {
			return false
		}
	}
	return true
}

func (f *Field) withColumns(ids map[int]int) *Field {
	moved := *f
	moved.Column = ids[f.Column]
	moved.Fields = nil
	for _, child := range f.Fields {
		moved.Fields = append(moved.Fields, child.withColumns(ids))
	}
	return &moved
}

func (c *completion) add(f *fill) {
	c.fills = append(c.fills, f)
	for leaf := f.to.Lo; leaf < f.to.Hi; leaf++ {
		c.leaves = append(c.leaves, leaf)
	}
}

// TypedNode returns nil for one of Tarn's own columns, or an unknown id.
func TypedNode(tree *column.Tree, id int) *column.Node {
	if id < column.FirstTypedID {
		return nil
	}
	return tree.Node(id)
}

// findIn returns the field that fills n under the first of some roots that has one, or nil.
func findIn(n *column.Node, roots ...[]*field) *field {
	for _, root := range slices.Concat(roots...) {
		if found := root.find(n); found != nil {
			return found
		}
	}
	return nil
}

// find returns the outermost field under f that fills n, or nil.
func (f *field) find(n *column.Node) *field {
	for _, child := range f.children {
		if child.Wire == WireSpare || child.node.Lo > n.Lo || child.node.Hi < n.Hi {
			continue
		}
		if child.node == n {
			return child
		}
		if found := child.find(n); found != nil {
			return found
		}
	}
	return nil
}

// complete replaces the nulls that the walk has left in the columns of a plan's fills.
func (s *Shredder) complete(c completion) {
	for _, f := range c.fills {
		switch {
		case s.overBound, f.branch != nil && !f.Lowers && !s.hasBranch(f.branch):
		case f.to == f.branch:
			s.openBranch(f.branch)
		case f.from == nil:
			s.fillDefault(f)
		case f.Cast && f.to.Kind == column.String:
			s.copyAsText(&s.vectors[f.to.Lo], f)
		case f.to.Nested():
			s.copyInstances(f)
		case f.from.Nested():
			s.markInstances(&s.vectors[f.to.Lo], f)
		default:
			heldAll := s.copyCells(&s.vectors[f.to.Lo], &s.vectors[f.from.Lo], f)
			if !heldAll && f.Cast {
				s.noteLack(f.source.path, "out of the range of its latest type")
			}
			if !heldAll && f.Exact {
				s.sighted.addOutgrown(f.to.ID)
			}
			if v := &s.vectors[f.to.Lo]; f.ambiguous && v.Values() > lastRow(v).Value {
				s.noteLack(f.source.path, "it has no unit, and other versions give it different ones")
			}
		}
	}
	// A shape must take every value of its row.
	for _, leaf := range c.leaves {
		v := &s.vectors[leaf]
		for range v.Values() - lastRow(v).Value {
			s.shape = binary.AppendUvarint(append(s.shape, byte(opSkip)), uint64(v.Leaf.ID))
		}
	}
}

// lastRow returns where v's last row begins.
func lastRow(v *column.Vector) column.Position {
	entry := len(v.Def) - 1
	for v.Leaf.Rep > 0 && v.Rep[entry] != 0 {
		entry--
	}
	return column.Position{Entry: entry, Value: v.Values() - column.Count(v.Def[entry:], v.Leaf.Def)}
}

// neverSeen is an instance of a struct that no walk reaches.
const neverSeen = math.MaxUint64

// levels are those of one entry of a Vector.
type levels struct{ rep, def uint8 }

func levelsAt(v *column.Vector, entry int) levels {
	if v.Leaf.Rep == 0 {
		return levels{def: v.Def[entry]}
	}
	return levels{v.Rep[entry], v.Def[entry]}
}

// instances returns the row's entries under n, as far as they tell of no more than the given levels.
func (s *Shredder) instances(n *column.Node, limit levels) []levels {
	v := &s.vectors[n.Lo]
	s.levels = s.levels[:0]
	for entry := lastRow(v).Entry; entry < len(v.Def); entry++ {
		if l := levelsAt(v, entry); l.rep <= limit.rep {
			s.levels = append(s.levels, levels{l.rep, min(l.def, limit.def)})
		}
	}
	return s.levels
}

// copyInstances gives a nested column the instances, elements and keys of another, and nulls in them.
func (s *Shredder) copyInstances(f *fill) {
	to, from := f.to, f.from
	limit := levels{from.Rep, from.Def}
	if to.Kind == column.List || to.Kind == column.Map {
		limit = levels{from.Rep + 1, from.Def + 1}
	}
	instances := s.instances(from, limit)
	for leaf := to.Lo; leaf < to.Hi; leaf++ {
		v := &s.vectors[leaf]
		if to.Kind == column.Map && leaf == to.Lo {
			s.copyCells(v, &s.vectors[from.Lo], &fill{Fill: &Fill{Wraps: f.Wraps}, to: to, from: from})
			continue
		}
		v.Undo(0)
		for _, l := range instances {
			v.AddLevels(l.rep, f.level(l.def))
		}
	}
	s.charge(nil, len(instances)*(to.Hi-to.Lo))
}

// markInstances makes the boolean of a record without fields true for each instance of a struct.
func (s *Shredder) markInstances(to *column.Vector, f *fill) {
	from := f.from
	instances := s.instances(from, levels{from.Rep, from.Def})
	to.Undo(0)
	for _, l := range instances {
		if l.def == from.Def {
			to.AddNumber(l.rep, 1)
		} else {
			to.AddLevels(l.rep, f.level(l.def))
		}
	}
	s.charge(nil, len(instances))
}

// copyCells gives a leaf the row's cells of another. One that it cannot hold is null.
func (s *Shredder) copyCells(to, from *column.Vector, f *fill) (heldAll bool) {
	heldAll = true
	to.Undo(0)
	start, bytesBefore := lastRow(from), len(to.Bytes)
	value := start.Value
	for entry := start.Entry; entry < len(from.Def); entry++ {
		l := levelsAt(from, entry)
		l.def = f.level(l.def)
		if l.def < to.Leaf.Def {
			s.addAbsent(to, l, f)
			continue
		}
		if f.isUnset(from, value) {
			to.AddLevels(l.rep, l.def-1)
		} else if !addCast(to, l.rep, from, value, f.Fill) {
			to.AddLevels(l.rep, l.def-1)
			heldAll = false
		}
		value++
	}
	s.charge(nil, len(from.Def)-start.Entry+(len(to.Bytes)-bytesBefore)/echoBytesPerEntry)
	return heldAll
}

// isUnset reports whether a value of the leaf that f copies is its Unset.
func (f *fill) isUnset(from *column.Vector, value int) bool {
	if f.Unset == "" || f.from.Nested() {
		return false
	}
	// No long text is spelled only to be compared.
	if from.Leaf.HoldsBytes && from.Leaf.Kind != column.Decimal && len(from.At(value)) > len(f.Unset) {
		return false
	}
	var spelled [32]byte
	return string(column.AppendScalarJSON(spelled[:0], from, value)) == f.Unset
}

// level returns the definition level in f's column for one in the column that it copies.
func (f *fill) level(def uint8) uint8 {
	shifted := def + f.to.Def - f.from.Def
	for _, wrapped := range f.Wraps {
		if int(def) < wrapped {
			shifted--
		}
	}
	return shifted
}

// addAbsent adds an entry for which f has no value to copy.
func (s *Shredder) addAbsent(to *column.Vector, l levels, f *fill) {
	if f.OrDefault && f.declared != nil && l.def == to.Leaf.Def-1 && !s.broken {
		s.charge(nil, s.walkDefault(f, l.rep))
		return
	}
	to.AddLevels(l.rep, l.def)
}

func addConverted(to *column.Vector, rep uint8, from *column.Vector, value int) (fits bool) {
	sameDigits := to.Leaf.Precision == from.Leaf.Precision && to.Leaf.Scale == from.Leaf.Scale
	if !sameDigits { // only decimals have any
		return addConvertedDecimal(to, rep, from, value)
	}
	if from.Leaf.HoldsBytes {
		b := from.At(value)
		fits = to.Leaf.Kind != column.String || from.Leaf.Kind == column.String || utf8.Valid(b)
		if fits {
			to.AddBytes(rep, b)
		}
		return fits
	}
	n, fits := convertNumber(from.Numbers[value], to.Leaf.Kind, from.Leaf.Kind)
	switch {
	case !fits:
	case IsFloating(to.Leaf.Kind):
		to.AddFloat(rep, math.Float64frombits(uint64(n)))
	default:
		to.AddNumber(rep, n)
	}
	return fits
}

// fillDefault gives a column its default in each instance of its record. A value that
// is cut short or malformed gets none, since no reader would get one from it.
func (s *Shredder) fillDefault(f *fill) {
	record := f.to.Parent
	instances := s.instances(f.to, levels{record.Rep, record.Def})
	for leaf := f.to.Lo; leaf < f.to.Hi; leaf++ {
		s.vectors[leaf].Undo(0)
	}
	for i, l := range instances {
		if l.def < record.Def || s.broken {
			f.declared.addLevels(l.rep, l.def)
			continue
		}
		cost := s.walkDefault(f, l.rep)
		if i == 0 { // like a null, one default is the table's price for any value
			s.maxEntries += cost
		}
		s.charge(nil, cost)
	}
}

// walkDefault is avroValue, or endField for an absent field, without any effect but on the fill's columns. It returns the entries that it cost.
func (s *Shredder) walkDefault(f *fill, rep uint8) int {
	in, at, shaped, shapeBytes, unfitBytes := s.in, s.at, s.shaped, len(s.shape), len(s.unfit)
	inexact, extra, records, entries, maxEntries := s.inexact, s.extra, s.records, s.entries, s.maxEntries

	s.in, s.at, s.shaped = f.Default, 0, 0
	s.extra, s.records = extras{}, f.records
	s.entries, s.maxEntries = 0, entriesPerDefaultByte*max(len(f.Default), SmallDefaultBytes)
	switch {
	case f.Text != "":
		s.in = []byte(f.Text + " ") // a number that ends the input would pass for one that is cut short
		s.walkUnseen(f.declared, rep)
	case f.declared.Number != 0:
		s.endField(f.declared, neverSeen, 0, rep)
	default:
		s.avroValue(f.declared, rep)
	}
	cost := 1 + s.entries + len(s.in)/echoBytesPerEntry

	s.in, s.at, s.shaped, s.shape, s.unfit = in, at, shaped, s.shape[:shapeBytes], s.unfit[:unfitBytes]
	s.inexact, s.extra, s.records, s.entries, s.maxEntries = inexact, extra, records, entries, maxEntries
	s.broken, s.overBound = false, false
	return cost
}

// IsSound reports whether a Shredder would take a Fill that copies between two of a tree's columns.
func (f *Fill) IsSound(tree *column.Tree) bool {
	checked := fill{Fill: f, to: tree.Node(f.Column), from: tree.Node(f.From), branch: TypedNode(tree, f.Branch), source: new(field)}
	if f.Branch != 0 || f.Wraps != nil {
		return checked.shiftsSoundly()
	}
	return !f.Cast || checked.castsSoundly()
}

// shiftsSoundly checks what a Fill with a Branch or with Wraps relies on, because a Layout is read from storage.
func (f *fill) shiftsSoundly() bool {
	branchLevels := 0
	if f.branch != nil {
		contains := func(n *column.Node) bool { return n != nil && f.branch.Lo <= n.Lo && n.Hi <= f.branch.Hi }
		switch {
		case f.branch.Rep != 0 || f.branch.Kind != column.Struct || f.Lowers && !contains(f.to):
			return false
		case f.Lowers && f.to == f.branch:
			return f.from == nil
		case f.Lowers && !contains(f.from):
			branchLevels = int(f.branch.Def)
		case !f.Lowers && contains(f.from):
			branchLevels = -int(f.branch.Def)
		}
	}
	if f.from == nil {
		return f.From == 0 && f.declared != nil && f.to.Parent.Kind == column.Struct
	}

	wraps := 0
	for _, wrapped := range f.Wraps {
		if wrapped < 0 || wrapped > int(f.from.Def) {
			return false
		}
		wraps += min(wrapped, 1)
	}
	isUnion := f.Wraps != nil && f.to.Kind == column.Struct // it takes only the instances
	suits := f.Cast && f.source != nil && f.castsSoundly() || !f.Cast && (isUnion || Converts(f.to.Column, f.from.Column))
	return suits && f.to.Rep == f.from.Rep && int(f.to.Def) == int(f.from.Def)+branchLevels+wraps
}

// hasBranch reports whether the row that was just walked is of some branch of its union.
func (s *Shredder) hasBranch(branch *column.Node) bool {
	v := &s.vectors[branch.Lo]
	return v.Def[lastRow(v).Entry] >= branch.Def
}

// openBranch makes the row that was just walked one of a branch, with nulls in it.
func (s *Shredder) openBranch(branch *column.Node) {
	for n := branch; n.Parent != nil; n = n.Parent {
		for leaf := n.Lo; leaf < n.Hi; leaf++ {
			if v := &s.vectors[leaf]; v.Def[lastRow(v).Entry] < n.Def {
				v.Undo(0)
				v.AddLevels(0, n.Def)
			}
		}
	}
}

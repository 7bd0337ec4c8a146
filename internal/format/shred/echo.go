package shred

import (
	"encoding/binary"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// JSON spells a member alike under every version of a schema, and plain JSON does
// not even say which version it was written for. It is shredded for `live` under one
// layout, and may be folded under the next.
//
// Invariant: whatever a JSON value fills under one layout, it fills under every
// later one. So a member goes into *each* column that its name has ever had and that
// can hold it. One of those belongs to the plan, and the others are its echoes. Plain
// JSON also keeps the members that its latest schema has dropped.
//
// Following the latest schema alone is simpler, but removing or retyping a property
// then empties cells that queries have seen.

// wholeValue stands in for the id of the struct above a bare root's field.
const wholeValue = -1

// echoBytesPerEntry is how much of a value an echo reads again for the price of an entry.
const echoBytesPerEntry = 64

// JSONMembers sums up all of a layout's plans for JSON. Its Fields require nothing.
type JSONMembers struct {
	// names has the members of each struct, by the id of its column. The root's is 0.
	names map[int][]string
	// Columns has a Field for each column of a member, the newest first.
	Columns map[JSONMember][]*Field
}

// A JSONMember is a name in the objects of one struct.
type JSONMember struct {
	Parent int
	Name   string
}

// NewJSONMembers returns those of l.
func NewJSONMembers(l Layout) *JSONMembers {
	var roots []*Field
	for _, p := range slices.Backward(l.Plans) {
		if p.Type == JSON {
			roots = append(roots, p.Root)
		}
	}
	if l.Inferred != nil {
		roots = append(roots, l.Inferred)
	}
	all := &JSONMembers{names: map[int][]string{}, Columns: map[JSONMember][]*Field{}}
	all.merge(roots)
	for _, e := range l.Echoes {
		if e.Field == nil {
			continue
		}
		member := JSONMember{e.Parent, e.Field.Name}
		isBound := slices.ContainsFunc(all.Columns[member], func(f *Field) bool { return f.Column == e.Field.Column })
		if !isBound && len(all.Columns[member]) > 0 {
			all.Columns[member] = append(all.Columns[member], e.Field)
		}
	}
	return all
}

// StructID is where JSONMembers has the members of f.
func StructID(f *Field) int {
	if f.Wire == WireBare {
		return wholeValue
	}
	return f.Column
}

// merge returns one Field for several that fill the same column, or are roots. It must meet
// each column only once, though the whole value and a member called "value" can share one.
func (all *JSONMembers) merge(versions []*Field) *Field {
	if len(versions) == 0 {
		return nil
	}
	byColumn := map[int][]*Field{}
	for _, version := range versions {
		for _, child := range version.Fields {
			byColumn[child.Column] = append(byColumn[child.Column], child)
		}
	}
	children := map[int]*Field{}
	for id, childVersions := range byColumn {
		children[id] = all.merge(childVersions)
	}

	merged := *versions[0]
	merged.Required = false
	merged.Nullable = true
	merged.Borrowed = true
	merged.Fields = nil
	listed := map[[2]int]bool{} // by the ids of a struct and a column
	for _, version := range versions {
		for _, own := range version.Fields {
			member := JSONMember{StructID(version), own.Name}
			if listed[[2]int{member.Parent, own.Column}] {
				continue
			}
			listed[[2]int{member.Parent, own.Column}] = true

			child := *children[own.Column]
			child.Name = own.Name
			if all.Columns[member] == nil {
				all.names[member.Parent] = append(all.names[member.Parent], child.Name)
				merged.Fields = append(merged.Fields, &child)
			}
			all.Columns[member] = append(all.Columns[member], &child)
		}
	}
	return &merged
}

// widen returns a copy of f with the members that only other plans have, at any depth.
func (all *JSONMembers) widen(f *Field) *Field {
	wide := *f
	wide.Fields = nil
	names, ids := map[string]bool{}, map[int]bool{}
	for _, child := range f.Fields {
		wide.Fields = append(wide.Fields, all.widen(child))
		names[child.Name] = true
		ids[child.Column] = true
	}
	for _, name := range all.names[StructID(f)] {
		newest := all.Columns[JSONMember{StructID(f), name}][0]
		if f.Kind == column.Struct && !names[name] && !ids[newest.Column] {
			wide.Fields = append(wide.Fields, newest)
		}
	}
	return &wide
}

// compilePlain compiles the plans for plain JSON, given the root of the latest schema. A schema
// may have changed between an object with columns and a bare value, so there can be one of each.
func (s *Shredder) compilePlain(latest *Field) error {
	object := &Field{Kind: column.Struct}
	bare := &Field{Kind: column.Struct, Wire: WireBare}
	if latest.Wire == WireBare {
		bare = latest
	} else {
		object = latest
	}
	object, bare = s.members.widen(object), s.members.widen(bare)

	var err error
	if len(bare.Fields) > 0 {
		if s.plain, err = s.compileJSON(bare, nil); err != nil {
			return err
		}
	}
	if len(object.Fields) > 0 || s.plain == nil {
		if s.plainObject, err = s.compileJSON(object, s.members.Columns[JSONMember{wholeValue, BareName}]); err != nil {
			return err
		}
	}
	if s.plain == nil {
		s.plain = s.plainObject
	}
	return nil
}

// compileObject returns the root for the objects that name a schema without properties, if other
// versions have columns for their members. Otherwise it returns nil. All such plans share one.
func (s *Shredder) compileObject(p Plan) (_ *field, err error) {
	if p.Type != JSON || p.Root.Wire != WireBare || len(s.members.names[0]) == 0 {
		return nil, nil
	}
	if s.anyObject == nil {
		object := s.members.widen(&Field{Kind: column.Struct})
		s.anyObject, err = s.compileJSON(object, s.members.Columns[JSONMember{wholeValue, BareName}])
	}
	return s.anyObject, err
}

// compileJSON is compileRoot with echoes. whole are those of the root itself.
func (s *Shredder) compileJSON(p *Field, whole []*Field) (*field, error) {
	root, err := s.compile(p, s.tree.Root, "")
	if err != nil {
		return nil, err
	}
	if err := s.addEchoes(root); err != nil {
		return nil, err
	}
	if root.echoes, err = s.echoesIn(root, whole, root.filled()); err != nil {
		return nil, err
	}
	s.finishRoot(root)
	root.noteForeign("no JSON Schema of the topic fills this column", s.isBeyondJSON)
	s.noteNamesakes(root)
	return root, nil
}

// addEchoes gives the members under f theirs.
func (s *Shredder) addEchoes(f *field) (err error) {
	filled := f.filled()
	for _, child := range f.children {
		columns := s.members.Columns[JSONMember{StructID(&f.Field), child.Name}]
		if child.Decimals != 0 { // the number would be another time in a column of another unit
			columns = slices.DeleteFunc(slices.Clone(columns), func(c *Field) bool { return !Agree(c.Decimals, child.Decimals) })
		}
		if child.echoes, err = s.echoesIn(f, columns, filled); err != nil {
			return err
		}
		if child.echoes != nil {
			child.usual = unusual
		}
		if err := s.addEchoes(child); err != nil {
			return err
		}
	}
	return nil
}

// echoesIn returns a field for each of the columns under parent that is not filled already.
// All plans share them, since there may be a thousand plans and a thousand columns.
func (s *Shredder) echoesIn(parent *field, columns []*Field, filled map[int]bool) (echoes []*field, err error) {
	for _, p := range columns {
		if filled[p.Column] {
			continue
		}
		filled[p.Column] = true // a renamed field's column may be that of two members
		echo := s.echoes[p.Column]
		if echo == nil {
			if echo, err = s.compileChild(parent, p); err != nil {
				return nil, err
			}
			if err := s.addEchoes(echo); err != nil {
				return nil, err
			}
			echo.findOthers()
			s.echoes[p.Column] = echo
		}
		echoes = append(echoes, echo)
	}
	return echoes, nil
}

// echo adds the value that comes next to f's echoes, and leaves it to be read again for f.
// An echo takes what it can. It finds no fault, keeps no leftover, and renders nothing.
func (s *Shredder) echo(f *field, rep uint8) {
	s.peek()
	f.echoed = false
	for _, echo := range f.echoes {
		// The counts of an echo's own echoes go on top of these.
		base := len(s.counts)
		for i := range echo.leaves {
			s.counts = append(s.counts, echo.leaves[i].Values())
		}
		wasReshaped := s.isReshaped
		s.isReshaped = wasReshaped || f.isReshapedAs(echo)
		read := s.walkUnseen(echo, rep)
		s.isReshaped = wasReshaped
		holdsAll := echo.vector != nil && (echo.Kind != column.Double || read <= ExactDigits)
		// A shape must take every value of its row.
		for i := range echo.leaves {
			leaf := &echo.leaves[i]
			for range leaf.Values() - s.counts[base+i] {
				s.shape = binary.AppendUvarint(append(s.shape, byte(opSkip)), uint64(leaf.Leaf.ID))
				f.echoed = f.echoed || holdsAll
			}
		}
		s.counts = s.counts[:base]
	}
}

// walkUnseen is jsonValue without any effect but on f's columns, and on the row's cost. It
// returns the size of the value.
func (s *Shredder) walkUnseen(f *field, rep uint8) (read int) {
	if s.broken {
		f.addNull(rep)
		return 0
	}
	at, shaped, shapeBytes, unfitBytes := s.at, s.shaped, len(s.shape), len(s.unfit)
	misfits, inexact, extra := s.misfits, s.inexact, s.extra
	prefix, prefixStart, prefixEnd, spacing := s.prefix, s.prefixStart, s.prefixEnd, s.spacing

	s.shaped, s.prefixEnd = at, -1
	s.extra = extras{}
	undeclared := s.undeclared
	s.undeclared = true
	s.jsonValue(f, rep)
	s.undeclared = undeclared
	read = s.at - at

	s.at, s.shaped, s.shape, s.unfit = at, shaped, s.shape[:shapeBytes], s.unfit[:unfitBytes]
	s.misfits, s.inexact, s.extra = misfits, inexact, extra
	s.prefix, s.prefixStart, s.prefixEnd, s.spacing = prefix, prefixStart, prefixEnd, spacing
	// If the value is malformed, the plan's own walk finds that too.
	s.broken = false
	s.charge(nil, read/echoBytesPerEntry)
	return read
}

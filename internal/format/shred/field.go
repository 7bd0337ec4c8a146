package shred

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A field is a Field tied to one Shredder's vectors. What every value touches comes first.
type field struct {
	// seen is the last instance of its struct that had this field. Schemas do
	// not recurse, so a field is in at most one open instance.
	seen     uint64
	vector   *column.Vector // of a primitive
	usual    usual
	shortID  byte // id, if that is one byte
	wireType protowire.Type
	repeated bool // a list or a map
	split    bool // a Protobuf message that came in several parts

	isCarried bool // it is a primitive of a schema that values carry

	roundedBy []*fill // see watchSource

	// For JSON.
	line        int // in its parent's roll
	roll        roll
	next, first followers
	names       [4]pattern // from prefixName on, unless the column has another name
	prefixes    [prefixByte]string
	byName      map[string]*field
	respelled   map[string]*field // the members that take any spelling, by their names in one case: see namesakes.go
	inferredAs  int               // the column that inference gave such a member, or 0
	respelledIn uint64            // the last instance of its struct that had it in another spelling
	spelling    string            // which that was
	foreign     map[string]string // likewise, why a member's column stays null: see noteForeign
	unbound     map[string]int    // the ids of those columns
	echoes      []*field          // the other columns of this member: see echo.go
	defaults    []*jsonDefault    // for its absent members: see json_defaults.go
	echoed      bool              // one of them holds the whole of its latest value

	// For Protobuf.
	declined bool // it is borrowed, and the row has a value for it that does not fit
	byNumber map[int32]*field
	byTag    []*field // byNumber for the low numbers

	Field
	parent   *field
	node     *column.Node
	leaves   []column.Vector // all under it
	children []*field
	spares   int            // how many fields under it have no column: each costs a visit all the same
	others   []*column.Node // the struct's columns that only other schemas have
	path     string
	key      []byte // a spare field's name, as JSON
	id       []byte // as a shape spells it
	symbols  map[int32][]byte
	inexact  *bool // the Shredder's

	count int                 // of a list's or map's entries in the instance
	keys  map[string]struct{} // of a large map in the instance
	place int32               // where it last was among a row's leftovers
}

// A usual names the short way that most of a field's values can take.
type usual uint8

const (
	unusual     usual = iota
	usualText         // Protobuf's and Avro's string
	usualVarint       // Protobuf's int32 and int64
	usualString       // these three are JSON's
	usualLong
	usualDouble
)

func (f *field) findUsual() usual {
	switch {
	case f.Oneof != 0:
	case f.shortID == 0 && f.Wire != WireNatural:
	case f.Wire == WireBytes && f.Kind == column.String:
		return usualText
	case f.Wire == WireVarint && (f.Kind == column.Int || f.Kind == column.Long):
		return usualVarint
	case f.Wire != WireNatural:
	case f.Kind == column.String:
		return usualString
	case f.Kind == column.Long:
		return usualLong
	case f.Kind == column.Double:
		return usualDouble
	}
	return unusual
}

const lowFieldNumbers = 64

// compile also checks what the walks rely on, because a Layout is read from storage.
func (s *Shredder) compile(p *Field, node *column.Node, path string) (*field, error) {
	if p == nil || node == nil || !p.Value().matches(node) {
		return nil, fmt.Errorf("the plan for field %q does not match its column", path)
	}
	f := &field{
		Field: *p, node: node, leaves: s.vectors[node.Lo:node.Hi], path: path, inexact: &s.inexact,
		id: protowire.AppendVarint(nil, uint64(node.ID)), prefixes: prefixes(node.Name), wireType: wireTypeOf(p),
	}
	if len(f.id) == 1 {
		f.shortID = f.id[0]
	}
	f.usual, f.repeated = f.findUsual(), p.Kind == column.List || p.Kind == column.Map
	for i := 0; i < len(f.names) && p.Name == node.Name; i++ {
		f.names[i] = newPattern(f.prefixes[prefixName+prefix(i)])
	}
	if !node.Nested() {
		f.vector = &f.leaves[0]
	}
	if p.Wire == WireClock && uint(p.Decimals) > nanoDecimals {
		return nil, fmt.Errorf("field %q has no unit of time", path)
	}
	if p.Wire == WireEnum {
		if uint(p.Enum) >= uint(len(s.renderer.enums)) {
			return nil, fmt.Errorf("field %q has no enum", path)
		}
		f.symbols = s.symbolsOf(p.Enum)
	}
	for _, c := range p.Fields {
		child, err := s.compileChild(f, c)
		if err != nil {
			return nil, err
		}
		child.parent = f
		f.spares += child.spares
		f.children = append(f.children, child)
	}
	if len(f.children) > 0 {
		f.index()
	}
	return f, nil
}

// symbolsOf returns an enum's symbols by number. All its fields share them, since
// a thousand may have one large enum.
func (s *Shredder) symbolsOf(enum int) map[int32][]byte {
	if s.symbols == nil {
		s.symbols = map[int]map[int32][]byte{}
	}
	if s.symbols[enum] == nil {
		s.symbols[enum] = map[int32][]byte{}
		for symbol, number := range s.renderer.enums[enum] {
			s.symbols[enum][number] = append(make([]byte, 0, 4*column.Stride), symbol...)
		}
	}
	return s.symbols[enum]
}

func (s *Shredder) compileChild(parent *field, p *Field) (*field, error) {
	switch {
	case p == nil:
		return s.compile(p, nil, parent.path)
	case p.Wire == WireNull && (parent.Wire == WireOptional || parent.Wire == WireUnion):
		return &field{Field: *p, node: parent.node, leaves: parent.leaves, inexact: &s.inexact}, nil
	case p.Wire == WireSpare:
		if s.extra.column == nil || parent.Kind != column.Struct || !checkSpare(p.Spare, len(s.records)) {
			return nil, fmt.Errorf("the plan for the spare field %q is malformed", p.Name)
		}
		return &field{Field: *p, node: parent.node, inexact: &s.inexact, spares: 1, key: appendEscaped(nil, []byte(p.Name), 0)}, nil
	case parent.Wire == WireOptional:
		return s.compile(p, parent.node, parent.path)
	}
	node, path := s.tree.Node(p.Column), p.Name
	if parent.path != "" {
		path = parent.path + "." + path
	}
	if p.Column < column.FirstTypedID || node == nil || node.Parent != parent.node {
		node = nil
	}
	return s.compile(p, node, path)
}

func (f *Field) matches(node *column.Node) bool {
	if f.Kind == column.List || f.Kind == column.Map {
		return node.Kind == f.Kind && len(f.Fields) == len(node.Children)
	}
	return node.Holds(&column.Column{Kind: f.Kind, Precision: node.Precision, Scale: node.Scale})
}

func (f *field) index() {
	f.byName, f.byNumber = map[string]*field{}, map[int32]*field{}
	for _, child := range f.children {
		f.byName[child.Name], f.byNumber[child.Number] = child, child
		if n := int(child.Number); 0 < n && n < lowFieldNumbers {
			f.byTag = append(f.byTag, make([]*field, max(0, n+1-len(f.byTag)))...)
			f.byTag[n] = child
		}
	}
}

// filled returns the ids of the columns right under f that its walk fills.
func (f *field) filled() map[int]bool {
	if len(f.children) == 0 && f.parent != nil {
		return nil
	}
	ids := map[int]bool{}
	for _, child := range f.children {
		ids[child.node.ID] = true
		for _, echo := range child.echoes {
			ids[echo.node.ID] = true
		}
	}
	if f.node.Parent == nil { // a root's echoes are columns of the table, and so under it
		for _, echo := range f.echoes {
			ids[echo.node.ID] = true
		}
	}
	return ids
}

// findOthers fills in the others of f and of all under it.
func (f *field) findOthers() {
	filled := f.filled()
	for _, n := range f.node.Children {
		if !filled[n.ID] && n.ID >= column.FirstTypedID {
			f.others = append(f.others, n)
		}
	}
	for _, child := range f.children {
		child.findOthers()
	}
}

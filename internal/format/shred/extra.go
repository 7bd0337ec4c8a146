package shred

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A leftover is a part of a value that no column holds: an unknown member or
// field, or a value of the wrong type. A row's leftovers are stored once, in
// _kafka_extra, as a JSON object that is nested as the value is. The shape only
// points into that text.
//
// The text cannot be written during the walk, because Protobuf may interleave
// the elements of two lists, and a later member may replace an earlier one. So
// the walk builds a tree of places, and finishExtra writes it.

// placeEntries is what a place counts for against a row's bound on entries.
const placeEntries = 8

// A place is a node of a row's extra: a leftover, or a container on the way to one.
// Places refer to each other by index. The root is 0, and a parent precedes its children.
type place struct {
	field  *field           // nil for what the plan does not know
	number protowire.Number // of an unknown Protobuf field, whose place lists its occurrences
	entry  int              // from 1, if the parent is a list or a map
	key    []byte           // as JSON, if the parent is a map, or spells the name otherwise

	parent, first, last, next int32

	dropped bool // a later value replaced it
	filled  bool // it is or holds a leftover that was not dropped

	// spelled says that text is JSON that the walk made, and not a part of the input.
	spelled bool

	// Only for a leftover.
	leftover   bool
	form       extraForm
	text       []byte // of the input
	shapeAt    int    // where the argument of its op belongs
	start, end int    // in the extra
}

// unknownField identifies the place of an unknown Protobuf field.
type unknownField struct {
	parent int32
	number protowire.Number
}

// extras is what a Shredder needs to fill _kafka_extra.
type extras struct {
	column  *field // nil if the layout has none
	places  []place
	unknown map[unknownField]int32
	text    []byte
	spelled []byte // holds the text of spelled places
	spare   []byte // the buffer for the next shape
}

func (x *extras) reset() {
	clear(x.places) // they point into the input
	x.places = x.places[:0]
	x.spelled = x.spelled[:0]
	if len(x.unknown) > 0 {
		x.unknown = nil
	}
}

func (x *extras) remember(id unknownField, place int32) {
	if x.unknown == nil {
		x.unknown = map[unknownField]int32{}
	}
	x.unknown[id] = place
}

// addPlace makes p the last child of its parent.
func (s *Shredder) addPlace(p place) int32 {
	x := &s.extra
	i := int32(len(x.places))
	x.places = append(x.places, p)
	parent := &x.places[p.parent]
	if parent.first == 0 {
		parent.first = i
	} else {
		x.places[parent.last].next = i
	}
	parent.last = i

	s.entries += placeEntries
	if p.field != nil {
		s.entries += len(p.field.Name) / 8
	}
	return i
}

// placeOf returns the place of f's open instance, and adds it if need be.
func (s *Shredder) placeOf(f *field) int32 {
	x := &s.extra
	if f.parent == nil {
		if len(x.places) == 0 {
			x.places = append(x.places, place{field: f})
		}
		return 0
	}
	if f.parent.Wire == WireOptional { // its one branch adds no level
		return s.placeOf(f.parent)
	}
	want := place{field: f, parent: s.placeOf(f.parent)}
	if f.parent.repeated {
		want.entry = f.parent.count
	}
	// f.place may be left from another instance or row. Then it names something else.
	if int(f.place) < len(x.places) {
		if p := &x.places[f.place]; p.field == f && p.parent == want.parent && p.entry == want.entry && !p.dropped {
			return f.place
		}
	}
	if f.respelledIn != 0 && f.respelledIn == f.seen {
		want.key = appendEscaped(nil, []byte(f.spelling), 0)
	}
	f.place = s.addPlace(want)
	return f.place
}

// dropPlace forgets the leftovers in f's open instance.
func (s *Shredder) dropPlace(f *field) {
	if len(s.extra.places) > 0 {
		i := s.placeOf(f)
		s.extra.places[i].dropped = true
	}
}

// namePlace gives the key of a map's last entry to the place of its value, if that has one.
func (s *Shredder) namePlace(m *field) {
	value := m.children[1]
	if int(value.place) >= len(s.extra.places) {
		return
	}
	p := &s.extra.places[value.place]
	if p.field != value || p.key != nil {
		return
	}
	keys := &m.leaves[0]
	var key []byte
	switch last := keys.Values() - 1; {
	case keys.Leaf.Kind == column.String:
		key = keys.At(last)
	case keys.Leaf.HoldsBytes:
		key = strconv.AppendUint(nil, unsigned(0, keys.At(last)), 10)
	case keys.Leaf.Kind == column.Boolean:
		key = strconv.AppendBool(nil, keys.Numbers[last] != 0)
	default:
		key = strconv.AppendInt(nil, keys.Numbers[last], 10)
	}
	p.key = appendEscaped(nil, key, 0)
}

// keep makes a place a leftover. Its op must be the last of the shape so far.
func (s *Shredder) keep(i int32, form extraForm, text []byte) {
	p := &s.extra.places[i]
	p.leftover = true
	p.form = form
	p.text = text
	p.shapeAt = len(s.shape)
	s.charge(nil, 0)
}

// leftoverMember passes the value of a member that object f does not know, and
// keeps the member, which begins at start. A null says no more than a missing
// member, so it stays in the shape.
func (s *Shredder) leftoverMember(f *field, start, misfits int) {
	null := s.peek() == 'n'
	s.skipValue(0)
	// Engines fail a whole query for one text that is not JSON.
	malformed := s.misfits != misfits
	if s.extra.column == nil || null || malformed {
		return
	}
	s.emitJSON(opExtra, s.extra.column, start, s.at)
	s.keep(s.addPlace(place{parent: s.placeOf(f)}), formMember, s.in[start:s.at])
}

// leftoverValue passes a JSON value that f cannot hold, and makes f null.
func (s *Shredder) leftoverValue(f *field, rep uint8) {
	start, misfits := s.at, s.misfits
	s.skipValue(0)
	malformed := s.misfits != misfits || s.at == len(s.in) && start > s.begin
	if isRoot := f.node.Parent == nil; !isRoot && !malformed {
		s.noteMismatch(f, s.in[start:s.at])
	}
	if s.extra.column == nil && f.Borrowed && !malformed {
		// The value breaks no rule of its schema, but only _kafka_value can show this part.
		f.addNull(rep)
		s.inexact = true
		return
	}
	if s.extra.column == nil || f.parent == nil || malformed {
		s.reject(f, rep, jsonExpectations[f.Kind])
		return
	}
	f.addNull(rep)
	if f.echoed { // another column has it, and the shape keeps its spelling
		return
	}
	s.emitJSON(opExtra, f, start, s.at)
	s.keep(s.placeOf(f), formValue, s.in[start:s.at])
}

// leftoverField passes the value of a Protobuf field that message f cannot hold, and keeps it.
func (s *Shredder) leftoverField(f *field, number protowire.Number, wireType protowire.Type) {
	s.leftoverFieldOf(s.placeOf(f), f, number, wireType)
}

// leftoverFieldOf is leftoverField for the message at a place. f may be nil.
func (s *Shredder) leftoverFieldOf(message int32, f *field, number protowire.Number, wireType protowire.Type) {
	start := s.at
	s.skipField(f, number, wireType)
	if s.broken {
		return
	}
	text := s.in[start:s.at]
	var form extraForm
	switch wireType {
	case protowire.VarintType:
		form = formVarint
		s.require(s.shortest(start))
	case protowire.Fixed32Type:
		form = formFixed32
	case protowire.Fixed64Type:
		form = formFixed64
	case protowire.BytesType:
		content, _ := protowire.ConsumeBytes(text)
		s.require(len(text) == protowire.SizeBytes(len(content)))
		text, form = content, formBytes
		if utf8.Valid(text) {
			form = formText
		}
	default:
		form = formGroup
	}
	s.emit(opExtra, s.extra.column, start, s.at)

	x := &s.extra
	id := unknownField{message, -number} // apart from a spare field of that number
	list, ok := x.unknown[id]
	if !ok {
		list = s.addPlace(place{parent: id.parent, number: number})
		x.remember(id, list)
	}
	s.keep(s.addPlace(place{parent: list}), form, text)
}

// finishExtra adds the row's entry to _kafka_extra, completes the ops that point
// into it, and returns its text, or nil.
func (s *Shredder) finishExtra() []byte {
	x := &s.extra
	if x.column == nil {
		return nil
	}
	if s.broken || len(x.places) == 0 || !x.markFilled() {
		x.column.vector.AddLevels(0, 0)
		return nil
	}
	x.text = s.appendPlace(x.text[:0], 0)
	x.column.vector.AddBytes(0, x.text)
	if len(s.unfit) == 0 && !s.inexact {
		s.insertExtraArguments()
	}
	return x.text
}

// markFilled reports whether any leftover is left.
func (x *extras) markFilled() bool {
	for i := len(x.places) - 1; i > 0; i-- {
		p := &x.places[i]
		p.filled = (p.filled || p.leftover) && !p.dropped
		if p.filled {
			x.places[p.parent].filled = true
		}
	}
	return x.places[0].filled
}

func (s *Shredder) appendPlace(dst []byte, i int32) []byte {
	places := s.extra.places
	p := &places[i]
	if p.spelled {
		p.start = len(dst)
		p.end = p.start + len(p.text)
		return append(dst, p.text...)
	}
	if p.leftover {
		return s.appendLeftover(dst, p)
	}
	list := p.field == nil || p.field.Value().Kind == column.List
	opener, closer := byte('{'), byte('}')
	if list {
		opener, closer = '[', ']'
	}
	dst = append(dst, opener)
	written := 0
	for c := p.first; c != 0; c = places[c].next {
		child := &places[c]
		if !child.filled {
			continue
		}
		if written > 0 {
			dst = append(dst, ',')
		}
		written++
		switch {
		case list:
			// Nulls stand for the elements that are wholly in columns.
			for ; written < child.entry; written++ {
				dst = append(dst, "null,"...)
			}
		case child.key != nil:
			dst = append(append(dst, child.key...), ':')
		case child.field != nil:
			dst = append(appendEscaped(dst, []byte(child.field.Name), 0), ':')
		case child.number != 0:
			dst = strconv.AppendInt(append(dst, '"'), int64(child.number), 10)
			dst = append(dst, `":`...)
		}
		dst = s.appendPlace(dst, c)
	}
	return append(dst, closer)
}

// wrappers name the forms whose JSON alone would not tell what they are.
var wrappers = [1 << formBits]string{formFixed32: `{"fixed32":`, formFixed64: `{"fixed64":`, formBytes: `{"base64":`, formGroup: `{"group":`}

func (s *Shredder) appendLeftover(dst []byte, p *place) []byte {
	dst = append(dst, wrappers[p.form]...)
	p.start = len(dst)
	switch p.form {
	case formValue, formMember:
		dst = append(dst, s.asStrictJSON(p.text)...)
		s.require(!fixSurrogates(dst[p.start:]))
	case formVarint:
		n, _ := protowire.ConsumeVarint(p.text)
		dst = strconv.AppendUint(dst, n, 10)
	case formFixed32:
		dst = strconv.AppendUint(dst, uint64(le.Uint32(p.text)), 10)
	case formFixed64:
		dst = strconv.AppendUint(dst, le.Uint64(p.text), 10)
	case formText:
		dst = appendEscaped(dst, p.text, 0)
	default:
		dst = base64.StdEncoding.AppendEncode(append(dst, '"'), p.text)
		dst = append(dst, '"')
	}
	p.end = len(dst)
	if wrappers[p.form] != "" {
		dst = append(dst, '}')
	}
	return dst
}

// fixSurrogates replaces each half of a surrogate pair that stands alone in some
// JSON, since DuckDB refuses such a text. It reports whether there was any.
func fixSurrogates(text []byte) (fixed bool) {
	const escapeBytes = len(`\ufffd`)
	var style escapes
	for {
		at := bytes.IndexByte(text, '\\')
		if at < 0 {
			return fixed
		}
		text = text[at:]
		r := hexEscape(text, &style)
		switch {
		case !utf16.IsSurrogate(r):
			text = text[len(`\n`):]
		case utf16.DecodeRune(r, hexEscape(text[escapeBytes:], &style)) != utf8.RuneError:
			text = text[2*escapeBytes:]
		default:
			copy(text, `\ufffd`)
			fixed = true
		}
	}
}

// insertExtraArguments tells each opExtra how far its leftover lies from the last.
// Distances, unlike positions and lengths, are the same in rows that are built
// alike, so their shapes still repeat.
func (s *Shredder) insertExtraArguments() {
	x := &s.extra
	shape, copied, lastEnd := x.spare[:0], 0, 0
	for i := range x.places {
		p := &x.places[i]
		if !p.leftover {
			continue
		}
		argument := protowire.EncodeZigZag(int64(p.start-lastEnd))<<formBits | uint64(p.form)
		s.require(argument == uint64(uint32(argument)))
		shape = append(shape, s.shape[copied:p.shapeAt]...)
		shape = binary.AppendUvarint(shape, argument)
		copied, lastEnd = p.shapeAt, p.end
	}
	shape = append(shape, s.shape[copied:]...)
	if copied == 0 { // a shape must take every value of its row
		shape = append(append(shape, byte(opSkip)), x.column.id...)
	}
	x.spare, s.shape = s.shape, shape
}

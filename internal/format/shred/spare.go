package shred

import (
	"encoding/base64"
	"math"
	"strconv"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A spare field is one that its schema describes but that can have no column:
// it contains itself, lies too deep, has a name that SQL cannot take, or is one too
// many. Its values go into _kafka_extra, as JSON.
//
// JSON needs nothing for that, since a member that a plan leaves out goes there
// anyway. Avro and Protobuf need the field's type, which this file follows. It
// spells each scalar as JSON, and the shape turns that text back into the bytes.
// So these values too are stored once.

// jsonObject stands for the field of a place that is written as an object.
var jsonObject = &field{Field: Field{Kind: column.Struct}}

// A slot is where in the extra a spare value belongs.
type slot struct {
	parent int32
	key    []byte // as JSON, or nil in a list
}

// resolve follows a reference to one of the plan's Records.
func (s *Shredder) resolve(t *Field) *Field {
	if t.Record != 0 {
		return s.records[t.Record-1]
	}
	return t
}

// spell returns a copy of text that lasts until the row is done.
func (s *Shredder) spell(text []byte) []byte {
	x := &s.extra
	start := len(x.spelled)
	x.spelled = append(x.spelled, text...)
	s.charge(nil, len(text)/8)
	return x.spelled[start:len(x.spelled):len(x.spelled)]
}

func (s *Shredder) spellKey(name []byte) []byte {
	s.scratch = appendEscaped(s.scratch[:0], name, 0)
	return s.spell(s.scratch)
}

// addContainer adds an object, or with a nil kind a list. It shows even if it stays empty.
func (s *Shredder) addContainer(at slot, kind *field) int32 {
	i := s.addPlace(place{field: kind, parent: at.parent, key: at.key, filled: true})
	s.charge(nil, 0)
	return i
}

// addScalar adds the JSON in s.scratch, which form turns back into s.in[start:s.at].
func (s *Shredder) addScalar(at slot, form extraForm, start int) int32 {
	i := s.addPlace(place{parent: at.parent, key: at.key, spelled: true})
	text := s.spell(s.scratch)
	s.emit(opExtra, s.extra.column, start, s.at)
	s.keep(i, form, text)
	return i
}

// addWord adds JSON that the shape does not use: it keeps the byte or two that this stands for.
func (s *Shredder) addWord(at slot, word string) int32 {
	s.scratch = append(s.scratch[:0], word...)
	return s.addPlace(place{parent: at.parent, key: at.key, text: s.spell(s.scratch), spelled: true, filled: true})
}

func (s *Shredder) addEnum(at slot, t *Field, number int32) int32 {
	if symbol, ok := t.Symbols[number]; ok {
		return s.addWord(at, strconv.Quote(symbol)) // an identifier, which Go and JSON quote alike
	}
	return s.addWord(at, strconv.Itoa(int(number)))
}

// addFixed reads a number of four or eight bytes.
func (s *Shredder) addFixed(at slot, t *Field) int32 {
	start := s.at
	size, form := 8, formFixed64
	if t.Wire == WireFixed32 {
		size, form = 4, formFixed32
	}
	var bytes [8]byte
	copy(bytes[:], s.bytes(nil, uint64(size)))
	bits := le.Uint64(bytes[:])

	switch {
	case t.Kind == column.Float:
		return s.addFloat(at, float64(math.Float32frombits(uint32(bits))), 32, start)
	case t.Kind == column.Double:
		return s.addFloat(at, math.Float64frombits(bits), 64, start)
	case t.Kind == column.Int:
		s.scratch = strconv.AppendInt(s.scratch[:0], int64(int32(bits)), 10)
	case t.Kind == column.Long:
		s.scratch = strconv.AppendInt(s.scratch[:0], int64(bits), 10)
	default:
		s.scratch = strconv.AppendUint(s.scratch[:0], bits, 10)
	}
	return s.addScalar(at, form, start)
}

func (s *Shredder) addFloat(at slot, v float64, bits, start int) int32 {
	if math.IsNaN(v) || math.IsInf(v, 0) {
		return s.addWord(at, strconv.Quote(strconv.FormatFloat(v, 'g', -1, bits)))
	}
	form := formDouble
	if bits == 32 {
		form = formFloat
	}
	s.scratch = strconv.AppendFloat(s.scratch[:0], v, 'g', -1, bits)
	return s.addScalar(at, form, start)
}

// addText adds a string as it is, and other bytes in base64.
func (s *Shredder) addText(at slot, t *Field, b []byte, textForm, bytesForm extraForm, start int) int32 {
	if t.Kind != column.String {
		s.scratch = base64.StdEncoding.AppendEncode(append(s.scratch[:0], '"'), b)
		s.scratch = append(s.scratch, '"')
		return s.addScalar(at, bytesForm, start)
	}
	if !utf8.Valid(b) {
		s.misfit(nil, "not valid UTF-8")
		return s.addWord(at, "null")
	}
	s.scratch = appendEscaped(s.scratch[:0], b, 0)
	return s.addScalar(at, textForm, start)
}

func (s *Shredder) tooDeep(depth int) bool {
	if depth >= maxJSONDepth {
		s.stop(nil, "nested too deeply")
	}
	return s.broken
}

// avroSpare reads a spare field of a record.
func (s *Shredder) avroSpare(f *field) {
	t := s.avroBranch(f.Spare)
	// A null says no more than a missing member.
	if !s.broken && t.Wire != WireNull {
		s.avroAsJSON(slot{s.placeOf(f.parent), f.key}, t, 0)
	}
}

// avroBranch reads which branch a union has, and returns any other type as it is.
func (s *Shredder) avroBranch(t *Field) *Field {
	if t.Wire == WireUnion {
		index := s.zigzag(nil)
		if uint64(index) >= uint64(len(t.Fields)) {
			s.stop(nil, "the union has no such branch")
			return t
		}
		t = t.Fields[index]
	}
	return s.resolve(t)
}

func (s *Shredder) avroAsJSON(at slot, t *Field, depth int) {
	t = s.avroBranch(t)
	if s.tooDeep(depth) {
		return
	}
	start := s.at
	switch t.Wire {
	case WireNull:
		s.addWord(at, "null")
	case WireVarint:
		s.addWord(at, strconv.FormatBool(s.uvarint(nil) != 0))
	case WireEnum:
		s.addEnum(at, t, int32(s.zigzag(nil)))
	case WireZigzag, WireMillis:
		s.scratch = strconv.AppendInt(s.scratch[:0], s.zigzag(nil), 10)
		s.require(s.broken || s.shortest(start))
		s.addScalar(at, formZigzag, start)
	case WireFixed32, WireFixed64:
		s.addFixed(at, t)
	case WireFixed:
		s.addText(at, t, s.bytes(nil, uint64(t.Size)), formGroup, formGroup, start)
	case WireBytes:
		if t.Rest {
			s.addText(at, t, s.bytes(nil, uint64(len(s.in)-start)), formGroup, formGroup, start)
			return
		}
		size := s.zigzag(nil)
		s.require(s.broken || s.shortest(start))
		s.addText(at, t, s.bytes(nil, uint64(size)), formZigzagText, formZigzagBytes, start)
	case WireNatural:
		s.avroContainerAsJSON(at, t, depth)
	default:
		s.stop(nil, cutShort)
	}
}

func (s *Shredder) avroContainerAsJSON(at slot, t *Field, depth int) {
	if t.Kind == column.Struct {
		object := s.addContainer(at, jsonObject)
		for _, member := range t.Fields {
			if s.broken {
				return
			}
			s.avroAsJSON(slot{object, s.spellKey([]byte(member.Name))}, member, depth+1)
		}
		return
	}

	var kind *field
	if t.Kind == column.Map {
		kind = jsonObject
	}
	entry := slot{parent: s.addContainer(at, kind)}
	for n := s.zigzag(nil); n != 0; n = s.zigzag(nil) {
		if n < 0 {
			n = -n
			s.zigzag(nil) // the block's size in bytes
		}
		for ; n != 0 && !s.broken; n-- {
			if t.Kind == column.Map {
				entry.key = s.avroMapKey()
			}
			s.avroAsJSON(entry, t.Fields[0], depth+1)
		}
	}
}

func (s *Shredder) avroMapKey() []byte {
	key := s.bytes(nil, uint64(s.zigzag(nil)))
	if !utf8.Valid(key) {
		s.stop(nil, "not valid UTF-8")
		key = nil
	}
	return s.spellKey(key)
}

// protobufAsJSON reads one occurrence of field t, in the message whose place is object.
func (s *Shredder) protobufAsJSON(object int32, t *Field, wireType protowire.Type, depth int) {
	number := protowire.Number(t.Number)
	id := unknownField{object, number}
	earlier, again := s.extra.unknown[id]
	at := slot{object, s.spellKey([]byte(t.Name))}

	if t.Kind == column.List {
		if !again {
			earlier = s.addContainer(at, nil)
			s.extra.remember(id, earlier)
		}
		s.protobufElementsAsJSON(slot{parent: earlier}, t.Fields[0], wireType, depth)
		return
	}
	switch {
	case again && t.Kind == column.Struct: // the parts of a message are merged
		s.protobufMessageAsJSON(earlier, t, depth)
		return
	case again: // the last one wins
		s.extra.places[earlier].dropped = true
		s.inexact = true
	}
	s.extra.remember(id, s.protobufValueAsJSON(at, t, depth))
}

func (s *Shredder) protobufElementsAsJSON(at slot, element *Field, wireType protowire.Type, depth int) {
	if wireType == wireTypeOf(element) {
		s.protobufValueAsJSON(at, element, depth)
		return
	}
	outer := s.enter(nil)
	for s.at < len(s.in) {
		s.protobufValueAsJSON(at, element, depth)
	}
	s.leave(outer)
}

// protobufValueAsJSON returns the place that it adds.
func (s *Shredder) protobufValueAsJSON(at slot, t *Field, depth int) int32 {
	start := s.at
	switch {
	case t.Kind == column.Struct:
		object := s.addContainer(at, jsonObject)
		s.protobufMessageAsJSON(object, t, depth)
		return object
	case t.Wire == WireFixed32 || t.Wire == WireFixed64:
		return s.addFixed(at, t)
	}

	n := s.uvarint(nil)
	s.require(s.broken || s.shortest(start))
	form := formVarint
	switch {
	case t.Wire == WireBytes:
		return s.addText(at, t, s.bytes(nil, n), formText, formBytes, start)
	case t.Wire == WireEnum:
		return s.addEnum(at, t, int32(n))
	case t.Kind == column.Boolean:
		return s.addWord(at, strconv.FormatBool(n != 0))
	case t.Wire == WireZigzag:
		s.scratch = strconv.AppendInt(s.scratch[:0], protowire.DecodeZigZag(n), 10)
		form = formZigzag
	case t.Kind == column.Decimal:
		s.scratch = strconv.AppendUint(s.scratch[:0], n, 10)
	default:
		s.scratch = strconv.AppendInt(s.scratch[:0], int64(n), 10)
	}
	return s.addScalar(at, form, start)
}

func (s *Shredder) protobufMessageAsJSON(object int32, t *Field, depth int) {
	members := s.resolve(t).Fields
	outer := s.enter(nil)
	for !s.tooDeep(depth) && s.at < len(s.in) {
		number, wireType := s.tag(nil)
		if member := findMember(members, number, wireType); member != nil {
			s.protobufAsJSON(object, member, wireType, depth+1)
		} else if !s.broken {
			s.leftoverFieldOf(object, nil, number, wireType)
		}
		s.charge(nil, len(members)/8) // for the search
	}
	s.leave(outer)
}

// findMember returns nil if no member has the number and can have the wire type.
func findMember(members []*Field, number protowire.Number, wireType protowire.Type) *Field {
	for _, m := range members {
		if m.Number == int32(number) && m.takes(wireType) {
			return m
		}
	}
	return nil
}

// takes allows a list to be packed or not, as parsers must.
func (f *Field) takes(wireType protowire.Type) bool {
	return wireType == wireTypeOf(f) || f.Kind == column.List && wireType == wireTypeOf(f.Fields[0])
}

// checkSpare checks what the walks above rely on, because a Layout is read from storage.
func checkSpare(t *Field, records int) bool {
	if t == nil || t.Record < 0 || t.Record > records {
		return false
	}
	if (t.Kind == column.List || t.Kind == column.Map) && len(t.Fields) != 1 {
		return false
	}
	for _, child := range t.Fields {
		if !checkSpare(child, records) {
			return false
		}
	}
	known := t.Wire != WireNatural || t.Kind == column.Struct || t.Kind == column.List || t.Kind == column.Map
	return known
}

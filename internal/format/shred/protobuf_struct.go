package shred

import (
	"encoding/binary"
	"math"
	"strconv"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
)

// google.protobuf.Struct, Value and ListValue stand for JSON, and their column has it as text.
// The library's mapping would not do: it sorts members, and its spacing changes on purpose,
// while a shape must get the event's bytes back from that text for ever.

// The numbers of a Value's fields.
const (
	valueNull protowire.Number = 1 + iota
	valueNumber
	valueString
	valueBool
	valueStruct
	valueList
)

var structForms = map[Wire]recoding{WireStruct: recodeStruct, WireValue: recodeValue, WireList: recodeList}

// structMessage adds the message b, which with its length is at in[start:s.at].
func (s *Shredder) structMessage(f *field, rep uint8, start int, b []byte) {
	form := structForms[f.Wire]
	var ok bool
	s.scratch, ok = appendStructJSON(s.scratch[:0], b, form, 0)
	if !ok {
		s.reject(f, rep, "not JSON, or nested too deeply")
		return
	}
	f.vector.AddBytes(rep, s.scratch)
	s.emitRecoded(form.with(0), f, start, s.at)
}

// appendStructJSON appends the JSON that a message of the given form stands for.
func appendStructJSON(dst, message []byte, form recoding, depth int) (_ []byte, ok bool) {
	switch {
	case form == recodeValue:
		return appendValueJSON(dst, message, depth)
	case depth >= maxJSONDepth:
		return dst, false
	case form == recodeStruct:
		return appendObjectJSON(dst, message, depth)
	}
	dst = append(dst, '[')
	first := len(dst)
	ok = eachWireField(message, func(element wireField) bool {
		if len(dst) > first {
			dst = append(dst, ',')
		}
		var fits bool
		dst, fits = appendValueJSON(dst, element.bytes, depth+1)
		return fits && element.isBytes(1)
	})
	return append(dst, ']'), ok
}

func appendObjectJSON(dst, message []byte, depth int) (_ []byte, ok bool) {
	type member struct{ key, value []byte }
	var members []member
	places := map[string]int{}
	ok = eachWireField(message, func(entry wireField) bool {
		var m member
		fits := entry.isBytes(1) && eachWireField(entry.bytes, func(part wireField) bool {
			if part.isBytes(1) {
				m.key = part.bytes
				return utf8.Valid(m.key)
			}
			m.value = part.bytes
			return part.isBytes(2)
		})
		// The last of a repeated key wins.
		if i, repeated := places[string(m.key)]; repeated {
			members[i] = m
		} else {
			places[string(m.key)] = len(members)
			members = append(members, m)
		}
		return fits
	})

	dst = append(dst, '{')
	for i := 0; ok && i < len(members); i++ {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = append(appendEscaped(dst, members[i].key, 0), ':')
		dst, ok = appendValueJSON(dst, members[i].value, depth+1)
	}
	return append(dst, '}'), ok
}

func appendValueJSON(dst, message []byte, depth int) ([]byte, bool) {
	// The fields are a oneof, so the last counts. A Value with none is null.
	kind := wireField{number: valueNull, wireType: protowire.VarintType}
	wellFormed := eachWireField(message, func(w wireField) bool {
		kind = w
		return true
	})
	switch {
	case !wellFormed:
	case kind.number == valueNull && kind.wireType == protowire.VarintType:
		return append(dst, "null"...), true
	case kind.number == valueNumber && kind.wireType == protowire.Fixed64Type:
		return appendJSONNumber(dst, math.Float64frombits(kind.integer)), true
	case kind.number == valueBool && kind.wireType == protowire.VarintType:
		return strconv.AppendBool(dst, kind.integer != 0), true
	case kind.isBytes(valueString):
		return appendEscaped(dst, kind.bytes, 0), utf8.Valid(kind.bytes)
	case kind.isBytes(valueStruct):
		return appendStructJSON(dst, kind.bytes, recodeStruct, depth)
	case kind.isBytes(valueList):
		return appendStructJSON(dst, kind.bytes, recodeList, depth)
	}
	return dst, false
}

// appendJSONNumber spells a whole number without an exponent as far as JavaScript does, so that SQL can cast an id.
func appendJSONNumber(dst []byte, v float64) []byte {
	switch magnitude := math.Abs(v); {
	case math.IsNaN(v) || math.IsInf(v, 0):
		return strconv.AppendQuote(dst, strconv.FormatFloat(v, 'g', -1, 64))
	case magnitude != 0 && (magnitude < 1e-6 || magnitude >= 1e21):
		return strconv.AppendFloat(dst, v, 'e', -1, 64)
	}
	return strconv.AppendFloat(dst, v, 'f', -1, 64)
}

// appendStructMessage is the reverse of appendStructJSON, and puts the message's length first.
func appendStructMessage(dst, text []byte, form recoding, depth int) (_ []byte, ok bool) {
	if len(text) == 0 || depth > maxJSONDepth {
		return dst, false
	}
	lengthAt := len(dst)
	dst = append(dst, 0)
	if form == recodeValue {
		dst, ok = appendValueFields(dst, text, depth)
		return fillLength(dst, lengthAt), ok
	}

	// Both an object's members and an array's elements are the field 1.
	ok = true
	for at := 1; ok && at < len(text)-1; {
		dst = protowire.AppendTag(dst, 1, protowire.BytesType)
		end := valueEnd(text, at)
		if form == recodeList {
			dst, ok = appendStructMessage(dst, text[at:end], recodeValue, depth+1)
		} else {
			key := text[at:end]
			at = min(end+len(":"), len(text))
			end = valueEnd(text, at)
			dst, ok = appendStructEntry(dst, key, text[at:end], depth)
		}
		at = end + len(",")
	}
	return fillLength(dst, lengthAt), ok
}

func appendStructEntry(dst, key, value []byte, depth int) ([]byte, bool) {
	lengthAt := len(dst)
	dst, keyFits := appendStringField(append(dst, 0), 1, key)
	dst = protowire.AppendTag(dst, 2, protowire.BytesType)
	dst, valueFits := appendStructMessage(dst, value, recodeValue, depth+1)
	return fillLength(dst, lengthAt), keyFits && valueFits
}

func appendValueFields(dst, text []byte, depth int) ([]byte, bool) {
	switch text[0] {
	case 'n':
		return append(protowire.AppendTag(dst, valueNull, protowire.VarintType), 0), true
	case 'f':
		return append(protowire.AppendTag(dst, valueBool, protowire.VarintType), 0), true
	case 't':
		return append(protowire.AppendTag(dst, valueBool, protowire.VarintType), 1), true
	case '"':
		return appendStringField(dst, valueString, text)
	case '{':
		return appendStructMessage(protowire.AppendTag(dst, valueStruct, protowire.BytesType), text, recodeStruct, depth)
	case '[':
		return appendStructMessage(protowire.AppendTag(dst, valueList, protowire.BytesType), text, recodeList, depth)
	}
	v, err := strconv.ParseFloat(string(text), 64)
	dst = protowire.AppendTag(dst, valueNumber, protowire.Fixed64Type)
	return binary.LittleEndian.AppendUint64(dst, math.Float64bits(v)), err == nil
}

// appendStringField appends a JSON string as a Protobuf field.
func appendStringField(dst []byte, number protowire.Number, quoted []byte) (_ []byte, ok bool) {
	if len(quoted) < len(`""`) {
		return dst, false
	}
	dst = protowire.AppendTag(dst, number, protowire.BytesType)
	lengthAt := len(dst)
	dst, _, ok = unescape(append(dst, 0), quoted[1:len(quoted)-1])
	return fillLength(dst, lengthAt), ok
}

package shred

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
)

// An extraForm says what opExtra finds in _kafka_extra, and how to render it. The numbers are stored.
type extraForm uint8

const (
	formValue       extraForm = iota // any JSON value, as it is
	formMember                       // a name and its value, as they are
	formVarint                       // a number, as a varint
	formFixed32                      // a number, in four bytes
	formFixed64                      // a number, in eight
	formText                         // a string, as its length and its text
	formBytes                        // a string of base64, as its length and its bytes
	formGroup                        // a string of base64, as its bytes
	formZigzag                       // a number, as a zigzag varint
	formFloat                        // a number, as a float
	formDouble                       // a number, as a double
	formZigzagText                   // formText, with a zigzag length
	formZigzagBytes                  // formBytes, likewise

	formBits = 4
)

// appendExtra renders an opExtra. The first of a shape takes the next value of _kafka_extra.
func (r *Renderer) appendExtra(dst []byte, arg uint32) (_ []byte, ok bool) {
	if r.extraText == nil {
		s := r.extra
		if s == nil || s.next >= s.vector.Values() {
			return dst, false
		}
		r.extraText = s.vector.At(s.next)
		r.extraAt = 0
		s.next++
	}
	text, form := r.extraText, extraForm(arg&(1<<formBits-1))
	start := r.extraAt + int(protowire.DecodeZigZag(uint64(arg>>formBits)))
	if start < 0 || start >= len(text) {
		return dst, false
	}
	end := valueEnd(text, start)
	if form == formMember {
		for end < len(text) && (text[end] == ':' || text[end] <= ' ') {
			end++
		}
		end = valueEnd(text, end)
	}
	r.extraAt = end
	value := text[start:end]

	switch form {
	case formValue, formMember:
		return append(dst, value...), true
	case formVarint, formFixed32, formFixed64, formZigzag:
		return appendWireNumber(dst, value, form)
	case formFloat:
		v, err := strconv.ParseFloat(string(value), 32)
		return le.AppendUint32(dst, math.Float32bits(float32(v))), err == nil
	case formDouble:
		v, err := strconv.ParseFloat(string(value), 64)
		return le.AppendUint64(dst, math.Float64bits(v)), err == nil
	}
	if len(value) < len(`""`) || form > formZigzagBytes {
		return dst, false
	}
	quoted := value[1 : len(value)-1]
	if form == formText || form == formZigzagText {
		r.scratch, _, ok = unescape(r.scratch[:0], quoted)
	} else {
		var err error
		r.scratch, err = base64.StdEncoding.AppendDecode(r.scratch[:0], quoted)
		ok = err == nil
	}
	switch form {
	case formText, formBytes:
		dst = binary.AppendUvarint(dst, uint64(len(r.scratch)))
	case formZigzagText, formZigzagBytes:
		dst = binary.AppendVarint(dst, int64(len(r.scratch)))
	}
	return append(dst, r.scratch...), ok
}

func appendWireNumber(dst, digits []byte, form extraForm) ([]byte, bool) {
	n, err := strconv.ParseUint(string(digits), 10, 64)
	if err != nil { // it may be negative
		var signed int64
		signed, err = strconv.ParseInt(string(digits), 10, 64)
		n = uint64(signed)
	}
	switch form {
	case formZigzag:
		dst = binary.AppendVarint(dst, int64(n))
	case formFixed32:
		dst = le.AppendUint32(dst, uint32(n))
	case formFixed64:
		dst = le.AppendUint64(dst, n)
	default:
		dst = binary.AppendUvarint(dst, n)
	}
	return dst, err == nil
}

// valueEnd returns where the JSON value that begins at start ends. It checks nothing.
func valueEnd(text []byte, start int) int {
	open := 0
	for at := start; at < len(text); at++ {
		switch text[at] {
		case '"':
			at = closingQuote(text, at)
		case '{', '[':
			open++
			continue
		case '}', ']':
			if open == 0 {
				return at
			}
			open--
		case ',':
			if open == 0 {
				return at
			}
		default:
			continue
		}
		if open == 0 {
			return min(at+1, len(text))
		}
	}
	return len(text)
}

// closingQuote returns where the string that opens at start closes, or else len(text).
func closingQuote(text []byte, start int) int {
	for at := start + 1; ; at++ {
		next := bytes.IndexByte(text[at:], '"')
		if next < 0 {
			return len(text)
		}
		at += next
		backslashes := 0
		for text[at-1-backslashes] == '\\' {
			backslashes++
		}
		if backslashes%2 == 0 {
			return at
		}
	}
}

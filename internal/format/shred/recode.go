package shred

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"strconv"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Some columns show a value in another form than its event has: a decimal's bytes as digits, say.
// opRecoded turns the cell back into the event's bytes, so that the value is still stored once.

// A recoding is the low bits of that op's argument. The numbers are stored.
type recoding uint32

const (
	recodeNanos        recoding = iota // a timestamp, as a zigzag varint of nanoseconds
	recodeClock                        // a time of day, as a zigzag varint. Parameter: the decimals of a second that it counts
	recodeDigits                       // a decimal's text, as two's complement. Parameter: the fewest bytes
	recodeStruct                       // JSON, as a google.protobuf.Struct with its length
	recodeValue                        // likewise, as a Value
	recodeList                         // likewise, as a ListValue
	recodeMillisInJSON                 // a timestamp, as the digits of its milliseconds
	recodeNanosInJSON                  // likewise, of its nanoseconds

	// Kafka Connect's JSON has these. Base64 comes with its quotes.
	recodeClockInJSON     // as recodeClock, but in digits
	recodeBase64          // bytes
	recodeDecimalInBase64 // a decimal, as its shortest two's complement
	recodeDigitsInBase64  // likewise, a decimal's text
	recodeDecimalInJSON   // a decimal, as a number. Parameter: its scale
	recodeFloatInJSON     // the shortest digits that have a point. Parameter: 32 or 64 bits

	recodeTimeInText // a timestamp, as RFC 3339 without its zone. Parameter: see timeArgument

	recodingBits = 4
)

// with returns the op's argument.
func (r recoding) with(parameter int) uint32 { return uint32(r) | uint32(parameter)<<recodingBits }

// appendRecoded renders an opRecoded of n or b, whichever the column holds.
func appendRecoded(dst []byte, arg uint32, n int64, b []byte) ([]byte, bool) {
	parameter := int(arg >> recodingBits)
	switch form := recoding(arg & (1<<recodingBits - 1)); form {
	case recodeNanos:
		return binary.AppendVarint(dst, n*1000), true
	case recodeClock:
		count, ok := parseClock(b, parameter)
		return binary.AppendVarint(dst, count), ok
	case recodeDigits:
		return appendUnscaled(dst, b, parameter%maxDecimalTextBytes)
	case recodeStruct, recodeValue, recodeList:
		return appendStructMessage(dst, b, form, 0)
	case recodeMillisInJSON:
		return strconv.AppendInt(dst, n/1000, 10), true
	case recodeNanosInJSON:
		return strconv.AppendInt(dst, n*1000, 10), true
	case recodeClockInJSON:
		count, ok := parseClock(b, parameter)
		return strconv.AppendInt(dst, count, 10), ok
	case recodeBase64:
		return appendBase64(dst, b), true
	case recodeDecimalInBase64:
		return appendBase64(dst, twosComplement(n, b)), true
	case recodeDigitsInBase64:
		unscaled, ok := appendUnscaled(nil, b, 0)
		return appendBase64(dst, unscaled), ok
	case recodeDecimalInJSON:
		return appendDecimalText(dst, signedInteger(twosComplement(n, b)), parameter%maxDecimalBytes), true
	case recodeTimeInText:
		return appendTime(dst, n, uint32(parameter)), true
	case recodeFloatInJSON:
		return appendPointed(dst, math.Float64frombits(uint64(n)), parameter)
	}
	return dst, false
}

func appendBase64(dst, b []byte) []byte {
	dst = base64.StdEncoding.AppendEncode(append(dst, '"'), b)
	return append(dst, '"')
}

// twosComplement returns the fewest bytes of n, or of the wide decimal b if there is one.
func twosComplement(n int64, b []byte) []byte {
	if len(b) == 0 {
		b = binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(n))
	}
	return column.TrimSign(b)
}

// appendPointed appends a number as Java does when it needs no exponent.
func appendPointed(dst []byte, f float64, bits int) (_ []byte, ok bool) {
	if bits != 32 && bits != 64 {
		return dst, false
	}
	dst = strconv.AppendFloat(dst, f, 'f', -1, bits)
	if f == math.Trunc(f) {
		dst = append(dst, ".0"...)
	}
	return dst, true
}

// emitRecodedJSON is emitRecoded with the prefixes of JSON.
func (s *Shredder) emitRecodedJSON(arg uint32, f *field, start, end int) {
	if !s.renders(opRecoded, arg, f, start, end) {
		s.emitJSON(opSkip, f, start, start)
		return
	}
	s.emitJSON(opRecoded, f, start, end)
	s.argument(arg)
}

// emitRecoded accounts for f's newest value, which was read from in[start:end].
// An unusual encoding, which the op would not give back, becomes a literal.
func (s *Shredder) emitRecoded(arg uint32, f *field, start, end int) {
	if !s.renders(opRecoded, arg, f, start, end) {
		s.emit(opSkip, f, start, start)
		return
	}
	s.emit(opRecoded, f, start, end)
	s.argument(arg)
}

package shred

import (
	"encoding/binary"
	"strconv"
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
	}
	return dst, false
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

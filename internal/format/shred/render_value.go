package shred

import (
	"encoding/binary"
	"math"
	"strconv"

	"github.com/tarnhq/tarn/internal/format/column"
)

// appendValue renders n or b, whichever the column holds.
func (r *Renderer) appendValue(dst []byte, code op, arg uint32, n int64, b []byte) ([]byte, bool) {
	switch code {
	case opSkip:
		return dst, true
	case opObject:
		return append(dst, '{'), true
	case opArray:
		return append(dst, '['), true
	case opNull:
		return append(dst, "null"...), true
	case opVerbatim:
		return append(dst, b...), true
	case opQuoted:
		return append(append(append(dst, '"'), b...), '"'), true
	case opVarintBytes:
		return append(binary.AppendUvarint(dst, uint64(len(b))), b...), true
	case opZigzagBytes:
		return append(binary.AppendVarint(dst, int64(len(b))), b...), true
	case opEscaped:
		return appendEscaped(dst, b, escapes(arg)), true
	case opInteger:
		return strconv.AppendInt(dst, n, 10), true
	case opBoolean:
		return strconv.AppendBool(dst, n != 0), true
	case opShortest:
		return appendShortest(dst, math.Float64frombits(uint64(n)), int(arg%maxDecimals)), true
	case opRounded:
		return strconv.AppendFloat(dst, math.Float64frombits(uint64(n)), 'f', int(arg%maxDecimals), 64), true
	case opDate:
		return appendDate(append(dst, '"'), n), true
	case opTime:
		return appendTime(append(dst, '"'), n, arg), true
	case opVarint:
		return binary.AppendUvarint(dst, unsigned(n, b)), true
	case opZigzag:
		return binary.AppendVarint(dst, n), true
	case opZigzagMillis:
		return binary.AppendVarint(dst, n/1000), true
	case opFixed32:
		return le.AppendUint32(dst, uint32(n)), true
	case opFixed64:
		return le.AppendUint64(dst, unsigned(n, b)), true
	case opFloat32:
		return le.AppendUint32(dst, math.Float32bits(float32(math.Float64frombits(uint64(n))))), true
	case opVarintEnum, opZigzagEnum:
		if int(arg) >= len(r.enums) {
			return dst, false
		}
		number, ok := r.enums[arg][string(b)]
		if code == opZigzagEnum {
			return binary.AppendVarint(dst, int64(number)), ok
		}
		return binary.AppendUvarint(dst, uint64(number)), ok
	case opDecimal:
		return appendDecimal(dst, n, b, int(arg%maxDecimalBytes)), true
	case opTimestamp:
		return appendTimestampMessage(dst, n, arg), true
	case opRecoded:
		return appendRecoded(dst, arg, n, b)
	}
	return dst, false
}

// unsigned returns n, or the low 64 bits of the wide decimal b if there is one.
func unsigned(n int64, b []byte) uint64 {
	if len(b) >= 8 {
		return binary.BigEndian.Uint64(b[len(b)-8:])
	}
	return uint64(n)
}

// maxDecimalBytes bounds the padding of an Avro decimal.
const maxDecimalBytes = 64

// appendDecimal appends n, or the wide decimal b, in big-endian two's complement.
func appendDecimal(dst []byte, n int64, b []byte, size int) []byte {
	var buf [8]byte
	if len(b) == 0 {
		b = binary.BigEndian.AppendUint64(buf[:0], uint64(n))
	}
	if b = column.TrimSign(b); size == 0 {
		dst = binary.AppendVarint(dst, int64(len(b)))
	}
	return column.ExtendSign(dst, b, size)
}

// appendTimestampMessage appends a google.protobuf.Timestamp with its length.
func appendTimestampMessage(dst []byte, micros int64, nanos uint32) []byte {
	seconds, micros := floorDivide(micros, 1e6)
	at := len(dst)
	if dst = append(dst, 0); seconds != 0 {
		dst = binary.AppendUvarint(append(dst, 1<<3), uint64(seconds))
	}
	if n := uint64(micros)*1000 + uint64(nanos); n != 0 {
		dst = binary.AppendUvarint(append(dst, 2<<3), n)
	}
	return fillLength(dst, at)
}

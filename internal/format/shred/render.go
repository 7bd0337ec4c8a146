package shred

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"github.com/tarnhq/tarn/internal/format/column"
)

var le = binary.LittleEndian

// A Renderer turns shapes back into values. It reads each column's values in
// order, so rows must be rendered in order, or sought.
type Renderer struct {
	enums  []Enum
	byID   []*source
	byLeaf []*source
	typed  []*source
	open   []int // where each unfinished opBegin left room for a length
}

// A source is one column, and how far it has been read.
type source struct {
	vector   *column.Vector // nil for a nested column
	next     int
	bytes    bool
	prefixes [prefixByte]string
}

// NewRenderer reads from vectors, one for each leaf of tree.
func NewRenderer(tree *column.Tree, enums []Enum, vectors []column.Vector) *Renderer {
	r := &Renderer{enums: enums, byLeaf: make([]*source, len(vectors))}
	r.byID = make([]*source, column.LastID(tree.Root.Column.Children)+1)
	for id := column.FirstTypedID; id < len(r.byID); id++ {
		n := tree.Node(id)
		if n == nil {
			continue
		}
		s := &source{bytes: n.HoldsBytes, prefixes: prefixes(n.Name)}
		if r.byID[id] = s; !n.Nested() {
			s.vector, r.byLeaf[n.Lo] = &vectors[n.Lo], s
			r.typed = append(r.typed, s)
		}
	}
	return r
}

// Seek makes the given value the next one of a typed leaf.
func (r *Renderer) Seek(leaf, value int) { r.byLeaf[leaf].next = value }

// skipAll passes every value, and reports whether there were any left.
func (r *Renderer) skipAll() (skipped bool) {
	for _, s := range r.typed {
		end := s.vector.Values()
		s.next, skipped = end, skipped || s.next != end
	}
	return skipped
}

// Render appends the value that shape describes. It reports false if the
// shape is malformed or asks for values that the columns lack.
func (r *Renderer) Render(dst, shape []byte) ([]byte, bool) {
	if len(shape) == 0 || shape[0] != shapeVersion {
		return dst, false
	}
	r.open = r.open[:0]
	for at := 1; at < len(shape); {
		code, pre := op(shape[at]&opMask), prefix(shape[at]>>opBits)
		at++
		if code == opLiteral {
			size := uint32(pre)
			if size == 0 {
				size, at = argumentAt(shape, at)
			}
			if int(size) > len(shape)-at {
				return dst, false
			}
			dst = append(dst, shape[at:at+int(size)]...)
			at += int(size)
			continue
		}
		if pre == prefixByte && at < len(shape) {
			dst = append(dst, shape[at])
			at, pre = at+1, noPrefix
		}
		if code == opBegin {
			r.open, dst = append(r.open, len(dst)), append(dst, 0)
			continue
		}
		if code == opEnd && len(r.open) > 0 {
			dst, r.open = fillLength(dst, r.open[len(r.open)-1]), r.open[:len(r.open)-1]
			continue
		}
		var id, arg uint32
		if id, at = argumentAt(shape, at); code >= opEscaped {
			arg, at = argumentAt(shape, at)
		}
		if at > len(shape) || int(id) >= len(r.byID) || r.byID[id] == nil {
			return dst, false
		}
		s := r.byID[id]
		if pre != noPrefix {
			dst = append(dst, s.prefixes[pre]...)
		}
		var n int64
		var b []byte
		if code >= opSkip {
			switch v := s.vector; {
			case v == nil || s.next >= v.Values():
				return dst, false
			case s.bytes:
				b = v.At(s.next)
			default:
				n = v.Numbers[s.next]
			}
			s.next++
		}
		switch code {
		case opSkip:
		case opQuoted:
			dst = append(append(append(dst, '"'), b...), '"')
		case opVarintBytes:
			dst = append(binary.AppendUvarint(dst, uint64(len(b))), b...)
		case opZigzagBytes:
			dst = append(binary.AppendVarint(dst, int64(len(b))), b...)
		default:
			var ok bool
			if dst, ok = r.appendValue(dst, code, arg, n, b); !ok {
				return dst, false
			}
		}
	}
	return dst, len(r.open) == 0
}

// appendValue renders n or b, whichever the column holds.
func (r *Renderer) appendValue(dst []byte, code op, arg uint32, n int64, b []byte) ([]byte, bool) {
	switch code {
	case opObject:
		return append(dst, '{'), true
	case opArray:
		return append(dst, '['), true
	case opNull:
		return append(dst, "null"...), true
	case opVerbatim:
		return append(dst, b...), true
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
	}
	return dst, false
}

// argumentAt reads a varint. If there is none, the next position is past the
// end of the shape.
func argumentAt(shape []byte, at int) (v uint32, next int) {
	for shift := 0; at < len(shape); shift += 7 {
		c := shape[at]
		v, at = v|uint32(c&0x7f)<<shift, at+1
		if c < 0x80 {
			return v, at
		}
	}
	return 0, len(shape) + 1
}

// fillLength replaces the byte at dst[at] with the length of what follows it.
func fillLength(dst []byte, at int) []byte {
	var buf [binary.MaxVarintLen64]byte
	length := binary.AppendUvarint(buf[:0], uint64(len(dst)-at-1))
	if len(length) == 1 {
		dst[at] = length[0]
		return dst
	}
	return slices.Replace(dst, at, at+1, length...)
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

package shred

import (
	"encoding/binary"
	"slices"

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

	extra     *source // nil if the table has no _kafka_extra
	extraText []byte  // of the row, once an op has needed it
	extraAt   int     // where the last opExtra ended
	scratch   []byte
}

// A source is one column, and how far it has been read.
type source struct {
	vector   *column.Vector // noValues for a nested column
	next     int
	heads    [prefixByte + 1]head
	prefixes [prefixByte]string
}

// noValues is never changed.
var noValues column.Vector

// NewRenderer reads from vectors, one for each leaf of tree.
func NewRenderer(tree *column.Tree, enums []Enum, vectors []column.Vector) *Renderer {
	r := &Renderer{enums: enums, byLeaf: make([]*source, len(vectors))}
	r.byID = make([]*source, column.LastID(tree.Root.Column.Children)+1)
	for id := range r.byID {
		n := tree.Node(id)
		if n == nil || id < column.FirstTypedID && id != column.ExtraID {
			continue
		}
		s := &source{vector: &noValues, prefixes: prefixes(n.Name)}
		for pre, text := range s.prefixes {
			s.heads[pre] = newHead(text)
		}
		if r.byID[id] = s; !n.Nested() {
			s.vector, r.byLeaf[n.Lo] = &vectors[n.Lo], s
			r.typed = append(r.typed, s)
		}
		if id == column.ExtraID {
			r.extra = s
		}
	}
	return r
}

// Seek makes the given value the next one of a typed leaf, or of _kafka_extra.
func (r *Renderer) Seek(leaf, value int) { r.byLeaf[leaf].next = value }

// Next returns which value of such a leaf is the next.
func (r *Renderer) Next(leaf int) int { return r.byLeaf[leaf].next }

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
	r.extraText = nil
	for at := 1; ; {
		dst = slices.Grow(dst, roomBytes)
		var end int
		end, at = r.renderUsual(dst[:cap(dst)], len(dst), shape, at)
		dst = dst[:end]
		if at >= len(shape) {
			return dst, len(r.open) == 0
		}
		var ok bool
		if dst, at, ok = r.renderStep(dst, shape, at); !ok {
			return dst, false
		}
	}
}

// renderStep renders the op at shape[at], whatever it is, and returns where the next begins.
func (r *Renderer) renderStep(dst, shape []byte, at int) (_ []byte, next int, ok bool) {
	code, pre := op(shape[at]&opMask), prefix(shape[at]>>opBits)
	at++
	if code == opLiteral {
		dst, at = appendLiteral(dst, shape, at, uint32(pre))
		return dst, at, at <= len(shape)
	}
	if pre == prefixByte {
		if at == len(shape) {
			return dst, at, false
		}
		dst = append(dst, shape[at])
		at++
	}
	if code == opBegin {
		r.open = append(r.open, len(dst))
		return append(dst, 0), at, true
	}
	if code == opEnd {
		last := len(r.open) - 1
		if last < 0 {
			return dst, at, false
		}
		dst = fillLength(dst, r.open[last])
		r.open = r.open[:last]
		return dst, at, true
	}

	// All other ops name a column.
	var id, arg uint32
	id, at = argumentAt(shape, at)
	if code >= opEscaped {
		arg, at = argumentAt(shape, at)
	}
	if at > len(shape) || int(id) >= len(r.byID) || r.byID[id] == nil {
		return dst, at, false
	}
	s := r.byID[id]
	if pre != noPrefix && pre != prefixByte {
		dst = append(dst, s.prefixes[pre]...)
	}
	if code == opExtra {
		dst, ok = r.appendExtra(dst, arg)
		return dst, at, ok
	}

	var n int64
	var b []byte
	if code >= opSkip {
		switch v := s.vector; {
		case s.next+1 < len(v.Offsets):
			b = v.At(s.next)
		case s.next < len(v.Numbers):
			n = v.Numbers[s.next]
		default:
			return dst, at, false
		}
		s.next++
	}
	dst, ok = r.appendValue(dst, code, arg, n, b)
	return dst, at, ok
}

// appendLiteral renders an opLiteral, whose size is at shape[at] if it is not given.
// If it cannot, the next position is past the end.
func appendLiteral(dst, shape []byte, at int, size uint32) (_ []byte, next int) {
	if size == 0 {
		size, at = argumentAt(shape, at)
	}
	if int(size) > len(shape)-at {
		return dst, len(shape) + 1
	}
	return append(dst, shape[at:at+int(size)]...), at + int(size)
}

// argumentAt reads a varint. If there is none, the next position is past the
// end of the shape.
func argumentAt(shape []byte, at int) (v uint32, next int) {
	if at < len(shape) && shape[at] < 0x80 {
		return uint32(shape[at]), at + 1
	}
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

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
		if dst, at = r.step(dst, shape, at); at > len(shape) {
			return dst, false
		}
	}
	return dst, len(r.open) == 0
}

// step renders one op. If it cannot, the next position is past the end.
func (r *Renderer) step(dst, shape []byte, at int) ([]byte, int) {
	failed := len(shape) + 1
	code, pre := op(shape[at]&opMask), prefix(shape[at]>>opBits)
	if at++; code == opLiteral {
		size := uint32(pre)
		if size == 0 {
			size, at = argumentAt(shape, at)
		}
		if int(size) > len(shape)-at {
			return dst, failed
		}
		return append(dst, shape[at:at+int(size)]...), at + int(size)
	}
	if pre == prefixByte && at < len(shape) {
		dst, at, pre = append(dst, shape[at]), at+1, noPrefix
	}
	if code == opBegin {
		r.open = append(r.open, len(dst))
		return append(dst, 0), at
	}
	if code == opEnd && len(r.open) > 0 {
		dst, r.open = fillLength(dst, r.open[len(r.open)-1]), r.open[:len(r.open)-1]
		return dst, at
	}
	var id, arg uint32
	if id, at = argumentAt(shape, at); code >= opEscaped {
		arg, at = argumentAt(shape, at)
	}
	if at > len(shape) || int(id) >= len(r.byID) || r.byID[id] == nil {
		return dst, failed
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
			return dst, failed
		case s.bytes:
			b = v.At(s.next)
		default:
			n = v.Numbers[s.next]
		}
		s.next++
	}
	dst, ok := r.appendValue(dst, code, arg, n, b)
	if !ok {
		return dst, failed
	}
	return dst, at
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

package shred

import (
	"encoding/binary"
	"slices"
	"strings"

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
	vector   *column.Vector // nil for a nested column
	next     int
	bytes    bool
	prefixes [prefixByte][]byte // with room for appendShort
}

// NewRenderer reads from vectors, one for each leaf of tree.
func NewRenderer(tree *column.Tree, enums []Enum, vectors []column.Vector) *Renderer {
	r := &Renderer{enums: enums, byLeaf: make([]*source, len(vectors))}
	r.byID = make([]*source, column.LastID(tree.Root.Column.Children)+1)
	for id := range r.byID {
		n := tree.Node(id)
		if n == nil || id < column.FirstTypedID && id != column.ExtraID {
			continue
		}
		s := &source{bytes: n.HoldsBytes, prefixes: packPrefixes(n.Name)}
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

// packPrefixes puts a column's prefixes into one array, where each is room for those before.
func packPrefixes(name string) (packed [prefixByte][]byte) {
	texts := prefixes(name)
	rest := []byte(strings.Join(texts[:], "") + strings.Repeat(" ", shortBytes))
	for i, text := range texts {
		packed[i] = rest[:len(text)]
		rest = rest[len(text):]
	}
	return packed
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
	for at := 1; at < len(shape); {
		code, pre := op(shape[at]&opMask), prefix(shape[at]>>opBits)
		at++
		if code == opLiteral {
			dst, at = appendLiteral(dst, shape, at, uint32(pre))
			if at > len(shape) {
				return dst, false
			}
			continue
		}
		if pre == prefixByte {
			if at == len(shape) {
				return dst, false
			}
			dst = append(dst, shape[at])
			at++
		}
		if code == opBegin {
			r.open = append(r.open, len(dst))
			dst = append(dst, 0)
			continue
		}
		if code == opEnd {
			last := len(r.open) - 1
			if last < 0 {
				return dst, false
			}
			dst = fillLength(dst, r.open[last])
			r.open = r.open[:last]
			continue
		}

		// All other ops name a column.
		var id, arg uint32
		id, at = argumentAt(shape, at)
		if code >= opEscaped {
			arg, at = argumentAt(shape, at)
		}
		if at > len(shape) || int(id) >= len(r.byID) || r.byID[id] == nil {
			return dst, false
		}
		s := r.byID[id]
		if pre != noPrefix && pre != prefixByte {
			dst = appendShort(dst, s.prefixes[pre])
		}

		var n int64
		var b []byte
		if code >= opSkip && code != opExtra {
			v, i := s.vector, s.next
			switch {
			case v == nil:
				return dst, false
			case s.bytes && i+1 < len(v.Offsets):
				b = v.Bytes[v.Offsets[i]:v.Offsets[i+1]] // with its capacity, for appendShort
			case !s.bytes && i < len(v.Numbers):
				n = v.Numbers[i]
			default:
				return dst, false
			}
			s.next++
		}

		// Strings are most of an event, and are spared a call.
		ok := true
		switch code {
		case opQuoted:
			dst = append(dst, '"')
			dst = appendShort(dst, b)
			dst = append(dst, '"')
		case opVarintBytes:
			dst = binary.AppendUvarint(dst, uint64(len(b)))
			dst = appendShort(dst, b)
		case opZigzagBytes:
			dst = binary.AppendVarint(dst, int64(len(b)))
			dst = appendShort(dst, b)
		case opExtra:
			dst, ok = r.appendExtra(dst, arg)
		default:
			dst, ok = r.appendValue(dst, code, arg, n, b)
		}
		if !ok {
			return dst, false
		}
	}
	return dst, len(r.open) == 0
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
	return appendShort(dst, shape[at:at+int(size)]), at + int(size)
}

// shortBytes holds a UUID, and nearly any member's name.
const shortBytes = 3 * column.Stride

// appendShort is append for bytes that are usually few. Moving a fixed size takes
// no branch on the length, so it may read on into b's capacity.
func appendShort(dst, b []byte) []byte {
	if len(b) > shortBytes || min(cap(b), cap(dst)-len(dst)) < shortBytes {
		return append(dst, b...)
	}
	type strides = [shortBytes]byte
	moved := strides(b[:shortBytes])
	*(*strides)(dst[len(dst):cap(dst)]) = moved
	return dst[:len(dst)+len(b)]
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

package tablefile

import (
	"slices"
	"sync"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A chunk is one column of a merge's input. If it came with a dictionary it
// keeps it: the Vector's values are then the distinct ones, and indexes pick them.
type chunk struct {
	column.Vector
	indexes []int32
	// renumbered has, for each distinct value, one more than its index in the
	// dictionary being built, or 0. It is valid if current.
	renumbered []int32
	current    bool
	unseen     int // the zeros in renumbered

	count   int // of the values, with their repeats
	longest int // of the distinct values, if there are indexes
}

// advance is Advance, which need not look at the levels of a flat column that is full or empty.
func (c *chunk) advance(p column.Position, rows int) column.Position {
	switch {
	case c.Leaf.Rep == 0 && c.count == len(c.Def):
		return column.Position{Entry: p.Entry + rows, Value: p.Value + rows}
	case c.Leaf.Rep == 0 && c.count == 0:
		return column.Position{Entry: p.Entry + rows}
	}
	return c.Advance(p, rows)
}

// A span is some rows of a chunk.
type span struct {
	*chunk
	from, to column.Position
}

func (s span) values() int { return s.to.Value - s.from.Value }

// maxRoughBytes is the longest that values may be for textBytes to take them all for that long.
const maxRoughBytes = 32

// textBytes returns the length of the values together, once decoded, or a little more. For numbers it is zero.
func (s span) textBytes() (bytes int) {
	if len(s.Bytes) == 0 {
		return 0
	}
	if s.indexes == nil {
		return int(s.Offsets[s.to.Value] - s.Offsets[s.from.Value])
	}
	if s.longest <= maxRoughBytes {
		return s.longest * s.values()
	}
	for _, i := range s.indexes[s.from.Value:s.to.Value] {
		bytes += int(s.Offsets[i+1] - s.Offsets[i])
	}
	return bytes
}

func (s span) appendLevels(v *column.Vector) { v.AppendLevels(&s.Vector, s.from.Entry, s.to.Entry) }

func (s span) appendValues(v *column.Vector) {
	if s.indexes == nil {
		v.AppendValues(&s.Vector, s.from.Value, s.to.Value)
	} else {
		v.AppendPicked(&s.Vector, s.indexes[s.from.Value:s.to.Value])
	}
}

// A shelf holds the chunks of one window. It is emptied at once and used again,
// by any table, because fresh memory must be cleared and grown.
type shelf struct {
	bytes   slab[byte]
	offsets slab[uint32]
	indexes slab[int32]
	numbers slab[int64]
}

var shelves = sync.Pool{New: func() any { return new(shelf) }}

func (s *shelf) empty() {
	s.bytes.empty()
	s.offsets.empty()
	s.indexes.empty()
	s.numbers.empty()
}

// keep copies a chunk that is made of the levels of one vector and the values of another.
func (s *shelf) keep(leaf *column.Node, levels, values *column.Vector, indexes []int32) chunk {
	c := chunk{Vector: column.Vector{
		Leaf: leaf, Def: s.bytes.clone(levels.Def), Rep: s.bytes.clone(levels.Rep),
		Numbers: s.numbers.clone(values.Numbers), Bytes: s.bytes.clone(values.Bytes), Offsets: s.offsets.clone(values.Offsets),
	}}
	c.count = values.Values()
	if indexes != nil {
		c.indexes, c.renumbered = s.indexes.clone(indexes), s.indexes.take(values.Values())
		c.count = len(indexes)
		for i, end := range values.Offsets[1:] {
			c.longest = max(c.longest, int(end-values.Offsets[i]))
		}
	}
	return c
}

// A slab hands out pieces of its pages. They must not be appended to.
type slab[T any] struct {
	pages [][]T
	used  int // pages
	free  []T // of the last that is used
}

// Pages double in size, so that the merge of a small table holds little.
const firstPage, pageDoublings = 16 << 10, 5

func (s *slab[T]) empty() { s.used, s.free = 0, nil }

// take leaves room after the piece, for those who read in strides.
func (s *slab[T]) take(n int) []T {
	if n > firstPage<<pageDoublings/2 {
		return slices.Grow([]T(nil), n+column.Stride)[:n]
	}
	for n+column.Stride > len(s.free) {
		if s.used == len(s.pages) {
			s.pages = append(s.pages, make([]T, firstPage<<min(s.used, pageDoublings)))
		}
		s.free, s.used = s.pages[s.used], s.used+1
	}
	piece := s.free[:n]
	s.free = s.free[n:]
	return piece
}

func (s *slab[T]) clone(src []T) []T {
	piece := s.take(len(src))
	copy(piece, src)
	return piece
}

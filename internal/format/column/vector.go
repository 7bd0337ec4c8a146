package column

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

// Stride is how many bytes are moved at once. Most values are shorter, and moving a
// fixed size and then stepping back takes neither a call nor a branch on the length.
const Stride = 16

// A Vector holds one primitive column of some rows. It has an entry for each
// value, null or empty list, and stores only the values.
type Vector struct {
	Leaf *Node

	Def []uint8 // for each entry, how many of its ancestors are present
	Rep []uint8 // for each entry, which list it continues; empty if Leaf.Rep is 0

	// Numbers holds booleans, integers, times and small decimals, and the
	// bits of floats as doubles, so that widening a column changes no value.
	Numbers []int64
	// Value i of any other kind is Bytes[Offsets[i]:Offsets[i+1]].
	Bytes   []byte
	Offsets []uint32

	// levelSum is taken from each entry's levels on their way into Def and Rep, so it guards them from
	// the start. A null that moves from one level to another changes no value, and no event.
	levelSum uint64
	guarded  bool

	touched uint8 // means nothing, but keeps the compiler from dropping Prefetch's reads
}

// GuardLevels makes an empty vector keep what LevelsAreIntact needs. Only v's methods may then change its entries.
func (v *Vector) GuardLevels() { v.guarded = true }

// LevelsAreIntact reports false if v is guarded, and its levels are not those that it was given.
func (v *Vector) LevelsAreIntact() bool {
	return !v.guarded || v.sumLevels(0, len(v.Def)) == v.levelSum
}

// repShift keeps the sums of the two kinds of level apart. A page group has far fewer than 2³² of either.
const repShift = 32

// sumLevels returns what some of v's entries add to levelSum. A change to any one level changes it.
func (v *Vector) sumLevels(from, to int) uint64 {
	sum := sumBytes(v.Def[from:to])
	if v.Leaf.Rep > 0 {
		sum += sumBytes(v.Rep[from:to]) << repShift
	}
	return sum
}

// sumBytes adds eight at a time.
func sumBytes(levels []uint8) (sum uint64) {
	const evenBytes, eachPair = 0x00ff00ff00ff00ff, 0x0001000100010001
	for ; len(levels) >= 8; levels = levels[8:] {
		word := binary.LittleEndian.Uint64(levels)
		pairs := word&evenBytes + word>>8&evenBytes
		sum += pairs * eachPair >> 48
	}
	for _, level := range levels {
		sum += uint64(level)
	}
	return sum
}

// NewVectors returns an empty Vector for each leaf of t.
func NewVectors(t *Tree) []Vector {
	vectors := make([]Vector, len(t.Leaves))
	for i, leaf := range t.Leaves {
		vectors[i] = Vector{Leaf: leaf, Bytes: []byte{}, Offsets: []uint32{0}}
	}
	return vectors
}

// Reset empties v and keeps its memory.
func (v *Vector) Reset() {
	v.Def, v.Rep, v.Numbers, v.Bytes, v.Offsets = v.Def[:0], v.Rep[:0], v.Numbers[:0], v.Bytes[:0], v.Offsets[:1]
	v.levelSum = 0
}

// Values returns the number of entries that hold a value.
func (v *Vector) Values() int { return len(v.Numbers) + len(v.Offsets) - 1 }

// Size returns the bytes of memory in use.
func (v *Vector) Size() int {
	return len(v.Def) + len(v.Rep) + 8*len(v.Numbers) + len(v.Bytes) + 4*len(v.Offsets)
}

// Capacity returns the bytes of memory held.
func (v *Vector) Capacity() int {
	return cap(v.Def) + cap(v.Rep) + 8*cap(v.Numbers) + cap(v.Bytes) + 4*cap(v.Offsets)
}

// At returns value i of a column that holds bytes.
func (v *Vector) At(i int) []byte { return v.Bytes[v.Offsets[i]:v.Offsets[i+1]:v.Offsets[i+1]] }

// AddLevels appends an entry. Alone, it adds a null or an empty list.
func (v *Vector) AddLevels(rep, def uint8) {
	v.Def = append(v.Def, def)
	v.levelSum += uint64(def)
	if v.Leaf.Rep > 0 {
		v.Rep = append(v.Rep, rep)
		v.levelSum += uint64(rep) << repShift
	}
}

// AddNumber appends a value.
func (v *Vector) AddNumber(rep uint8, n int64) {
	v.AddLevels(rep, v.Leaf.Def)
	v.Numbers = append(v.Numbers, n)
}

// AddFloat appends a value of a float or a double. This is the one place that rounds it to the
// column's width: a file would drop the further bits, even those of a NaN, and then not read back.
func (v *Vector) AddFloat(rep uint8, f float64) {
	if v.Leaf.Kind == Float {
		f = float64(float32(f))
	}
	v.AddNumber(rep, int64(math.Float64bits(f)))
}

// AddBytes appends a copy of b as a value. It may read on into b's capacity.
func (v *Vector) AddBytes(rep uint8, b []byte) {
	const short = 3 * Stride // holds a UUID
	size, entries, values := len(v.Bytes), len(v.Def), len(v.Offsets)
	if len(b) > short || cap(b) < short || cap(v.Bytes)-size < short || entries >= cap(v.Def) || values >= cap(v.Offsets) {
		v.addLongBytes(rep, b)
		return
	}
	to, from := v.Bytes[size:size+short], b[:short]
	*(*[Stride]byte)(to) = [Stride]byte(from)
	*(*[Stride]byte)(to[Stride:]) = [Stride]byte(from[Stride:])
	*(*[Stride]byte)(to[2*Stride:]) = [Stride]byte(from[2*Stride:])
	v.Bytes = v.Bytes[:size+len(b)]
	v.Offsets = v.Offsets[:values+1]
	v.Offsets[values] = uint32(size + len(b))
	v.Def = v.Def[:entries+1]
	v.Def[entries] = v.Leaf.Def
	v.levelSum += uint64(v.Leaf.Def)
	if v.Leaf.Rep > 0 {
		v.Rep = append(v.Rep, rep)
		v.levelSum += uint64(rep) << repShift
	}
}

func (v *Vector) addLongBytes(rep uint8, b []byte) {
	v.AddLevels(rep, v.Leaf.Def)
	v.Bytes = append(v.Bytes, b...)
	v.Offsets = append(v.Offsets, uint32(len(v.Bytes)))
}

// Undo removes what the last instance of an ancestor (or of the leaf) added.
// rep is that ancestor's Rep.
func (v *Vector) Undo(rep uint8) {
	for done := false; !done; {
		last := len(v.Def) - 1
		switch {
		case v.Def[last] < v.Leaf.Def:
		case v.Leaf.HoldsBytes:
			v.Offsets = v.Offsets[:len(v.Offsets)-1]
			v.Bytes = v.Bytes[:v.Offsets[len(v.Offsets)-1]]
		default:
			v.Numbers = v.Numbers[:len(v.Numbers)-1]
		}
		v.levelSum -= v.sumLevels(last, last+1)
		v.Def = v.Def[:last]
		if done = v.Leaf.Rep == 0; !done {
			done = v.Rep[last] <= rep
			v.Rep = v.Rep[:last]
		}
	}
}

// A Position is where a row begins in a Vector.
type Position struct{ Entry, Value int }

// Advance returns the position that lies the given number of rows after p.
func (v *Vector) Advance(p Position, rows int) Position {
	end := p.Entry + rows
	if v.Leaf.Rep > 0 {
		// Each row has an entry or more, so none of these stretches overshoots.
		for end = p.Entry; rows > 0 && end < len(v.Rep); {
			stretch := v.Rep[end:min(end+rows, len(v.Rep))]
			end, rows = end+len(stretch), rows-Count(stretch, 0)
		}
		for end < len(v.Rep) && v.Rep[end] != 0 {
			end++
		}
	}
	return Position{end, p.Value + Count(v.Def[p.Entry:end], v.Leaf.Def)}
}

// AppendLevels copies some entries of src, a vector of the same column, without their values.
func (v *Vector) AppendLevels(src *Vector, from, to int) {
	if v.guarded {
		v.levelSum += src.sumLevels(from, to)
	}
	v.Def = append(v.Def, src.Def[from:to]...)
	if v.Leaf.Rep > 0 {
		v.Rep = append(v.Rep, src.Rep[from:to]...)
	}
}

// AppendValues copies some values of src, without their entries.
func (v *Vector) AppendValues(src *Vector, from, to int) {
	if !v.Leaf.HoldsBytes {
		v.Numbers = append(v.Numbers, src.Numbers[from:to]...)
		return
	}
	first, shift := len(v.Offsets), uint32(len(v.Bytes))-src.Offsets[from]
	v.Bytes = append(v.Bytes, src.Bytes[src.Offsets[from]:src.Offsets[to]]...)
	v.Offsets = slices.Grow(v.Offsets, to-from)[:first+to-from]
	ends := v.Offsets[first:]
	for i, end := range src.Offsets[from+1:][:len(ends)] {
		ends[i] = end + shift
	}
}

// AppendPicked copies the values of src that have the given indexes.
func (v *Vector) AppendPicked(src *Vector, indexes []int32) {
	if !v.Leaf.HoldsBytes {
		first := len(v.Numbers)
		v.Numbers = slices.Grow(v.Numbers, len(indexes))[:first+len(indexes)]
		to, from := v.Numbers[first:][:len(indexes)], src.Numbers
		for at, i := range indexes {
			to[at] = from[i]
		}
		return
	}
	src.Bytes = slices.Grow(src.Bytes, Stride)
	first, from, starts := len(v.Offsets)-1, src.Bytes[:cap(src.Bytes)], src.Offsets
	v.Offsets = slices.Grow(v.Offsets, len(indexes))[:first+1+len(indexes)]
	offsets, size := v.Offsets[first:], uint32(len(v.Bytes))
	for at, i := range indexes {
		size += starts[i+1] - starts[i]
		offsets[at+1] = size
	}
	to := slices.Grow(v.Bytes, int(size)-len(v.Bytes)+Stride)[:size+Stride]
	for at, i := range indexes {
		if start, end := starts[i], starts[i+1]; end-start <= Stride {
			*(*[Stride]byte)(to[offsets[at]:]) = [Stride]byte(from[start:])
		} else {
			copy(to[offsets[at]:], from[start:end])
		}
	}
	v.Bytes = to[:size]
}

// Count returns how many of levels equal level.
func Count(levels []uint8, level uint8) int { return bytes.Count(levels, []byte{level}) }

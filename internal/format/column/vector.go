package column

import "bytes"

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
	if v.Leaf.Rep > 0 {
		v.Rep = append(v.Rep, rep)
	}
}

// AddNumber appends a value.
func (v *Vector) AddNumber(rep uint8, n int64) {
	v.AddLevels(rep, v.Leaf.Def)
	v.Numbers = append(v.Numbers, n)
}

// AddBytes appends a copy of b as a value.
func (v *Vector) AddBytes(rep uint8, b []byte) {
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

// Append copies the rows of src between two positions. Both must be vectors
// of the same column.
func (v *Vector) Append(src *Vector, from, to Position) {
	v.Def = append(v.Def, src.Def[from.Entry:to.Entry]...)
	if v.Leaf.Rep > 0 {
		v.Rep = append(v.Rep, src.Rep[from.Entry:to.Entry]...)
	}
	if !v.Leaf.HoldsBytes {
		v.Numbers = append(v.Numbers, src.Numbers[from.Value:to.Value]...)
		return
	}
	first, shift := len(v.Offsets), uint32(len(v.Bytes))-src.Offsets[from.Value]
	v.Bytes = append(v.Bytes, src.Bytes[src.Offsets[from.Value]:src.Offsets[to.Value]]...)
	v.Offsets = append(v.Offsets, src.Offsets[from.Value+1:to.Value+1]...)
	for i := range v.Offsets[first:] {
		v.Offsets[first+i] += shift
	}
}

// Count returns how many of levels equal level.
func Count(levels []uint8, level uint8) int { return bytes.Count(levels, []byte{level}) }

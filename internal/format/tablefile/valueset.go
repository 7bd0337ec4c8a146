package tablefile

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// maxInlineBytes is the longest value that is its own key.
const maxInlineBytes = column.Stride - 1

// A key is a number, a short value with its length, or a long value's hash.
// Most values are thus hashed and compared without a call.
type key struct{ low, high uint64 }

// longKey is the high word of a long value's key.
const longKey = 1 << 63

// These are secret, so that producers cannot make values collide.
var (
	keySeed = maphash.MakeSeed()
	keySalt = key{rand.Uint64(), rand.Uint64()}
)

// inlineMasks keeps the first n bytes of a key.
var inlineMasks = func() (masks [maxInlineBytes + 1]key) {
	for n := range masks {
		masks[n] = key{1<<(8*n) - 1, 1<<(8*max(n-8, 0)) - 1}
	}
	return masks
}()

// keysOf sets the keys of the values of v that picks name.
func keysOf(keys []key, v *column.Vector, picks []int32) (anyLong bool) {
	keys = keys[:len(picks)]
	if !v.Leaf.HoldsBytes {
		numbers := v.Numbers
		for at, i := range picks {
			keys[at] = key{low: uint64(numbers[i])}
		}
		return false
	}
	v.Bytes = slices.Grow(v.Bytes, column.Stride)
	data, offsets := v.Bytes[:cap(v.Bytes)], v.Offsets
	for at, i := range picks {
		start, size := int(offsets[i]), offsets[i+1]-offsets[i]
		b, mask := data[start:start+column.Stride], &inlineMasks[size%column.Stride]
		keys[at] = key{le.Uint64(b) & mask.low, le.Uint64(b[8:])&mask.high | uint64(size)<<56}
		if size > maxInlineBytes {
			anyLong = true
			keys[at] = key{maphash.Bytes(keySeed, data[start:start+int(size)]), longKey}
		}
	}
	return anyLong
}

func (k key) hash() uint64 {
	high, low := bits.Mul64(k.low^keySalt.low, k.high^keySalt.high)
	// Values often differ in only a few bits, and one product would then put them in rows.
	return bits.RotateLeft64((high^low)*goldenRatio, 32)
}

// A valueSet numbers distinct values in the order of their coming.
type valueSet struct {
	values column.Vector // without levels
	keys   []key
	slots  []int32 // an open-addressed table of indexes, plus one; at most a quarter full
}

// find returns the slot that has a key, or the empty one where it belongs.
func (s *valueSet) find(k key) *int32 { return findSlot(s.slots, s.keys, k) }

func findSlot(slots []int32, keys []key, k key) *int32 {
	for at := k.hash(); ; at++ {
		if slot := &slots[at&uint64(len(slots)-1)]; *slot == 0 || keys[*slot-1] == k {
			return slot
		}
	}
}

// lookUp sets the index of each key, or -1 if s lacks it. It returns the highest index, and whether any is lacking.
func (s *valueSet) lookUp(indexes []int32, keys []key) (highest int32, lacks bool) {
	slots, known := s.slots, s.keys
	indexes = indexes[:len(keys)]
	lowest, highest := int32(0), int32(-1)
	for at, k := range keys {
		index := *findSlot(slots, known, k) - 1
		indexes[at] = index
		lowest, highest = min(lowest, index), max(highest, index)
	}
	return highest, lowest < 0
}

// intern returns the index of v's i'th value, which has the key k, and adds it if it is new.
func (s *valueSet) intern(v *column.Vector, i int32, k key) (index int32) {
	slot := s.find(k)
	if *slot != 0 {
		return *slot - 1
	}
	if v.Leaf.HoldsBytes {
		s.values.Bytes = append(s.values.Bytes, v.At(int(i))...)
		s.values.Offsets = append(s.values.Offsets, uint32(len(s.values.Bytes)))
	} else {
		s.values.Numbers = append(s.values.Numbers, v.Numbers[i])
	}
	s.keys = append(s.keys, k)
	*slot = int32(len(s.keys))
	if 4*len(s.keys) > len(s.slots) {
		s.resize(8 * len(s.slots))
	}
	return int32(len(s.keys) - 1)
}

// holds reports whether the value at an index is the given one. Two long values can have one key.
func (s *valueSet) holds(index int32, value []byte) bool {
	return bytes.Equal(s.values.At(int(index)), value)
}

// resize takes a power of two.
func (s *valueSet) resize(slots int) {
	s.slots = slices.Grow(s.slots[:0], slots)[:slots]
	clear(s.slots)
	s.place(0)
}

// place gives a slot to each key from the given one on.
func (s *valueSet) place(from int) {
	for i := from; i < len(s.keys); i++ {
		*s.find(s.keys[i]) = int32(i + 1)
	}
}

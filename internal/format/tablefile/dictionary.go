package tablefile

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

const (
	// dictionarySlack is how many distinct values a column may begin with
	// before their share counts against it.
	dictionarySlack = 128
	firstSlots      = 512
	// maxInlineBytes is the longest value that is its own key.
	maxInlineBytes = 15
)

// A dictionary finds the distinct values of one chunk. It lives no longer
// than the chunk, so values that never repeat cannot make it grow.
type dictionary struct {
	values  column.Vector // without levels
	indexes []int32

	keys  []key   // of each distinct value
	slots []int32 // an open-addressed table of indexes, plus one
	// Secret, so that producers cannot make values collide.
	seed maphash.Seed
	salt key
}

// A key is a number, a short value with its length, or a long value's hash.
// Most values are thus hashed and compared without a call.
type key struct{ low, high uint64 }

// inlineMasks keeps the first n bytes of a key.
var inlineMasks = func() (masks [maxInlineBytes + 1]key) {
	for n := range masks {
		masks[n] = key{1<<(8*n) - 1, 1<<(8*max(n-8, 0)) - 1}
	}
	return masks
}()

func newDictionary() dictionary {
	return dictionary{values: column.Vector{Offsets: []uint32{0}}, seed: maphash.MakeSeed(), salt: key{rand.Uint64(), rand.Uint64()}}
}

// build reports whether v's values repeat enough to be worth a dictionary. It
// gives up early on those that do not.
func (d *dictionary) build(v *column.Vector) bool {
	n := v.Values()
	d.values.Reset()
	d.values.Leaf, d.keys, d.indexes = v.Leaf, d.keys[:0], slices.Grow(d.indexes[:0], n)[:n]
	d.resize(firstSlots)

	// The share of distinct values allowed, in quarters. Integers have deltas
	// to fall back on, which are better than a large dictionary.
	quarters := 1
	if v.Leaf.HoldsBytes || floating(v.Leaf) {
		quarters = 3
	}
	if v.Leaf.HoldsBytes {
		return d.addBytes(v, quarters) && len(d.keys) <= n*quarters/4
	}
	return d.addNumbers(v.Numbers, quarters) && len(d.keys) <= n*quarters/4
}

func (d *dictionary) addBytes(v *column.Vector, quarters int) bool {
	v.Bytes = slices.Grow(v.Bytes, maxInlineBytes+1)
	data, start := v.Bytes[:cap(v.Bytes)], uint32(0)
	for i, end := range v.Offsets[1:] {
		var k key
		size := end - start
		if size <= maxInlineBytes {
			b, mask := data[start:start+maxInlineBytes+1], inlineMasks[size]
			k = key{le.Uint64(b) & mask.low, le.Uint64(b[8:])&mask.high | uint64(size)<<56}
		} else {
			k = key{maphash.Bytes(d.seed, data[start:end]), 1 << 63}
		}
		slot := d.find(k)
		index := *slot - 1
		if index < 0 {
			if len(d.keys) > dictionarySlack+i*quarters/4 {
				return false
			}
			index = d.insert(slot, k)
			d.values.Bytes = append(d.values.Bytes, data[start:end]...)
			d.values.Offsets = append(d.values.Offsets, uint32(len(d.values.Bytes)))
		} else if size > maxInlineBytes && !bytes.Equal(d.values.At(int(index)), data[start:end]) {
			return false // two values with one hash
		}
		d.indexes[i], start = index, end
	}
	return true
}

func (d *dictionary) addNumbers(numbers []int64, quarters int) bool {
	for i, n := range numbers {
		k := key{low: uint64(n)}
		slot := d.find(k)
		index := *slot - 1
		if index < 0 {
			if len(d.keys) > dictionarySlack+i*quarters/4 {
				return false
			}
			index, d.values.Numbers = d.insert(slot, k), append(d.values.Numbers, n)
		}
		d.indexes[i] = index
	}
	return true
}

// find returns k's slot, or the empty one where it belongs.
func (d *dictionary) find(k key) *int32 {
	high, low := bits.Mul64(k.low^d.salt.low, k.high^d.salt.high)
	for at := high ^ low; ; at++ {
		if slot := &d.slots[at&uint64(len(d.slots)-1)]; *slot == 0 || d.keys[*slot-1] == k {
			return slot
		}
	}
}

func (d *dictionary) insert(slot *int32, k key) (index int32) {
	d.keys = append(d.keys, k)
	if *slot = int32(len(d.keys)); 3*len(d.keys) > len(d.slots) {
		d.resize(8 * len(d.slots))
	}
	return int32(len(d.keys) - 1)
}

func (d *dictionary) resize(slots int) {
	d.slots = slices.Grow(d.slots[:0], slots)[:slots]
	clear(d.slots)
	for i, k := range d.keys {
		*d.find(k) = int32(i + 1)
	}
}

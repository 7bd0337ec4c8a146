package tablefile

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// dictionarySlack is how many distinct values a column may begin with before
// their share counts against it.
const dictionarySlack = 128

// A dictionary finds the distinct values of one chunk. It lives no longer
// than the chunk, so values that never repeat cannot make it grow.
type dictionary struct {
	values  column.Vector // without levels
	indexes []int32
	slots   []int32 // an open-addressed table of indexes, plus one
	seed    maphash.Seed
}

// build reports whether v's values repeat enough to be worth a dictionary. It
// gives up early on those that do not.
func (d *dictionary) build(v *column.Vector) bool {
	if d.slots == nil {
		d.seed, d.values.Offsets = maphash.MakeSeed(), []uint32{0}
	}
	n := v.Values()
	d.values.Reset()
	d.values.Leaf = v.Leaf
	d.indexes = slices.Grow(d.indexes[:0], n)[:n]
	size := 2 << bits.Len(uint(n))
	d.slots = slices.Grow(d.slots[:0], size)[:size]
	clear(d.slots)

	// The share of distinct values allowed, in quarters. Integers have deltas
	// to fall back on, which are better than a large dictionary.
	quarters := 1
	if v.Leaf.HoldsBytes || floating(v.Leaf) {
		quarters = 3
	}
	if v.Leaf.HoldsBytes {
		return d.addBytes(v, quarters) && d.values.Values() <= n*quarters/4
	}
	return d.addNumbers(v.Numbers, quarters) && d.values.Values() <= n*quarters/4
}

func (d *dictionary) addBytes(v *column.Vector, quarters int) bool {
	mask := uint64(len(d.slots) - 1)
	for i := range d.indexes {
		b := v.At(i)
		at := maphash.Bytes(d.seed, b) & mask
		for d.slots[at] != 0 && !bytes.Equal(d.values.At(int(d.slots[at]-1)), b) {
			at = (at + 1) & mask
		}
		if d.slots[at] == 0 {
			if len(d.values.Offsets) > dictionarySlack+i*quarters/4 {
				return false
			}
			d.slots[at] = int32(len(d.values.Offsets))
			d.values.Bytes = append(d.values.Bytes, b...)
			d.values.Offsets = append(d.values.Offsets, uint32(len(d.values.Bytes)))
		}
		d.indexes[i] = d.slots[at] - 1
	}
	return true
}

func (d *dictionary) addNumbers(numbers []int64, quarters int) bool {
	mask, shift := uint64(len(d.slots)-1), bits.LeadingZeros64(uint64(len(d.slots)-1))
	multiplier := maphash.Bytes(d.seed, []byte{0}) | 1 // secret, so that producers cannot make values collide
	for i, n := range numbers {
		at := uint64(n) * multiplier
		at = (at ^ at>>32) * multiplier >> shift
		for d.slots[at] != 0 && d.values.Numbers[d.slots[at]-1] != n {
			at = (at + 1) & mask
		}
		if d.slots[at] == 0 {
			if len(d.values.Numbers) > dictionarySlack+i*quarters/4 {
				return false
			}
			d.values.Numbers = append(d.values.Numbers, n)
			d.slots[at] = int32(len(d.values.Numbers))
		}
		d.indexes[i] = d.slots[at] - 1
	}
	return true
}

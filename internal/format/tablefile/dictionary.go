package tablefile

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/format/column"
)

const (
	// dictionarySlack is how many distinct values a column may begin with
	// before their share counts against it.
	dictionarySlack = 128
	firstSlots      = 1024
	// stretchValues are taken between two looks at that share.
	stretchValues = 256
	// maxInlineBytes is the longest value that is its own key.
	maxInlineBytes = column.Stride - 1
)

// A dictionary finds the distinct values of one chunk. It lives no longer
// than the chunk, so values that never repeat cannot make it grow.
type dictionary struct {
	values   column.Vector // without levels
	indexes  []int32
	quarters int // the share of distinct values that is allowed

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

// build reports whether the values of v and of more repeat enough to be worth a
// dictionary. It gives up early on those that do not.
func (d *dictionary) build(v *column.Vector, more []span, values int, h *habit) bool {
	d.values.Reset()
	d.values.Leaf, d.keys, d.indexes = v.Leaf, d.keys[:0], slices.Grow(d.indexes[:0], values)
	d.resize(max(firstSlots, 1<<bits.Len(uint(4*min(h.distinct, values)))))

	// Integers have deltas to fall back on, which are better than a large dictionary.
	if d.quarters = 1; v.Leaf.HoldsBytes || floating(v.Leaf) {
		d.quarters = 3
	}
	for _, s := range more {
		s.current = false
	}
	ok := d.addPlain(v, 0, v.Values())
	for _, s := range more {
		if s.indexes == nil {
			ok = ok && d.addPlain(&s.Vector, s.from.Value, s.to.Value)
		} else {
			ok = ok && d.addIndexed(s.chunk, s.indexes[s.from.Value:s.to.Value])
		}
	}
	h.distinct = len(d.keys)
	return ok && len(d.keys) <= values*d.quarters/4
}

// isLarge reports whether matching whole values would do as well as d. That takes a fraction
// of the time, since a dictionary's strings are looked up again among those of its chunk.
func (d *dictionary) isLarge() bool {
	values := len(d.indexes)
	shortStrings := physicalType(d.values.Leaf) == format.ByteArray && len(d.values.Bytes) <= len(d.keys)*maxSampledValueBytes
	return shortStrings && len(d.values.Bytes) >= 2*trialBytes && 3*len(d.keys) > values
}

// stretch returns how many of some values to take before the next look. Looking
// at fixed places makes a chunk the same however its rows arrived.
func (d *dictionary) stretch(values int) int {
	return min(values, stretchValues-len(d.indexes)%stretchValues)
}

func (d *dictionary) promising() bool {
	return len(d.indexes)%stretchValues != 0 || len(d.keys) <= dictionarySlack+len(d.indexes)*d.quarters/4
}

// extend returns room for n more indexes.
func (d *dictionary) extend(n int) []int32 {
	d.indexes = d.indexes[:len(d.indexes)+n]
	return d.indexes[len(d.indexes)-n:]
}

func (d *dictionary) addPlain(v *column.Vector, from, to int) bool {
	for from < to {
		picks := d.extend(d.stretch(to - from))
		for i := range picks {
			picks[i] = int32(from + i)
		}
		if from += len(picks); !d.intern(v, picks) || !d.promising() {
			return false
		}
	}
	return true
}

// addIndexed looks at a value only the first time that c has it.
func (d *dictionary) addIndexed(c *chunk, all []int32) bool {
	renumbered := c.renumbered
	if !c.current {
		clear(renumbered)
		c.current, c.unseen = true, len(renumbered)
	}
	for len(all) > 0 {
		indexes := all[:d.stretch(len(all))]
		all = all[len(indexes):]
		if c.unseen > 0 && !d.renumber(c, indexes) {
			return false
		}
		to := d.extend(len(indexes))[:len(indexes)]
		for at, i := range indexes {
			to[at] = renumbered[i] - 1
		}
		if !d.promising() {
			return false
		}
	}
	return true
}

// renumber interns those of c's values that indexes are the first to pick.
func (d *dictionary) renumber(c *chunk, indexes []int32) bool {
	var unseen, found [stretchValues]int32
	renumbered, total := c.renumbered, 0
	for _, i := range indexes {
		// No branch, because which values are new cannot be predicted.
		known := renumbered[i]
		unseen[uint(total)%stretchValues], renumbered[i] = i, max(known, 1)
		total += int(uint32(known-1) >> 31)
	}
	if copy(found[:], unseen[:total]); !d.intern(&c.Vector, found[:total]) {
		return false
	}
	for at, i := range unseen[:total] {
		renumbered[i] = found[at] + 1
	}
	c.unseen -= total
	return true
}

// intern replaces each of picks, the index of a value in v, with its index in d.
func (d *dictionary) intern(v *column.Vector, picks []int32) bool {
	if !v.Leaf.HoldsBytes {
		for at, i := range picks {
			k := key{low: uint64(v.Numbers[i])}
			slot := d.find(k)
			if picks[at] = *slot - 1; *slot == 0 {
				picks[at], d.values.Numbers = d.insert(slot, k), append(d.values.Numbers, v.Numbers[i])
			}
		}
		return true
	}
	v.Bytes = slices.Grow(v.Bytes, column.Stride)
	data, offsets := v.Bytes[:cap(v.Bytes)], v.Offsets
	for at, i := range picks {
		var k key
		start, end := offsets[i], offsets[i+1]
		size := end - start
		if size <= maxInlineBytes {
			b, mask := data[start:start+column.Stride], inlineMasks[size]
			k = key{le.Uint64(b) & mask.low, le.Uint64(b[8:])&mask.high | uint64(size)<<56}
		} else {
			k = key{maphash.Bytes(d.seed, data[start:end]), 1 << 63}
		}
		slot := d.find(k)
		index := *slot - 1
		if index < 0 {
			index = d.insert(slot, k)
			d.values.Bytes = append(d.values.Bytes, data[start:end]...)
			d.values.Offsets = append(d.values.Offsets, uint32(len(d.values.Bytes)))
		} else if size > maxInlineBytes && !bytes.Equal(d.values.At(int(index)), data[start:end]) {
			return false // two values with one hash
		}
		picks[at] = index
	}
	return true
}

// expandedBytes returns the Size of a Vector that has the values, and no levels.
func (d *dictionary) expandedBytes() int {
	if !d.values.Leaf.HoldsBytes {
		return 8*len(d.indexes) + 4
	}
	size, offsets := 4*len(d.indexes)+4, d.values.Offsets
	for _, i := range d.indexes {
		size += int(offsets[i+1] - offsets[i])
	}
	return size
}

// nans returns how many of the values are not numbers.
func (d *dictionary) nans() (n int64) {
	for _, i := range d.indexes {
		if isNaN(d.values.Numbers[i]) {
			n++
		}
	}
	return n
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
	if *slot = int32(len(d.keys)); 4*len(d.keys) > len(d.slots) {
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

package tablefile

import (
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/format/column"
)

const (
	// dictionarySlack is how many new values a page may begin with
	// before their share counts against it.
	dictionarySlack = 128
	firstSlots      = 1024
	// stretchValues are taken between two looks at that share.
	stretchValues = 256
)

// A dictionary turns one page's values into indexes of its chunk's dictionary. It forgets
// the values that the chunk does not share, so those that never repeat cannot make it grow.
type dictionary struct {
	valueSet             // the values that the page adds
	shared     *valueSet // those that it may use besides
	firstEntry int32     // the index of the first that it adds

	indexes       []int32
	highestShared int32 // of the indexes, or -1
	quarters      int   // the share of new values that is allowed

	// Of one stretch of values.
	pickedKeys [stretchValues]key
	found      [stretchValues]int32
}

func newDictionary() dictionary {
	return dictionary{valueSet: valueSet{values: column.Vector{Offsets: []uint32{0}}}}
}

// build reports whether the values of v and of more repeat enough to be worth
// indexes into c's dictionary. It gives up early on those that do not.
func (d *dictionary) build(c *openChunk, v *column.Vector, more []span, values int, h *habit) bool {
	d.values.Reset()
	d.values.Leaf, d.keys, d.indexes = v.Leaf, d.keys[:0], slices.Grow(d.indexes[:0], values)
	d.resize(max(firstSlots, 1<<bits.Len(uint(4*min(h.distinct, values)))))
	c.catchUp()
	_, entries := c.dictionary(len(c.pages))
	d.shared, d.firstEntry, d.highestShared = &c.valueSet, int32(entries), -1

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

// intern replaces each of picks, the index of a value in v, with its index in the chunk's
// dictionary. It reports false if two values have one key.
func (d *dictionary) intern(v *column.Vector, picks []int32) bool {
	keys, found := d.pickedKeys[:len(picks)], d.found[:len(picks)]
	anyLong := keysOf(keys, v, picks)

	// After a chunk's first pages, most columns have only shared values.
	hasShared, lacks := len(d.shared.keys) > 0, true
	if hasShared {
		var highest int32
		highest, lacks = d.shared.lookUp(found, keys)
		d.highestShared = max(d.highestShared, highest)
	}
	if lacks {
		for at, k := range keys {
			if !hasShared || found[at] < 0 {
				found[at] = d.firstEntry + d.valueSet.intern(v, picks[at], k)
			}
		}
	}
	if anyLong {
		for at, k := range keys {
			if set, index := d.locate(found[at]); k.high == longKey && !set.holds(index, v.At(int(picks[at]))) {
				return false
			}
		}
	}
	copy(picks, found)
	return true
}

// locate returns where the value is that has an index in the chunk's dictionary.
func (d *dictionary) locate(index int32) (*valueSet, int32) {
	if index < d.firstEntry {
		return d.shared, index
	}
	return &d.valueSet, index - d.firstEntry
}

// highest returns the highest of the indexes.
func (d *dictionary) highest() int32 {
	if len(d.keys) == 0 {
		return d.highestShared
	}
	return d.firstEntry + int32(len(d.keys)) - 1
}

// expandedBytes returns the Size of a Vector that has the values, and no levels.
func (d *dictionary) expandedBytes() int {
	if !d.values.Leaf.HoldsBytes {
		return 8*len(d.indexes) + 4
	}
	size := 4*len(d.indexes) + 4
	for _, index := range d.indexes {
		set, i := d.locate(index)
		size += int(set.values.Offsets[i+1] - set.values.Offsets[i])
	}
	return size
}

// nans returns how many of the values are not numbers.
func (d *dictionary) nans() (n int64) {
	for _, index := range d.indexes {
		if set, i := d.locate(index); isNaN(set.values.Numbers[i]) {
			n++
		}
	}
	return n
}

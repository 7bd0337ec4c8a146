package tablefile

import (
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Every reader of a page group fetches and decompresses the shared stretches, so a
// chunk shares only as many as stay within these.
const (
	maxSharedBytes      = 32 << 10  // stored
	maxSharedPlainBytes = 128 << 10 // decompressed
	// maxSharedChunks is for how many columns those bounds are meant. With more, each gets less.
	maxSharedChunks = 64
)

// sharing holds the first stretches of a chunk's dictionary, which later pages may use.
// Invariant: value i here has index i in the dictionary.
type sharing struct {
	frames []byte
	values column.Vector
	closed bool // a stretch was left out, so all later ones must be

	// These index the first looked values. A file of one page group never needs them.
	numbers map[int64]int32
	texts   map[string]int32
	looked  int32

	// The strings in the other stretches.
	unshared hashSet
}

// catchUp indexes the values that were shared since the last call.
func (s *sharing) catchUp() {
	if s.numbers == nil {
		s.numbers, s.texts = map[int64]int32{}, map[string]int32{}
	}
	for ; int(s.looked) < s.values.Values(); s.looked++ {
		if s.values.Leaf.HoldsBytes {
			s.texts[string(s.values.At(int(s.looked)))] = s.looked
		} else {
			s.numbers[s.values.Numbers[s.looked]] = s.looked
		}
	}
}

// find returns the index of v's i'th value, if it is shared.
func (s *sharing) find(v *column.Vector, i int) (index int32, ok bool) {
	if v.Leaf.HoldsBytes {
		index, ok = s.texts[string(v.At(i))]
	} else {
		index, ok = s.numbers[v.Numbers[i]]
	}
	return index, ok
}

// offer shares a new stretch if there is room. The row group has the given number of chunks.
func (s *sharing) offer(values *column.Vector, frame []byte, chunks int) {
	scale := (chunks + maxSharedChunks - 1) / maxSharedChunks
	tooLarge := len(s.frames)+len(frame) > maxSharedBytes/scale || s.values.Size()+values.Size() > maxSharedPlainBytes/scale
	if s.closed || tooLarge {
		s.closed = true
		s.noteUnshared(values)
		return
	}
	if s.values.Leaf == nil {
		s.values = column.Vector{Leaf: values.Leaf, Offsets: []uint32{0}}
	}
	s.values.AppendValues(values, 0, values.Values())
	s.frames = append(s.frames, frame...)
}

func (s *sharing) noteUnshared(values *column.Vector) {
	// No engine reads shapes.
	if physicalType(values.Leaf) != format.ByteArray || values.Leaf.Lo == shapeLeaf {
		return
	}
	s.unshared.reserve(values.Values())
	for i := range values.Values() {
		s.unshared.add(values.At(i))
	}
}

// wouldRepeat reports whether a page with these values would add a string that the
// dictionary has already. It must then do without: asked for a categorical column,
// Arrow drops such repeats from the dictionary, and takes the indexes for other values.
func (s *sharing) wouldRepeat(values *column.Vector) bool {
	if s.unshared.count == 0 {
		return false
	}
	for i := range values.Values() {
		if s.unshared.has(values.At(i)) {
			return true
		}
	}
	return false
}

// renumber turns the indexes of e.dictionary, which is one page's, into those of the
// chunk's, whose next entry is firstEntry. It returns the values that the page adds,
// and the highest index that it uses.
func (e *encoder) renumber(c *openChunk, firstEntry int) (added *column.Vector, highest int32) {
	d := &e.dictionary
	distinct := d.values.Values()
	if len(c.frames) == 0 {
		if firstEntry > 0 {
			for at := range d.indexes {
				d.indexes[at] += int32(firstEntry)
			}
		}
		return &d.values, int32(firstEntry + distinct - 1)
	}

	c.catchUp()
	renumbered := slices.Grow(e.renumbered[:0], distinct)[:distinct]
	picks := e.int32s[:0]
	highestShared := int32(-1)
	for i := range renumbered {
		index, ok := c.find(&d.values, i)
		if ok {
			highestShared = max(highestShared, index)
		} else {
			index = int32(firstEntry + len(picks))
			picks = append(picks, int32(i))
		}
		renumbered[i] = index
		highest = max(highest, index)
	}
	for at, i := range d.indexes {
		d.indexes[at] = renumbered[i]
	}
	e.renumbered, e.int32s = renumbered, picks

	// Only the stretches that another page uses are copied to the appendix.
	for place := 1; c.sharedEntries <= int(highestShared); place++ {
		if bytes, entries := c.dictionary(place); entries > c.sharedEntries {
			c.shared.Length, c.sharedEntries = bytes, entries
		}
	}
	e.added.Reset()
	e.added.Leaf = d.values.Leaf
	e.added.AppendPicked(&d.values, picks)
	return &e.added, highest
}

package tablefile

import (
	"math/bits"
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
	valueSet
	placed int  // of its keys; a file of one page group never needs their slots
	closed bool // a stretch was left out, so all later ones must be

	// The strings in the other stretches.
	unshared hashSet
}

// catchUp gives slots to the values that were shared since the last call.
func (s *sharing) catchUp() {
	if 4*len(s.keys) > len(s.slots) {
		s.resize(1 << bits.Len(uint(8*len(s.keys))))
	} else {
		s.place(s.placed)
	}
	s.placed = len(s.keys)
}

// hasRoom reports whether a stretch of these values, and so many stored bytes, would be shared.
// The row group has the given number of chunks.
func (s *sharing) hasRoom(added *valueSet, storedBytes, chunks int) bool {
	scale := (chunks + maxSharedChunks - 1) / maxSharedChunks
	tooLarge := len(s.frames)+storedBytes > maxSharedBytes/scale || s.values.Size()+added.values.Size() > maxSharedPlainBytes/scale
	return !s.closed && !tooLarge
}

// offer shares a new stretch if there is room.
func (s *sharing) offer(added *valueSet, frame []byte, chunks int) {
	if !s.hasRoom(added, len(frame), chunks) {
		s.closed = true
		s.noteUnshared(added)
		return
	}
	if s.values.Leaf == nil {
		s.values = column.Vector{Leaf: added.values.Leaf, Offsets: []uint32{0}}
	}
	s.values.AppendValues(&added.values, 0, len(added.keys))
	s.keys = append(s.keys, added.keys...)
	s.frames = append(s.frames, frame...)
}

func (s *sharing) noteUnshared(added *valueSet) {
	// No engine reads shapes.
	if leaf := added.values.Leaf; physicalType(leaf) != format.ByteArray || leaf.Lo == shapeLeaf {
		return
	}
	s.unshared.reserve(len(added.keys))
	for _, k := range added.keys {
		s.unshared.add(k)
	}
}

// wouldRepeat reports whether a page would add a string that the dictionary has
// already. It must then do without: asked for a categorical column, Arrow drops
// such repeats from the dictionary, and takes the indexes for other values.
func (s *sharing) wouldRepeat(added *valueSet) bool {
	return s.unshared.count > 0 && slices.ContainsFunc(added.keys, s.unshared.has)
}

// use notes that a page uses the shared values up to an index. Only the stretches
// that another page uses are copied to the appendix.
func (c *openChunk) use(highestShared int32) {
	for place := 1; c.sharedEntries <= int(highestShared); place++ {
		if bytes, entries := c.dictionary(place); entries > c.sharedEntries {
			c.shared.Length, c.sharedEntries = bytes, entries
		}
	}
}

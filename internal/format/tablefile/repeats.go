package tablefile

// Many columns mix values that repeat with some that never do, as headers, tags and keys, and may
// not have a dictionary (sharing.go). zstd finds those repeats by trying every other byte, which was
// a tenth of a compactor's time. But where values begin is known, so one look for each is enough.
// See journal/matching-whole-values.md.

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

const (
	wordBytes = 8
	// minRepeatBytes is the shortest value that costs more as literals than as a match.
	minRepeatBytes = 5
	// prefixBytes is what two values that differ must begin with for that to be a match.
	prefixBytes = 7

	// maxRepeatBits is for the slots of a large page. Two values in one slot only lose a match.
	maxRepeatBits  = 15
	prefixSlotBits = 10
)

// A repeatFinder makes the sequences of a page's values.
type repeatFinder struct {
	wholes   []uint32                    // by a value's hash, where the last one began
	prefixes [1 << prefixSlotBits]uint32 // the same, by that of its prefix
	shift    uint8                       // from a hash to its slot in wholes

	sequences []sequence
	literals  []byte
}

// reset comes before a page of so many values.
func (f *repeatFinder) reset(values int) {
	slotBits := min(bits.Len(uint(2*values)), maxRepeatBits)
	f.wholes = slices.Grow(f.wholes[:0], 1<<slotBits)[:1<<slotBits]
	f.shift = uint8(64 - slotBits)
	clear(f.wholes)
	clear(f.prefixes[:])
}

// find makes the sequences of the block from start to the end of text. offsets has where
// each of its values begins, and where the last ends.
func (f *repeatFinder) find(text []byte, start uint32, offsets []uint32) {
	sequences := slices.Grow(f.sequences[:0], len(offsets))
	wholes, shift := f.wholes, f.shift%64
	written := start // the sequences have all before this
	for i := 1; i < len(offsets); i++ {
		at, end := offsets[i-1], offsets[i]
		size := end - at
		if size < minRepeatBytes || int(at)+wordBytes > len(text) {
			continue
		}
		// Three words stand for the value. One that is shorter than a word is shifted to the top of each.
		rest, unused := max(size, wordBytes)-wordBytes, 8*(wordBytes-min(size, wordBytes))%64
		first, middle, last := wordAt(text, at)<<unused, wordAt(text, at+rest/2)<<unused, wordAt(text, at+rest)<<unused
		mixed := first + bits.RotateLeft64(middle, 21)*3 + bits.RotateLeft64(last, 43)*5
		slot := &wholes[(mixed^mixed>>32)*goldenRatio>>shift]
		earlier, length := *slot, size
		*slot = at

		sameEnds := earlier < at && wordAt(text, earlier)<<unused == first && wordAt(text, earlier+rest)<<unused == last
		if !sameEnds || size > 2*wordBytes && !bytes.Equal(text[earlier:earlier+size], text[at:end]) {
			if size < wordBytes {
				continue
			}
			prefix := first << (8 * (wordBytes - prefixBytes))
			slot = &f.prefixes[prefix*goldenRatio>>(64-prefixSlotBits)]
			earlier, *slot = *slot, at
			if earlier >= at || wordAt(text, earlier)<<(8*(wordBytes-prefixBytes)) != prefix {
				continue
			}
			length = commonBytes(text[earlier:], text[at:end])
		}

		// Neighbours often repeat together, and then one match does for both.
		offset := at - earlier
		if written == at && len(sequences) > 0 && sequences[len(sequences)-1].takes(text, at, offset) {
			before := &sequences[len(sequences)-1]
			before.match += length
			before.offset = offset
		} else {
			sequences = append(sequences, sequence{literals: at - written, match: length, offset: offset})
		}
		written = at + length
	}
	f.sequences = sequences
	f.gatherLiterals(text[start:])
}

// takes reports whether the bytes of s's match, which end at end, also came offset bytes earlier.
func (s *sequence) takes(text []byte, end, offset uint32) bool {
	start := end - s.match
	return s.offset == offset || start >= offset && bytes.Equal(text[start-offset:end-offset], text[start:end])
}

// gatherLiterals copies all of a block that no match covers.
func (f *repeatFinder) gatherLiterals(block []byte) {
	const short = 2 * column.Stride
	literals := slices.Grow(f.literals[:0], len(block))[:len(block)]
	from, to := 0, 0
	for _, s := range f.sequences {
		if s.literals <= short && from+short <= len(block) {
			*(*[short]byte)(literals[to:]) = [short]byte(block[from:])
		} else {
			copy(literals[to:], block[from:from+int(s.literals)])
		}
		from += int(s.literals + s.match)
		to += int(s.literals)
	}
	f.literals = append(literals[:to], block[from:]...)
}

func wordAt(text []byte, at uint32) uint64 { return le.Uint64(text[at : int(at)+wordBytes]) }

// commonBytes returns how much of value is at the start of text, which is no shorter.
func commonBytes(text, value []byte) uint32 {
	n := 0
	for ; n+wordBytes <= len(value); n += wordBytes {
		if difference := le.Uint64(text[n:]) ^ le.Uint64(value[n:]); difference != 0 {
			return uint32(n + bits.TrailingZeros64(difference)/8)
		}
	}
	for n < len(value) && text[n] == value[n] {
		n++
	}
	return uint32(n)
}

// appendRepeats writes text as a frame's last blocks, whose matches begin where its values do, and which take
// nothing from earlier blocks. Given a code, it codes the rest. text must not be empty, and must be shorter than maxOffset.
func (c *compressor) appendRepeats(dst, text []byte, offsets []uint32, code *code) []byte {
	f := &c.finder
	f.reset(len(offsets))
	for start := 0; start < len(text); start += literalBlockBytes {
		end := min(start+literalBlockBytes, len(text))
		// A value that lies in two blocks is left to the literals.
		first, _ := slices.BinarySearch(offsets, uint32(start))
		last, _ := slices.BinarySearch(offsets, uint32(end+1))
		f.find(text[:end], uint32(start), offsets[first:last])
		dst = c.appendBlock(dst, text[start:end], f.literals, f.sequences, code, end == len(text))
	}
	return dst
}

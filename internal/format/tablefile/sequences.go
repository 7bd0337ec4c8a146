package tablefile

// The library finds its own matches, and takes none from its caller. This is the part
// of zstd that writes them down (RFC 8878, 3.1.1.3.2 and 4.1). See repeats.go.

import (
	"math/bits"
	"slices"
)

// A sequence is some literals, and then a match: bytes that also came offset bytes earlier.
type sequence struct{ literals, match, offset uint32 }

const (
	minMatchBytes = 3
	// sameOffset stands for the offset of the sequence before, in one that has literals.
	// Any other is written as itself plus newOffsetBias.
	sameOffset    = 1
	newOffsetBias = 3
)

// A numeral is a number as zstd writes it: a symbol, and then some of its low bits.
type numeral struct{ symbol, width uint8 }

// A scale divides lengths among symbols. Beyond its table each symbol takes a power of two.
type scale struct {
	small     [128]numeral
	firstWide uint8 // what the place of a larger length's highest bit is added to
}

// newScale takes how many lengths have a symbol each, and then the widths of the next symbols.
func newScale(exact int, widths ...uint8) (s scale) {
	small := s.small[:0]
	for symbol, width := range append(make([]uint8, exact), widths...) {
		for range 1 << width {
			small = append(small, numeral{uint8(symbol), width})
		}
	}
	s.firstWide = uint8(exact+len(widths)) - highestBit(uint32(len(small)))
	return s
}

var (
	literalScale = newScale(16, 1, 1, 1, 1, 2, 2, 3, 3, 4, 6)
	matchScale   = newScale(32, 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5) // of lengths less minMatchBytes
)

func (s *scale) numeral(length uint32) numeral {
	if length < uint32(len(s.small)) {
		return s.small[length]
	}
	width := highestBit(length)
	return numeral{s.firstWide + width, width}
}

func highestBit(n uint32) uint8 { return uint8(bits.Len32(n) - 1) }

func lowBits(n uint32, width uint8) uint64 { return uint64(n) & (1<<(width%64) - 1) }

// A codedSequence has the symbols of a sequence, and all the bits that follow them.
type codedSequence struct {
	extra                   uint64
	width                   uint8
	literals, match, offset uint8
}

// A sequenceWriter writes the sequences of one block after another.
type sequenceWriter struct {
	coded                      []codedSequence
	literals, offsets, matches stateCoder
}

// appendSection appends a block's section of sequences. Their offsets must be below maxOffset.
func (w *sequenceWriter) appendSection(dst []byte, sequences []sequence) []byte {
	const ownTables = 2<<6 | 2<<4 | 2<<2
	dst = appendSequenceCount(dst, len(sequences))
	if len(sequences) == 0 {
		return dst
	}
	w.count(sequences)
	dst = append(dst, ownTables)
	for _, c := range []*stateCoder{&w.literals, &w.offsets, &w.matches} {
		c.fit(len(sequences))
		dst = c.appendDescription(dst)
	}
	return w.appendStream(dst)
}

// maxOffset keeps the extra bits of a sequence within one flush: its two lengths have 16 each at most.
const maxOffset = 1 << (maxFlushBits - 2*16)

// count fills w.coded, and counts the symbols.
func (w *sequenceWriter) count(sequences []sequence) {
	clear(w.literals.shares[:])
	clear(w.offsets.shares[:])
	clear(w.matches.shares[:])
	w.coded = slices.Grow(w.coded[:0], len(sequences))[:len(sequences)]
	coded, lastOffset := w.coded[:len(sequences)], uint32(0)
	for i, s := range sequences {
		offset := s.offset + newOffsetBias
		if s.offset^lastOffset|(s.literals-1)>>31 == 0 { // one condition, so that it takes no branch
			offset = sameOffset
		}
		lastOffset = s.offset

		// Each symbol's lowest length is a multiple of its range, so the extra bits are the length's own.
		literals, match, offsetWidth := literalScale.numeral(s.literals), matchScale.numeral(s.match-minMatchBytes), highestBit(offset)
		extra := lowBits(offset, offsetWidth)<<(match.width%64) | lowBits(s.match-minMatchBytes, match.width)
		extra = extra<<(literals.width%64) | lowBits(s.literals, literals.width)
		c := &coded[i]
		c.extra, c.width = extra, literals.width+match.width+offsetWidth
		c.literals, c.match, c.offset = literals.symbol, match.symbol, offsetWidth

		w.literals.shares[literals.symbol%maxSymbols]++
		w.matches.shares[match.symbol%maxSymbols]++
		w.offsets.shares[offsetWidth%maxSymbols]++
	}
}

// appendStream writes all in the reverse of the order in which it is read.
func (w *sequenceWriter) appendStream(dst []byte) []byte {
	const maxSequenceBytes = (3*stateBits + maxFlushBits) / 8
	dst = slices.Grow(dst, (len(w.coded)+2)*maxSequenceBytes)
	room := dst[:cap(dst)]

	last := &w.coded[len(w.coded)-1]
	literals, offsets, matches := w.literals.begin(last.literals), w.offsets.begin(last.offset), w.matches.begin(last.match)
	out := bitCursor{at: len(dst)}.add(last.extra, last.width).flush(room)
	for i := len(w.coded) - 2; i >= 0; i-- {
		s := &w.coded[i]
		offsets, out = w.offsets.step(offsets, s.offset, out)
		matches, out = w.matches.step(matches, s.match, out)
		literals, out = w.literals.step(literals, s.literals, out)
		out = out.flush(room).add(s.extra, s.width).flush(room)
	}
	for _, state := range []uint32{matches, offsets, literals} {
		out = out.add(lowBits(state, stateBits), stateBits)
	}
	return out.add(1, 1).finish(room) // the mark at which a reader begins
}

// appendSequenceCount needs no third byte. That is for 32,512 or more, and a block has no room for so many of minRepeatBytes.
func appendSequenceCount(dst []byte, n int) []byte {
	const twoBytesFrom = 0x80
	if n < twoBytesFrom {
		return append(dst, byte(n))
	}
	return append(dst, twoBytesFrom+byte(n>>8), byte(n))
}

const (
	stateBits   = 8 // the most that offsets may have
	coderStates = 1 << stateBits
	maxSymbols  = 64
)

// A stateCoder writes one field of all sequences, by finite state entropy.
// A state is from coderStates up to twice that.
type stateCoder struct {
	shares [maxSymbols]uint32 // how often each symbol comes, and after fit how many states it has
	steps  [maxSymbols]struct {
		widthBias uint32 // added to a state, it gives the bits to drop, from bit 16 on
		placeBias uint32 // added to what is left, it gives the place in states
	}
	states [coderStates]uint16
}

// fit shares out the states.
func (c *stateCoder) fit(sequences int) {
	total := uint32(sequences)
	commonest := slices.Index(c.shares[:], slices.Max(c.shares[:]))
	if c.shares[commonest] == total { // a table must have two symbols
		c.shares[1-min(commonest, 1)]++
		total++
	}
	spare, left := uint32(coderStates), uint32(coderStates)
	for _, count := range c.shares {
		spare -= min(count, 1)
	}
	for symbol, count := range c.shares {
		c.shares[symbol] = min(count, 1) + count*spare/total
		left -= c.shares[symbol]
	}
	c.shares[commonest] += left

	// The format says which states those are.
	const stride = coderStates/2 + coderStates/8 + 3
	var owners [coderStates]uint8
	var next [maxSymbols]uint32
	given := uint32(0)
	for symbol, share := range c.shares {
		// Bits are dropped from a state until it is from the symbol's share up to twice that.
		most := uint32(stateBits + 1 - bits.Len32(share))
		c.steps[symbol].widthBias = most<<16 - share<<most
		c.steps[symbol].placeBias = given - share
		next[symbol] = given
		for range share {
			owners[given*stride%coderStates] = uint8(symbol)
			given++
		}
	}
	for state, symbol := range owners {
		c.states[next[symbol]] = uint16(coderStates + state)
		next[symbol]++
	}
}

// appendDescription appends the shares, each in as few bits as the states that are left allow.
func (c *stateCoder) appendDescription(dst []byte) []byte {
	const leastStateBits, mostZeros = 5, 3
	dst = slices.Grow(dst, 2*maxSymbols)
	room := dst[:cap(dst)]
	out := bitCursor{at: len(dst)}.add(stateBits-leastStateBits, 4)
	for symbol, left := 0, uint32(coderStates); left > 0; symbol++ {
		value, highest := c.shares[symbol]+1, left+1
		width := uint8(bits.Len32(highest))
		unused := 1<<width - 1 - highest // so as many of the lowest values take a bit less
		switch {
		case value < unused:
			width--
		case value >= 1<<(width-1):
			value += unused
		}
		out = out.add(uint64(value), width)
		left -= c.shares[symbol]
		if c.shares[symbol] == 0 {
			zeros := slices.IndexFunc(c.shares[symbol+1:], func(share uint32) bool { return share > 0 })
			for range zeros / mostZeros {
				out = out.add(mostZeros, 2)
			}
			out = out.add(uint64(zeros%mostZeros), 2)
			symbol += zeros
		}
		out = out.flush(room)
	}
	return out.finish(room)
}

// begin returns a state of the symbol.
func (c *stateCoder) begin(symbol uint8) uint32 {
	return uint32(c.states[c.steps[symbol].placeBias+c.shares[symbol]])
}

// step goes to a state of the symbol, and adds the bits that lead a reader back.
func (c *stateCoder) step(state uint32, symbol uint8, out bitCursor) (uint32, bitCursor) {
	s := &c.steps[symbol%maxSymbols]
	width := (state + s.widthBias) >> 16 % 32
	out.pending |= uint64(state&(1<<width-1)) << (out.count % 64)
	out.count += uint8(width)
	return uint32(c.states[uint8(state>>width+s.placeBias)]), out
}

// maxFlushBits may be added between two flushes.
const maxFlushBits = 56

// A bitCursor is a place in a stream of bits. It is passed by value, so that it stays in registers.
type bitCursor struct {
	at      int
	pending uint64
	count   uint8
}

func (b bitCursor) add(value uint64, width uint8) bitCursor {
	return bitCursor{b.at, b.pending | value<<(b.count%64), b.count + width}
}

// flush writes the whole bytes. room must have eight from b.at on.
func (b bitCursor) flush(room []byte) bitCursor {
	le.PutUint64(room[b.at:b.at+8], b.pending)
	return bitCursor{b.at + int(b.count/8), b.pending >> (b.count &^ 7 % 64), b.count % 8}
}

// finish returns all of room that has been written.
func (b bitCursor) finish(room []byte) []byte { return room[:b.add(0, 7).flush(room).at] }

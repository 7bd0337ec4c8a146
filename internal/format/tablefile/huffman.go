package tablefile

import (
	"math"
	"slices"

	"github.com/klauspost/compress/huff0"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A code is a Huffman code for the literals of zstd blocks (RFC 8878, 4.2).
//
// A column's pages have the same alphabet, so one code serves many. huff0 would
// count each page's bytes again, which takes as long as coding them does here.
type code struct {
	// An entry has a symbol's bits at its top, and their number at its bottom.
	entries     [256]uint64
	description []byte
	// permille is the size of the block that the code was made for, once coded.
	permille int
}

const (
	maxCodeBits = 11
	lacking     = 1 << 16 // the entry of a symbol that has no bits

	// driftPermille is how much worse a code may do before it is made again.
	driftPermille = 20
)

// fit makes c the best code for block. It keeps the symbols that c had, so that
// rare ones do not each cause a new code again and again.
func (c *code) fit(block []byte, scratch *huff0.Scratch) bool {
	var counts [256]uint32
	for _, b := range block {
		counts[b]++
	}
	for symbol, entry := range c.entries {
		if c.description != nil && entry != lacking {
			counts[symbol] = max(counts[symbol], 1)
		}
	}
	var lengths [256]uint8
	if scratch.TableLog = maxCodeBits; scratch.BuildCTable(&counts) != nil || !scratch.TableBits(&lengths) {
		return false
	}
	description, err := scratch.AppendTable(nil)
	if err != nil {
		return false
	}
	// The longest codes come first, and those of one length in the symbols' order.
	var symbols, next [maxCodeBits + 1]uint64
	for _, n := range lengths {
		symbols[n]++
	}
	for n := maxCodeBits; n > 1; n-- {
		next[n-1] = (next[n] + symbols[n]) / 2
	}
	bits := 0
	for symbol, n := range lengths {
		if c.entries[symbol] = lacking; n > 0 {
			c.entries[symbol] = next[n]<<(64-n) | uint64(n)
			next[n], bits = next[n]+1, bits+int(n)*int(counts[symbol])
		}
	}
	c.description, c.permille = description, 1000*(bits/8+streamsOverhead)/len(block)
	return true
}

// wasteful reports whether a sample of block has so few symbols that even giving
// them all the same length would do better than c.
func (c *code) wasteful(block []byte) bool {
	var seen [256]uint8
	for at := 0; at < len(block); at += len(block)/len(seen) | 1 {
		seen[block[at]] = 1
	}
	return float64(c.permille) > 1050*math.Log2(float64(column.Count(seen[:], 1)))/8+driftPermille
}

// streamsOverhead is the sizes of three streams, and the padding of four.
const streamsOverhead = 3*2 + 4

// appendStreams appends block as four streams. It reports false if c lacks one
// of its symbols or no longer suits it.
func (c *code) appendStreams(dst, block []byte, pairs *pairTable) (_ []byte, ok bool) {
	start, quarter := len(dst), (len(block)+3)/4
	dst = append(slices.Grow(dst, len(block)*maxCodeBits/8+streamsOverhead+16), 0, 0, 0, 0, 0, 0)
	pairs.fill(c, len(block))
	defer pairs.clear()
	for i := range 4 {
		n := c.encode(dst[len(dst):cap(dst)], block[i*quarter:min((i+1)*quarter, len(block))], pairs)
		if n < 0 {
			return dst[:start], false
		}
		if dst = dst[:len(dst)+n]; i < 3 {
			le.PutUint16(dst[start+2*i:], uint16(n))
		}
	}
	return dst, 1000*(len(dst)-start)/len(block) <= c.permille+driftPermille
}

// encode writes one stream, last symbol first, and returns its size or -1.
//
// Bits enter pending at the top. Shifting by, adding and merging whole entries
// saves masking them: what that leaves in the other bits is never looked at.
func (c *code) encode(out, in []byte, pairs *pairTable) int {
	var pending, count, seen uint64
	at := 0
	for entries := &pairs.entries; len(in) >= 8; in = in[:len(in)-8] {
		eight := in[len(in)-8:]
		e3, e2, e1, e0 := entries[le.Uint16(eight[6:])], entries[le.Uint16(eight[4:])], entries[le.Uint16(eight[2:])], entries[le.Uint16(eight)]
		sum := e3 + e2 + e1 + e0
		if sum&(4*pairKnown) == 0 {
			break // the table is empty, or c lacks a symbol
		}
		pending = (((pending>>(e3&63)|e3)>>(e2&63)|e2)>>(e1&63)|e1)>>(e0&63) | e0
		count += sum
		le.PutUint64(out[at:at+8], pending>>(-count&63))
		at, count = at+int(count&63>>3), count&7
	}
	for ; len(in) >= 4; in = in[:len(in)-4] {
		four := in[len(in)-4:]
		e3, e2, e1, e0 := c.entries[four[3]], c.entries[four[2]], c.entries[four[1]], c.entries[four[0]]
		pending = (((pending>>(e3&63)|e3)>>(e2&63)|e2)>>(e1&63)|e1)>>(e0&63) | e0
		count += e3 + e2 + e1 + e0
		le.PutUint64(out[at:at+8], pending>>(-count&63))
		at, seen, count = at+int(count&63>>3), seen|count, count&7
	}
	for _, b := range slices.Backward(in) {
		entry := c.entries[b]
		pending, count = pending>>(entry&63)|entry, count+entry
	}
	pending, count = pending>>1|1<<63, count+1 // the mark at which a reader begins
	le.PutUint64(out[at:], pending>>(-count&63))
	if (seen|count)&(7*lacking) != 0 {
		return -1
	}
	return at + int(count&63+7)/8
}

// A pairTable has the entry of each two symbols of a small code, as that of hexadecimal ids, so
// that they are coded in half the steps. Invariant: it is all zeros but between fill and clear.
type pairTable struct {
	entries [1 << 16]uint64
	symbols []uint8
}

const (
	// pairKnown is in every entry that is filled. Four lengths add up to less, so four of these show in one bit.
	pairKnown = 1 << 6
	// maxPairedBits keeps eight symbols, and the seven bits left over, above an entry's length and pairKnown.
	maxPairedBits = (64 - 7 - 7) / 8
	// bytesPerPair must be coded to repay making an entry.
	bytesPerPair = 8
)

// fill leaves p empty unless c is small beside a block of so many bytes.
func (p *pairTable) fill(c *code, blockBytes int) {
	symbols := p.symbols
	for symbol, entry := range c.entries[:] {
		if entry == lacking {
			continue
		}
		symbols = append(symbols, uint8(symbol))
		if entry&63 > maxPairedBits || bytesPerPair*len(symbols)*len(symbols) > blockBytes {
			return
		}
	}
	p.symbols = symbols
	for _, second := range symbols {
		length := c.entries[second] & 63
		bits := c.entries[second] - length
		for _, first := range symbols {
			entry := c.entries[first]
			p.entries[int(second)<<8|int(first)] = (bits>>(entry&63) | entry) + length + pairKnown
		}
	}
}

func (p *pairTable) clear() {
	for _, second := range p.symbols {
		for _, first := range p.symbols {
			p.entries[int(second)<<8|int(first)] = 0
		}
	}
	p.symbols = p.symbols[:0]
}

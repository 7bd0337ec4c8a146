package tablefile

import (
	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Once a value is split into columns, and those into dictionaries and deltas,
// few pages have long repeats left: most hold random ids or packed bits.
// Searching those for matches is the slowest part of zstd and gains nothing.
// So a page is sampled, and unless matches pay it is written as a zstd frame
// of literals alone (RFC 8878), which any reader takes and which is also
// several times faster to read. Large pages of strings have a third way: see text.go.
const (
	sampleBytes = 2 << 10
	// minSampledBytes is the size below which sampling costs more than it saves.
	minSampledBytes = 3 * sampleBytes
	// Longer values repeat each other at distances that a sample cannot show.
	maxSampledValueBytes = 48
	// matchGainPercent is how much smaller matches must make the sample.
	matchGainPercent = 25
	// entropyGainPercent is the same for Huffman coding, against plain bytes.
	entropyGainPercent = 6
	// lightGainPercent takes its place in a light file, whose bytes are only moved, and
	// not kept. See journal/encoding-twice.md.
	lightGainPercent = 30

	// lightSearchPercent of a light file's page is what zstd's search must save besides.
	lightSearchPercent = 20

	// minGainBytes is what a page must save to repay a table for writer and reader.
	minGainBytes = 512
)

type compressor struct {
	light bool // see Options

	zstd                 *zstd.Encoder
	huffman              huff0.Scratch
	codes                huff0.Scratch
	pairs                *pairTable
	trial                column.Vector
	finder               repeatFinder
	sequences            sequenceWriter
	sample, joined, head []byte
}

func newCompressor() compressor {
	return compressor{
		// Random ids have no matches, and without entropy coding they would be
		// stored at twice their size.
		zstd: must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
			zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(true), zstd.WithWindowSize(1<<20), zstd.WithZeroFrames(true))),
		trial:   column.Vector{Leaf: &column.Node{HoldsBytes: true}, Offsets: []uint32{0}},
		pairs:   new(pairTable),
		huffman: huff0.Scratch{Reuse: huff0.ReusePolicyNone},
	}
}

// gainPercent is how much smaller a step of compression must make a page.
func (c *compressor) gainPercent() int {
	if c.light {
		return lightGainPercent
	}
	return entropyGainPercent
}

// A method is a way to write a page.
type method uint8

const (
	stored method = iota
	entropyCoded
	matched  // by zstd's search
	repeated // by whole values: see repeats.go
)

// A verdict is the method that suited a page. It holds for the same column's
// next pages, as long as they are of about that size.
type verdict struct {
	method    method
	pageBytes int // 0 before any page, and -1 after one that was not judged
	code      *code
}

// holdsFor reports whether v was made for a page of about this size.
func (v *verdict) holdsFor(size int) bool { return size <= 2*v.pageBytes && 2*size >= v.pageBytes }

// appendFrame appends a page, which has the given number of values, as one zstd
// frame. Its head, if it has one, is levels and lengths, and not like its body.
func (c *compressor) appendFrame(dst, head, body []byte, values int, last *verdict) []byte {
	size := len(head) + len(body)
	switch {
	case size < minGainBytes:
		return c.appendLiterals(dst, head, body, nil)
	case size > values*maxSampledValueBytes:
		return c.appendMatched(dst, head, body)
	case last.holdsFor(size):
	case len(body) < minSampledBytes && last.pageBytes == 0:
		// A small table's file has one row group, and no use for a verdict.
		last.pageBytes = -1
		return c.appendMatched(dst, head, body)
	case len(body) < minSampledBytes:
		start := len(dst)
		dst = c.appendMatched(dst, head, body)
		last.method, last.pageBytes = c.judge(body, len(dst)-start, size), size
		return dst
	default:
		// Where there is no head, the body begins with levels, which are not typical of it.
		sample := body[(len(body)-sampleBytes)*3/4:][:sampleBytes]
		c.sample = c.zstd.EncodeAll(sample, c.sample[:0])
		last.method, last.pageBytes = c.judge(sample, len(c.sample), size), size
	}
	switch last.method {
	case stored:
		return c.appendLiterals(dst, head, body, nil)
	case entropyCoded:
		if last.code == nil {
			last.code = new(code)
		}
		return c.appendLiterals(dst, head, body, last.code)
	}
	return c.appendMatched(dst, head, body)
}

func (c *compressor) appendMatched(dst, head, body []byte) []byte {
	if len(head) > 0 {
		c.joined = append(append(c.joined[:0], head...), body...)
		body = c.joined
	}
	return c.zstd.EncodeAll(body, dst)
}

// searchGains reports whether zstd's search repays its time, given what it and the next best method make of a sample.
func (c *compressor) searchGains(plainBytes, otherBytes, zstdBytes int) bool {
	saved := otherBytes - zstdBytes
	// That time goes by the bytes that are searched.
	return 100*saved > matchGainPercent*otherBytes && (!c.light || 100*saved > lightSearchPercent*plainBytes)
}

// judge returns the cheapest method that comes near to what zstd made of sample.
func (c *compressor) judge(sample []byte, zstdBytes, pageBytes int) method {
	if 100*zstdBytes > (100-c.gainPercent())*len(sample) || (len(sample)-zstdBytes)*pageBytes < minGainBytes*len(sample) {
		return stored
	}
	if coded, _, err := huff0.Compress4X(sample, &c.huffman); err != nil || c.searchGains(len(sample), len(coded), zstdBytes) {
		return matched
	}
	return entropyCoded
}

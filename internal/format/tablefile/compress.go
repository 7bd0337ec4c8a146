package tablefile

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
)

// Once a value is split into columns, and those into dictionaries and deltas,
// few pages have long repeats left: most hold random ids or packed bits.
// Searching those for matches is the slowest part of zstd and gains nothing.
// So a page is sampled, and unless matches pay it is written as a zstd frame
// of literals alone (RFC 8878), which any reader takes and which is also
// several times faster to read.
//
// Every frame ends with zstd's checksum. Tarn has its own, but this is the only one
// that all engines check: DuckDB ignores Parquet's, and would return changed values.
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

	// minGainBytes is what a page must save to repay a table for writer and reader.
	minGainBytes = 512

	literalBlockBytes = 128 << 10
	minHuffmanBytes   = 64

	rawBlock, compressedBlock = 0, 2
)

type compressor struct {
	gainPercent int // entropyGainPercent, or lightGainPercent

	zstd           *zstd.Encoder
	huffman        huff0.Scratch
	codes          huff0.Scratch
	sample, joined []byte
}

func newCompressor() compressor {
	return compressor{
		gainPercent: entropyGainPercent,
		// Random ids have no matches, and without entropy coding they would be
		// stored at twice their size.
		zstd: must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
			zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(true), zstd.WithWindowSize(1<<20), zstd.WithZeroFrames(true))),
		huffman: huff0.Scratch{Reuse: huff0.ReusePolicyNone},
	}
}

// A method is a way to write a page.
type method uint8

const (
	stored method = iota
	entropyCoded
	matched
)

// A verdict is the method that suited a page. It holds for the same column's
// next pages, as long as they are of about that size.
type verdict struct {
	method    method
	pageBytes int // 0 before any page, and -1 after one that was not judged
	code      *code
}

// appendFrame appends a page, which has the given number of values, as one zstd
// frame. Its head, if it has one, is levels and lengths, and not like its body.
func (c *compressor) appendFrame(dst, head, body []byte, values int, last *verdict) []byte {
	size := len(head) + len(body)
	switch {
	case size < minGainBytes:
		return c.appendLiterals(dst, head, body, nil)
	case size > values*maxSampledValueBytes:
		return c.appendMatched(dst, head, body)
	case size <= 2*last.pageBytes && 2*size >= last.pageBytes:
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

// judge returns the cheapest method that comes near to what zstd made of sample.
func (c *compressor) judge(sample []byte, zstdBytes, pageBytes int) method {
	if 100*zstdBytes > (100-c.gainPercent)*len(sample) || (len(sample)-zstdBytes)*pageBytes < minGainBytes*len(sample) {
		return stored
	}
	if coded, _, err := huff0.Compress4X(sample, &c.huffman); err != nil || 100*zstdBytes < (100-matchGainPercent)*len(coded) {
		return matched
	}
	return entropyCoded
}

// appendLiterals writes a frame without matches. Given a code, it codes the body.
func (c *compressor) appendLiterals(dst, head, body []byte, code *code) []byte {
	const zstdMagic, oneSegmentWithSize, withChecksum = 0xfd2fb528, 2<<6 | 1<<5, 1 << 2
	dst = append(le.AppendUint32(dst, zstdMagic), oneSegmentWithSize|withChecksum)
	dst = le.AppendUint32(dst, uint32(len(head)+len(body)))
	dst = c.appendBlocks(dst, head, body, code)

	var sum xxhash.Digest
	sum.Reset()
	_, _ = sum.Write(head) // it cannot fail
	_, _ = sum.Write(body)
	return le.AppendUint32(dst, uint32(sum.Sum64()))
}

func (c *compressor) appendBlocks(dst, head, body []byte, code *code) []byte {
	left := len(head) + len(body)
	if left == 0 {
		return appendBlockHeader(dst, rawBlock, 0, true)
	}
	for block := range slices.Chunk(head, literalBlockBytes) {
		left -= len(block)
		dst = append(appendBlockHeader(dst, rawBlock, len(block), left == 0), block...)
	}
	for block := range slices.Chunk(body, literalBlockBytes) {
		left -= len(block)
		coded := false
		if code != nil && len(block) >= minHuffmanBytes {
			if code.description != nil && !code.wasteful(block) {
				dst, coded = code.appendBlock(dst, block, left == 0)
			}
			if !coded && code.fit(block, &c.codes) {
				dst, coded = code.appendBlock(dst, block, left == 0)
			}
		}
		if !coded {
			dst = append(appendBlockHeader(dst, rawBlock, len(block), left == 0), block...)
		}
	}
	return dst
}

// appendBlock reports false, having appended nothing, unless c suits block and shrinks it.
func (c *code) appendBlock(dst, block []byte, last bool) (_ []byte, ok bool) {
	// The block's header, that of four streams with sizes of 18 bits, and an
	// empty list of sequences.
	const blockHeaderBytes, fourStreams, headerBytes, noSequences = 3, 2 | 3<<2, 5, 0
	start := len(dst)
	dst = append(append(dst, make([]byte, blockHeaderBytes+headerBytes)...), c.description...)
	dst, ok = c.appendStreams(dst, block)
	coded := len(dst) - start - blockHeaderBytes - headerBytes
	if !ok || headerBytes+coded+1 >= len(block) {
		return dst[:start], false
	}
	var header [8]byte
	le.PutUint64(header[:], fourStreams|uint64(len(block))<<4|uint64(coded)<<22)
	copy(dst[len(appendBlockHeader(dst[:start], compressedBlock, headerBytes+coded+1, last)):], header[:headerBytes])
	return append(dst, noSequences), true
}

func appendBlockHeader(dst []byte, kind, size int, last bool) []byte {
	header := kind<<1 | size<<3
	if last {
		header |= 1
	}
	return append(dst, byte(header), byte(header>>8), byte(header>>16))
}

package tablefile

import (
	"slices"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
)

// Once a value is split into columns, and those into dictionaries and deltas,
// few pages have long repeats left: most hold random ids or packed bits.
// Searching those for matches is the slowest part of zstd and gains nothing.
// So a page is sampled, and unless matches pay it is written as a zstd frame
// of literals alone (RFC 8878), which any reader takes and which is also
// several times faster to read.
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

	literalBlockBytes = 64 << 10
	minHuffmanBytes   = 64

	rawBlock, compressedBlock = 0, 2
)

type compressor struct {
	zstd    *zstd.Encoder
	huffman huff0.Scratch
	sample  []byte
}

func newCompressor() compressor {
	return compressor{
		// Random ids have no matches, and without entropy coding they would be
		// stored at twice their size.
		zstd: must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
			zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20), zstd.WithZeroFrames(true))),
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
	pageBytes int
}

// appendFrame appends page, which has the given number of values, as one zstd frame.
func (c *compressor) appendFrame(dst, page []byte, values int, last *verdict) []byte {
	if len(page) < minHuffmanBytes {
		return c.appendLiterals(dst, page, false)
	}
	if len(page) > values*maxSampledValueBytes {
		return c.zstd.EncodeAll(page, dst)
	}
	if len(page) > 2*last.pageBytes || 2*len(page) < last.pageBytes {
		if len(page) < minSampledBytes {
			start := len(dst)
			dst = c.zstd.EncodeAll(page, dst)
			*last = verdict{c.judge(page, len(dst)-start), len(page)}
			return dst
		}
		// A page begins with levels and lengths, which are not typical of it.
		sample := page[(len(page)-sampleBytes)*3/4:][:sampleBytes]
		c.sample = c.zstd.EncodeAll(sample, c.sample[:0])
		*last = verdict{c.judge(sample, len(c.sample)), len(page)}
	}
	if last.method == matched {
		return c.zstd.EncodeAll(page, dst)
	}
	return c.appendLiterals(dst, page, last.method == entropyCoded)
}

// judge returns the cheapest method that comes near to what zstd made of sample.
func (c *compressor) judge(sample []byte, zstdBytes int) method {
	if 100*zstdBytes > (100-entropyGainPercent)*len(sample) {
		return stored
	}
	if coded, _, err := huff0.Compress4X(sample, &c.huffman); err != nil || 100*zstdBytes < (100-matchGainPercent)*len(coded) {
		return matched
	}
	return entropyCoded
}

func (c *compressor) appendLiterals(dst, page []byte, huffman bool) []byte {
	const zstdMagic, oneSegmentWithSize = 0xfd2fb528, 2<<6 | 1<<5
	dst = le.AppendUint32(append(le.AppendUint32(dst, zstdMagic), oneSegmentWithSize), uint32(len(page)))
	if len(page) == 0 {
		return appendBlockHeader(dst, rawBlock, 0, true)
	}
	left := len(page)
	for block := range slices.Chunk(page, literalBlockBytes) {
		left -= len(block)
		if huffman && len(block) >= minHuffmanBytes {
			// The header of four Huffman streams with sizes of 18 bits, and an
			// empty list of sequences.
			const fourStreams, headerBytes, noSequences = 2 | 3<<2, 5, 0
			if coded, _, err := huff0.Compress4X(block, &c.huffman); err == nil && headerBytes+len(coded)+1 < len(block) {
				dst = appendBlockHeader(dst, compressedBlock, headerBytes+len(coded)+1, left == 0)
				dst = le.AppendUint64(dst, fourStreams|uint64(len(block))<<4|uint64(len(coded))<<22)[:len(dst)+headerBytes]
				dst = append(append(dst, coded...), noSequences)
				continue
			}
		}
		dst = append(appendBlockHeader(dst, rawBlock, len(block), left == 0), block...)
	}
	return dst
}

func appendBlockHeader(dst []byte, kind, size int, last bool) []byte {
	header := kind<<1 | size<<3
	if last {
		header |= 1
	}
	return append(dst, byte(header), byte(header>>8), byte(header>>16))
}

package tablefile

// The frames that Tarn writes itself, without zstd's search (RFC 8878, 3.1.1).
//
// Every frame ends with zstd's checksum. Tarn has its own, but this is the only one
// that all engines check: DuckDB ignores Parquet's, and would return changed values.

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
)

const (
	literalBlockBytes = 128 << 10
	minHuffmanBytes   = 64

	rawBlock, runBlock, compressedBlock = 0, 1, 2
	blockHeaderBytes                    = 3
)

// appendLiterals writes a frame without matches. Given a code, it codes the body.
func (c *compressor) appendLiterals(dst, head, body []byte, code *code) []byte {
	left := len(head) + len(body)
	dst = appendFrameHeader(dst, left)
	if left == 0 {
		dst = appendRawBlock(dst, nil, true)
	}
	for block := range slices.Chunk(head, literalBlockBytes) {
		left -= len(block)
		dst = appendRawBlock(dst, block, left == 0)
	}
	for block := range slices.Chunk(body, literalBlockBytes) {
		left -= len(block)
		dst = c.appendBlock(dst, block, block, nil, code, left == 0)
	}
	return appendFrameChecksum(dst, head, body)
}

func appendFrameHeader(dst []byte, size int) []byte {
	const zstdMagic, oneSegmentWithSize, withChecksum = 0xfd2fb528, 2<<6 | 1<<5, 1 << 2
	dst = append(le.AppendUint32(dst, zstdMagic), oneSegmentWithSize|withChecksum)
	return le.AppendUint32(dst, uint32(size))
}

func appendFrameChecksum(dst, head, body []byte) []byte {
	var sum xxhash.Digest
	sum.Reset()
	_, _ = sum.Write(head) // it cannot fail
	_, _ = sum.Write(body)
	return le.AppendUint32(dst, uint32(sum.Sum64()))
}

// appendBlocksOf appends the blocks of a frame that was just written, as the first of another. None is then the last.
func appendBlocksOf(dst, frame []byte) []byte {
	var header zstd.Header
	blocks := must(header.DecodeAndStrip(frame))
	for last := false; !last; {
		word := int(blocks[0]) | int(blocks[1])<<8 | int(blocks[2])<<16
		size := word >> 3
		if word>>1&3 == runBlock {
			size = 1
		}
		last = word&1 != 0
		dst = append(appendUint24(dst, word&^1), blocks[blockHeaderBytes:][:size]...)
		blocks = blocks[blockHeaderBytes+size:]
	}
	return dst
}

// appendBlock appends the block that literals and sequences make of plain, or plain itself if that is no larger.
func (c *compressor) appendBlock(dst, plain, literals []byte, sequences []sequence, code *code, last bool) []byte {
	start := len(dst)
	dst = append(dst, make([]byte, blockHeaderBytes)...)
	dst, coded := c.appendCodedLiterals(dst, literals, code)
	if !coded {
		if len(sequences) == 0 {
			return appendRawBlock(dst[:start], plain, last)
		}
		const storedWith20BitSize = 3 << 2
		dst = append(appendUint24(dst, storedWith20BitSize|len(literals)<<4), literals...)
	}
	dst = c.sequences.appendSection(dst, sequences)

	size := len(dst) - start - blockHeaderBytes
	if size >= len(plain) {
		return appendRawBlock(dst[:start], plain, last)
	}
	return appendBlockHeader(dst[:start], compressedBlock, size, last)[:len(dst)]
}

// appendCodedLiterals makes the code anew if it no longer suits. It appends nothing unless that shrinks them.
func (c *compressor) appendCodedLiterals(dst, literals []byte, code *code) (_ []byte, coded bool) {
	if code == nil || len(literals) < minHuffmanBytes {
		return dst, false
	}
	if code.description != nil && !code.wasteful(literals) {
		dst, coded = code.appendSection(dst, literals, c.pairs)
	}
	if !coded && code.fit(literals, &c.codes) {
		dst, coded = code.appendSection(dst, literals, c.pairs)
	}
	return dst, coded
}

// appendSection reports false, having appended nothing, unless c suits the literals and shrinks them.
func (c *code) appendSection(dst, literals []byte, pairs *pairTable) (_ []byte, ok bool) {
	// The header is that of four streams, with sizes of 18 bits.
	const fourStreams, headerBytes = 2 | 3<<2, 5
	start := len(dst)
	dst = append(append(dst, make([]byte, headerBytes)...), c.description...)
	dst, ok = c.appendStreams(dst, literals, pairs)
	coded := len(dst) - start - headerBytes
	if !ok || headerBytes+coded+1 >= len(literals) {
		return dst[:start], false
	}
	var header [8]byte
	le.PutUint64(header[:], fourStreams|uint64(len(literals))<<4|uint64(coded)<<22)
	copy(dst[start:], header[:headerBytes])
	return dst, true
}

func appendRawBlock(dst, block []byte, last bool) []byte {
	return append(appendBlockHeader(dst, rawBlock, len(block), last), block...)
}

func appendBlockHeader(dst []byte, kind, size int, last bool) []byte {
	header := kind<<1 | size<<3
	if last {
		header |= 1
	}
	return appendUint24(dst, header)
}

func appendUint24(dst []byte, n int) []byte { return append(dst, byte(n), byte(n>>8), byte(n>>16)) }

package envelope

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// zstd.EncodeTo would make an encoder for each core again after each collection, which
// costs far more than the few small values that a node compresses in a second.
var compressors = sync.Pool{New: func() any {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20),
		zstd.WithLowerEncoderMem(true), zstd.WithZeroFrames(true))
	if err != nil {
		panic(err) // the options are fixed
	}
	return encoder
}}

// AppendCompressed appends payload as one zstd frame.
func AppendCompressed(dst, payload []byte) []byte {
	compressor := compressors.Get().(*zstd.Encoder)
	defer compressors.Put(compressor)
	return compressor.EncodeAll(payload, dst)
}

// maxDecompressed bounds what Decompress returns.
const maxDecompressed = 64 << 20

var decompressors = sync.Pool{New: func() any {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxDecompressed))
	if err != nil {
		panic(err) // the options are fixed
	}
	return decoder
}}

// Decompress reverses AppendCompressed, for a value of the catalog.
func Decompress(frame []byte) ([]byte, error) {
	decompressor := decompressors.Get().(*zstd.Decoder)
	defer decompressors.Put(decompressor)
	return decompressor.DecodeAll(frame, nil)
}

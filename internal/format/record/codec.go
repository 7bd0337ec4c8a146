package record

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

// A Codec is one of Kafka's compressions, by its number in a batch's header.
type Codec byte

const (
	Uncompressed Codec = iota
	Gzip
	Snappy
	LZ4
	Zstd
)

// CodecNamed returns the codec that Kafka's settings call name.
func CodecNamed(name string) (Codec, bool) {
	i := slices.Index([]string{"uncompressed", "gzip", "snappy", "lz4", "zstd"}, name)
	return Codec(max(i, 0)), i >= 0
}

// maxZstdWindowBytes is the window of zstd's highest level, and the most that
// a frame's header can make us allocate.
const maxZstdWindowBytes = 128 << 20

var (
	gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}
	lz4Readers  = sync.Pool{New: func() any { return lz4.NewReader(nil) }}
	zstdReaders = sync.Pool{New: func() any {
		r, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true),
			zstd.WithDecoderMaxWindow(maxZstdWindowBytes)) // fails only for bad options
		return r
	}}
)

// decompress never produces much more than maxBytes, whatever src claims.
func decompress(codec Codec, src []byte, maxBytes int) (out []byte, err error) {
	switch codec {
	case Snappy:
		out, err = unsnappy(src, maxBytes)
	case Gzip:
		r := gzipReaders.Get().(*gzip.Reader)
		defer gzipReaders.Put(r)
		if err = r.Reset(bytes.NewReader(src)); err == nil {
			out, err = readAtMost(r, len(src), maxBytes)
		}
	case LZ4:
		r := lz4Readers.Get().(*lz4.Reader)
		defer lz4Readers.Put(r)
		r.Reset(bytes.NewReader(src))
		out, err = readAtMost(r, len(src), maxBytes)
	case Zstd:
		r := zstdReaders.Get().(*zstd.Decoder)
		defer zstdReaders.Put(r)
		if err = r.Reset(bytes.NewReader(src)); err == nil {
			out, err = readAtMost(r, len(src), maxBytes)
		}
	default:
		return nil, fmt.Errorf("%w %d", ErrCodec, codec)
	}
	if err != nil && !errors.Is(err, ErrTooLarge) {
		err = fmt.Errorf("%w: it does not decompress: %v", ErrInvalid, err)
	}
	return out, err
}

func readAtMost(r io.Reader, compressedBytes, maxBytes int) ([]byte, error) {
	out := make([]byte, 0, min(3*compressedBytes, maxBytes)+bytes.MinRead)
	for {
		if len(out) == cap(out) {
			// Unlike append, this never takes more than the caller has made room for.
			out = append(make([]byte, 0, min(2*cap(out), maxBytes+1)), out...)
		}
		n, err := r.Read(out[len(out):cap(out)])
		out = out[:len(out)+n]
		switch {
		case len(out) > maxBytes:
			return nil, tooLarge(maxBytes)
		case err == io.EOF:
			return out, nil
		case err != nil:
			return nil, err
		}
	}
}

// Java frames its snappy blocks behind this magic and two version numbers.
// Other clients send one bare block.
const (
	xerialMagic       = "\x82SNAPPY\x00"
	xerialHeaderBytes = len(xerialMagic) + 8
)

func unsnappy(src []byte, maxBytes int) (out []byte, err error) {
	if len(src) < xerialHeaderBytes || !bytes.HasPrefix(src, []byte(xerialMagic)) {
		return appendSnappyBlock(nil, src, maxBytes)
	}
	for src = src[xerialHeaderBytes:]; len(src) > 0; {
		if len(src) < 4 || int64(be.Uint32(src)) > int64(len(src)-4) {
			return nil, io.ErrUnexpectedEOF
		}
		end := 4 + int(be.Uint32(src))
		if out, err = appendSnappyBlock(out, src[4:end], maxBytes); err != nil {
			return nil, err
		}
		src = src[end:]
	}
	return out, nil
}

func appendSnappyBlock(dst, block []byte, maxBytes int) ([]byte, error) {
	n, err := s2.DecodedLen(block)
	if err != nil {
		return nil, err
	}
	if n > maxBytes-len(dst) {
		return nil, tooLarge(maxBytes)
	}
	dst = slices.Grow(dst, n)
	_, err = s2.Decode(dst[len(dst):len(dst)+n], block)
	return dst[:len(dst)+n], err
}

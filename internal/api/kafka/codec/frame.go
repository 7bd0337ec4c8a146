package codec

import (
	"math/bits"
	"sync"

	"github.com/tarnhq/tarn/internal/base/headroom"
)

// Frames are pooled in sizes that are powers of two.
const (
	smallestFrameShift = 9
	largestFrameShift  = 22
)

var framePools [largestFrameShift + 1]sync.Pool

// SizeBytes is the length of the size with which a frame begins.
const SizeBytes = 4

// A Frame is pooled memory for one request or reply.
type Frame struct{ Bytes []byte }

func frameShift(size int) int { return max(bits.Len(uint(size-1)), smallestFrameShift) }

// FrameCost returns the memory that NewFrame(size) takes.
func FrameCost(size int) int {
	if shift := frameShift(size); shift <= largestFrameShift {
		return 1 << shift
	}
	return size
}

// NewFrame returns one whose bytes are not cleared.
func NewFrame(size int) *Frame {
	if shift := frameShift(size); shift <= largestFrameShift {
		if f, ok := framePools[shift].Get().(*Frame); ok {
			f.Bytes = f.Bytes[:size]
			return f
		}
	}
	defer headroom.Expect(int64(FrameCost(size))).Done()
	return &Frame{make([]byte, size, FrameCost(size))}
}

// Recycle gives f back. Nothing may use its bytes afterwards.
func (f *Frame) Recycle() {
	if shift := frameShift(cap(f.Bytes)); shift <= largestFrameShift {
		framePools[shift].Put(f)
	}
}

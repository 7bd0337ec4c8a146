package kafka

import (
	"math/bits"
	"sync"
)

// Frames are pooled in sizes that are powers of two.
const (
	smallestFrameShift = 9
	largestFrameShift  = 22
)

var framePools [largestFrameShift + 1]sync.Pool

type frame struct{ bytes []byte }

func frameShift(size int) int { return max(bits.Len(uint(size-1)), smallestFrameShift) }

// frameCost returns the memory that newFrame(size) takes.
func frameCost(size int) int {
	if shift := frameShift(size); shift <= largestFrameShift {
		return 1 << shift
	}
	return size
}

func newFrame(size int) *frame {
	if shift := frameShift(size); shift <= largestFrameShift {
		if f, ok := framePools[shift].Get().(*frame); ok {
			f.bytes = f.bytes[:size]
			return f
		}
	}
	return &frame{make([]byte, size, frameCost(size))}
}

func (f *frame) recycle() {
	if shift := frameShift(cap(f.bytes)); shift <= largestFrameShift {
		framePools[shift].Put(f)
	}
}

// emptied returns s for reuse, without what it pointed to.
func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

// Package headroom keeps garbage from taking a process past its memory limit.
//
// Each queue and cache has a budget, which bounds what is in use. Garbage fills the rest of the
// heap, and Go's limit on that is soft. The collector makes nobody wait for a buffer without
// pointers. And once it seems to take half of the time, as it does on starved processors, the
// runtime lets the heap grow instead. So whoever is about to allocate in bulk says so here, and
// waits for a whole collection if there is no room. See journal/memory-headroom.md.
package headroom

import (
	"math"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// lookBytes is how much may be announced between two looks at the heap.
	lookBytes = 1 << 20
	// A collector that keeps up passes its limit by less than this share, and less than maxMarginBytes.
	marginShare    = 16
	maxMarginBytes = 64 << 20
)

var (
	// coming is the bytes that have been announced, and may not be in the heap yet.
	coming atomic.Int64
	// unseen is those that have been announced since a look last ended.
	unseen atomic.Int64
	// collections counts those that Expect has finished.
	collections atomic.Int64

	looking sync.Mutex
	// leastHeld is the least that was seen since the last of them. It is guarded by looking.
	leastHeld int64
)

// A Promise is bytes that are about to be allocated.
type Promise int64

// Expect comes before about so many bytes are allocated, and the Promise's Done after.
// It waits only for garbage to go, since what is in use is for the budgets to bound.
func Expect(bytes int64) Promise {
	if unseen.Add(bytes) < lookBytes {
		return 0
	}
	limit := debug.SetMemoryLimit(-1)
	if limit == math.MaxInt64 {
		unseen.Store(0)
		return 0
	}
	looking.Lock()
	defer looking.Unlock()
	held := heldBytes()
	leastHeld = min(leastHeld, held)
	margin := min(limit/marginShare, maxMarginBytes)
	fits := held+coming.Add(bytes) <= limit+margin
	// If nearly all is in use, another collection would free nothing.
	mayHaveGarbage := held+bytes >= leastHeld+margin/2
	if !fits && mayHaveGarbage {
		debug.FreeOSMemory()
		leastHeld = heldBytes()
		collections.Add(1)
	}
	unseen.Store(0)
	return Promise(bytes)
}

// Bytes is make for a buffer that may be large.
func Bytes(n int64) []byte {
	defer Expect(n).Done()
	return make([]byte, n)
}

// Uncleared is Bytes for a caller that writes every byte before any is read, or else drops the buffer.
func Uncleared(n int64) []byte {
	defer Expect(n).Done()
	return Untouched(n)
}

// Untouched returns memory that may hold anything, and announces nothing. make would clear it, and so touch
// it all, if it began in pages that had been used.
func Untouched(n int64) []byte {
	var object strings.Builder
	object.Grow(int(n))
	object.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(object.String()), n)
}

// Done says that the bytes are in the heap.
func (p Promise) Done() {
	if p != 0 {
		coming.Add(-int64(p))
	}
}

// heldBytes is all the memory that the runtime has not given back.
func heldBytes() int64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
}

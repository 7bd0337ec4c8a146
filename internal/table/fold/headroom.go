package fold

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// smallBytes is an allocation that the collector keeps up with.
const smallBytes = 1 << 20

// headroom keeps large buffers from taking the process past its memory limit.
//
// Reservations bound what is in use, but garbage fills the rest of the heap. The collector
// starts only near the limit, and makes nobody wait for a buffer that has no pointers.
// So batches that begin together would all take theirs on top of that garbage.
type headroom struct {
	mu     sync.Mutex
	coming int64 // bytes that have been announced, and may not be in the heap yet
}

// expect comes before bytes are allocated, and done after. It collects first if they would not fit.
func (h *headroom) expect(bytes int64) (done func()) {
	if bytes < smallBytes {
		return func() {}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.coming += bytes
	if heldBytes()+h.coming > debug.SetMemoryLimit(-1) {
		runtime.GC()
	}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.coming -= bytes
	}
}

// heldBytes is the runtime's memory that can neither be used again nor given back without a collection.
func heldBytes() int64 {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64() - samples[2].Value.Uint64())
}

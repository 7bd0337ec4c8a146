package objstore

import (
	"hash/maphash"
	"sync/atomic"
)

// rememberedReads are about a minute of a busy node's.
const rememberedReads = 1 << 16

// readHistory knows which log bucket has answered each recent read. Only the caller can tell that a copy
// is damaged, and it then reads the same bytes again. So a repeated read goes to the next bucket.
// A read that is forgotten or mistaken for another costs only time.
type readHistory struct {
	seed maphash.Seed
	// Each has some bits of a read's hash, and below those the bit of a bucket.
	slots [rememberedReads]atomic.Uint32
}

func (h *readHistory) find(name string, r Range) (slot *atomic.Uint32, tag uint32) {
	type read struct {
		name string
		part Range
	}
	hash := maphash.Comparable(h.seed, read{name, r})
	return &h.slots[hash%rememberedReads], uint32(hash>>32) &^ allLogBuckets
}

func (h *readHistory) note(name string, r Range, from *logBucket) {
	slot, tag := h.find(name, r)
	slot.Store(tag | uint32(from.bit))
}

// source returns the bit of the bucket that last answered this read, or zero.
func (h *readHistory) source(name string, r Range) uint8 {
	slot, tag := h.find(name, r)
	if known := slot.Load(); known&^allLogBuckets == tag {
		return uint8(known & allLogBuckets)
	}
	return 0
}

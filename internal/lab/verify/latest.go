package verify

import (
	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/lab/prefetch"
)

// latest holds each producer's highest event number. It is a hash table that
// costs one cache miss, where a map costs three. The zero value is empty.
type latest struct {
	// Their number is a power of two. Event 0 is never stored, so it marks a free slot.
	slots []larkfield.ID
	used  int
}

// raise records the event if it is its producer's highest, and returns the
// highest before it, or 0.
func (l *latest) raise(id larkfield.ID) (before uint32) {
	if 2*l.used >= len(l.slots) {
		old := l.slots
		l.slots = make([]larkfield.ID, max(8, 2*len(old)))
		for _, id := range old {
			if id.N != 0 {
				*l.slot(id.Producer) = id
			}
		}
	}
	slot := l.slot(id.Producer)
	if before = slot.N; id.N > before {
		if *slot = id; before == 0 {
			l.used++
		}
	}
	return before
}

func (l *latest) prefetch(producer uint32) {
	if len(l.slots) > 0 {
		prefetch.ForWrite(&l.slots[producer&uint32(len(l.slots)-1)])
	}
}

// A topic's producers mostly have neighbouring ids, so ids collide less than their hashes would.
func (l *latest) slot(producer uint32) *larkfield.ID {
	mask, step := uint32(len(l.slots)-1), producer*0x9e3779b1>>16|1
	for at := producer; ; at += step {
		if slot := &l.slots[at&mask]; slot.N == 0 || slot.Producer == producer {
			return slot
		}
	}
}

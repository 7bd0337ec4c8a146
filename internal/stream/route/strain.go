package route

import (
	"slices"

	"github.com/tarnhq/tarn/internal/state/lane"
)

// Events can cost much more than their number says: when each comes in a request of its
// own, or has twenty consumers. A writer would then run out of processors below its
// capacity, hold its producers back, and never report enough for spares to be recruited.
// So its events count for more, until its report says how busy it is.

const (
	// busyAtCapacity is the share of its processors at which a writer reports its capacity.
	busyAtCapacity = 0.5
	// mostStrain bounds what an event counts for. Beyond it the work is hardly the events'.
	mostStrain = 8
)

// A strain is how busy a broker's processors were in the last few samples. Only the least
// counts, so that a union read or a garbage collection moves no lanes.
type strain [3]float64

// weigh takes a sample, and scales its events up if they are too few for it.
func (s *strain) weigh(events map[lane.ID]int, rate, busy float64, capacity int) {
	copy(s[:], s[1:])
	s[len(s)-1] = busy
	worth := slices.Min(s[:]) / busyAtCapacity * float64(capacity)
	if rate == 0 || worth <= rate {
		return
	}
	for id, n := range events {
		events[id] = int(float64(n) * min(worth/rate, mostStrain))
	}
}

package sequence

// Clients can make up producer ids without end, so a sequencer's memory for them has two bounds.
//
// Rations slow the producers that it lets in. But a lane that is loaded brings all that it was ever
// given: by another sequencer, or before a restart. So once producers have twice their memory, only one
// band at a time may load large lanes, on an overdraft, and it lets them go when its offers are claimed.
// That is slow, and lasts until the band's commits have made its producers idle, or others have made room.

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tarnhq/tarn/internal/state/lane"
)

const (
	// maxLaneProducers keeps a lane's part of a checkpoint, for which claims wait, to some tens of milliseconds.
	maxLaneProducers = 100_000
	// assuredLaneProducers is what a lane may have once all together have filled their memory,
	// and leastLaneProducers what it may have however many the others do.
	assuredLaneProducers = 2048
	leastLaneProducers   = 64
	// smallLaneProducers is how many a lane may have and never need an overdraft.
	smallLaneProducers = 2 * leastLaneProducers
	// producerBytes is the memory of a producer that writes one partition, with its part of a checkpoint.
	// One that writes more counts as several: see lane.State.Producers.
	producerBytes = 256
	// trickleSize is how many producers a full lane takes when it has its turn.
	trickleSize = 16
	// maxOverdraft is how long a band that always has offers waiting keeps the others from their turns.
	maxOverdraft = time.Second
)

// producerMemory counts the producers of all of a sequencer's lanes.
type producerMemory struct {
	room      int64
	all       atomic.Int64 // with those of lanes that are being loaded, by estimate
	overdrawn atomic.Bool
	// trickle paces the turns of all full lanes, so that half of the room
	// fills in the time after which idle producers leave it.
	trickle *rate.Limiter
}

func newProducerMemory(bytes int) *producerMemory {
	turns := float64(bytes) / producerBytes / 2 / trickleSize
	perSecond := turns / (2 * lane.IdleAfter).Seconds()
	return &producerMemory{room: int64(bytes / producerBytes), trickle: rate.NewLimiter(rate.Limit(perSecond), 1+int(perSecond))}
}

// recount changes one lane's count.
func (m *producerMemory) recount(counted *int64, count int64) {
	if count != *counted {
		m.all.Add(count - *counted)
		*counted = count
	}
}

func (m *producerMemory) fits(more int64) bool { return m.all.Load()+more <= 2*m.room }

// ration is for a lane that is about to sequence a block.
func (m *producerMemory) ration(l *laneState, block *lane.Offer) {
	switch {
	case m.all.Load() <= m.room:
		l.state.Ration(maxLaneProducers)
	case m.fits(0):
		l.state.Ration(assuredLaneProducers)
	default:
		// A ration for each lane and claim is no bound where there are thousands of lanes.
		l.state.RationAll(m.lastRation(l, block))
	}
}

// lastRation returns how many more producers a lane may take, when they have twice their memory.
func (m *producerMemory) lastRation(l *laneState, block *lane.Offer) int {
	if left := leastLaneProducers - l.producers; left > 0 {
		return int(left)
	}
	// Most blocks have no newcomer, and would use up the turns of those that do.
	if l.state.HasNewcomer([]lane.Offer{*block}) && m.trickle.AllowN(time.Now(), 1) {
		return trickleSize
	}
	return 0
}

// hasRoomFor reports whether a lane may be loaded now.
func (t *tenure) hasRoomFor(l *laneState) bool {
	if l.estimate <= smallLaneProducers || t.s.memory.fits(l.estimate) {
		return true
	}
	if t.s.memory.overdrawn.CompareAndSwap(false, true) {
		t.overdraft = true
		t.overdrawn = time.Now()
	}
	return t.overdraft
}

// shedLanes pays an overdraft back. A checkpoint comes first: only that trims the catalog, and lets idle producers go.
func (t *tenure) shedLanes() {
	if !t.overdraft || t.loads > 0 || t.wantsImage() {
		return
	}
	awaited := slices.ContainsFunc(t.members, func(m *member) bool { return len(m.waiting) > 0 })
	if awaited && time.Since(t.overdrawn) < maxOverdraft {
		return
	}
	for i := range t.lanes {
		l := &t.lanes[i]
		if l.loaded && l.producers > smallLaneProducers && !t.s.memory.fits(0) {
			l.estimate = l.producers
			l.loaded = false
			l.state.DropProducers()
			t.s.memory.recount(&l.producers, 0)
		}
	}
	t.endOverdraft()
}

func (t *tenure) endOverdraft() {
	if t.overdraft {
		t.overdraft = false
		t.s.memory.overdrawn.Store(false)
	}
}

package ingest

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/tarnhq/tarn/internal/state/lane"
)

const (
	// maxLaneProducers keeps a lane's checkpoint, for which its commits wait, to some tens of milliseconds.
	maxLaneProducers = 100_000
	// assuredLaneProducers is what a lane may have once all together have filled their memory,
	// and leastLaneProducers what it may have however many the others do.
	assuredLaneProducers = 2048
	leastLaneProducers   = 64
	// producerBytes is the memory of a producer that writes one partition, with its part of a checkpoint.
	// One that writes more counts as several: see lane.State.Producers.
	producerBytes = 256
	// trickleSize is how many producers a full lane takes when it has its turn.
	trickleSize = 16
)

// producerRoom is how many producers fit in ProducerBytes.
func (c *Config) producerRoom() int64 { return int64(c.ProducerBytes / producerBytes) }

// newTrickle paces the turns of all full lanes, so that half of a broker's memory for
// producers fills in the time after which idle ones leave it.
func newTrickle(memoryBytes int) *rate.Limiter {
	turns := float64(memoryBytes) / producerBytes / 2 / trickleSize
	perSecond := turns / (2 * lane.IdleAfter).Seconds()
	return rate.NewLimiter(rate.Limit(perSecond), 1+int(perSecond))
}

// rationProducers is for a lane that is about to be sequenced.
func (l *laneWriter) rationProducers(offers []lane.Offer) {
	all := l.countProducers(l.state.Producers())
	room := l.w.cfg.producerRoom()
	switch {
	case all <= room:
		l.state.Ration(maxLaneProducers)
	case all <= 2*room:
		l.state.Ration(assuredLaneProducers)
	default:
		// A ration for each lane and commit is no bound where there are thousands of lanes.
		l.state.RationAll(l.lastRation(offers))
	}
}

// lastRation returns how many more producers the lane may take, when they have twice their memory.
func (l *laneWriter) lastRation(offers []lane.Offer) int {
	if left := leastLaneProducers - l.producers; left > 0 {
		return left
	}
	// Most commits have no newcomer, and would use up the turns of those that do.
	if l.state.HasNewcomer(offers) && l.w.trickle.AllowN(time.Now(), 1) {
		return trickleSize
	}
	return 0
}

// recountProducers is for a lane that has been written, and may never be sequenced again.
func (l *laneWriter) recountProducers() {
	if l.state != nil {
		l.countProducers(l.state.Producers())
	}
}

// countProducers takes note of how many the lane has in memory, and returns how many all lanes have.
func (l *laneWriter) countProducers(count int) (all int64) {
	all = l.w.producers.Add(int64(count - l.producers))
	l.producers = count
	return all
}

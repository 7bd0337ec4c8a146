package kafka

import (
	"errors"
	"math"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

const (
	// setbackLife is for a failed batch that is sent again to another broker. By
	// then clients have given up on whatever they had sent behind it.
	setbackLife = time.Minute
	maxSetbacks = 20_000
	// gapPatience is how long librdkafka is given to fill a gap that this connection cannot explain.
	gapPatience = 5 * time.Second
)

var errFollowed = refusal{kerr.NotLeaderForPartition, "an earlier batch failed; send this one again after it"}

// setbacks spares a producer a verdict on its sequence when the gap is of our
// making: a batch before this one failed, and has not been sent again yet.
//
// librdkafka takes UNKNOWN_PRODUCER_ID there as fatal. Told that it is out of
// order, it starts a new epoch, in which a batch that had only timed out would
// be written twice. So such a batch is told to try again.
//
// The failed batch may have been on another connection: if librdkafka has moved a
// partition by the time it hears of the failure, the next batch can go out before the
// retry. So it is spared any gap at first. A true one is still there after gapPatience.
type setbacks struct {
	open map[partitionRef]setback
	// nameBytes is the length of all names in open, which a client may make up.
	nameBytes int
	full      time.Time // when open last overflowed, and was emptied
}

// A setback is the first of a partition's batches that failed since one succeeded.
type setback struct {
	sequence int32 // negative if the batch has none, or was never parsed
	at       time.Time
	gapSeen  time.Time // when librdkafka was first spared a gap that no failure explains
}

// review takes note of a batch's outcome, and may change its error.
func (s *setbacks) review(ref topicRef, b *ingest.Batch, client software) {
	if b.Err == nil && len(s.open) == 0 {
		return
	}
	key := partitionRef{ref, b.Partition}
	last := s.open[key]
	recent := time.Since(last.at) < setbackLife
	switch {
	case b.Err == nil:
		if _, known := s.open[key]; known {
			s.nameBytes -= len(ref.name)
		}
		delete(s.open, key)
	case errors.Is(b.Err, lane.ErrOutOfOrder), errors.Is(b.Err, lane.ErrUnknownProducer):
		if recent && last.before(b.Sequence) || time.Since(s.full) < setbackLife {
			b.Err = errFollowed
		} else if client == librdkafka || client == oldLibrdkafka {
			s.spareGap(key, b)
		}
	case errors.Is(b.Err, ingest.ErrRefused), errors.Is(b.Err, ingest.ErrUnknown), b.Err == errMoved:
		if !recent || !last.before(b.Sequence) {
			last.sequence = b.Sequence
		}
		s.record(key, last.sequence)
	case b.Err == errInflation, errors.Is(b.Err, errStaleTopics):
		s.record(key, -1)
	}
}

// spareGap has a batch tried again, unless its partition has had a gap for gapPatience.
func (s *setbacks) spareGap(key partitionRef, b *ingest.Batch) {
	last := s.open[key]
	if time.Since(last.gapSeen) >= setbackLife {
		last.gapSeen = time.Now()
		s.put(key, last)
	}
	if time.Since(last.gapSeen) < gapPatience {
		b.Err = errFollowed
	}
}

func (s *setbacks) record(key partitionRef, sequence int32) {
	s.put(key, setback{sequence: sequence, at: time.Now()})
}

func (s *setbacks) put(key partitionRef, value setback) {
	if s.open == nil {
		s.open = map[partitionRef]setback{}
	}
	if len(s.open) >= maxSetbacks {
		clear(s.open)
		s.nameBytes = 0
		s.full = time.Now()
	}
	if _, known := s.open[key]; !known {
		s.nameBytes += len(key.ref.name)
	}
	s.open[key] = value
}

// before reports whether s comes before a sequence. Sequences wrap at 2³¹.
func (s setback) before(sequence int32) bool {
	ahead := (sequence - s.sequence) & math.MaxInt32
	return s.sequence < 0 || ahead > 0 && ahead < math.MaxInt32/2
}

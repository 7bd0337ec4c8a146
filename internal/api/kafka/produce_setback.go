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
)

var errFollowed = refusal{kerr.NotLeaderForPartition, "an earlier batch failed; send this one again after it"}

// setbacks spares a producer a verdict on its sequence when the gap is of our
// making: a batch before this one failed, and has not been sent again yet.
//
// librdkafka takes UNKNOWN_PRODUCER_ID there as fatal. Told that it is out of
// order, it starts a new epoch, in which a batch that had only timed out would
// be written twice. So such a batch is told to try again.
type setbacks struct {
	open map[partitionRef]setback
	full time.Time // when open last overflowed, and was emptied
}

// A setback is the first of a partition's batches that failed since one succeeded.
type setback struct {
	sequence int32 // negative if the batch has none, or was never parsed
	at       time.Time
}

// review takes note of a batch's outcome, and may change its error.
func (s *setbacks) review(ref topicRef, b *ingest.Batch) {
	if b.Err == nil && len(s.open) == 0 {
		return
	}
	key := partitionRef{ref, b.Partition}
	last := s.open[key]
	recent := time.Since(last.at) < setbackLife
	switch {
	case b.Err == nil:
		delete(s.open, key)
	case errors.Is(b.Err, lane.ErrOutOfOrder), errors.Is(b.Err, lane.ErrUnknownProducer):
		if recent && last.before(b.Sequence) || time.Since(s.full) < setbackLife {
			b.Err = errFollowed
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

func (s *setbacks) record(key partitionRef, sequence int32) {
	if s.open == nil {
		s.open = map[partitionRef]setback{}
	}
	if len(s.open) >= maxSetbacks {
		clear(s.open)
		s.full = time.Now()
	}
	s.open[key] = setback{sequence, time.Now()}
}

// before reports whether s comes before a sequence. Sequences wrap at 2³¹.
func (s setback) before(sequence int32) bool {
	ahead := (sequence - s.sequence) & math.MaxInt32
	return s.sequence < 0 || ahead > 0 && ahead < math.MaxInt32/2
}

package kafka

import (
	"errors"
	"math"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/format/record"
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
	// librdkafkaRefusals is how often librdkafka must have come back with one batch before it
	// may resume there. Its threads can race, so that a batch gets ahead of an earlier one's retry.
	librdkafkaRefusals = 4
)

var (
	errFollowed = refusal{kerr.NotLeaderForPartition, "an earlier batch failed; send this one again after it"}
	errStranger = refusal{kerr.NotLeaderForPartition, "the partition does not know this producer; send this batch again, after any earlier one"}
)

// setbacks spares a producer a verdict on its sequence when the gap is of our
// making: a batch before this one failed, and has not been sent again yet.
//
// Told that it is out of order, librdkafka starts a new epoch, in which a batch that
// had only timed out would be written twice. So such a batch is told to try again.
//
// The failed batch may have been on another connection: if librdkafka has moved a
// partition by the time it hears of the failure, the next batch can go out before the
// retry. So it is spared any gap at first. A true one is still there after gapPatience.
//
// A producer that the partition does not know, and that does not start at zero, is one of
// two. Its first batch is still on its way, perhaps through another broker, and must not be
// overtaken. Or the partition has forgotten it: after a quiet day, a restore, or because the
// topic was made again. Only the client knows which, and UNKNOWN_PRODUCER_ID makes it fail,
// or renumber what it has in flight. So it is told to try again. Clients retry a partition's
// batches in order, once all before them are settled. If this one is the first to come
// back, there is no earlier one, and the producer resumes with it.
type setbacks struct {
	mu   sync.Mutex // the reading goroutine marks, and the writing one reviews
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

	// These are set if the batch's producer was unknown.
	producer record.ProducerID
	epoch    int16
	refusals int8 // in a row, for that reason
	resumes  bool // when it comes again
}

func (s setback) isStranger(b *ingest.Batch) bool {
	return s.refusals > 0 && s.producer == b.Producer && s.epoch == b.Epoch
}

// markResumers is for a request that is about to be submitted.
func (s *setbacks) markResumers(p *produceCall) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := p.Batches
	for _, named := range p.topics {
		for i := range rest[:named.count] {
			rest[i].Resumes = len(s.open) > 0 && s.resumes(partitionRef{named.ref, rest[i].Partition}, &rest[i])
		}
		rest = rest[named.count:]
	}
}

func (s *setbacks) resumes(key partitionRef, b *ingest.Batch) bool {
	last := s.open[key]
	if last.refusals == 0 || last.before(b.Sequence) && b.Err == nil {
		return false
	}
	if b.Err == nil && last.isStranger(b) && last.sequence == b.Sequence {
		return last.resumes
	}
	// This may be the earlier batch. Should it fail, the one behind it must not get in.
	s.record(key, last.sequence)
	return false
}

// precede reports whether a batch before b is known to have failed, and has not come again.
func (s *setbacks) precede(ref topicRef, b *ingest.Batch) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.open[partitionRef{ref, b.Partition}]
	return time.Since(last.at) < setbackLife && last.sequence >= 0 && last.before(b.Sequence)
}

// review takes note of a batch's outcome, and may change its error.
func (s *setbacks) review(ref topicRef, b *ingest.Batch, client software) {
	s.mu.Lock()
	defer s.mu.Unlock()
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
		} else if errors.Is(b.Err, lane.ErrUnknownProducer) {
			s.noteStranger(key, b, client)
			b.Err = errStranger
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

// noteStranger is for a batch of an unknown producer that has no failed batch before it.
func (s *setbacks) noteStranger(key partitionRef, b *ingest.Batch, client software) {
	last, known := s.open[key]
	if !known && len(s.open) >= maxSetbacks {
		return // it gets its turn once others have resumed
	}
	next := setback{sequence: b.Sequence, at: time.Now(), producer: b.Producer, epoch: b.Epoch, refusals: 1}
	if last.isStranger(b) && last.sequence == b.Sequence {
		next.refusals = min(last.refusals+1, librdkafkaRefusals)
	}
	next.resumes = client != librdkafka && client != oldLibrdkafka || next.refusals == librdkafkaRefusals
	s.put(key, next)
}

// cost is the memory that s takes.
func (s *setbacks) cost() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.open)*mapEntryCost + s.nameBytes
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

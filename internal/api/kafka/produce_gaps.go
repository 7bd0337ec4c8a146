package kafka

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/api/kafka/quirk"
	"github.com/tarnhq/tarn/internal/api/kafka/steering"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

const (
	// gapLife is for a failed batch that is sent again to another broker. By
	// then clients have given up on whatever they had sent behind it.
	gapLife = time.Minute
	maxGaps = 20_000
	// gapTimeout is how long a client that RenumbersAtGap is given to fill a gap that this connection cannot explain.
	gapTimeout = 5 * time.Second
	// refusalsBeforeResuming is how often such a client must have come back with one batch
	// before it may resume there, since the batch may have got ahead of an earlier one's retry.
	refusalsBeforeResuming = 4
)

var (
	errFollowed        = refusal{kerr.NotLeaderForPartition, "an earlier batch failed; send this one again after it"}
	errUnknownProducer = refusal{kerr.NotLeaderForPartition, "the partition does not know this producer; send this batch again, after any earlier one"}
)

// sequenceGaps spares a producer a verdict on its sequence when the gap is of our
// making: a batch before this one failed, and has not been sent again yet.
//
// Told that it is out of order, a client may start a new epoch, in which a batch that
// had only timed out would be written twice. So such a batch is told to try again.
//
// The failed batch may have been on another connection: if a client that RenumbersAtGap has moved a
// partition by the time it hears of the failure, the next batch can go out before the
// retry. So it is spared any gap at first. A true one is still there after gapTimeout.
//
// A producer that the partition does not know, and that does not start at zero, is one of
// two. Its first batch is still on its way, perhaps through another broker, and must not be
// overtaken. Or the partition has forgotten it: after a quiet day, a restore, or because the
// topic was made again. Only the client knows which, and UNKNOWN_PRODUCER_ID makes it fail,
// or renumber what it has in flight. So it is told to try again. Clients retry a partition's
// batches in order, once all before them are settled. If this one is the first to come
// back, there is no earlier one, and the producer resumes with it.
type sequenceGaps struct {
	mu   sync.Mutex // the reading goroutine marks, and the writing one reviews
	open map[partitionRef]gap
	// marked has the partitions of open. A gap that a move has left stays for good, and must not cost every batch a look-up.
	marked partitionFilter
	// nameBytes is the length of all names in open, which a client may make up.
	nameBytes int
	full      time.Time // when open last overflowed, and was emptied
}

// A gap is the first of a partition's batches that failed since one succeeded.
type gap struct {
	sequence int32 // negative if the batch has none, or was never parsed
	at       time.Time
	gapSeen  time.Time // when the client was first spared a gap that no failure explains

	// These are set if the batch's producer was unknown.
	producer record.ProducerID
	epoch    int16
	refusals int8 // in a row, for that reason
	resumes  bool // when it comes again
}

func (s gap) isUnknownProducer(b *ingest.Batch) bool {
	return s.refusals > 0 && s.producer == b.Producer && s.epoch == b.Epoch
}

// markResumers is for a request that is about to be submitted.
func (s *sequenceGaps) markResumers(p *produceCall) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ref, batches := range p.byTopic() {
		for i := range batches {
			b := &batches[i]
			b.Resumes = s.marked.mayHave(b.Partition) && s.resumes(partitionRef{ref, b.Partition}, b)
		}
	}
}

// resumeAtOnce spares an unknown producer its refusal, if it can have no earlier batch on its way.
func (s *sequenceGaps) resumeAtOnce(p *produceCall, client *quirk.Client) {
	for ref, batches := range p.byTopic() {
		for i := range batches {
			b := &batches[i]
			if client.HasOneRequestInFlight(b.Producer) && b.Sequence > 0 && !s.precede(ref, b) {
				b.Resumes = true
			}
		}
	}
}

func (s *sequenceGaps) resumes(key partitionRef, b *ingest.Batch) bool {
	last := s.open[key]
	if last.refusals == 0 || last.before(b.Sequence) && b.Err == nil {
		return false
	}
	if b.Err == nil && last.isUnknownProducer(b) && last.sequence == b.Sequence {
		return last.resumes
	}
	// This may be the earlier batch. Should it fail, the one behind it must not get in.
	s.record(key, last.sequence)
	return false
}

// precede reports whether a batch before b is known to have failed, and has not come again.
func (s *sequenceGaps) precede(ref topicRef, b *ingest.Batch) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.open[partitionRef{ref, b.Partition}]
	return time.Since(last.at) < gapLife && last.sequence >= 0 && last.before(b.Sequence)
}

// review takes note of a batch's outcome, and may change its error.
func (s *sequenceGaps) review(ref topicRef, b *ingest.Batch, quirks *quirk.Profile) {
	if b.Err == nil && !s.marked.mayHave(b.Partition) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	key := partitionRef{ref, b.Partition}
	last := s.open[key]
	recent := time.Since(last.at) < gapLife
	switch {
	case b.Err == nil:
		if _, known := s.open[key]; known {
			s.nameBytes -= len(ref.name)
		}
		delete(s.open, key)
		if len(s.open) == 0 {
			s.marked.clear()
		}
	case errors.Is(b.Err, lane.ErrOutOfOrder), errors.Is(b.Err, lane.ErrUnknownProducer):
		if recent && last.before(b.Sequence) || time.Since(s.full) < gapLife {
			b.Err = errFollowed
		} else if errors.Is(b.Err, lane.ErrUnknownProducer) {
			s.noteUnknownProducer(key, b, quirks)
			b.Err = errUnknownProducer
		} else if quirks.RenumbersAtGap {
			s.spareGap(key, b)
		}
	case errors.Is(b.Err, ingest.ErrRefused), errors.Is(b.Err, ingest.ErrUnknown), errors.Is(b.Err, steering.ErrMoved):
		if !recent || !last.before(b.Sequence) {
			last.sequence = b.Sequence
		}
		s.record(key, last.sequence)
	case errors.Is(b.Err, errInflation), errors.Is(b.Err, errStaleTopics):
		s.record(key, -1)
	}
}

// noteUnknownProducer is for a batch of an unknown producer that has no failed batch before it.
func (s *sequenceGaps) noteUnknownProducer(key partitionRef, b *ingest.Batch, quirks *quirk.Profile) {
	last, known := s.open[key]
	if !known && len(s.open) >= maxGaps {
		return // it gets its turn once others have resumed
	}
	next := gap{sequence: b.Sequence, at: time.Now(), producer: b.Producer, epoch: b.Epoch, refusals: 1}
	if last.isUnknownProducer(b) && last.sequence == b.Sequence {
		next.refusals = min(last.refusals+1, refusalsBeforeResuming)
	}
	next.resumes = !quirks.RenumbersAtGap || next.refusals == refusalsBeforeResuming
	s.put(key, next)
}

// cost is the memory that s takes.
func (s *sequenceGaps) cost() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.open)*mapEntryCost + s.nameBytes
}

// spareGap has a batch tried again, unless its partition has had a gap for gapTimeout.
func (s *sequenceGaps) spareGap(key partitionRef, b *ingest.Batch) {
	last := s.open[key]
	if time.Since(last.gapSeen) >= gapLife {
		last.gapSeen = time.Now()
		s.put(key, last)
	}
	if time.Since(last.gapSeen) < gapTimeout {
		b.Err = errFollowed
	}
}

func (s *sequenceGaps) record(key partitionRef, sequence int32) {
	s.put(key, gap{sequence: sequence, at: time.Now()})
}

func (s *sequenceGaps) put(key partitionRef, value gap) {
	if s.open == nil {
		s.open = map[partitionRef]gap{}
	}
	if len(s.open) >= maxGaps {
		clear(s.open)
		s.nameBytes = 0
		s.full = time.Now()
	}
	if _, known := s.open[key]; !known {
		s.nameBytes += len(key.ref.name)
	}
	s.marked.add(key.partition)
	s.open[key] = value
}

// A partitionFilter is a set of partitions' numbers that may seem to have more than it was given. It can be read without a lock.
type partitionFilter [8]atomic.Uint64

func (f *partitionFilter) bit(partition int32) (word *atomic.Uint64, mask uint64) {
	n := uint(partition)
	return &f[n/64%uint(len(f))], 1 << (n % 64)
}

func (f *partitionFilter) add(partition int32) {
	word, mask := f.bit(partition)
	word.Or(mask)
}

func (f *partitionFilter) mayHave(partition int32) bool {
	word, mask := f.bit(partition)
	return word.Load()&mask != 0
}

func (f *partitionFilter) clear() {
	for i := range f {
		f[i].Store(0)
	}
}

// before reports whether s comes before a sequence. Sequences wrap at 2³¹.
func (s gap) before(sequence int32) bool {
	ahead := (sequence - s.sequence) & math.MaxInt32
	return s.sequence < 0 || ahead > 0 && ahead < math.MaxInt32/2
}

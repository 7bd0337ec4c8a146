package kafka

// What a producer without sequence numbers is told of a refusal.
//
// Some clients send a batch again after NOT_LEADER_OR_FOLLOWER even with retries=0, behind later
// ones, and report no error. Those are given an error whose retry they count (quirk.Profile.CountedRefusal).
//
// For some the only such error is NOT_ENOUGH_REPLICAS, after which they do not look for the leader, and
// would spend their few retries here. But what they do next tells which kind they are. One that sends the
// refused event again has retries, and from then on gets the plain error. One that does not has reported
// the failure, and is made to ask for Metadata by a close. See journal/counted-retries.md.

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/api/kafka/admission"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

const (
	// retryWithin is how long a connection has to show that it retries. Clients back off for 100 ms by default.
	retryWithin = time.Second
	// mostWatched bounds the refused batches that a connection remembers. The first are the first to come again.
	mostWatched = 256
)

// A batchStart is the first event of a batch. A retry starts with the same one, though it may have more behind it.
// The zero value is that of a batch which was not looked at.
type batchStart struct {
	topic     topicRef
	partition int32
	event     uint64
}

// A retryWatch finds out whether a connection's producer retries.
type retryWatch struct {
	retries atomic.Bool

	mu      sync.Mutex
	refused map[batchStart]bool // nil until the first refusal
}

// noteRefused reports whether this is the connection's first refusal.
func (w *retryWatch) noteRefused(start batchStart) (first bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	first = w.refused == nil
	if first {
		w.refused = map[batchStart]bool{}
	}
	if start != (batchStart{}) && len(w.refused) < mostWatched {
		w.refused[start] = true
	}
	return first
}

func (w *retryWatch) noteArrived(start batchStart) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.refused[start] {
		w.retries.Store(true)
	}
}

// watchRetries is for a request whose batches have been checked, and still have their producer's timestamps.
func (c *conn) watchRetries(r *request) {
	if c.client.Profile().CountedRefusal != kerr.NotEnoughReplicas || c.retryWatch.retries.Load() {
		return
	}
	p := r.produce
	for ref, batches := range p.byTopic() {
		for i := range batches {
			var start batchStart
			if event, ok := firstEvent(&batches[i]); ok {
				start = batchStart{topic: ref, partition: batches[i].Partition, event: event}
				c.retryWatch.noteArrived(start)
			}
			p.starts = append(p.starts, start)
		}
	}
}

// startOf returns what watchRetries found for one of p's Batches.
func (p *produceCall) startOf(at int) batchStart {
	if at >= len(p.starts) {
		return batchStart{}
	}
	return p.starts[at]
}

// firstEvent returns a hash of the first event of a batch that has no sequence number.
func firstEvent(b *ingest.Batch) (hash uint64, ok bool) {
	if b.Producer != record.NoProducer {
		return 0, false
	}
	parsed := b.Batch
	if b.Err != nil {
		// It was refused unparsed, perhaps for want of memory, so it is not decompressed now.
		if !sendsElsewhere(b.Err) || record.Compressed(b.Records) {
			return 0, false
		}
		var err error
		if parsed, err = record.Parse(b.Records, admission.MaxInflatedBytes); err != nil {
			return 0, false
		}
	}
	return parsed.Events().Next().Hash(), true
}

// sendsElsewhere reports whether an error has a producer look for the leader, and send its batch there.
func sendsElsewhere(err error) bool {
	kind := errorKind(err)
	return kind == kerr.NotLeaderForPartition || kind == kerr.LeaderNotAvailable
}

// firstWithStorageErrors is the version of Produce by which a client says that it knows KAFKA_STORAGE_ERROR (KIP-112).
const firstWithStorageErrors = 4

// countRetry keeps a client to its limit on retries, if b was refused and has no sequence number.
func (c *conn) countRetry(r *request, b *ingest.Batch, start batchStart) {
	if b.Producer != record.NoProducer || !sendsElsewhere(b.Err) || c.retryWatch.retries.Load() {
		return
	}
	switch counted := c.client.Profile().CountedRefusal; {
	case counted == kerr.KafkaStorageError && r.version >= firstWithStorageErrors:
		b.Err = refusal{counted, b.Err.Error()}
	case counted == kerr.NotEnoughReplicas && r.produce.acks != 0:
		b.Err = refusal{counted, b.Err.Error()}
		if first := c.retryWatch.noteRefused(start); first {
			time.AfterFunc(retryWithin, c.closeUnlessRetrying)
		}
	}
}

func (c *conn) closeUnlessRetrying() {
	if !c.retryWatch.retries.Load() {
		c.closeGently(dropRefused)
	}
}

// noteUnsequenced tells countRetry of a batch that was refused, perhaps before it was parsed.
func noteUnsequenced(b *ingest.Batch, wire []byte) {
	if origin, ok := record.OriginOf(wire); ok && origin.Producer < 0 {
		b.Producer = record.NoProducer
	}
}

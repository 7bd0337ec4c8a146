package kafka

// Produce, versions 0 to 13.
//
//   - Any broker takes any partition, but for refusals after a move (moves.go, produce_order.go).
//     It may have the partition's usual broker write the batch (package relay).
//   - acks=1 is acks=all. With acks=0 a failure closes the connection, as in Kafka.
//   - Versions 0 to 2 take only the record format of Kafka 0.11 and later. They are
//     advertised because librdkafka does not compress for a broker without them.
//   - The request's timeout is ignored: the Writer has its own.
//   - A batch with used sequence numbers gets their offset only if it has their events. It is out
//     of order if it has others, and REQUEST_TIMED_OUT if that cannot be told (ingest/retry.go).
//   - A batch behind one that failed is told to try again (produce_setback.go).
//   - So is an unknown producer, which may then start anywhere. It is never
//     UNKNOWN_PRODUCER_ID, except to a relay.
//   - A producer with a full window gets its replies evenly spaced (produce_spacing.go).
//   - The log start offset of a reply is not looked up, and says 0.
//   - Transactions are refused.

import (
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/group"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/relay"
)

const (
	// batchCost is what a batch takes until its reply is encoded.
	batchCost = 160
	// topicCost is the same for a topic, beside its name.
	topicCost = 48

	maxPooledBatches = 4096
)

var (
	errAcks      = refusal{kerr.InvalidRequiredAcks, "acks must be 0, 1 or -1"}
	errInternal  = refusal{kerr.InvalidTopicException, "only brokers write to this topic"}
	errInflation = refusal{kerr.NotLeaderForPartition, "the request decompresses to too much; send this batch again"}
)

// A produceCall is a Produce on its way through the Writer.
type produceCall struct {
	ingest.Request // Batches has one element for each partition, in the request's order

	acks          int16
	transactional bool
	topics        []produceTopic
	nameBytes     int // of topics
	sender        *relay.Sender
	done          chan struct{}
	finished      time.Time // when done was signalled

	// See produce_inflate.go.
	inflated    claim
	tenant      *tenant
	excessBytes int
	sent        [][]byte // each batch as it came, during a trial
}

// A produceTopic owns the next count of a call's Batches.
type produceTopic struct {
	ref   topicRef
	count int
}

// cost is the memory that p takes, beside its batches' bytes, until it is answered.
func (p *produceCall) cost() int {
	return requestCost + cap(p.Batches)*batchCost + cap(p.topics)*topicCost + p.nameBytes
}

func (p *produceCall) reset() {
	p.Batches, p.topics, p.sender = emptied(p.Batches), emptied(p.topics), nil
	p.nameBytes = 0
	if cap(p.Batches) > maxPooledBatches || cap(p.topics) > maxPooledBatches {
		p.Batches = nil
		p.topics = nil
		p.sent = nil
	}
}

// startProduce runs in the reading goroutine, so a connection's batches reach
// the Writer in the order in which they were sent.
func (c *conn) startProduce(r *request) error {
	p := r.produce
	finder := c.server.topicFinder(c.working, c.writable.renew(r.who, access.Write))
	if err := p.decode(r.decoder(), r.version, finder.set); err != nil {
		return err
	}
	r.memory.resize(frameCost(len(r.frame.bytes)) + p.cost())
	p.place(&finder)
	r.refuseIfStuck()
	if err := c.dateBatches(r); err != nil {
		return err
	}
	c.noticeKafkaJS(r)
	if !r.who.relay() {
		c.noticeRestamps(p)
		c.noticeAuthor(r)
	}
	grownBytes, err := c.checkBatches(r)
	if err != nil {
		return err
	}
	c.charge(r, len(r.body)+grownBytes)
	if p.sender = c.sender; r.who.relay() {
		c.sender.SubmitHere(&p.Request)
	} else {
		c.setbacks.markResumers(p)
		c.limitNewProducers(p)
		c.kafkaJS.admit(p, &c.setbacks)
		c.redirectProduce(r)
		c.feedStarved(r)
		// KafkaJS stays with its broker when a lane leaves, and would send a whole request again.
		// Such a Sarama stays too, until its retries are spent.
		if stays := c.kafkaJS.seen || c.mayHaveSoleLeader(r) && r.who.clientID == saramaClientID; !stays {
			c.order.protect(p, c.viewpoint(r))
		}
		c.sender.Submit(&p.Request)
	}
	return nil
}

// noticeAuthor says whose a client's batches are, and whether that user may read their topics.
func (c *conn) noticeAuthor(r *request) {
	var author record.Author
	if r.who.isUser {
		author = record.AuthorOf(c.login.User())
	}
	readable := c.mayCompare.renew(r.who, access.Read)
	for i := range r.produce.Batches {
		b := &r.produce.Batches[i]
		b.Author = author
		b.WriteOnly = b.Err == nil && readable.check(b.Topic.Name) != nil
	}
}

// checkBatches returns by how much decompressing made the request grow.
func (c *conn) checkBatches(r *request) (grownBytes int, err error) {
	p := r.produce
	if p.compressed() {
		return c.inflate(r)
	}
	began := r.startWork()
	swell, _, err := p.check(maxInflatedBytes)
	r.endWork(began, len(p.Batches))
	if err == nil && swell > 0 {
		p.inflated, err = c.claim(c.writing, c.server.inflated, swell)
	}
	return 0, err
}

// place finds each batch's topic, or says why the batch cannot go there.
func (p *produceCall) place(finder *topicFinder) {
	var refused error
	switch {
	case p.acks < -1 || p.acks > 1:
		refused = errAcks
	case p.transactional:
		refused = errTransactions
	}
	rest := p.Batches
	for _, named := range p.topics {
		var t *topic.Topic
		var maxBytes int
		for i := range rest[:named.count] {
			b := &rest[i]
			if b.Err = refused; b.Err != nil {
				continue
			}
			if t == nil || !t.Has(b.Partition) {
				if t, b.Err = finder.find(named.ref, b.Partition); b.Err != nil {
					continue
				}
				if t.Name == group.OffsetsTopic {
					t, b.Err = nil, errInternal
					continue
				}
				maxBytes = t.Config.MaxBatchBytes()
			}
			if b.Topic = t; len(b.Records) > maxBytes {
				b.Err = fmt.Errorf("%w: it has %d bytes, and the topic's %s is %d",
					record.ErrTooLarge, len(b.Records), topic.MaxMessageBytes, maxBytes)
			}
		}
		rest = rest[named.count:]
	}
}

// written is the Writer's Written. It frees the request's bytes at once, without waiting for
// the transcript, for earlier replies or for a client that does not read.
func (r *request) written() {
	p := r.produce
	for i := range p.Batches {
		p.Batches[i].Records = nil
	}
	r.dropFrame()
	p.deflate()
	r.ticket.Release()
	r.memory.resize(p.cost())
}

// produced is the Writer's Done.
func (r *request) produced() {
	r.written() // again, or for the first time if a part of it was relayed
	p := r.produce
	p.sender.Finished()
	p.finished = time.Now()
	p.done <- struct{}{}
}

func (c *conn) answerProduce(r *request, out *encoder) error {
	p := r.produce
	rest := p.Batches
	for _, named := range p.topics {
		for i := range rest[:named.count] {
			b := &rest[i]
			if !r.who.relay() { // the broker that has the producer's connection does it
				c.setbacks.review(named.ref, b, c.clientSoftware())
			}
			if b.Err != nil {
				c.order.review(b, r.arrived)
				c.order.countRetry(b, r.version)
				c.server.metrics.failed(r, b.Err)
				if p.acks == 0 {
					return fmt.Errorf("%w: %v", dropUnheard, b.Err)
				}
			}
		}
		rest = rest[named.count:]
	}
	p.encode(out, r.version, r.throttleMillis)
	return nil
}

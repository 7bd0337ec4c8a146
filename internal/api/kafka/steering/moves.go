package steering

// Telling a client that the routing has changed under it.
//
// Clients ask for metadata every five minutes, or after an error. Until then a lane
// that was moved would be written through one broker and read at another. So a
// connection that uses a lane which has left this broker gets one error, for one
// partition. A client that stays is served as before. See journal/moving-clients.md.

import (
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// closedFor is how long a connection's batches are refused behind one that was. A client that follows Metadata is gone well within it.
const closedFor = 5 * time.Second

// moves is what one connection has been told.
type moves struct {
	// told is when it last was, or else when it was opened. It need not hear of the lanes that had
	// left by then: it has asked for metadata since, or came here on purpose.
	told time.Time
	// closed is the partition that it was told of, if the batch had no sequence number.
	closed   *topic.Topic
	closedAt int32
	// turnedAway is when it first sent to this broker while that was leaving. See refuseWhileLeaving.
	turnedAway time.Time
}

// due reports whether a partition's lane has left since the client was last told, and at least minAge ago.
func (m *moves) due(departures route.Departures, t *topic.Topic, partition int32, minAge time.Duration) bool {
	id, _ := t.Place(partition)
	left := departures.Of(id)
	return left.After(m.told) && time.Since(left) >= minAge
}

// redirect tells a producer when that costs it least. Meanwhile its batches are written here.
// It reports whether the connection must be drained.
func (c *Conn) redirect(p *Produce) (drain bool) {
	if c.client.Profile().DropsRefusedEvents {
		return false // it is left to find out by itself
	}
	c.produceMoves.keepClosed(p.Batches)
	c.refuseWhileLeaving(p.Batches)
	if drained := c.controller.cfg.Router.DrainedSince(); c.opened.Before(drained) {
		return false // it is about to be dismissed, and until then no batch of it need be sent twice
	}
	drain = c.warnProducer(p.Batches)
	c.redirectProducer(p)
	return drain
}

// redirectProducer refuses one batch whose lane has left, if there is one that may be.
func (c *Conn) redirectProducer(p *Produce) {
	m := &c.produceMoves
	from := c.controller.cfg.Router.From(p.From.Zone)
	departures := from.Departures()
	if !departures.AnySince(m.told) {
		return
	}
	avoided := c.controller.cfg.Router.Avoided()
	// A refusal would stall a client that may not ask for metadata yet. But metadata from after
	// the move has taken it away already, and any from before is old enough after this long.
	minAge := c.client.Profile().MetadataMinAge
	if avoided {
		minAge = 0
	}
	for i := range p.Batches {
		b := &p.Batches[i]
		// Without idempotence a client may not retry, so it is refused only if this broker needs the relief.
		sequenced := b.Producer != record.NoProducer
		mayRefuse := b.Err == nil && (sequenced || avoided || from.Overloaded())
		if !mayRefuse || !m.due(departures, b.Topic, b.Partition, minAge) {
			continue
		}
		// One refusal is enough, since the client then asks for Metadata.
		b.Err = ErrMoved
		m.told = time.Now()
		m.closed = nil
		if !sequenced {
			m.closed = b.Topic
			m.closedAt = b.Partition
			m.keepClosed(p.Batches[i:])
		}
		return
	}
}

// keepClosed refuses the batches that would overtake a refused one. Sequence numbers do that for the others.
func (m *moves) keepClosed(batches []ingest.Batch) {
	if m.closed == nil {
		return
	}
	if time.Since(m.told) >= closedFor {
		m.closed = nil
		return
	}
	for i := range batches {
		if b := &batches[i]; b.Err == nil && b.Topic.ID == m.closed.ID && b.Partition == m.closedAt {
			b.Err = ErrMoved
		}
	}
}

// redirectConsumer refuses one partition whose lane has left, if there is one.
func (c *Conn) redirectConsumer(zone string, wants []read.PartitionFetch) (refused bool) {
	m := &c.fetchMoves
	departures := c.controller.cfg.Router.From(zone).Departures()
	if !departures.AnySince(m.told) {
		return false
	}
	for i := range wants {
		if w := &wants[i]; w.Err == nil && m.due(departures, w.Topic, w.Partition, 0) {
			w.Err = ErrMoved
			m.told = time.Now()
			return true
		}
	}
	return false
}

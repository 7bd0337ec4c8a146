package steering

// Telling clients that another broker has gone silent.
//
// A client hears nothing from a machine that is cut off or has lost its power, and
// waits for its own timeout, of 20 to 60 seconds. But most clients also talk to other
// brokers, and one error from any of them makes it ask for metadata. Some
// then close their connections to a broker that is not listed, and others'
// consumers turn to the new one. See journal/silent-brokers.md.

import (
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// Warn makes each client that is producing or fetching here ask for metadata.
// That holds up one of its partitions for as long as it takes.
func (s *Controller) Warn() { s.warned.Store(new(time.Now())) }

const (
	// warningLife is how long a warning is of use. Any client has timed out by then.
	warningLife = time.Minute
	// An avoided broker warns its own clients again and again, since they may have come straight
	// back, or asked a broker that had not heard yet. A visit of one request is left alone.
	firstReminder = 200 * time.Millisecond
	nextReminder  = 6 * time.Second
)

// unwarned reports whether a client should be made to ask for metadata.
func (c *Conn) unwarned(m *moves) bool {
	if c.controller.cfg.Router.Avoided() {
		if m.told.After(c.opened) {
			return time.Since(m.told) >= nextReminder
		}
		return time.Since(c.opened) >= firstReminder
	}
	warned := c.controller.warned.Load()
	return warned != nil && warned.After(m.told) && time.Since(*warned) < warningLife
}

// warnProducer refuses one batch, or else reports whether the connection must be drained.
func (c *Conn) warnProducer(batches []ingest.Batch) (drain bool) {
	m := &c.produceMoves
	if !c.unwarned(m) {
		return false
	}
	for i := range batches {
		if b := &batches[i]; b.Err == nil && b.Producer != record.NoProducer {
			b.Err = ErrMoved
			m.told = time.Now()
			return false
		}
	}
	// A refused batch without a sequence number would be overtaken. After a close the client
	// sends all that was not read again, in order. That is worth it only where it is the default.
	if c.client.Profile().UnsequencedByDefault {
		m.told = time.Now()
		return true
	}
	return false
}

// warnConsumer refuses one partition, whichever it is.
func (c *Conn) warnConsumer(wants []read.PartitionFetch) (refused bool) {
	m := &c.fetchMoves
	if !c.unwarned(m) {
		return false
	}
	for i := range wants {
		if w := &wants[i]; w.Err == nil {
			w.Err = ErrMoved
			m.told = time.Now()
			return true
		}
	}
	return false
}

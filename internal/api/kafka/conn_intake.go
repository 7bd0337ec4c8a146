package kafka

// A connection's part in overload control. See package intake.

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/intake"
)

var errStuck = fmt.Errorf("%w: %w", ingest.ErrRefused, intake.ErrStuck)

// awaitIntake holds a Produce that has been read until the broker has room for it.
// Its frame began to come in at began.
func (c *conn) awaitIntake(r *request, size int, began time.Time) (err error) {
	limiter := c.server.cfg.Intake
	limiter.Arrived(c, size, time.Since(began))
	admission := intake.Request{From: &c.tenant.flow, Bytes: size + requestCost}
	// The next flush must not wait for a connection that waits for that flush.
	admission.BeforeWait = c.paced.leaveTurn
	// Without acknowledgements there is no timeout, and a close would drop events unnoticed.
	if acks, timeout := r.acksAndTimeout(); acks != 0 {
		admission.Deadline = c.pipeline.Deadline(began, timeout)
	}
	r.ticket, err = limiter.Admit(c.reading, admission)
	c.pipeline.Admitted(time.Now())
	switch {
	case errors.Is(err, intake.ErrStuck):
		r.stuck = true
		return nil
	case errors.Is(err, intake.ErrOverdue):
		c.overdue = true
		return dropOverdue
	}
	return err
}

// acksAndTimeout looks at the start of a Produce. Decoding it reports one that is malformed.
func (r *request) acksAndTimeout() (acks int16, timeout time.Duration) {
	in := r.decoder()
	if r.version >= 3 {
		in.RawString() // the transactional id
	}
	acks = in.Int16()
	return acks, time.Duration(in.Int32()) * time.Millisecond
}

// refuseIfStuck fails the batches of a request that awaitIntake has found no room for.
func (r *request) refuseIfStuck() {
	if !r.stuck {
		return
	}
	for i := range r.produce.Batches {
		if b := &r.produce.Batches[i]; b.Err == nil {
			b.Err = errStuck
		}
	}
}

// deliveryCheck is how often the limiter is reminded of a large reply that is still being written.
const deliveryCheck = time.Second

// A delivery is a reply to a Fetch that has events, until it is written.
type delivery struct {
	age         time.Duration // of one partition's first event, when the reply was made
	asked, made time.Time
}

func (d delivery) report(to *intake.Limiter) {
	to.Served(d.age+time.Since(d.made), time.Since(d.asked))
}

// beginDelivery looks at one of the partitions for which a fetch has found events.
func (c *conn) beginDelivery(r *request, f *fetchCall) {
	first := rand.IntN(max(len(f.wants), 1))
	for i := range f.wants {
		w := &f.wants[(first+i)%len(f.wants)]
		if w.Err == nil && len(w.Batches) > 0 {
			lag, _ := c.server.cfg.Reader.Lag(w, time.Now()) // zero if it is not known
			c.delivery = delivery{age: lag.Age, asked: r.arrived, made: time.Now()}
			return
		}
	}
}

// watchDelivery is called before a write, and returns what to call after it.
func (c *conn) watchDelivery(size int) (written func()) {
	d, limiter := c.delivery, c.server.cfg.Intake
	c.delivery = delivery{}
	if d.made.IsZero() {
		return func() {}
	}
	if size <= smallReplyBytes {
		return func() { d.report(limiter) }
	}
	// On a full link the write takes many seconds, and the limiter must hear of it sooner.
	done := make(chan struct{})
	timer := time.AfterFunc(deliveryCheck, func() {
		for {
			d.report(limiter)
			select {
			case <-done:
				return
			case <-time.After(deliveryCheck):
			}
		}
	})
	return func() {
		timer.Stop()
		close(done)
		d.report(limiter)
	}
}

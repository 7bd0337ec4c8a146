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
	// The next flush must not wait for a connection that waits for that flush.
	r.ticket, err = limiter.Admit(c.reading, &c.tenant.flow, size+requestCost, c.paced.leaveTurn)
	r.stuck = errors.Is(err, intake.ErrStuck)
	if r.stuck {
		return nil
	}
	return err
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

// A delivery is a reply to a Fetch that has events, until it is written.
type delivery struct {
	age   time.Duration // of one partition's first event
	asked time.Time
}

// beginDelivery looks at one of the partitions for which a fetch has found events.
func (c *conn) beginDelivery(r *request, f *fetchCall) {
	first := rand.IntN(max(len(f.wants), 1))
	for i := range f.wants {
		w := &f.wants[(first+i)%len(f.wants)]
		if w.Err == nil && len(w.Batches) > 0 {
			lag, _ := c.server.cfg.Reader.Lag(w, time.Now()) // zero if it is not known
			c.delivery = delivery{age: lag.Age, asked: r.arrived}
			return
		}
	}
}

// endDelivery follows each write.
func (c *conn) endDelivery() {
	if c.delivery.age > 0 {
		c.server.cfg.Intake.Served(c.delivery.age, time.Since(c.delivery.asked))
		c.delivery = delivery{}
	}
}

package kafka

import (
	"errors"
	"fmt"
	"os"
	"time"
)

// A client in the middle of a frame holds memory. It may be as slow as it likes
// while nobody else needs that, and is dropped when somebody does.
const (
	stallCheck        = 500 * time.Millisecond
	stallTimeout      = 2 * time.Second
	stallLimit        = time.Minute // without a single byte
	minBytesPerSecond = 1 << 20
)

// progress is how far a frame has got.
type progress struct {
	began time.Time
	moved int64
}

// transfer calls step, which moves bytes until its deadline, until it is done.
func (c *conn) transfer(step func(deadline time.Time) (int64, error)) error {
	return c.resume(&progress{began: time.Now()}, step)
}

// resume is transfer for one part of a frame.
func (c *conn) resume(p *progress, step func(deadline time.Time) (int64, error)) error {
	now := time.Now()
	for lastMoved := now; ; {
		n, err := step(now.Add(stallCheck))
		p.moved += n
		// Under TLS a slow client may take each record in time, so a step that is done is judged too.
		judged := errors.Is(err, os.ErrDeadlineExceeded) || err == nil && c.sealed != nil
		if !judged {
			return err
		}
		if now = time.Now(); n > 0 {
			lastMoved = now
		}
		slow := float64(p.moved) < (now.Sub(p.began)-stallTimeout).Seconds()*minBytesPerSecond
		if slow && c.server.admission.Short() || now.Sub(lastMoved) > stallLimit {
			return fmt.Errorf("%w: it moved %d bytes of a frame in %v", dropStalled, p.moved, now.Sub(p.began).Round(time.Second))
		}
		if err == nil {
			return nil
		}
	}
}

package kafka

// A broker that cannot check rights serves nobody, and hangs up so that clients try another.
// One that would not outlive that is kept waiting instead, and is then judged by the rights as they have become.

import (
	"context"
	"errors"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/access"
)

const (
	// unsureLimit is longer than such a client waits for a login or a reply, so it is the one to give up.
	unsureLimit = 45 * time.Second
	unsurePoll  = 250 * time.Millisecond
)

// keepsWaiting reports whether an error of a login is no reason to hang up.
func (c *conn) keepsWaiting(err error) bool {
	return errors.Is(err, access.ErrStale) && c.client.Profile().FailsAtHangUps
}

// untilSure repeats a check for as long as its client keepsWaiting.
func (c *conn) untilSure(ctx context.Context, check func() error) error {
	err := check()
	for waited := time.Duration(0); c.keepsWaiting(err) && waited < unsureLimit; waited += unsurePoll {
		if backoff.Sleep(ctx, unsurePoll) != nil {
			break
		}
		err = check()
	}
	return err
}

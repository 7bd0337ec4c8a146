package kafka

// A broker that cannot check rights, or whose lease has run out, serves nobody, and hangs up so that clients try another.
// One that would not outlive that is kept waiting instead, and is then judged by the rights as they have become.

import (
	"context"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
)

const (
	// unsureLimit is longer than such a client waits for a login or a reply, so it is the one to give up.
	unsureLimit = 45 * time.Second
	unsurePoll  = 250 * time.Millisecond
)

// keepsWaiting reports whether an error of a login or of the lease is no reason to hang up.
func (c *conn) keepsWaiting(err error) bool {
	unsure := errors.Is(err, access.ErrStale) || errors.Is(err, cluster.ErrOutOfTouch)
	return unsure && c.client.FailsAtHangUps()
}

// untilSure repeats a check for as long as its client keepsWaiting.
func (c *conn) untilSure(ctx context.Context, check func() error) error {
	began := time.Now()
	err := check()
	for c.keepsWaiting(err) && time.Since(began) < unsureLimit {
		if backoff.Sleep(ctx, unsurePoll) != nil {
			break
		}
		err = check()
	}
	return err
}

// checkLease keeps a broker from answering for a cluster that may have been restored without it.
func (c *conn) checkLease(r *request) error {
	check := c.server.cfg.CheckLease
	// ApiVersions tells nothing of the cluster, and brokers ping each other with it.
	if check == nil || r.api.key == kmsg.ApiVersions {
		return nil
	}
	if c.untilSure(c.working, func() error { return check(c.working) }) != nil {
		return dropOutOfTouch
	}
	return nil
}

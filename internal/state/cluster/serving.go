package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A site that is cut off from the bucket cannot tell an outage from a restore elsewhere, after which all
// that it knows is out of date. So a broker answers only for servingTime after a lease check that found no end mark,
// and a restore opens its catalog no sooner after it has stored those. See journal/serving-lease.md.
const (
	servingTime = time.Minute
	// ServingWait is how long a restore waits. It allows for clocks that run at different rates.
	ServingWait = servingTime + time.Second

	// A broker that has clients renews at servingRenewal, so they do not notice an outage of servingTime less that.
	servingRenewal = 10 * time.Second
	servingPoll    = time.Second
	// slowCheckTimeout lets a renewal succeed on a store that is too slow for anybody to wait for.
	slowCheckTimeout = servingTime / 3
)

// ErrOutOfTouch means that a broker must not answer, until it reaches the bucket again.
var ErrOutOfTouch = errors.New("this broker has not reached the object store for a minute, so the cluster may have been restored without it")

// A ServingLease is a broker's right to answer its clients.
type ServingLease struct {
	c      *Cluster
	checks *catalog.Fresh[struct{}]
	// prompt has the end marks that answered the last check. Only the check under way uses it.
	prompt []int

	renewed atomic.Pointer[time.Time] // when the newest check began that found no end mark
	wanted  atomic.Bool               // a client has asked, and the lease is due to be renewed
	failing atomic.Bool               // the last check failed

	timeOfDay func() time.Time
}

// NewServingLease returns a lease that has run out. Run or the first Check renews it.
func NewServingLease(c *Cluster) *ServingLease {
	s := &ServingLease{c: c, prompt: anyEndMarks(), timeOfDay: time.Now}
	s.checks = catalog.NewFresh(func(ctx context.Context) (struct{}, error) { return struct{}{}, s.check(ctx) })
	s.renewed.Store(new(time.Time))
	s.wanted.Store(true)
	return s
}

// Check returns nil if no restored cluster was serving when it was called.
// It waits for the store only if the lease has run out.
func (s *ServingLease) Check(ctx context.Context) error {
	age := s.age()
	if age >= servingRenewal {
		s.wanted.Store(true)
	}
	if age < servingTime {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	if _, err := s.checks.Get(ctx); err != nil {
		return ErrOutOfTouch
	}
	return nil
}

// Ready returns ErrOutOfTouch if the lease has run out, and not merely because nobody needed it.
func (s *ServingLease) Ready() error {
	if s.failing.Load() && s.age() >= servingTime {
		return ErrOutOfTouch
	}
	return nil
}

// Run renews the lease ahead of time until ctx ends. A broker without clients asks the store nothing.
func (s *ServingLease) Run(ctx context.Context) {
	var warned bool
	for {
		if s.wanted.Swap(false) || s.failing.Load() {
			s.renewIfDue(ctx)
		}
		expired := s.Ready() != nil
		if expired && !warned && ctx.Err() == nil {
			s.c.log.Warn("refusing all clients until the object store answers", "error", ErrOutOfTouch)
		}
		warned = expired
		if backoff.Sleep(ctx, servingPoll) != nil {
			return
		}
	}
}

func (s *ServingLease) renewIfDue(ctx context.Context) {
	// A broker that writes has made the same check for its uploads.
	if uploads := s.c.lease.lastCheck(); uploads.After(*s.renewed.Load()) {
		s.renewed.Store(&uploads)
	}
	if s.age() < servingRenewal {
		s.failing.Store(false)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, slowCheckTimeout)
	defer cancel()
	_, err := s.checks.Get(ctx)
	s.failing.Store(err != nil)
}

// check renews the lease, or stops the node if a restore has ended its epoch.
func (s *ServingLease) check(ctx context.Context) error {
	// The lease counts from before the check, so a pause cannot stretch it.
	began := time.Now()
	_, err := s.c.findEndMarksAbsent(objstore.Foreground(ctx), &s.prompt)
	if errors.Is(err, errEnded) {
		return s.c.superseded(ctx)
	} else if err != nil {
		return fmt.Errorf("making sure that no restore has begun: %w", err)
	}
	s.renewed.Store(&began)
	return nil
}

// age goes by the clock that has moved further: the monotonic one stands still while
// the machine is suspended, and the time of day can be set back.
func (s *ServingLease) age() time.Duration {
	renewed := *s.renewed.Load()
	return max(time.Since(renewed), s.timeOfDay().Round(0).Sub(renewed.Round(0)))
}

// AwaitServingLeases returns once no broker of an earlier epoch answers a client.
func (e Epoch) AwaitServingLeases(ctx context.Context, log *slog.Logger) error {
	left := ServingWait - time.Since(e.markedAt)
	if left <= 0 {
		return nil
	}
	log.Info("waiting until no broker of the old catalog can answer a client; --old-nodes-stopped saves this", "for", left.Round(time.Second))
	return backoff.Sleep(ctx, left)
}

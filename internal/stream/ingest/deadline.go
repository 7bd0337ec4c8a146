package ingest

// How long a write may take. On a store that is late for every request, a fixed time would run out just before
// the write's end, and the whole of it would be done again.

import (
	"context"
	"errors"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

// A PUT takes up to putTrips to the store: its own, and the waits for the lease and for a link. A write takes up to
// writeTrips, since it may wait for another writer's PUT, or for that of a late claim.
const (
	putTrips   = 3
	writeTrips = 2 * putTrips
)

// timeout is Config.Timeout, or as much longer as a late store makes a write.
func (w *Writer) timeout() time.Duration {
	return w.cfg.Cluster.StoreTimeout(w.cfg.Timeout, writeTrips)
}

// withTimeout returns a context that times out once u's flush is as old as the timeout. That is asked for again
// when it runs out, since the uploads that show the store to be late are themselves under way meanwhile.
func (w *Writer) withTimeout(running context.Context, u *upload) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(running)
	w.tasks.Go(func() {
		for allowed := time.Duration(0); allowed < w.timeout() && ctx.Err() == nil; {
			allowed = w.timeout()
			_ = backoff.Sleep(ctx, time.Until(u.flushed.Add(allowed)))
		}
		cancel(context.DeadlineExceeded)
	})
	return timingOut{Context: context.WithoutCancel(ctx), ending: ctx}, func() { cancel(nil) }
}

// A timingOut context ends as one with a deadline does, and so do those made from it.
// The store's client counts a call that has timed out against the store, and one that was cancelled not.
type timingOut struct {
	context.Context // for its values
	ending          context.Context
}

func (c timingOut) Done() <-chan struct{} { return c.ending.Done() }

func (c timingOut) Err() error {
	err := c.ending.Err()
	if err != nil && errors.Is(context.Cause(c.ending), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

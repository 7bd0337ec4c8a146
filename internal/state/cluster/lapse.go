package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
)

// Marks and images show a catalog that was put back to before the last of them (doubt.go). What was
// acknowledged since is only in the claims of segments. A lapse is a doubt of that too. A node has one
//
//   - when it starts,
//   - when none of its connections to the catalog has lasted (catalog.Breaks),
//   - when the bundled catalog has restarted, or has been silent for longAbsence, and
//   - after any absence from an outside etcd.
//
// It serves nothing until the lapse is cleared. See rollforward.go for how.

// longAbsence is more than overload explains. Machines that are put back with their memory do not restart.
const longAbsence = 30 * time.Second

var errLapsed = errors.New("the catalog has restarted or been silent, and has yet to be checked against the newest segments")

// lapses is a part of doubts, and guarded by its lock.
type lapses struct {
	counted bool // false in a tool that only reads, and in a node whose bucket may yet be a copy
	// count is how many there have been. Those up to cleared are over. Those up to
	// excused could not be cleared, since the catalog took no writes. See mayServe.
	count, cleared, excused int
}

// isLapse reports whether a silence of the catalog is one. The caller holds mu.
func (d *doubts) isLapse(silence time.Duration) bool {
	if d.incarnation == nil {
		return silence > absentAfter
	}
	return silence > longAbsence
}

// lapsedBeyond reports whether there is a lapse after the given one. The caller holds mu.
func (d *doubts) lapsedBeyond(number int) bool {
	return d.lapses.counted && (d.lapses.count > number || d.isLapse(time.Since(d.heardAt)))
}

func (d *doubts) hasLapsed() bool {
	d.lock()
	defer d.mu.Unlock()
	return d.lapsedBeyond(d.lapses.cleared)
}

// nextChange returns a channel that is closed when Run has made progress, or nil if Run is not running.
func (d *doubts) nextChange() <-chan struct{} {
	d.lock()
	defer d.mu.Unlock()
	if !d.running {
		return nil
	}
	return d.changed
}

func (d *doubts) isExcused() bool {
	d.lock()
	defer d.mu.Unlock()
	return !d.lapsedBeyond(max(d.lapses.cleared, d.lapses.excused))
}

// mayServe reports whether no lapse stands in the way of reads and ordinary commits.
func (c *Cluster) mayServe() bool {
	return !c.doubts.hasLapsed() || c.acceptsExcuse() && c.doubts.isExcused()
}

// acceptsExcuse reports whether the node may use a catalog that takes no writes, and so cannot be rolled forward.
// A read-only one has confirmed nothing that it could lack. Any other may, so no client must hear of it.
func (c *Cluster) acceptsExcuse() bool { return c.makesRoom || c.ReadOnly() }

// beginWithLapse counts the start of this process as the first.
func (d *doubts) beginWithLapse() {
	d.lock()
	defer d.mu.Unlock()
	if !d.lapses.counted {
		d.lapses.counted = true
		d.lapse()
	}
}

func (d *doubts) countLapses() int {
	d.lock()
	defer d.mu.Unlock()
	return d.lapses.count
}

func (d *doubts) clearLapses(upTo int) {
	d.lock()
	defer d.mu.Unlock()
	d.lapses.cleared = max(d.lapses.cleared, upTo)
	d.notify()
}

func (d *doubts) excuseLapses(upTo int) {
	d.lock()
	defer d.mu.Unlock()
	d.lapses.excused = max(d.lapses.excused, upTo)
	d.notify()
}

func (d *doubts) wakeWaiters() {
	d.lock()
	defer d.mu.Unlock()
	d.notify()
}

// lapse counts one more. The caller holds mu.
func (d *doubts) lapse() {
	d.lapses.count++
	wake.Notify(d.lapsed)
}

type despiteLapseKey struct{}

// despiteLapse returns a context for the reads and commits that clear a lapse, and so cannot wait for that.
func despiteLapse(ctx context.Context) context.Context {
	return context.WithValue(ctx, despiteLapseKey{}, true)
}

// unlessLapsed returns a context for the commits that even an excused lapse holds back.
func (c *Cluster) unlessLapsed(outer context.Context) context.Context {
	return WithVeto(outer, func(context.Context) error {
		if c.doubts.hasLapsed() {
			return errLapsed
		}
		return nil
	})
}

// settleLapses returns nil once no lapse stands in the way of reads and ordinary commits.
func (c *Cluster) settleLapses(ctx context.Context) error {
	for {
		changed := c.doubts.nextChange() // first, so that no change is missed
		free := c.mayServe() || ctx.Value(despiteLapseKey{}) != nil
		switch {
		case c.void.Load():
			return c.whyVoid() // also if free, since a seal of loss makes the cluster read-only
		case free:
			return nil
		case changed == nil:
			return c.secureEra(ctx, c.mayServe)
		}
		// As with doubts, a caller's deadline may be too short for the work.
		wake.Notify(c.doubts.lapsed)
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", errLapsed, ctx.Err())
		}
	}
}

// keepClearOfLapses runs until ctx ends.
func (c *Cluster) keepClearOfLapses(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.doubts.lapsed:
		}
		if c.secureEra(ctx, func() bool { return !c.doubts.hasLapsed() }) != nil {
			_ = backoff.Sleep(ctx, backoff.Jitter(maxEvidencePause))
			wake.Notify(c.doubts.lapsed)
		}
	}
}

package cluster

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A catalog may be rolled back to a state that is older than its bucket's, and yet newer than any that
// a node has seen. Only the bucket shows that, and only until the next stamp that counts. So a node
// that may have missed a rollback counts its catalog as unverified. It passes on no answer
// and sends no commit until that has been verified.
//
// Two things leave the catalog unverified:
//
//   - A restart. Rolling the catalog back restarts all its members, and members that start
//     without a leader rewrite IncarnationKey before they serve. Every read fetches that key, and
//     every commit compares it.
//   - A disconnect (disconnect.go), which also covers members that are rolled back with their memory.
//
// trust.go keeps the record of both. See clear.go for how the bucket is checked.

// IncarnationKey holds random bytes. It is no key of the cluster's: no backup has it, and a restore leaves
// it alone. A new prefix lacks it until the catalog first restarts, which counts as one more value.
const IncarnationKey = "~incarnation"

// slowAnswer is more than a catalog that is well takes over a call.
const slowAnswer = 2 * Tick

// A purpose is what a node wants to do once the catalog is verified.
type purpose bool

const (
	toServe purpose = false
	// toStamp is the stricter, since a stamp would cover up for good what the bucket shows.
	toStamp purpose = true
)

// A verifier is a trust with what it takes to share one: a lock, the clock, and ways to wait.
type verifier struct {
	catalog catalog.Catalog // tells of breaks

	mu    sync.Mutex
	trust trust
	// check holds the catalog against the bucket.
	check  func(context.Context) error
	endRun func() // see keepToOneRun

	disconnected chan struct{} // tells Run of a new disconnect

	// While Run verifies the catalog for serving, others only tell it by wanted, and wait for changed to be closed.
	running bool
	wanted  chan struct{}
	changed chan struct{}

	busy chan struct{} // held by whoever clears, and guards the next
	turn checkTurn
}

func newVerifier(cat catalog.Catalog) *verifier {
	return &verifier{catalog: cat, disconnected: make(chan struct{}, 1), wanted: make(chan struct{}, 1), changed: make(chan struct{}), busy: make(chan struct{}, 1)}
}

// apply makes one step of the state machine, and does what follows from it.
func (v *verifier) apply(step func(*trust)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	before := v.trust
	// This comes first, so no break is overlooked by whoever has had an answer from after it.
	v.trust.countBreaks(catalog.Breaks(v.catalog))
	step(&v.trust)

	if v.trust.disconnects > before.disconnects {
		wake.Notify(v.disconnected)
	}
	if v.trust.runEnded && !before.runEnded {
		v.endRun()
	}
}

// resolve is apply for a step that may end somebody's wait.
func (v *verifier) resolve(step func(*trust)) {
	v.apply(step)
	v.wakeWaiters()
}

func (v *verifier) current() (now trust) {
	v.apply(func(t *trust) { now = *t })
	return now
}

func (v *verifier) hear() { v.apply(func(t *trust) { t.hear(time.Now()) }) }

func (v *verifier) meet(incarnation []byte) (usable bool) {
	v.apply(func(t *trust) { usable = t.meet(incarnation) })
	return usable
}

func (v *verifier) needsCheck(p purpose) bool { return v.current().needsCheck(p, time.Now()) }

func (v *verifier) isUnverified() bool { return v.current().isUnverified(time.Now()) }

func (v *verifier) countDisconnects() int { return v.current().disconnects }

// nextChange returns a channel that is closed when Run has made progress, or nil
// if Run is not running. Call it before looking at the trust, or a change may be missed.
func (v *verifier) nextChange() <-chan struct{} {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.running {
		return nil
	}
	return v.changed
}

func (v *verifier) wakeWaiters() {
	v.mu.Lock()
	defer v.mu.Unlock()
	close(v.changed)
	v.changed = make(chan struct{})
}

func (v *verifier) setRunning(running bool) {
	v.resolve(func(*trust) { v.running = running })
}

// SetRollbackCheck gives c the means to verify the catalog. check must hold the catalog against the bucket, with
// VerifyReached. Only the first call counts, and whatever happened before it is the caller's to check.
func (c *Cluster) SetRollbackCheck(check func(context.Context) error) {
	c.verifier.apply(func(t *trust) {
		if !t.canCheck {
			c.verifier.check = check
			t.beginChecking(time.Now())
		}
	})
}

// AwaitVerified returns nil once a stamp would have nothing to wait for. A node
// that expects to stamp saves time by calling it ahead.
func (c *Cluster) AwaitVerified(ctx context.Context) error { return c.settle(ctx, toStamp) }

// settle returns nil once the catalog is verified well enough for p. It never times out into success.
func (c *Cluster) settle(ctx context.Context, p purpose) error {
	for {
		if c.void.Load() {
			return c.whyVoid()
		}
		changed := c.verifier.nextChange()
		if !c.verifier.needsCheck(p) {
			return c.awaitCleared(ctx)
		}
		if changed == nil || p == toStamp {
			if err := c.clear(ctx, p); err != nil {
				return err
			}
			continue
		}
		// A caller's deadline may be shorter than a listing, so it must not be the one to list.
		wake.Notify(c.verifier.wanted)
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("the catalog has restarted or been silent, and has yet to be checked against the bucket: %w", ctx.Err())
		}
	}
}

// Catalog returns what a node must read the catalog through. Like Commit, it passes on no
// answer from a catalog that has gone back in time, and makes Run return.
//
// The fence alone would not do: an earlier copy of the catalog has the same
// identity, and within one generation it would take a write and confirm it.
func (c *Cluster) Catalog() catalog.Reader { return watched{c: c} }

type watched struct{ c *Cluster }

func (w watched) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	for {
		before := w.c.eras.current()
		view, trusted, err := w.read(ctx, at, ranges)
		// The read comes first, since it may be what ends a silence.
		if err == nil {
			err = w.c.settle(ctx, toServe)
		}
		if err != nil {
			return catalog.View{}, err
		}
		// An answer from before a new era may lack what was rolled forward.
		after := w.c.eras.current()
		if trusted && after.begun == before.begun {
			return view, nil
		}
	}
}

// read also reports whether the answer is of an incarnation that is known to be sound.
func (w watched) read(ctx context.Context, at catalog.Revision, ranges []catalog.Range) (_ catalog.View, trusted bool, _ error) {
	c := w.c
	if at != catalog.Latest {
		view, err := c.readAt(ctx, at, ranges)
		return view, true, err
	}
	// The incarnation is read together with the caller's keys, so it tells which run of the catalog has answered.
	asked := len(ranges)
	ranges = append(slices.Clip(ranges), catalog.Key(IncarnationKey))
	seen := c.Seen()
	view, err := c.catalog.Read(ctx, at, ranges...)
	if err != nil {
		return view, false, err
	}
	trusted = c.verifier.meet(view.First(asked).Value)
	view.Ranges = view.Ranges[:asked]
	return view, trusted, c.saw(ctx, view.Revision, seen)
}

// readAt reads at a revision that an earlier answer gave. A catalog that was rolled back gives the same
// revisions out again, for other contents. So a revision holds only within the run that it was learned in.
func (c *Cluster) readAt(ctx context.Context, at catalog.Revision, ranges []catalog.Range) (catalog.View, error) {
	asked := len(ranges)
	run := c.verifier.current().incarnation
	ranges = append(slices.Clip(ranges), catalog.Key(IncarnationKey))
	view, err := c.catalog.Read(ctx, at, ranges...)
	if err != nil {
		return catalog.View{}, err
	}
	c.verifier.hear()
	if !bytes.Equal(view.First(asked).Value, run) {
		return catalog.View{}, fmt.Errorf("revision %d is of another run of the catalog: %w", at, catalog.ErrCompacted)
	}
	view.Ranges = view.Ranges[:asked]
	return view, nil
}

// Watch holds changes back while the catalog is unverified.
func (w watched) Watch(ctx context.Context, r catalog.Range, after catalog.Revision, deliver func([]catalog.Change)) error {
	watching, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	err := w.c.catalog.Watch(watching, r, after, func(changes []catalog.Change) {
		w.c.verifier.hear()
		if err := w.c.settle(watching, toServe); err != nil {
			fail(err)
		}
		if watching.Err() == nil {
			deliver(changes)
		}
	})
	if ctx.Err() == nil && watching.Err() != nil {
		return context.Cause(watching)
	}
	return err
}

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

// A catalog may be put back to a state that is older than its bucket's, and yet newer than any that
// a node has seen. Only the bucket shows that, and only until the next stamp that counts. So a node
// that has reason for doubt passes on no answer and sends no commit until the doubt is cleared.
//
// There are two reasons:
//
//   - A restart. Putting the bundled catalog back restarts all its members, and members that start
//     without a leader rewrite IncarnationKey before they serve. Every read fetches that key, and
//     every commit compares it.
//   - An absence: a time in which the node heard nothing from the catalog, or a break of all its connections.
//     An outside etcd gives no other sign. With the bundled catalog an absence holds back only stamps, so
//     overload stops nothing.
//
// See clear.go for how a doubt is cleared.

// IncarnationKey holds random bytes, and only the bundled catalog has it. It is no key of the
// cluster's: no backup has it, and a restore leaves it alone.
const IncarnationKey = "~incarnation"

// absentAfter is longer than the time between two generations. Behind a proxy that keeps
// its clients' connections open, it must be shorter than it takes to put a catalog back.
const absentAfter = 2 * Tick

// A purpose is what a node wants to do once it has no doubt.
type purpose bool

const (
	toServe purpose = false
	// toStamp is the stricter, since a stamp would cover up for good what the bucket shows.
	toStamp purpose = true
)

// doubts is what a node knows of restarts and absences.
type doubts struct {
	catalog catalog.Catalog // tells of breaks

	mu sync.Mutex // see lock
	// check holds the catalog against the bucket. Until it is set, nothing is in doubt.
	check func(context.Context) error

	incarnation []byte // the last that is known to be sound; nil for an outside etcd
	restarted   bool   // an answer has had another
	changedRun  bool   // incarnation is not the one that was joined
	endRun      func() // see keepToOneRun

	heardAt time.Time
	breaks  int64 // that are counted among the absences and the lapses
	// absences counts them, and those up to harmless are cleared.
	absences, harmless int
	// returnedAt is the revision of a read that began after absence number returnedFrom.
	returnedAt   catalog.Revision
	returnedFrom int

	lapses lapses
	lapsed chan struct{} // tells Run of a new one

	// While Run clears the doubts for serving, others only tell it by wanted, and wait for changed to be closed.
	running bool
	wanted  chan struct{}
	changed chan struct{}

	busy chan struct{} // held by whoever clears, and guards the next
	turn checkTurn
}

func newDoubts(cat catalog.Catalog) *doubts {
	return &doubts{catalog: cat, lapsed: make(chan struct{}, 1), wanted: make(chan struct{}, 1), changed: make(chan struct{}), busy: make(chan struct{}, 1)}
}

// lock takes mu, and counts any new break. So none is overlooked by whoever has had an answer from after it.
func (d *doubts) lock() {
	d.mu.Lock()
	if breaks := catalog.Breaks(d.catalog); breaks != d.breaks {
		d.breaks = breaks
		d.absences++
		d.lapse()
	}
}

// CheckWhenInDoubt gives c the means to clear a doubt. check must hold the catalog against the bucket, with
// VerifyReached. Only the first call counts, and whatever happened before it is the caller's to check.
func (c *Cluster) CheckWhenInDoubt(check func(context.Context) error) {
	d := c.doubts
	d.lock()
	defer d.mu.Unlock()
	if d.check == nil {
		d.check = check
		d.heardAt = time.Now()
		d.harmless = d.absences
	}
}

// hear notes word from the catalog.
func (d *doubts) hear() {
	d.lock()
	defer d.mu.Unlock()
	now := time.Now()
	if now.Sub(d.heardAt) > absentAfter {
		d.absences++
	}
	if d.isLapse(now.Sub(d.heardAt)) {
		d.lapse()
	}
	d.heardAt = now
}

// trust takes another incarnation for sound, as far as marks and images tell. The caller holds mu.
func (d *doubts) trust(incarnation []byte) {
	if !bytes.Equal(incarnation, d.incarnation) {
		d.lapse()
	}
	d.restarted = !d.adopt(incarnation)
}

// trusted returns the incarnation that reads and commits must meet, or nil if there is none.
func (d *doubts) trusted() []byte {
	d.lock()
	defer d.mu.Unlock()
	return d.incarnation
}

// meet notes the incarnation of an answer, and reports whether the answer may be used.
func (d *doubts) meet(incarnation []byte) bool {
	d.lock()
	defer d.mu.Unlock()
	if d.check == nil {
		d.adopt(incarnation)
	}
	same := bytes.Equal(incarnation, d.incarnation)
	d.restarted = d.restarted || !same
	return same
}

// holdsBack reports whether a doubt stands in the way of p. changed is nil unless Run will see to that.
func (d *doubts) holdsBack(p purpose) (held bool, changed <-chan struct{}) {
	d.lock()
	defer d.mu.Unlock()
	if d.check == nil {
		return false, nil
	}
	if d.running && p == toServe {
		changed = d.changed
	}
	if p == toServe && d.incarnation != nil {
		return d.restarted, changed
	}
	absent := d.harmless < d.absences || time.Since(d.heardAt) > absentAfter
	return d.restarted || absent, changed
}

// notify wakes those who wait for Run. The caller holds mu.
func (d *doubts) notify() {
	close(d.changed)
	d.changed = make(chan struct{})
}

// SettleDoubts returns nil once a stamp would have nothing to wait for. A node
// that expects to stamp saves time by calling it ahead.
func (c *Cluster) SettleDoubts(ctx context.Context) error { return c.settle(ctx, toStamp) }

// settle returns nil once no doubt stands in the way of p. It never gives the benefit of one.
func (c *Cluster) settle(ctx context.Context, p purpose) error {
	for {
		if c.void.Load() {
			return c.whyVoid()
		}
		held, changed := c.doubts.holdsBack(p)
		if !held {
			return c.settleLapses(ctx)
		}
		if changed == nil {
			if err := c.clear(ctx, p); err != nil {
				return err
			}
			continue
		}
		// A caller's deadline may be shorter than a listing, so it must not be the one to list.
		wake.Notify(c.doubts.wanted)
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
		// The read comes first, since it may be what ends an absence.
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
	asked := len(ranges)
	if c.doubts.trusted() != nil {
		ranges = append(slices.Clip(ranges), catalog.Key(IncarnationKey))
	}
	seen := c.Seen()
	view, err := c.catalog.Read(ctx, at, ranges...)
	if err != nil {
		return view, false, err
	}
	trusted = len(ranges) == asked || c.doubts.meet(view.First(asked).Value)
	view.Ranges = view.Ranges[:asked]
	return view, trusted, c.saw(ctx, view.Revision, seen)
}

// readAt reads at a revision that an earlier answer gave. A catalog that was rolled back gives the same
// revisions out again, for other contents. So a revision holds only within the run that it was learned in.
func (c *Cluster) readAt(ctx context.Context, at catalog.Revision, ranges []catalog.Range) (catalog.View, error) {
	asked := len(ranges)
	run := c.doubts.trusted()
	if run != nil {
		ranges = append(slices.Clip(ranges), catalog.Key(IncarnationKey))
	}
	view, err := c.catalog.Read(ctx, at, ranges...)
	if err != nil {
		return catalog.View{}, err
	}
	c.doubts.hear()
	if run != nil && !bytes.Equal(view.First(asked).Value, run) {
		return catalog.View{}, fmt.Errorf("revision %d is of another run of the catalog: %w", at, catalog.ErrCompacted)
	}
	view.Ranges = view.Ranges[:asked]
	return view, nil
}

// Watch holds changes back during a doubt. In an outside etcd they may be a paused node's, which it sent before the put-back.
func (w watched) Watch(ctx context.Context, r catalog.Range, after catalog.Revision, deliver func([]catalog.Change)) error {
	watching, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	err := w.c.catalog.Watch(watching, r, after, func(changes []catalog.Change) {
		w.c.doubts.hear()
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

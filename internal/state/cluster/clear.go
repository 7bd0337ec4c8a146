package cluster

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// The check of the bucket is a long listing, and all nodes come to doubt at the same moment. But one
// check is enough: nobody stamps while in doubt, so a stamp that is confirmed after a doubt arose clears
// it for everybody. One node takes checkerKey, checks, and stamps. The others only read the evidence.
// In a busy cluster the transcript's next stamp comes sooner still.
const checkerKey = prefix + "checker"

const (
	// checkerPatience is how long the holder of checkerKey has before one more node checks as well.
	checkerPatience = 2 * time.Second
	// A node checks without checkerKey if that cannot be written, as in a full catalog. It
	// first waits for up to unclaimedSpread, so that an overloaded one does not make all nodes list at once.
	unclaimedSpread = 10 * time.Second
	// checkTimeout bounds one of Run's tries, so that a listing that hangs is made again.
	checkTimeout = 30 * time.Second
	// The evidence is read at once, and then less and less often. That also keeps a long listing from being an absence.
	minEvidencePause, maxEvidencePause = 25 * time.Millisecond, 500 * time.Millisecond
	// pingAfter is how long a node lets an outside etcd be silent before it asks for something.
	// It is above Tick, so a cluster with a compactor needs no pings.
	pingAfter = Tick + Tick/4
)

// A checkTurn is what a node has seen of checkerKey.
type checkTurn struct {
	revision catalog.Revision
	seenAt   time.Time
	own      bool
	// unclaimedAt is when to check without the key. It is zero unless taking that has failed.
	unclaimedAt time.Time
}

// A doubt is all that one check clears, if it begins now.
type doubt struct {
	absences    int
	incarnation string
}

// weigh clears the doubts that others' stamps answer, and returns what a check would have to.
// The read of e must have begun after absence number returnedFrom ended.
func (d *doubts) weigh(e evidence, returnedFrom int) doubt {
	d.lock()
	defer d.mu.Unlock()
	defer d.notify()
	confirmed := decodeConfirmed(e.confirmed)

	switch {
	case bytes.Equal(e.incarnation.Value, d.incarnation):
		d.restarted = false // if another answer differed, it is read again
	case e.incarnation.Revision == 0:
		// This is no longer the bundled catalog, and nothing says since when.
		d.trust(nil)
		d.absences++
	case d.incarnation == nil:
		// It has been taken for an outside etcd, so its absences are still to be cleared.
	case confirmed > e.incarnation.Revision:
		d.trust(e.incarnation.Value)
	default:
		d.restarted = true
	}

	if returnedFrom > d.returnedFrom {
		d.returnedAt, d.returnedFrom = e.revision, returnedFrom
	}
	if confirmed > d.returnedAt {
		d.harmless = max(d.harmless, d.returnedFrom)
	}
	return doubt{d.absences, string(e.incarnation.Value)}
}

// pass notes that the node's own check has passed.
func (d *doubts) pass(checked doubt) {
	d.lock()
	defer d.mu.Unlock()
	defer d.notify()
	d.harmless = max(d.harmless, checked.absences)
	d.restarted = false
	if checked.incarnation != "" {
		d.trust([]byte(checked.incarnation))
	}
}

func (d *doubts) countAbsences() int {
	d.lock()
	defer d.mu.Unlock()
	return d.absences
}

// clear returns nil once the doubts that stand in the way of p are cleared, or a new one has arisen.
func (c *Cluster) clear(ctx context.Context, p purpose) error {
	select {
	case c.doubts.busy <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	checked, err := c.awaitVerdict(ctx, p)
	<-c.doubts.busy

	if checked && c.introduced.Load() && !c.ReadOnly() {
		stamping, cancel := context.WithTimeout(despiteLapse(ctx), checkerPatience)
		defer cancel()
		_, _ = c.stamp(stamping) // without it another node checks as well
	}
	return err
}

// awaitVerdict reads the evidence until a stamp clears the doubts, or until this node's own check does.
func (c *Cluster) awaitVerdict(ctx context.Context, p purpose) (checked bool, _ error) {
	d := c.doubts
	var checking sync.WaitGroup
	defer checking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var verdict chan error // nil until this node checks
	var begun doubt
	for pause := minEvidencePause; ; pause = min(2*pause, maxEvidencePause) {
		if held, _ := d.holdsBack(p); !held {
			return false, nil
		}
		e, now, err := c.weighEvidence(ctx)
		if err != nil {
			return false, err
		}
		if c.void.Load() {
			return false, c.whyVoid()
		}
		if held, _ := d.holdsBack(p); !held {
			return false, nil
		}
		if verdict != nil && now != begun {
			return false, nil // the bucket may have gained Images since this check listed it
		}
		if verdict == nil && c.takeCheck(ctx, e) {
			verdict, begun = make(chan error, 1), now
			checking.Go(func() { verdict <- d.check(ctx) })
		}

		select {
		case err := <-verdict:
			if err == nil {
				d.pass(begun)
			}
			return err == nil, err
		case <-time.After(backoff.Jitter(pause)):
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

// weighEvidence reads the evidence, and stops the node if that leaves nothing to check.
func (c *Cluster) weighEvidence(ctx context.Context) (evidence, doubt, error) {
	returnedFrom := c.doubts.countAbsences()
	e, err := c.hearEvidence(ctx)
	if err != nil {
		return e, doubt{}, err
	}

	err = c.follow(e.identity)
	if err == nil && string(e.seal.Value) == SealLost {
		err = errLost
	}
	if err != nil {
		c.stop(err)
		return e, doubt{}, err
	}
	return e, c.doubts.weigh(e, returnedFrom), nil
}

// takeCheck reports whether this node should list the bucket now.
func (c *Cluster) takeCheck(ctx context.Context, e evidence) bool {
	// A tool's bucket may be a copy, so its check holds for itself alone. A sealed catalog takes no stamp.
	if !c.introduced.Load() || e.seal.Revision != 0 {
		return true
	}
	// A node whose run ends with its check never stamps, so those that waited for it would take turns.
	if c.doubts.endsRun(e.incarnation.Value) {
		return true
	}
	turn := &c.doubts.turn
	if e.checker != turn.revision {
		*turn = checkTurn{revision: e.checker, seenAt: time.Now()}
	}
	underWay := e.checker > max(decodeConfirmed(e.confirmed), e.incarnation.Revision)
	if underWay && time.Since(turn.seenAt) < checkerPatience {
		return turn.own // whose last try was cut short
	}

	// Commit would wait for this very check.
	result, err := c.catalog.Commit(ctx, catalog.Txn{
		If:   []catalog.Cond{c.stored.Load().holds(), catalog.Unchanged(checkerKey, e.checker)},
		Then: []catalog.Op{catalog.Put(checkerKey, nil)},

		Replaces: true,
	})
	switch {
	case err == nil:
		*turn = checkTurn{revision: result.Revision, seenAt: time.Now(), own: true}
		return true
	case errors.Is(err, catalog.ErrConflict):
		return false
	case turn.unclaimedAt.IsZero():
		turn.unclaimedAt = time.Now().Add(rand.N(unclaimedSpread))
	}
	return time.Now().After(turn.unclaimedAt)
}

// keepClear runs until ctx ends. It clears the doubts that hold back reads and commits,
// and keeps an idle node's silence from passing for an absence.
func (c *Cluster) keepClear(ctx context.Context) {
	d := c.doubts
	d.setRunning(true)
	defer d.setRunning(false)
	for ctx.Err() == nil {
		try, cancel := context.WithTimeout(ctx, checkTimeout)
		var err error
		held, _ := d.holdsBack(toServe)
		untilPing := d.untilPing()
		switch {
		case held:
			err = c.clear(try, toServe)
		case untilPing <= 0:
			if _, err = c.catalog.Read(try, catalog.Latest); err == nil {
				d.hear()
			}
		default:
			select {
			case <-d.wanted:
			case <-time.After(untilPing):
			case <-ctx.Done():
			}
		}
		cancel()
		if err != nil {
			_ = backoff.Sleep(ctx, backoff.Jitter(maxEvidencePause))
		}
	}
}

func (d *doubts) setRunning(running bool) {
	d.lock()
	defer d.mu.Unlock()
	d.running = running
	d.notify()
}

// untilPing returns how long keepClear may rest.
func (d *doubts) untilPing() time.Duration {
	d.lock()
	defer d.mu.Unlock()
	if d.check == nil || d.incarnation != nil {
		return verifyEvery
	}
	return pingAfter - time.Since(d.heardAt)
}

package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// The check of the bucket is a long listing, and all nodes need it at the same moment. But one
// check is enough: nobody stamps an unverified catalog, so a stamp that is confirmed after the trouble began clears
// it for everybody. One node takes checkerKey, checks, and stamps. The others only read the evidence.
// In a busy cluster the catalog log's next stamp comes sooner still.
const checkerKey = prefix + "checker"

const (
	// checkerTimeout is how long the holder of checkerKey has before one more node checks as well.
	checkerTimeout = 2 * time.Second
	// A node checks without checkerKey if that cannot be written, as in a full catalog. It
	// first waits for up to unclaimedSpread, so that an overloaded one does not make all nodes list at once.
	unclaimedSpread = 10 * time.Second
	// checkTimeout bounds one of Run's tries, so that a listing that hangs is made again.
	checkTimeout = 30 * time.Second
	// The evidence is read at once, and then less and less often. That also keeps a long listing from being a disconnect.
	minEvidencePause, maxEvidencePause = 25 * time.Millisecond, 500 * time.Millisecond
)

// A checkTurn is what a node has seen of checkerKey.
type checkTurn struct {
	revision catalog.Revision
	seenAt   time.Time
	own      bool
	// unclaimedAt is when to check without the key. It is zero unless taking that has failed.
	unclaimedAt time.Time
}

// clear returns nil once the catalog is verified for p, or has become unverified anew.
func (c *Cluster) clear(ctx context.Context, p purpose) error {
	select {
	case c.verifier.busy <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	checked, err := c.awaitVerdict(ctx, p)
	<-c.verifier.busy

	if checked && c.introduced.Load() && !c.ReadOnly() {
		stamping, cancel := context.WithTimeout(whileUnverified(ctx), checkerTimeout)
		defer cancel()
		_, _ = c.stamp(stamping) // without it another node checks as well
	}
	return err
}

// awaitVerdict reads the evidence until another node's stamp verifies the catalog, or until this node's own check does.
func (c *Cluster) awaitVerdict(ctx context.Context, p purpose) (checked bool, _ error) {
	v := c.verifier
	var checking sync.WaitGroup
	defer checking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var verdict chan error // nil until this node checks
	var begun checkScope
	for pause := minEvidencePause; ; pause = min(2*pause, maxEvidencePause) {
		if !v.needsCheck(p) {
			return false, nil
		}
		e, now, err := c.weighEvidence(ctx)
		if err != nil {
			return false, err
		}
		if c.void.Load() {
			return false, c.whyVoid()
		}
		if !v.needsCheck(p) {
			return false, nil
		}
		if verdict != nil && now != begun {
			return false, nil // the bucket may have gained log objects since this check listed it
		}
		if verdict == nil && c.takeCheck(ctx, e) {
			verdict, begun = make(chan error, 1), now
			checking.Go(func() { verdict <- v.check(ctx) })
		}

		select {
		case err := <-verdict:
			if err == nil {
				v.resolve(func(t *trust) { t.pass(begun) })
			}
			return err == nil, err
		case <-time.After(backoff.Jitter(pause)):
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

// weighEvidence reads the evidence, and stops the node if that leaves nothing to check.
func (c *Cluster) weighEvidence(ctx context.Context) (evidence, checkScope, error) {
	returnedFrom := c.verifier.countDisconnects()
	e, err := c.hearEvidence(ctx)
	if err != nil {
		return e, checkScope{}, err
	}

	err = c.follow(e.identity)
	if err == nil && string(e.seal.Value) == SealLost {
		err = c.whyLost()
	}
	if err != nil {
		c.stop(err)
		return e, checkScope{}, err
	}
	c.giveSignOfLife(ctx, e)
	var left checkScope
	c.verifier.resolve(func(t *trust) { left = t.weigh(e, returnedFrom) })
	return e, left, nil
}

// takeCheck reports whether this node should list the bucket now.
func (c *Cluster) takeCheck(ctx context.Context, e evidence) bool {
	// A tool's bucket may be a copy, so its check holds for itself alone. A sealed catalog takes no stamp.
	if !c.introduced.Load() || e.seal.Revision != 0 {
		return true
	}
	// A node whose run ends with its check never stamps, so those that waited for it would take turns.
	if c.verifier.current().endsRun(e.incarnation.Value) {
		return true
	}
	turn := &c.verifier.turn
	if e.checker != turn.revision {
		*turn = checkTurn{revision: e.checker, seenAt: time.Now()}
	}
	underWay := e.checker > max(decodeConfirmed(e.confirmed), e.incarnation.Revision)
	if underWay && time.Since(turn.seenAt) < checkerTimeout {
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

// keepClear runs until ctx ends. It makes the checks that reads and commits wait for.
func (c *Cluster) keepClear(ctx context.Context) {
	v := c.verifier
	v.setRunning(true)
	defer v.setRunning(false)
	for ctx.Err() == nil {
		if !v.needsCheck(toServe) {
			select {
			case <-v.wanted:
			case <-ctx.Done():
			}
			continue
		}
		try, cancel := context.WithTimeout(ctx, checkTimeout)
		err := c.clear(try, toServe)
		cancel()
		if err != nil {
			c.noteObstacle(ctx, err)
			_ = backoff.Sleep(ctx, backoff.Jitter(maxEvidencePause))
		}
	}
}

package cluster

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A takeover is the mark of a node for whose bucket no running node has vouched. It makes
// that bucket the cluster's own. It may be a copy, and the nodes that have the original may
// only be slow, paused or cut off. So it must cost no more than if they had been killed:
//
//   - Before it, the node stores no image and commits no object.
//   - It applies only while the bucket has all that is acknowledged: see CheckBeforeTakeover.
//   - After it, no node commits or acknowledges until it has verified its own bucket.
//
// TakeoverKey is for the last. It is written together with the name of the mark,
// and every commit compares its revision.
const TakeoverKey = prefix + "takeover"

// beforeAnyMark is the unvouchedAt of a node for whose bucket any named mark vouches.
const beforeAnyMark = 1

var errUnvouched = errors.New("no mark has shown yet that this bucket is the cluster's own")

// takeovers is what a node knows of its own takeover and of others'.
type takeovers struct {
	check func(context.Context) (catalog.Cond, error)
	busy  chan struct{} // held while a caller of awaitVouched marks

	// unvouchedAt is a revision from this node's start, until its bucket has a named mark after that.
	unvouchedAt atomic.Int64
	// verified is the revision of TakeoverKey as of the last Verify that passed.
	verified atomic.Int64
}

// CheckBeforeTakeover must come before Introduce. check fails if the bucket lacks something that was
// acknowledged, and otherwise returns a condition that holds until anything more is.
func (c *Cluster) CheckBeforeTakeover(check func(context.Context) (catalog.Cond, error)) {
	c.takeovers.check = check
}

// passed notes that the bucket has the mark which the catalog named in e.
func (t *takeovers) passed(e evidence) {
	t.verified.Store(int64(e.takeover))
	if int64(decodeMarked(e.marked)) > t.unvouchedAt.Load() {
		t.unvouchedAt.Store(0)
	}
}

func (t *takeovers) isUnvouched() bool { return t.unvouchedAt.Load() != 0 }

// takeOver commits naming, which names this node's mark, as a takeover.
func (c *Cluster) takeOver(ctx context.Context, naming catalog.Txn) error {
	if check := c.takeovers.check; check != nil {
		nothingMore, err := check(ctx)
		if err != nil {
			return err
		}
		naming.If = append(naming.If, nothingMore)
	}
	naming.Then = append(naming.Then, catalog.Put(TakeoverKey, nil))
	result, err := c.Commit(ctx, NoObjects, naming)
	if err != nil {
		return err
	}
	c.takeovers.verified.Store(int64(result.Revision))
	c.takeovers.unvouchedAt.Store(0)
	return nil
}

// awaitVouched holds back a node that has started without a mark, as on a full store.
func (c *Cluster) awaitVouched(ctx context.Context) error {
	t := &c.takeovers
	if !t.isUnvouched() {
		return nil
	}
	select {
	case t.busy <- struct{}{}:
		defer func() { <-t.busy }()
	case <-ctx.Done():
		return ctx.Err()
	}
	// If another node is first with its mark, the second try finds that.
	for try := 0; try < 2 && t.isUnvouched(); try++ {
		if err := c.Mark(ctx); err != nil && t.isUnvouched() {
			return c.stopIfFinal(err)
		}
	}
	if t.isUnvouched() {
		return errUnvouched
	}
	return nil
}

// VerifyAfterTakeover is Verify, if the item of TakeoverKey is news. What was read together
// with that item says nothing of this node's bucket until it has passed.
func (c *Cluster) VerifyAfterTakeover(ctx context.Context, takeover catalog.Item) error {
	if int64(takeover.Revision) == c.takeovers.verified.Load() {
		return nil
	}
	return c.stopIfFinal(c.Verify(ctx))
}

func (c *Cluster) stopIfFinal(err error) error {
	if isFinal(err) {
		c.stop(err)
	}
	return err
}

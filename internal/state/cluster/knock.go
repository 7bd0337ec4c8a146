package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A copy of the bucket that is newer than the last mark passes Verify. So a node that
// starts asks the running nodes for a fresh mark, by writing knockKey. One of them
// takes the key away, and marks its own bucket.
const knockKey = prefix + "knock"

const (
	// knockPatience is how long a node waits for its knock to be taken, and
	// markPatience for a mark of its own.
	knockPatience = 2 * time.Second
	markPatience  = 5 * time.Second
	// answerPatience is for the running node's mark, which takes three requests to the store
	// in a row. If that comes too late, a copy can take the bucket's place.
	answerPatience = 8 * time.Second
	knockPoll      = 25 * time.Millisecond
	// answerSpread keeps all running nodes from reaching for a knock at once.
	answerSpread = 50 * time.Millisecond
)

// Introduce is Verify against a mark that is newer than the call. If no running node
// makes one, this node does, and from then on any other copy of the bucket is refused.
//
// A node calls it before it serves, and after every VerifyReached, whose evidence a
// new stamp would cover up.
func (c *Cluster) Introduce(ctx context.Context) error {
	if c.Level() < level.Stamps || c.ReadOnly() {
		return nil
	}
	if !c.knock(ctx) {
		marking, cancel := context.WithTimeout(ctx, markPatience)
		defer cancel()
		// A store or a catalog that is full must not keep a node from serving reads.
		if err := c.Mark(marking); isFinal(err) {
			return err
		}
	}
	return c.Verify(ctx)
}

// AskNodes has a running node make a mark, and is Verify against that. Unlike Introduce,
// it never makes this bucket the cluster's own. Without an answer it proves nothing.
func (c *Cluster) AskNodes(ctx context.Context) (answered bool, _ error) {
	if c.Level() < level.Stamps || c.ReadOnly() || !c.knock(ctx) {
		return false, nil
	}
	return true, c.Verify(ctx)
}

// Vouched reports whether a running node answers with a mark that this bucket has.
func (c *Cluster) Vouched(ctx context.Context) bool {
	answered, err := c.AskNodes(ctx)
	return answered && err == nil
}

// knock reports whether a running node has answered with a mark.
func (c *Cluster) knock(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, knockPatience+answerPatience)
	defer cancel()
	var knocked catalog.Revision
	for began := time.Now(); ; {
		view, err := c.catalog.Read(ctx, catalog.Latest, catalog.Key(markedKey), catalog.Key(knockKey))
		taken := err == nil && knocked != 0 && view.First(1).Revision == 0
		switch {
		case err == nil && view.First(0).Revision == 0:
			return false // no node has ever introduced itself
		case err == nil && knocked != 0 && decodeMarked(view.First(0)) > knocked:
			return true
		case !taken && time.Since(began) > knockPatience:
			return false
		case knocked == 0:
			result, _ := c.Commit(ctx, NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Put(knockKey, nil)}})
			knocked = result.Revision
		}
		if catalog.Sleep(ctx, knockPoll) != nil {
			return false
		}
	}
}

// answerKnocks runs until ctx ends. If it fails to answer, the other node marks by itself.
func (c *Cluster) answerKnocks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.knocked:
		}
		if catalog.Sleep(ctx, rand.N(answerSpread)) != nil {
			return
		}
		if err := c.answerKnock(ctx); isFinal(err) {
			c.stop(err)
		}
	}
}

func (c *Cluster) answerKnock(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	knock, err := catalog.Get(ctx, c.catalog, knockKey)
	if err != nil || knock.Revision == 0 {
		return err
	}
	_, err = c.Commit(ctx, NoObjects, catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(knockKey, knock.Revision)},
		Then: []catalog.Op{catalog.Delete(catalog.Key(knockKey))},
	})
	if errors.Is(err, catalog.ErrConflict) {
		return nil
	}
	// A mark that was begun before the knock can be named in place of this node's.
	for {
		marked, err := catalog.Get(ctx, c.catalog, markedKey)
		if err != nil || decodeMarked(marked) > knock.Revision {
			return err
		}
		if err := c.Mark(ctx); err != nil {
			return err
		}
	}
}

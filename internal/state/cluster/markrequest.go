package cluster

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A copy of the bucket that is newer than the last mark passes Verify. So a node that
// starts asks the running nodes for a fresh mark, by writing markRequestKey. One of them
// takes the key away, and marks its own bucket.
const markRequestKey = prefix + "knock"

const (
	// markRequestTimeout is how long a node waits for its request to be taken, and
	// markTimeout for a mark of its own.
	markRequestTimeout = 2 * time.Second
	markTimeout        = 5 * time.Second
	// markRequestEvery is how often a node asks again, for as long as its requests are taken.
	markRequestEvery = time.Second
	// answerTimeout is for the running node's mark, which takes several requests to the store in
	// a row. It has an end, or nodes that cannot reach the store would keep all others from starting.
	answerTimeout = time.Minute
	// answerRest is how long a node takes no mark request after its mark has failed, so that nobody waits for it.
	answerRest      = markRequestEvery + markRequestTimeout + time.Second
	markRequestPoll = 25 * time.Millisecond
	// answerSpread keeps all running nodes from reaching for a mark request at once.
	answerSpread = 50 * time.Millisecond
)

// Introduce is Verify against a mark that is newer than the call. If no running node makes
// one, this node does, but only at a known address. Elsewhere it returns ErrUnknownAddress.
//
// A node that only joins another run of the catalog needs no such mark.
//
// A node calls it before it serves, and after every VerifyReached, whose evidence a
// new stamp would cover up.
func (c *Cluster) Introduce(ctx context.Context) error {
	if c.ReadOnly() {
		// A restored catalog names no mark until Unseal does, which is after this call.
		c.unlisted.Store(true)
		c.introduced.Store(true)
		return c.CatchUp(ctx, false)
	}
	if err := c.introduce(ctx); err != nil {
		return err
	}
	// A copy, since a pointer into c would keep all that it has read.
	identity := c.identity
	c.process.introducedTo.Store(&identity)
	return nil
}

func (c *Cluster) introduce(ctx context.Context) error {
	// After a restart of the catalog all nodes are joining, so nobody would answer a mark request.
	if c.rejoins(ctx) {
		c.unlisted.Store(true) // the catalog may have lost some of its addresses; patrol sees to that
		c.introduced.Store(true)
		return c.CatchUp(ctx, false)
	}
	confirmed, err := c.AskNodes(ctx)
	if err != nil {
		return err
	}
	if !confirmed {
		if err := c.VerifyAddress(ctx); err != nil {
			return err
		}
	}

	// A store or a catalog that is full must not keep a node from serving reads.
	writing, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	err = c.listAddresses(writing, confirmed)
	if errors.Is(err, ErrUnknownAddress) || isFinal(err) {
		return err // another node was first, at another address
	}
	c.unlisted.Store(err != nil)
	c.introduced.Store(true)
	if err := c.CatchUp(ctx, !confirmed); err != nil || confirmed {
		return err
	}

	marking, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	if err := c.Mark(marking); isFinal(err) {
		return err
	}
	return c.Verify(ctx)
}

// AskNodes has a running node make a mark, and is Verify against that. Without an answer it proves nothing.
func (c *Cluster) AskNodes(ctx context.Context) (answered bool, _ error) {
	if c.ReadOnly() || !c.requestMark(ctx) {
		return false, nil
	}
	return true, c.Verify(ctx)
}

// requestMark reports whether a running node has answered with a mark.
func (c *Cluster) requestMark(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, markRequestTimeout+answerTimeout)
	defer cancel()
	var first catalog.Revision
	for askedAt := time.Now(); ; {
		view, err := c.catalog.Read(ctx, catalog.Latest, catalog.Key(markedKey), catalog.Key(markRequestKey))
		taken := err == nil && first != 0 && view.First(1).Revision == 0
		switch {
		case err == nil && view.First(0).Revision == 0:
			return false // no node has ever introduced itself
		case err == nil && first != 0 && decodeMarked(view.First(0)) > first:
			return true
		case first == 0, taken && time.Since(askedAt) > markRequestEvery:
			// The node that took the last one may have died since, and another may be faster.
			if result, err := c.Commit(ctx, NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Put(markRequestKey, nil)}}); err == nil {
				first, askedAt = cmp.Or(first, result.Revision), time.Now()
			}
		}
		if time.Since(askedAt) > markRequestTimeout || backoff.Sleep(ctx, markRequestPoll) != nil {
			return false
		}
	}
}

// answerMarkRequests runs until ctx ends. It takes requests while it marks too, which tells the other
// node to keep waiting. If it fails to answer, that node marks by itself.
func (c *Cluster) answerMarkRequests(ctx context.Context) {
	var marks sync.WaitGroup
	defer marks.Wait()
	marked := make(chan error, 1)
	var marking bool
	var unanswered catalog.Revision // the last request that was taken since the mark began
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.markRequested:
			unanswered = max(unanswered, c.takeMarkRequest(ctx))
		case err := <-marked:
			marking = false
			if c.stopIfFinal(err) != nil {
				unanswered = 0
				_ = backoff.Sleep(ctx, answerRest)
			}
		}
		if request := unanswered; request != 0 && !marking {
			unanswered, marking = 0, true
			marks.Go(func() { marked <- c.markAfter(ctx, request) })
		}
	}
}

// takeMarkRequest returns the revision of the request that this node is to answer, or zero.
func (c *Cluster) takeMarkRequest(ctx context.Context) catalog.Revision {
	if backoff.Sleep(ctx, rand.N(answerSpread)) != nil {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	request, err := catalog.Get(ctx, c.catalog, markRequestKey)
	if err != nil || request.Revision == 0 {
		return 0
	}
	_, err = c.Commit(ctx, NoObjects, catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(markRequestKey, request.Revision)},
		Then: []catalog.Op{catalog.Delete(catalog.Key(markRequestKey))},
	})
	if errors.Is(err, catalog.ErrConflict) {
		return 0
	}
	return request.Revision
}

// markAfter returns nil once the catalog names a mark that is newer than a request.
func (c *Cluster) markAfter(ctx context.Context, request catalog.Revision) error {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	// A mark that was begun before the request can be named in place of this node's.
	for {
		marked, err := catalog.Get(ctx, c.catalog, markedKey)
		if err != nil || decodeMarked(marked) > request {
			return err
		}
		if err := c.Mark(ctx); err != nil {
			return err
		}
	}
}

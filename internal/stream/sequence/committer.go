package sequence

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// maxCommits bounds a sequencer's transactions in flight.
	maxCommits = 4

	maxTxnParts = catalog.MaxOps - maxStepEntries
	maxTxnBytes = catalog.MaxBytes - 64<<10
)

// A committer packs many bands' appends into each transaction, behind the conditions that they all need.
type committer struct {
	s     *Sequencer
	queue *batcher[step]

	mu   sync.Mutex
	took usualTime
	last time.Time // when a transaction ended
}

// A step is one band's append.
type step struct {
	band    lane.Band
	era     cluster.Era
	rights  catalog.Revision // by which its batches are allowed; zero if nothing depends on any
	head    lane.Position
	entries [][]byte
	oldest  cluster.Generation
	done    func(stepResult)
}

// A stepResult has an err, or else says whether the position was free.
// Only after catalog.ErrUnknown can a step that has an err have been applied.
type stepResult struct {
	applied bool
	found   []catalog.Item // after the head, unless it was applied
	took    time.Duration
	err     error
}

func (s *step) bytes() int {
	const keyBytes = 64 // generous, for each key that a part names
	n := 4 * keyBytes
	for _, e := range s.entries {
		n += keyBytes + len(e)
	}
	return n
}

func newCommitter(s *Sequencer) *committer {
	c := &committer{s: s}
	c.queue = newBatcher(maxCommits, stepsThatFit, c.commit)
	// With log buckets, that wait is a tenth of what a lone producer waits in all.
	c.queue.eager = s.cfg.Store.Log() != nil
	return c
}

func stepsThatFit(waiting []step) int {
	bytes := 0
	for n, s := range waiting {
		bytes += s.bytes()
		sameConditions := s.era == waiting[0].era && s.rights == waiting[0].rights
		if n > 0 && (n == maxTxnParts || bytes > maxTxnBytes || !sameConditions) {
			return n
		}
	}
	return len(waiting)
}

// usual returns how long transactions have lately taken.
func (c *committer) usual() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Duration(c.took)
}

// isStrained reports whether the catalog is slow, as far as this broker knows.
func (c *committer) isStrained() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Duration(c.took) >= slowProbe && time.Since(c.last) < callTimeout
}

// commitOne sends a step, and waits for its result.
func (c *committer) commitOne(ctx context.Context, s step) stepResult {
	done := make(chan stepResult, 1)
	s.done = func(result stepResult) { done <- result }
	c.queue.add(s)
	select {
	case result := <-done:
		return result
	case <-ctx.Done():
		return stepResult{err: errors.Join(catalog.ErrUnknown, ctx.Err())}
	}
}

// commit appends the steps of several bands in one transaction, and tells each its result.
func (c *committer) commit(ctx context.Context, steps []step) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()

	// With the guard of these very topics, no dead band's keys can come back.
	topics := c.s.cfg.Topics.Current()
	steps = slices.DeleteFunc(steps, func(s step) bool {
		dead := isDead(topics, s.band)
		if dead {
			s.done(stepResult{err: topic.ErrNotFound})
		}
		return dead
	})
	if len(steps) == 0 {
		return
	}
	// Each band is a part with a condition of its own, so one that has lost its position fails
	// no other. The conditions of the transaction itself fail all of them.
	txn := catalog.Txn{If: []catalog.Cond{topics.Guard()}, Parts: make([]catalog.Part, len(steps))}
	oldest := cluster.NoObjects
	for i, s := range steps {
		txn.Parts[i] = s.band.Append(s.head, s.entries)
		// A part that fails returns what is in its way: enough to recognise all its own entries, and one more.
		txn.Parts[i].Else.Limit = len(s.entries) + 1
		oldest = min(oldest, s.oldest)
	}
	// Rolling forward reads only recent segments, so it would miss the claim of an old one that was committed now.
	if oldest != cluster.NoObjects {
		txn.If = append(txn.If, cluster.SegmentsAreFresh(oldest))
	}
	if rights := steps[0].rights; rights != 0 {
		txn.If = append(txn.If, access.UnchangedSince(rights))
	}

	began := time.Now()
	result, err := c.s.cfg.Cluster.CommitIn(ctx, steps[0].era, oldest, txn)
	took := time.Since(began)
	c.noteTransaction(took)

	if errors.Is(err, catalog.ErrConflict) {
		c.learnWhy(ctx)
	}
	for i, s := range steps {
		switch {
		case err == nil:
			s.done(stepResult{applied: result.Parts[i].Applied, found: result.Parts[i].Else, took: took})
		case errors.Is(err, catalog.ErrConflict) && uint32(s.oldest) < c.s.horizon.Load():
			s.done(stepResult{err: ErrSwept})
		default:
			s.done(stepResult{err: err})
		}
	}
}

func (c *committer) noteTransaction(took time.Duration) {
	c.s.metrics.commitSeconds.Observe(took.Seconds())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.took.add(took)
	c.last = time.Now()
}

// learnWhy is for a transaction that conflicted: a topic was deleted, the rights changed, or the horizon rose. If these reads fail,
// the next one conflicts too and repeats them. They go side by side, since the next deletion waits only a few round trips.
func (c *committer) learnWhy(ctx context.Context) {
	cfg := &c.s.cfg
	var reads sync.WaitGroup
	reads.Go(func() { _ = cfg.Topics.Sync(ctx) })
	reads.Go(func() { _ = cfg.Cluster.Sync(ctx) })
	if cfg.Users.Secured() {
		reads.Go(func() { _ = cfg.Users.Sync(ctx) })
	}
	if fence, err := cfg.Cluster.Fence(ctx); err == nil {
		c.mu.Lock()
		c.s.horizon.Store(max(c.s.horizon.Load(), uint32(fence.OldestSegment())))
		c.mu.Unlock()
	}
	reads.Wait()
}

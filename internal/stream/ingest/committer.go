package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// gatherTime lets the lanes of a segment, which wake together, share a
	// transaction.
	gatherTime = time.Millisecond
	// maxGatherRounds bounds the wait for those that take longer.
	maxGatherRounds = 5
	// maxCommits bounds the transactions in flight. All but the first must be
	// full, so when the catalog is slow they grow instead of multiplying.
	maxCommits = 8

	maxTxnParts = catalog.MaxOps - maxOffers - 4
	maxTxnBytes = catalog.MaxBytes - 64<<10
)

var (
	errSwept    = fmt.Errorf("%w: the broker stalled for so long that its segment may have been swept", ErrRefused)
	errTooLarge = fmt.Errorf("%w: the commit is too large for the catalog", ErrRefused)
	errCrowded  = fmt.Errorf("%w: %w", ErrRefused, lane.ErrCrowded)
)

// A committer packs many lanes' appends into each transaction, behind the
// conditions that they all need.
type committer struct {
	w    *Writer
	wake chan struct{}
	// sequencing counts the lanes that are about to send.
	sequencing atomic.Int32

	mu       sync.Mutex
	waiting  []*step
	inFlight int
}

// A step is one lane's append, from when it waits for a transaction until it has its result.
type step struct {
	part   catalog.Part
	oldest cluster.Generation
	bytes  int

	done   chan struct{}
	result catalog.PartResult
	err    error
}

func newCommitter(w *Writer) *committer { return &committer{w: w, wake: make(chan struct{}, 1)} }

// send commits one lane's part. After catalog.ErrConflict it may be sent again,
// and after ErrRefused that would be of no use; neither applied it.
func (c *committer) send(ctx context.Context, part catalog.Part, oldest cluster.Generation, bytes int) (catalog.PartResult, error) {
	if bytes > maxTxnBytes {
		return catalog.PartResult{}, errTooLarge
	}
	s := &step{part: part, oldest: oldest, bytes: bytes, done: make(chan struct{})}
	c.mu.Lock()
	c.waiting = append(c.waiting, s)
	c.mu.Unlock()
	nudge(c.wake)

	select {
	case <-s.done:
		return s.result, s.err
	case <-ctx.Done():
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.Index(c.waiting, s); i >= 0 {
		// No transaction has taken it, so it is certainly not applied.
		c.waiting = slices.Delete(c.waiting, i, i+1)
		return catalog.PartResult{}, catalog.ErrConflict
	}
	return catalog.PartResult{}, catalog.ErrUnknown
}

func (c *committer) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wake:
		}
		c.gather()
		for steps := c.take(); steps != nil; steps = c.take() {
			c.w.tasks.Go(func() {
				c.commit(ctx, steps)
				c.mu.Lock()
				defer c.mu.Unlock()
				c.inFlight--
				if len(c.waiting) > 0 {
					nudge(c.wake)
				}
			})
		}
	}
}

// gather waits for a segment's other lanes. A second transaction would cost the catalog as
// much as the first, and each other zone a second GET. Its lanes would gain nothing,
// since it could not begin until the first had ended.
func (c *committer) gather() {
	for range maxGatherRounds {
		time.Sleep(gatherTime)
		if c.sequencing.Load() == 0 {
			return
		}
	}
}

// take returns the steps of the next transaction, or nil if none is due.
func (c *committer) take() []*step {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := 0
	for bytes := 0; n < min(len(c.waiting), maxTxnParts); n++ {
		bytes += c.waiting[n].bytes
		if bytes > maxTxnBytes {
			break
		}
	}
	full := n < len(c.waiting)
	mayBegin := c.inFlight == 0 || full && c.inFlight < maxCommits
	if n == 0 || !mayBegin {
		return nil
	}
	steps := slices.Clone(c.waiting[:n])
	c.waiting = slices.Delete(c.waiting, 0, n)
	c.inFlight++
	return steps
}

func (w *Writer) noteTransaction(took time.Duration) {
	w.metrics.commitSeconds.Observe(took.Seconds())
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pace.catalog.committed(time.Now(), took)
}

func (c *committer) commit(ctx context.Context, steps []*step) {
	cfg := &c.w.cfg
	ctx, cancel := context.WithTimeout(ctx, cfg.Timeout)
	defer cancel()

	txn := catalog.Txn{Parts: make([]catalog.Part, len(steps))}
	oldest := cluster.NoObjects
	for i, s := range steps {
		txn.Parts[i] = s.part
		oldest = min(oldest, s.oldest)
	}
	txn.If = []catalog.Cond{cfg.Topics.Current().Guard()}

	began := time.Now()
	result, err := cfg.Cluster.Commit(ctx, oldest, txn)
	c.w.noteTransaction(time.Since(began))

	var fence cluster.Fence
	if errors.Is(err, catalog.ErrConflict) {
		// A topic was deleted or the horizon rose. If these reads fail, the
		// next commit conflicts too and repeats them. They go side by side,
		// since the next deletion waits only a few round trips.
		var reads sync.WaitGroup
		reads.Go(func() { _ = cfg.Topics.Sync(ctx) })
		reads.Go(func() { _ = cfg.Cluster.Sync(ctx) })
		fence, _ = cfg.Cluster.Fence(ctx)
		reads.Wait()
	}
	for i, s := range steps {
		s.err = err
		switch {
		case err == nil:
			s.result = result.Parts[i]
		case s.oldest < fence.Horizon:
			s.err = errSwept
		}
		close(s.done)
	}
}

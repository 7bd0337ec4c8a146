package live

// Asking for the commit of a table whose files were left waiting. See index/watched.go.

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// commitPatience is how long a load waits for a compactor. It then answers with the last commit, as it always does without one.
	commitPatience = 20 * time.Second
	commitPoll     = 100 * time.Millisecond
	// askAgainAfter covers a compactor that did not hear.
	askAgainAfter = 2 * time.Second
)

// awaitWaitingFiles returns once the table is watched, and has the files that were proposed before that.
func (c *committed) awaitWaitingFiles(ctx context.Context) error {
	if !index.FilesMayWait(c.cfg.Topics.Current()) {
		return nil
	}
	view, err := c.cfg.Catalog.Read(ctx, catalog.Latest, catalog.Key(index.WatchedKey(c.id)), index.ProposalKeys(c.id))
	if err != nil {
		return err
	}
	watched := view.First(0).Revision
	var older []catalog.Range
	for _, item := range view.Ranges[1] {
		if item.Revision > c.givenUpOn && (watched == 0 || item.Revision < watched) {
			older = append(older, catalog.Key(item.Key))
		}
	}
	if len(older) == 0 {
		return nil
	}

	patient, cancel := context.WithTimeout(ctx, commitPatience)
	defer cancel()
	if c.awaitAppends(patient, older) != nil && ctx.Err() == nil {
		c.givenUpOn = view.Revision
	}
	return ctx.Err()
}

// awaitAppends asks for a commit, until only merges are left of some proposals.
func (c *committed) awaitAppends(ctx context.Context, proposals []catalog.Range) error {
	var asked time.Time
	for {
		view, err := c.cfg.Catalog.Read(ctx, catalog.Latest, proposals...)
		if err != nil {
			return err
		}
		left, err := index.DecodeTable(c.id, view.Ranges)
		if err != nil || !slices.ContainsFunc(left.Proposals, func(p *index.Proposal) bool { return !p.IsMerge() }) {
			return err
		}
		if time.Since(asked) >= askAgainAfter {
			asked = time.Now()
			// If this fails it is sent again.
			_, _ = c.cfg.Cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{
				If:   []catalog.Cond{c.cfg.Topics.Current().Guard()},
				Then: []catalog.Op{catalog.Put(index.WatchedKey(c.id), nil)},
			})
		}
		if err := backoff.Sleep(ctx, commitPoll); err != nil {
			return err
		}
	}
}

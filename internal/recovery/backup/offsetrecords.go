package backup

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// searchOffsetRecords returns the offset records of an era and of later ones, even if a stale listing hides them.
func (r roller) searchOffsetRecords(ctx context.Context, era cluster.Era) ([]objstore.Object, error) {
	// Offset records add only to groups that the catalog has, and to a ledger that it has begun.
	anyHead := groupstore.HeadKeys
	anyHead.KeysOnly = true
	anyHead.Limit = 1
	view, err := r.cluster.Catalog().Read(ctx, catalog.Latest, anyHead, txn.NewestPage())
	if err != nil || len(view.Ranges[0])+len(view.Ranges[1]) == 0 {
		return nil, err
	}

	found, err := r.cluster.SearchKeys(ctx, r.store, era)
	if err != nil {
		return nil, fmt.Errorf("asking for the newest commits by name: %w", err)
	}
	if len(found.Unreadable) > 0 {
		r.log.Warn("some links are damaged, so only a listing finds their offset commits", "error", fmt.Sprintf("%.1000v", errors.Join(found.Unreadable...)))
	}
	return found.Segments, nil
}

// rollOffsetRecords gives groups the commits that the catalog has lost, and the ledger of transactions its pages.
// known are the result of searchOffsetRecords. It reports whether the ledger has changed.
func (r roller) rollOffsetRecords(ctx context.Context, era cluster.Era, topics *topic.Set, known []objstore.Object, commit cluster.CommitFunc) (extended bool, _ error) {
	heads := groupstore.HeadKeys
	heads.KeysOnly = true
	view, err := r.cluster.Catalog().Read(ctx, catalog.Latest, heads)
	if err != nil || len(view.Ranges[0])+len(known) == 0 {
		return false, err
	}
	news, unreadable, err := groupstore.ReadOffsetRecordsIn(ctx, r.store, known, era, view.Ranges[0])
	if err != nil {
		return false, err
	}
	if len(unreadable) > 0 {
		r.log.Warn("cannot read some offset records; going on without them", "error", fmt.Sprintf("%.1000v", errors.Join(unreadable...)))
	}

	extended, err = news.Ledger.Extend(ctx, r.cluster.Catalog(), func(step catalog.Txn) error {
		_, err := commit(ctx, cluster.NoObjects, step)
		return err
	})
	switch {
	case errors.Is(err, txn.ErrLacksPages):
		return false, fmt.Errorf("%w: %w", err, cluster.ErrLacksEntries)
	case damage.Is(err):
		// Transactions stop until a restore, and that must not stop all else.
		r.log.Error("cannot check the ledger of transactions against its records", "error", err)
	case err != nil:
		return false, err
	}
	return extended, r.rollGroups(ctx, topics, news.Groups, view.Revision, commit)
}

// rollGroups takes what was recorded of groups whose heads were read at a revision.
func (r roller) rollGroups(ctx context.Context, topics *topic.Set, groups map[string]groupstore.Recorded, read catalog.Revision, commit cluster.CommitFunc) error {
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(maxRolledBands)
	for name, recorded := range groups {
		work.Go(func() error {
			group, err := groupstore.Read(ctx, r.cluster.Catalog(), name)
			if damage.Is(err) {
				return nil // it must not stop all others
			}
			// A coordinator that has written since has had no disconnect, so nothing was lost.
			if err != nil || !group.Exists() || group.Revision() > read {
				return err
			}
			group.Offsets.SetRecorded(recorded)
			_, err = group.Save(topics, 0, func(w groupstore.Write) (catalog.Revision, error) {
				result, err := commit(ctx, cluster.NoObjects, catalog.Txn{If: w.If, Then: w.Then})
				return result.Revision, err
			})
			return err
		})
	}
	return work.Wait()
}

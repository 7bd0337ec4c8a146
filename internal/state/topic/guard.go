package topic

import (
	"context"
	"errors"
	"slices"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// maxGuardTries bounds how often CommitGuarded loses to the deletion of other topics.
const maxGuardTries = 16

// CommitGuarded commits txn, which was prepared by set, with a Guard.
//
// A write that uploads first would never find the Guard unmoved while topics are being
// deleted. So after a move it is sent again as it is, if holds accepts the newer topics.
func (r *Registry) CommitGuarded(ctx context.Context, set *Set, holds func(*Set) bool, oldest cluster.Generation, txn catalog.Txn) error {
	own := slices.Clip(txn.If)
	for try := 1; ; try++ {
		txn.If = append(own, set.Guard())
		_, err := r.cluster.Commit(ctx, oldest, txn)
		if !errors.Is(err, catalog.ErrConflict) || try == maxGuardTries || r.Sync(ctx) != nil {
			return err
		}
		newer := r.Current()
		if newer.deletion == set.deletion || !holds(newer) {
			return err
		}
		set = newer
	}
}

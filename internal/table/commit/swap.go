package commit

import (
	"context"
	"errors"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// maxRebases bounds how often one commit follows DeleteRecords before it starts again.
const maxRebases = 16

// swap puts next in the place of base, and deletes the proposals that are done.
//
// DeleteRecords swaps the root too, and may do so more often than a commit can upload.
// So a commit that loses only to that keeps its uploads, and takes over the new starts.
func (tb *table) swap(ctx context.Context, base, next *index.Root, done []*index.Proposal, also []catalog.Op, oldest cluster.Generation, guards ...catalog.Cond) error {
	for rebases := 0; ; rebases++ {
		txn := base.Swap(tb.id, next, done)
		txn.If = append(txn.If, guards...)
		txn.Then = append(txn.Then, also...)
		_, outcome := tb.Cluster.Commit(ctx, oldest, txn)
		if !errors.Is(outcome, catalog.ErrConflict) || rebases == maxRebases {
			return outcome
		}

		// Whatever goes wrong from here on, the next attempt reads the table anew.
		roots, _, err := index.ReadRoots(ctx, tb.Catalog, catalog.Latest, tb.id)
		if err != nil || roots[0].Starts == base.Starts {
			return outcome
		}
		oldest = min(oldest, tb.Cluster.Generation()) // of the starts that Rebase may upload
		next, err = tb.Index.Rebase(ctx, tb.id, base, next, roots[0], tb.Cluster.NewName)
		if err != nil {
			return outcome
		}
		base = roots[0]
	}
}

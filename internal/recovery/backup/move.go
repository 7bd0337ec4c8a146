package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// ErrStillWriting refuses a move, because the copy cannot be complete.
var ErrStillWriting = errors.New("a node is still working with the old bucket; stop all brokers and compactors, bring the copy up to date, and try again")

// Move makes a visitor's bucket the cluster's own. find must fail unless that has every
// object that the catalog names. After any error Move may be called again.
//
// It does not trust that the nodes are stopped. If one has named an object since find
// began, nothing is moved. One that tries afterwards is fenced.
func Move(ctx context.Context, c *cluster.Cluster, store objstore.Store, find func(context.Context) error) error {
	if c.ReadOnly() {
		return fmt.Errorf("accepting a restore chooses its bucket, so there is nothing to move yet: %w", cluster.ErrReadOnly)
	}
	if _, err := c.AskNodes(ctx); errors.Is(err, cluster.ErrOldBucket) {
		return ErrStillWriting
	} else if err != nil {
		return err
	}
	before, err := c.Catalog().Read(ctx, catalog.Latest)
	if err != nil {
		return err
	}
	if err := find(ctx); err != nil {
		return err
	}
	// The catalog names no Image, so the copy may lack those that a restore would need.
	if _, _, err := Save(ctx, c, store); err != nil {
		return fmt.Errorf("backing up the catalog into the new bucket: %w", err)
	}

	// The cursors are among these because they vouch for Images, which a node would store in the old bucket.
	unchanged := []catalog.Cond{catalog.UnwrittenAfter(catalog.Key(cursorKey), before.Revision)}
	for _, naming := range []catalog.Range{catalog.Key(entriesCursorKey), entryKeys, checkpointKeys, tableKeys, catalog.Prefix(index.ProposalPrefix)} {
		unchanged = append(unchanged, catalog.UnwrittenAfter(naming, before.Revision))
	}
	err = c.Move(ctx, unchanged)
	if errors.Is(err, catalog.ErrConflict) {
		return ErrStillWriting
	}
	return err
}

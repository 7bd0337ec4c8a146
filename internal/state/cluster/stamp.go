package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// confirmedKey holds the revision of a stamp. The bucket's objects are held against
// that, and not against the stamp itself.
//
// A node can be paused after its last check of the bucket and before it sends a stamp.
// The stamp may then land in a catalog that was rolled back meanwhile, with a revision
// above that of every object. A confirmation can be as late, but does no harm: it names
// a stamp that was made before the pause, and applies only to a catalog that has that.
const confirmedKey = prefix + "confirmed"

var confirmedFormat = envelope.Format{Tag: "CS", Version: 1}

// decodeConfirmed returns the revision of the newest stamp that counts. For a damaged
// value it goes by when that was written, since too low a one would condemn the catalog.
func decodeConfirmed(item catalog.Item) (stamp catalog.Revision) {
	if confirmedFormat.Unmarshal(item.Value, &stamp) != nil {
		return item.Revision
	}
	return stamp
}

// Stamp must succeed after a revision was read, and before an object that names it is
// stored. See VerifyReached.
func (c *Cluster) Stamp(ctx context.Context) error {
	_, err := c.stamp(ctx)
	return err
}

// stamp returns a revision that no other call returns, and that objects may now name.
func (c *Cluster) stamp(ctx context.Context) (catalog.Revision, error) {
	if err := c.AwaitVerified(ctx); err != nil {
		return 0, err
	}
	sent := time.Now()
	result, err := c.Commit(ctx, NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Put(stampKey, nil)}})
	if err != nil {
		return 0, err
	}
	raise(&c.stamped, result.Revision)
	// What the caller has read may be of another catalog than the one that has answered.
	if took := time.Since(sent); took > slowAnswer {
		return 0, fmt.Errorf("the catalog answered a stamp only after %v: %w", took.Round(time.Millisecond), context.DeadlineExceeded)
	}
	return result.Revision, c.confirm(ctx, result.Revision)
}

// confirm returns nil once the given stamp counts, or a later one does.
func (c *Cluster) confirm(ctx context.Context, own catalog.Revision) error {
	// Only the newest stamp is ever confirmed, whoever made it. So the value never falls,
	// and of nodes that stamp at once each helps the others.
	for newest := own; ; {
		// This comes after the answer that told of newest, so it covers any disconnect before that.
		if err := c.AwaitVerified(ctx); err != nil {
			return err
		}
		_, refusal := c.Commit(ctx, NoObjects, catalog.Txn{
			If:   []catalog.Cond{catalog.Unchanged(stampKey, newest)},
			Then: []catalog.Op{catalog.Put(confirmedKey, confirmedFormat.Marshal(newest))},
		})
		if !errors.Is(refusal, catalog.ErrConflict) {
			return refusal
		}
		view, err := c.Catalog().Read(ctx, catalog.Latest, catalog.Key(stampKey), catalog.Key(confirmedKey))
		switch {
		case err != nil:
			return err
		case view.First(0).Revision <= newest:
			return refusal // by the fence
		case decodeConfirmed(view.First(1)) >= own:
			return nil
		}
		newest = view.First(0).Revision
	}
}

package backup

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Visit is cluster.Visit, and then VerifyCatalog.
func Visit(ctx context.Context, cat catalog.Catalog, store objstore.Store) (*cluster.Cluster, error) {
	c, err := cluster.Visit(ctx, cat, store)
	if err != nil {
		return nil, err
	}
	cataloglog.SetRollbackCheck(c, store)
	return c, cataloglog.VerifyCatalog(ctx, c, store)
}

// VerifyNoCopy is for a tool that is about to change the catalog by what the bucket holds or
// takes. Visit is not enough for that, since a fresh copy of the bucket has the newest mark.
func VerifyNoCopy(ctx context.Context, c *cluster.Cluster, store objstore.Store) error {
	if answered, err := c.AskNodes(ctx); answered {
		return err
	}
	if err := c.VerifyAddress(ctx); err != nil {
		return err
	}
	return verifyBucket(ctx, c, store)
}

// CatchUp is VerifyNoCopy for a tool that may append to bands. In a catalog that was rolled back,
// its entries would take the positions of acknowledged events. So it has those rolled forward first.
func CatchUp(ctx context.Context, c *cluster.Cluster, store objstore.Store, log *slog.Logger) error {
	if err := VerifyNoCopy(ctx, c, store); err != nil {
		return err
	}
	c.RollForwardWith(roller{c, store, log}.heldAgainst(nil, nil))
	return c.CatchUp(ctx, false)
}

// Keep returns once the bucket has what a tool has changed. No node may be running to see to that.
// VerifyNoCopy must have passed, or the nodes could take a log object for stored that their bucket lacks.
func Keep(ctx context.Context, c *cluster.Cluster, store objstore.Store, log *slog.Logger) error {
	if err := cataloglog.NewRecorder(cataloglog.Config{Catalog: c.Catalog(), Store: store, Cluster: c, Logger: log}).Record(ctx); err != nil {
		return fmt.Errorf("the change is in effect, but the bucket has no copy of it yet, so losing the whole catalog would undo it: %w", err)
	}
	return nil
}

// VisitAnyLevel is Visit for a tool that also works on a cluster which has yet to be upgraded.
func VisitAnyLevel(ctx context.Context, cat catalog.Catalog, store objstore.Store) (*cluster.Cluster, error) {
	c, err := cluster.VisitAnyLevel(ctx, cat, store)
	if err != nil {
		return nil, err
	}
	cataloglog.SetRollbackCheck(c, store)
	return c, cataloglog.VerifyCatalog(ctx, c, store)
}

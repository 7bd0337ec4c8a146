package up

import (
	"context"

	"github.com/tarnhq/tarn/internal/node/migrate"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// migrate is `tarn upgrade` for the cluster's own folder, if that needs it. No broker or compactor runs yet.
func (c *Cluster) migrate(ctx context.Context) error {
	if !c.cfg.Migrate {
		return nil
	}
	cat, err := c.info.DialCatalog()
	if err != nil {
		return err
	}
	defer cat.Close()

	asking, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	needed, err := migrate.Needed(asking, cat)
	if err != nil || !needed {
		return err
	}
	c.cfg.Logger.Info("this folder is an earlier release's; upgrading it, which cannot be undone", "dir", c.cfg.Dir)
	bucket := c.info.S3.Config()
	bucket.Aliases = c.storeAliases()
	store, err := objstore.Open(ctx, bucket)
	if err != nil {
		return err
	}
	member, err := backup.VisitAnyLevel(ctx, cat, store)
	if err != nil {
		return err
	}
	return migrate.Run(ctx, migrate.Config{Cluster: member, Store: store, Logger: c.cfg.Logger})
}

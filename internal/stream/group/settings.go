package group

// Groups' settings. No broker watches them: each transaction of a coordinator compares
// their revision, so no commit goes by a setting that was replaced before it was stored.

import (
	"context"
	"errors"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// How often a broker changes the settings, each time writing them all.
const (
	settingsPerSecond = 10
	settingsBurst     = 20
)

func (c *Coordinator) durabilityOf(name string) groupstore.Durability {
	return c.settings.Load().DurabilityOf(name)
}

// learnSettings reads the settings anew. If it cannot, every group's commits wait for the bucket.
func (c *Coordinator) learnSettings(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	settings, err := c.Settings(ctx)
	if damage.Is(err) {
		c.cfg.Logger.Error("cannot read the settings of groups, so all commits wait for the bucket; run tarn repair", "error", err)
	}
	c.settings.Store(&settings)
}

// Settings returns those of all groups, as the catalog has them now.
func (c *Coordinator) Settings(ctx context.Context) (groupstore.Settings, error) {
	return groupstore.ReadSettings(ctx, c.cfg.Catalog)
}

// Configure changes the settings. It may call edit more than once. Any broker can do it.
func (c *Coordinator) Configure(ctx context.Context, edit func(*groupstore.Settings) error) error {
	pause := backoff.Backoff{Min: minResendPause, Max: maxResendPause}
	for {
		if err := c.configuring.Wait(ctx); err != nil {
			return errors.Join(context.DeadlineExceeded, err)
		}
		settings, err := c.Settings(ctx)
		if err != nil {
			return err
		}
		if err := edit(&settings); err != nil {
			return err
		}
		txn, err := settings.Save()
		if err != nil {
			return err
		}
		_, err = c.cfg.Cluster.Commit(ctx, cluster.NoObjects, txn)
		if !errors.Is(err, catalog.ErrConflict) {
			return err
		}
		if err := pause.Wait(ctx); err != nil {
			return err
		}
	}
}

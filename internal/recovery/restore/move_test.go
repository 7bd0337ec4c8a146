package restore

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func (w *world) copyObjects(from, to *objstore.Memory) {
	for _, object := range from.Objects("") {
		w.Must(to.Put(w.ctx, object.Name, must(from.Get(w.ctx, object.Name, objstore.Whole))))
	}
}

func (w *world) copyAndMove(from, to *objstore.Memory, name string) {
	w.copyObjects(from, to)
	w.Must(backup.Move(w.ctx, must(backup.Visit(w.ctx, w.Catalog, to)), backup.MoveConfig{
		Store: to, Bucket: name, Logger: quiet,
		Find:   func(context.Context) error { return w.audit(w.Catalog, to, "") },
		Retire: func(ctx context.Context, move cluster.Move) error { return move.Retire(ctx, from) },
	}))
	w.Must(w.audit(w.Catalog, to, name))
}

func (w *world) audit(cat catalog.Catalog, store objstore.Store, name string) error {
	report := must(check.Run(w.ctx, check.Config{Catalog: cat, Store: store, Bucket: name, Depth: check.Files}))
	if report.Violations > 0 {
		return errors.New(report.Summary())
	}
	return nil
}

func TestARestoreRefusesTheBucketFromBeforeAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		wantRefused := func(store objstore.Store) {
			t.Helper()
			cfg := w.config(catalog.NewMemory())
			cfg.Store = store
			if _, err := Run(w.ctx, cfg); !errors.Is(err, cluster.ErrMovedAway) {
				t.Fatalf("a restore from the bucket that was left ended with %v", err)
			}
		}
		copied := objstore.NewMemory()
		w.copyAndMove(w.Store, copied, "elsewhere")
		wantRefused(w.Store)

		w.copyObjects(w.Store, copied) // as replication would
		must(backup.Visit(w.ctx, w.Catalog, copied))

		w.copyAndMove(copied, w.Store, tabletest.Bucket)
		wantRefused(copied)
		w.restore()
		w.wantEvents(w.a, 1)
	})
}

func TestARestoreFromACopyWithAnotherNameHasItsTablesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		cfg := w.config(catalog.NewMemory())
		cfg.Store, cfg.Bucket = w.copyBucket(), "replica"
		must(Run(w.ctx, cfg))
		w.Must(w.audit(cfg.Catalog, cfg.Store, cfg.Bucket))
	})
}

// Such an original is, to the last byte, the bucket of a cluster that was never moved. So the copy must get no event.
func TestNoNodeStartsOnACopyWhileTheOriginalIsNotMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		copied := w.copyBucket()
		err := backup.Move(w.ctx, must(backup.Visit(w.ctx, w.Catalog, copied)), backup.MoveConfig{
			Store: copied, Bucket: tabletest.Bucket, Logger: quiet,
			Find:   func(context.Context) error { return nil },
			Retire: func(context.Context, cluster.Move) error { return objstore.ErrInjected },
		})
		if !errors.Is(err, objstore.ErrInjected) {
			t.Errorf("the move ended with %v", err)
		}
		if err := must(backup.Visit(w.ctx, w.Catalog, copied)).VerifyAddress(w.ctx); !errors.Is(err, cluster.ErrUnknownAddress) {
			t.Errorf("a node on the copy gets %v", err)
		}
	})
}

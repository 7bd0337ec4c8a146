package repair

import (
	"context"
	"errors"
	"fmt"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
)

// repairMarks lets nodes, and this repair, into a bucket that has lost all its marks,
// or the one that the catalog names.
func (r *run) repairMarks(ctx context.Context) error {
	older, unmarked := cluster.ReadNewestMark(ctx, r.Store)
	if unmarked == nil {
		if _, unmarked = cluster.Visit(ctx, r.Catalog, r.Store); !errors.Is(unmarked, cluster.ErrOldBucket) {
			return nil
		}
		if upToDate, err := cataloglog.IsUpToDate(ctx, r.Catalog, r.Store); !upToDate {
			return errors.Join(unmarked, err)
		}
	} else if !errors.Is(unmarked, cluster.ErrUnmarked) {
		return unmarked
	}
	newest, err := cataloglog.ReadNewestMark(ctx, r.Store)
	if errors.Is(err, cataloglog.ErrNoBackup) && older.ID != "" {
		newest, err = older, nil // no log object can be read, but the other marks tell whose bucket it is
	}
	switch {
	case errors.Is(err, cataloglog.ErrNoBackup):
		return unmarked
	case err != nil:
		return err
	case r.DryRun:
		return fmt.Errorf("the bucket has lost marks under %s, and nothing else can be looked at until a repair has written one", cluster.Folder)
	}
	object, err := cluster.MarkAgain(ctx, r.Catalog, r.Store, newest)
	if err != nil {
		return err
	}
	r.record(&Report{Repaired: []Fix{{In: "cluster", Object: object, How: "marked the bucket again, by its newest backup"}}})
	return nil
}

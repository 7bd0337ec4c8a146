package repair

import (
	"context"
	"errors"
	"fmt"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
)

// mendMarks lets nodes, and this repair, into a bucket that has lost all its marks,
// or the one that the catalog names.
func (r *run) mendMarks(ctx context.Context) error {
	older, unmarked := cluster.ReadClaim(ctx, r.Store)
	if unmarked == nil {
		if _, unmarked = cluster.Visit(ctx, r.Catalog, r.Store); !errors.Is(unmarked, cluster.ErrOldBucket) {
			return nil
		}
		if upToDate, err := backup.IsUpToDate(ctx, r.Catalog, r.Store); !upToDate {
			return errors.Join(unmarked, err)
		}
	} else if !errors.Is(unmarked, cluster.ErrUnmarked) {
		return unmarked
	}
	claim, err := backup.ReadClaim(ctx, r.Store)
	if errors.Is(err, backup.ErrNoBackup) && older.ID != "" {
		claim, err = older, nil // no image can be read, but the other marks tell whose bucket it is
	}
	switch {
	case errors.Is(err, backup.ErrNoBackup):
		return unmarked
	case err != nil:
		return err
	case r.DryRun:
		return fmt.Errorf("the bucket has lost marks under %s, and nothing else can be looked at until a repair has written one", cluster.Folder)
	}
	object, err := cluster.MarkAgain(ctx, r.Catalog, r.Store, claim)
	if err != nil {
		return err
	}
	r.record(&Report{Mended: []Mend{{In: "cluster", Object: object, How: "marked the bucket again, by its newest backup"}}})
	return nil
}

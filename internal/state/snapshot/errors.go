package snapshot

// A value that does not fit its column is an error of its row, and null in that column.
// So that no sum is short in silence, a table says how many such rows it has.

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
)

// maxParallelCounts is low because each holds all statistics of one manifest.
const maxParallelCounts = 4

// errorRows returns how many rows of some files have a _kafka_error. It leaves out tombstones, which have no value to lose.
func errorRows(files ...iceberg.DataFile) (rows int64) {
	for _, f := range files {
		tombstones := f.Rows - column.Filled(f.Stats, column.ValueID) - column.Filled(f.Stats, column.ShapeID)
		rows += max(column.Filled(f.Stats, column.ErrorID)-max(tombstones, 0), 0)
	}
	return rows
}

// countErrors reads all manifests of a table that has no count yet, as after an upgrade or a rebuild. From
// then on commits keep it up. A failure leaves it to the next commit, since no count is worth holding up a table.
func (d *draft) countErrors(ctx context.Context) {
	if d.ErrorsCounted {
		return
	}
	var rows atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCounts)
	for _, m := range d.manifests {
		group.Go(func() error {
			entries, err := d.reader.CheckedEntries(ctx, m)
			for _, e := range entries {
				if e.Status != iceberg.Deleted {
					rows.Add(errorRows(e.DataFile))
				}
			}
			return err
		})
	}
	if group.Wait() == nil {
		d.ErrorRows = rows.Load()
		d.ErrorsCounted = true
	}
}

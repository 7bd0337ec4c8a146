package restore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// maxSalvageFromFiles bounds the bytes of the events that are copied from table files. Those
// may have a day of events, and the cluster is down meanwhile. The rest stay in the kept files.
const maxSalvageFromFiles = 1 << 30

// A span is the offsets from first up to, but without, end.
type span struct{ first, end record.Offset }

type spans []span

func (all spans) overlap(first, end record.Offset) bool {
	return slices.ContainsFunc(all, func(s span) bool { return s.first < end && first < s.end })
}

// with adds an offset that is above all others.
func (all spans) with(offset record.Offset) spans {
	if n := len(all); n > 0 && all[n-1].end == offset {
		all[n-1].end++
		return all
	}
	return append(all, span{offset, offset + 1})
}

func (all spans) without(cut span) (rest spans) {
	for _, s := range all {
		if s.first < cut.first {
			rest = append(rest, span{s.first, min(s.end, cut.first)})
		}
		if s.end > cut.end {
			rest = append(rest, span{max(s.first, cut.end), s.end})
		}
	}
	return rest
}

// salvageFiles salvages the rows of the stray files that lie in this restore's holes. A merged
// file repeats the rows of others, so each offset is taken from the oldest file that can be read.
func (b *builder) salvageFiles(ctx context.Context) error {
	if !b.keepsFiles {
		return nil
	}
	oldestFirst := func(x, y string) int {
		gx, _ := cluster.GenerationOf(x)
		gy, _ := cluster.GenerationOf(y)
		return cmp.Or(cmp.Compare(gx, gy), cmp.Compare(x, y))
	}
	for _, object := range slices.SortedFunc(maps.Keys(b.strayFiles), oldestFirst) {
		if b.salvage.bytesFromFiles >= maxSalvageFromFiles {
			return nil
		}
		if err := b.salvageFile(ctx, b.strayFiles[object], object); err != nil {
			return fmt.Errorf("%s: %w", object, err)
		}
	}
	return nil
}

func (b *builder) salvageFile(ctx context.Context, t *table, object string) error {
	footer, err := b.findFooter(ctx, object)
	if footer == nil {
		return err
	}
	isWanted := func(run tablefile.Run) bool { return b.isUnsalvaged(t, run.Partition, run.First, run.End) }
	for i, group := range footer.Groups {
		if !slices.ContainsFunc(group.Runs, isWanted) || b.salvage.bytesFromFiles >= maxSalvageFromFiles {
			continue
		}
		var found map[int32]*fileRows
		err := backup.Insist(ctx, func() (err error) {
			found, err = b.readRows(ctx, t, object, footer, i)
			return err
		})
		if damage.Is(err) {
			b.report(fmt.Errorf("some events cannot be salvaged from %s: %w", object, err))
			continue
		} else if err != nil {
			return err
		}
		for _, partition := range slices.Sorted(maps.Keys(found)) {
			if err := b.salvageRows(ctx, t, partition, found[partition]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *builder) isUnsalvaged(t *table, partition int32, first, end record.Offset) bool {
	if !t.Has(partition) {
		return false
	}
	id, slot := t.Place(partition)
	return b.lanes[id].unsalvaged[slot].overlap(first, end)
}

// fileRows are some of one partition's rows. They are held back until their page group has passed its checks.
type fileRows struct {
	records record.Builder
	offsets spans
}

// readRows returns a page group's unsalvaged rows, by partition.
func (b *builder) readRows(ctx context.Context, t *table, object string, footer *tablefile.Footer, group int) (map[int32]*fileRows, error) {
	data, err := objstore.GetAll(ctx, b.store, object, footer.Groups[group].Ranges())
	if err != nil {
		return nil, err
	}
	found := map[int32]*fileRows{}
	err = footer.Decode(group, data, nil, func(e *tablefile.Event) error {
		if !b.isUnsalvaged(t, e.Partition, e.Offset, e.Offset+1) {
			return nil
		}
		rows := found[e.Partition]
		if rows == nil {
			rows = &fileRows{}
			found[e.Partition] = rows
		}
		rows.records.Add(&e.Record)
		rows.offsets = rows.offsets.with(e.Offset)
		return nil
	})
	return found, err
}

func (b *builder) salvageRows(ctx context.Context, t *table, partition int32, rows *fileRows) error {
	id, slot := t.Place(partition)
	l := b.lanes[id]
	for _, taken := range rows.offsets {
		l.unsalvaged[slot] = l.unsalvaged[slot].without(taken)
	}
	batches := rows.records.Finish()
	count, err := b.salvageRecords(ctx, id, slot, batches)
	b.salvage.fromFiles += count
	b.salvage.bytesFromFiles += len(batches)
	return err
}

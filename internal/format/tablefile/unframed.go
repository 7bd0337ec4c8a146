package tablefile

import (
	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// A new value without a schema id is tried under its subject's last few versions. The one that has typed an old
// row may have been deleted since, or be far back. No file says which it was, but the row's cells do.

// versionsOf returns the schemas, the newest first, under which a value without an id gives all the cells that
// its row has. It returns none for any other value, and for a row that no schema has read, unless two could.
func (r *Rewriter) versionsOf(old shred.Row, value, schemaHeader []byte) (ids []int) {
	shredder := r.writer.shredder
	if !shredder.MayBeUnframed(value, schemaHeader) {
		return nil
	}
	if old.Shape == nil && !r.hadCells() {
		return shredder.WithRivals(old.Unfit)
	}
	for _, id := range r.planned {
		row, fits := shredder.TryVersion(value, id)
		if !fits {
			r.writer.work.Entries += int64(row.Entries)
			continue
		}
		if _, lost := r.compareCells(row); !lost {
			ids = append(ids, id)
		}
		r.undo(row)
	}
	return ids
}

// hadCells reports whether the row had anything of its value in a typed column.
func (r *Rewriter) hadCells() bool {
	for i, leaf := range r.writer.file.tree.Leaves {
		if leaf.ID >= column.FirstTypedID && leaf.Name != shred.KeyColumn && r.oldValues(i) > 0 {
			return true
		}
	}
	return false
}

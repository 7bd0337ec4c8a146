package snapshot

import (
	"context"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Engines cache schemas by id, so an id must never get a second meaning. Each is
// therefore a function of what the schema is made from:
//
//	layout version                   all columns, in the files' order: only format level 1 wrote these
//	userFirstID + 2 × layout version  column.Shown
//	    + rawTimestampsBit            and _kafka_raw_timestamp
//	    + namingStep × n              while a backfill holds up names: n is twice Naming.Pending, plus one if it Keeps
//
// A table never goes back to an earlier layout, but it does to a lower id when its names return.
const (
	userFirstID      = 1_000_000 // no layout has had that many versions
	rawTimestampsBit = 1
	namingStep       = 2 * userFirstID
	// maxPendingGains keeps an id within 31 bits. With that many, all of a layout's count as pending.
	maxPendingGains = 500

	// maxSurveyedFiles bounds the manifest entries that one commit reads to learn
	// whether an upgraded table has raw timestamps.
	maxSurveyedFiles = 2 * maxManifestFiles
)

// LayoutVersion returns the version of the layout that s's schema was made from.
func (s State) LayoutVersion() int { return layoutVersionOf(s.SchemaID) }

func layoutVersionOf(schemaID int) int {
	if schemaID < userFirstID {
		return schemaID
	}
	return (schemaID - userFirstID) % namingStep / 2
}

func (s State) userFirst() bool { return s.SchemaID >= userFirstID }

// Schema returns the schema of the table that s becomes when files are added. layout must be
// the newest of s's and theirs, and backfill must be that of all its files.
//
// Few tables ever see a timestamp that SQL cannot show, so the column for those
// appears with the first one.
func (s State) Schema(layout shred.Layout, backfill iceberg.Backfill, added ...iceberg.DataFile) iceberg.Schema {
	mayHaveRaw := s.Files > 0 // an older schema does not tell
	if s.userFirst() {
		mayHaveRaw = (s.SchemaID-userFirstID)&rawTimestampsBit != 0
	}
	return s.schema(layout, backfill, added, mayHaveRaw)
}

func (s State) schema(layout shred.Layout, backfill iceberg.Backfill, added []iceberg.DataFile, hadRaw bool) iceberg.Schema {
	stats := make([][]column.Stats, len(added))
	for i, f := range added {
		stats[i] = f.Stats
	}
	progress := shred.Progress{Settled: backfill.SettledVersion(), Outgrown: s.Outgrown}
	progress.Outgrown = layout.Outgrown(progress, stats)
	naming := layout.Naming(progress)

	id := userFirstID + 2*layout.Version + 2*namingStep*min(naming.Pending, maxPendingGains)
	if naming.Pending >= maxPendingGains {
		naming = shred.Naming{Pending: len(layout.Gains)}
	}
	if naming.Keeps {
		id += namingStep
	}
	rawTimestamps := hadRaw || slices.ContainsFunc(added, hasRawTimestamps)
	if rawTimestamps {
		id += rawTimestampsBit
	}

	typed, unavailable := layout.Shown(naming)
	schema := iceberg.Schema{ID: id, Columns: column.Shown(append(layout.Own(), typed...), rawTimestamps), Backfill: backfill, Outgrown: progress.Outgrown}
	schema.ErrorRows = max(s.ErrorRows, 0) + errorRows(added...)
	schema.Provisional = layout.HasOrphans()
	schema.NestedFileNames = layout.NestedFileNames(typed)
	if done := len(layout.Gains) - naming.Pending; done > 0 {
		schema.Filled = layout.Gains[done-1].Version
	}
	for _, refill := range layout.Refills {
		if refill.Version <= schema.Filled && !refill.KeepsNames {
			schema.Refilled = refill.Version
		}
	}
	for _, a := range unavailable {
		if schema.Withheld == nil {
			schema.Withheld = map[string]string{}
		}
		schema.Withheld[a.Name] = a.Reason
	}
	return schema
}

// Schema is State.Schema for a commit. In the first one since a table had a schema of format
// level 1 it reads the manifests, so that the table need not show a column that is empty.
func (w *Writer) Schema(ctx context.Context, prev State, layout shred.Layout, backfill iceberg.Backfill, changes ...Change) iceberg.Schema {
	var added []iceberg.DataFile
	for _, c := range changes {
		added = append(added, c.Add...)
	}
	if !prev.userFirst() && w.lacksRawTimestamps(ctx, prev) {
		return prev.schema(layout, backfill, added, false)
	}
	return prev.Schema(layout, backfill, added...)
}

// checkSchemas keeps out of a commit any schema for which engines would refuse the table.
func (d *draft) checkSchemas() error {
	if err := d.schema.Check(); err != nil || d.Edition == shred.Edition {
		return err
	}
	return d.metadata.RepairSchemas()
}

// lacksRawTimestamps reports false if it cannot tell, which costs only an empty column.
func (w *Writer) lacksRawTimestamps(ctx context.Context, s State) bool {
	if s.Files > maxSurveyedFiles {
		return false
	}
	// The answer stands for good, and nobody would try again.
	ctx = objstore.WithStraggleTimeout(ctx, 0)
	manifests, err := w.reader.Manifests(ctx, s)
	if err != nil {
		return false
	}
	if err := w.read(ctx, manifests); err != nil {
		return false
	}
	for _, m := range manifests {
		for _, e := range w.entries[m.Object] {
			if hasRawTimestamps(e.DataFile) {
				return false
			}
		}
	}
	return true
}

func hasRawTimestamps(f iceberg.DataFile) bool {
	return column.Filled(f.Stats, column.RawTimestampID) > 0
}

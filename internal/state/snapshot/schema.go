package snapshot

import (
	"context"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// Engines cache schemas by id, so an id must never get a second meaning. Each is
// therefore a function of what the schema is made from:
//
//	layout version                                       all columns, in the files' order
//	userFirstID + 2 × layout version                     column.Shown
//	userFirstID + 2 × layout version + rawTimestampsBit  and _kafka_raw_timestamp
//
// A table only ever moves down that list or to a later layout, so its ids rise.
const (
	userFirstID      = 1_000_000 // no layout has had that many versions
	rawTimestampsBit = 1

	// maxSurveyedFiles bounds the manifest entries that one commit reads to learn
	// whether an upgraded table has raw timestamps.
	maxSurveyedFiles = 2 * maxManifestFiles
)

// LayoutVersion returns the version of the layout that s's schema was made from.
func (s State) LayoutVersion() int {
	if s.userFirst() {
		return (s.SchemaID - userFirstID) / 2
	}
	return s.SchemaID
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
	rawTimestamps := hadRaw || slices.ContainsFunc(added, hasRawTimestamps)
	schema := iceberg.Schema{ID: userFirstID + 2*layout.Version, Columns: column.Shown(layout.Columns(), rawTimestamps), Backfill: backfill}
	if rawTimestamps {
		schema.ID += rawTimestampsBit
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

// lacksRawTimestamps reports false if it cannot tell, which costs only an empty column.
func (w *Writer) lacksRawTimestamps(ctx context.Context, s State) bool {
	if s.Files > maxSurveyedFiles {
		return false
	}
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

package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/damage"
)

// maxSalvageLists bounds how far back Rebuild looks for a list that it can read.
const maxSalvageLists = 8

// Rebuild uploads new metadata for a table that has exactly the given files, and
// returns its State. Of each file the caller gives Object, Hour, Size and Rows.
// ranges are the table's, and matter only if it has holes.
//
// It keeps those of prev's manifests that are sound, and describes the other
// files from their footers. A file whose footers cannot be read is listed with no
// statistics, so that it stops only the queries that need it.
//
// The result has one snapshot, a replace that follows prev's. The history is
// dropped, since it names what is damaged.
//
// This can take long, so the objects are named at the end: guard the commit with
// the State's Generation.
func (w *Writer) Rebuild(ctx context.Context, prev State, schema iceberg.Schema, files []iceberg.DataFile, ranges iceberg.Ranges) (State, error) {
	// What the Writer remembers may name the damage.
	w.versions = [2]version{}
	clear(w.entries)

	kept, rest, err := w.reader.salvage(ctx, prev, files)
	if err != nil {
		return State{}, fmt.Errorf("table %s: %w", w.table, err)
	}
	d := draft{Writer: w, schema: schema, uploads: map[string][]byte{}}
	d.next = iceberg.Snapshot{
		ID: iceberg.NewSnapshotID(), ParentID: prev.SnapshotID, Sequence: prev.Sequence + 1, SchemaID: schema.ID,
		// As early as can be: DuckDB refuses a table that is newer than its
		// transaction and has no history.
		TimeMs: max(prev.TimeMs, 1) + 1,
	}
	encoded, err := d.describeAll(ctx, rest)
	if err != nil {
		return State{}, fmt.Errorf("table %s: %w", w.table, err)
	}

	d.State = State{
		List: w.folder() + w.cfg.Cluster.NewName() + listSuffix, Sequence: d.next.Sequence, SnapshotID: d.next.ID,
		TimeMs: d.next.TimeMs, NewestMs: prev.NewestMs, Files: int64(len(files)), ExtraRows: prev.ExtraRows, ErrorRows: prev.ErrorRows,
		LastRemoval: d.next.Sequence,
	}
	for _, f := range files {
		d.Rows += f.Rows
		d.Bytes += f.Size
	}
	for i, data := range encoded {
		d.written[i].Object = manifestOf(d.List, i)
		d.uploads[d.written[i].Object] = data
	}
	d.next.ListURL = w.reader.Bucket.URL(d.List)
	d.next.Summary = iceberg.Summary{
		Operation: iceberg.Replace, Files: d.Files, Rows: d.Rows, Bytes: d.Bytes,
		Manifests: len(d.written), Generation: uint32(w.cfg.Cluster.Generation()),
	}
	NameRanges(&d.next, w.reader.Bucket, d.List, ranges, d.uploads)
	d.Holes = d.next.Summary.Holes
	manifests := slices.Concat(d.written, kept)
	d.next.NoteSpecs(nil, manifests)
	d.uploads[d.List] = w.reader.Bucket.EncodeList(&d.next, manifests)
	d.metadata = iceberg.Metadata{
		UUID: w.table.String(), Location: Location(w.reader.Bucket, w.table), UpdatedMs: d.next.TimeMs,
		Snapshots: []iceberg.Snapshot{d.next},
	}
	d.metadata.SetSchema(schema)
	if err := d.upload(ctx); err != nil {
		return State{}, err
	}
	return d.State, nil
}

// describeAll returns manifests of the files, and adds their lines, still without
// names, to d.written. It holds the statistics of one manifest at a time.
func (d *draft) describeAll(ctx context.Context, files []iceberg.DataFile) (encoded [][]byte, _ error) {
	entries := make([]iceberg.Entry, len(files))
	for i, f := range files {
		// Which snapshot added the file is lost. Incremental readers must not take it for new.
		entries[i] = iceberg.Entry{Status: iceberg.Existing, SnapshotID: d.next.ParentID, Sequence: d.next.Sequence - 1, DataFile: f}
	}
	for _, part := range splitByHour(entries) {
		err := each(ctx, part, func(ctx context.Context, e *iceberg.Entry) error {
			described, err := d.reader.describe(ctx, e.Object, e.Size)
			if damage.Is(err) {
				return nil
			}
			if err == nil && agree(&e.DataFile, &described) {
				e.DataFile = described
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		data, line := d.reader.Bucket.EncodeManifest(iceberg.Manifest{SnapshotID: d.next.ID, Sequence: d.next.Sequence}, d.schema, part)
		encoded = append(encoded, data)
		d.written = append(d.written, line)
		clear(part)
	}
	return encoded, nil
}

// salvage returns the manifests of s that have a checksum, pass it, and list only
// some of the given files; and the files that those leave out. All of them are
// named by s, so the sweep leaves them while s is the table's.
func (r Reader) salvage(ctx context.Context, s State, files []iceberg.DataFile) (kept []iceberg.Manifest, rest []iceberg.DataFile, _ error) {
	lines, err := r.newestList(ctx, s)
	if err != nil {
		return nil, nil, err
	}
	unlisted := make(map[string]*iceberg.DataFile, len(files))
	for i := range files {
		unlisted[files[i].Object] = &files[i]
	}
	stranger := func(e iceberg.Entry) bool {
		f := unlisted[e.Object]
		return f == nil || e.Status == iceberg.Deleted || e.Size != f.Size || e.Rows != f.Rows || e.Hour != f.Hour
	}
	for _, m := range withFiles(lines) {
		entries, err := read(ctx, r, m.Object, func(data []byte) ([]iceberg.Entry, error) {
			if checksummed, err := iceberg.Verify(data); !checksummed {
				return nil, err
			}
			return decodeLine(m, data, r.Bucket.DecodeManifestLean)
		})
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, nil, err
		}
		if len(entries) == 0 || slices.ContainsFunc(entries, stranger) {
			continue
		}
		kept = append(kept, m)
		for _, e := range entries {
			delete(unlisted, e.Object)
		}
	}
	for _, f := range files {
		if unlisted[f.Object] != nil {
			rest = append(rest, f)
		}
	}
	return kept, rest, nil
}

// newestList returns the lines of the newest list of s that can be read, if any.
func (r Reader) newestList(ctx context.Context, s State) ([]iceberg.Manifest, error) {
	if s.List == "" {
		return nil, nil
	}
	lines, err := r.List(ctx, s.List)
	if !errors.Is(err, ErrDamaged) {
		return lines, err
	}
	metadata, err := r.Metadata(ctx, s)
	if errors.Is(err, ErrDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	recent := metadata.Snapshots[max(len(metadata.Snapshots)-maxSalvageLists, 0):]
	for i := range slices.Backward(recent) {
		lists, err := r.listsOf(ctx, recent[i:i+1])
		if !errors.Is(err, ErrDamaged) {
			return lists[0], err
		}
	}
	return nil, nil
}

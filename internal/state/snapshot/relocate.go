package snapshot

// Iceberg names files by URL, so a copy of a table in a bucket of another name still points into the original.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tarnhq/tarn/internal/format/iceberg"
)

// AsWritten returns r with the name that the bucket had when the metadata of s was written.
func (r Reader) AsWritten(ctx context.Context, s State) (Reader, error) {
	if s.Metadata == "" {
		return r, nil
	}
	metadata, err := r.Metadata(ctx, s)
	r.Bucket = iceberg.BucketOf(metadata.Location)
	return r, err
}

// Relocate uploads the metadata of prev again, with the Writer's bucket in all URLs, and returns its State.
// That is prev if it has them already. Every snapshot keeps its id, its date and its files.
//
// The objects that it writes have the cluster's generation at the time of the call, or a later one.
func (w *Writer) Relocate(ctx context.Context, prev State) (State, error) {
	from, err := w.reader.AsWritten(ctx, prev)
	if err != nil || from.Bucket == w.reader.Bucket {
		return prev, err
	}
	r := relocation{Writer: w, from: from, stems: map[string]string{}, moved: map[string]iceberg.Manifest{}}
	next, err := r.moveTable(ctx, prev)
	if err != nil {
		return prev, fmt.Errorf("table %s: %w", w.table, err)
	}
	return next, nil
}

// A relocation is one call of Relocate.
type relocation struct {
	*Writer
	from Reader
	// stems has the new beginning of the names of each snapshot's objects. They must go on sharing one: see manifestOf.
	stems map[string]string

	mu    sync.Mutex
	moved map[string]iceberg.Manifest // the new line of each manifest, by its old name
}

func (r *relocation) moveTable(ctx context.Context, s State) (State, error) {
	metadata, err := r.from.Metadata(ctx, s)
	if err != nil {
		return State{}, err
	}
	// Only this holds a list that has no checksum against the State.
	if _, err := r.from.currentList(ctx, s); err != nil {
		return State{}, err
	}
	for snapshots := range slices.Chunk(metadata.Snapshots, maxParallel) {
		if err := r.moveSnapshots(ctx, snapshots); err != nil {
			return State{}, err
		}
	}
	metadata.Location = Location(r.reader.Bucket, r.table)
	metadata.Log = nil // it serves only queries that are under way

	data := new(iceberg.Packer).Pack(metadata)
	s.Metadata = r.folder() + iceberg.PackedName(s.Sequence, r.cfg.Cluster.NewName())
	s.Checksum = checksum(data)
	if s.List != "" {
		s.List = r.rename(s.List)
	}
	return s, r.cfg.Store.Put(ctx, s.Metadata, data)
}

// rename returns the new name of a list or a manifest.
func (r *relocation) rename(object string) string {
	cut := max(0, strings.LastIndexByte(object, '-'))
	stem, suffix := object[:cut], object[cut:]

	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stems[stem] == "" {
		r.stems[stem] = r.folder() + r.cfg.Cluster.NewName()
	}
	return r.stems[stem] + suffix
}

// moveSnapshots changes them in place.
func (r *relocation) moveSnapshots(ctx context.Context, snapshots []iceberg.Snapshot) error {
	type list struct {
		snapshot *iceberg.Snapshot
		object   string
		lines    []iceberg.Manifest
	}
	lists := make([]list, len(snapshots))
	for i := range snapshots {
		object, err := r.from.Bucket.Object(snapshots[i].ListURL)
		if err != nil {
			return asDamage(snapshots[i].ListURL, err)
		}
		lists[i] = list{snapshot: &snapshots[i], object: object}
	}
	err := each(ctx, lists, func(ctx context.Context, l *list) (err error) {
		l.lines, err = r.from.CheckedList(ctx, l.object)
		return err
	})
	if err != nil {
		return err
	}

	unmoved := map[string]iceberg.Manifest{}
	for _, l := range lists {
		for _, m := range l.lines {
			if _, done := r.moved[m.Object]; !done {
				unmoved[m.Object] = m
			}
		}
	}
	if err := each(ctx, slices.Collect(maps.Values(unmoved)), r.moveManifest); err != nil {
		return err
	}
	return each(ctx, lists, func(ctx context.Context, l *list) error { return r.moveList(ctx, l.snapshot, l.object, l.lines) })
}

func (r *relocation) moveManifest(ctx context.Context, m *iceberg.Manifest) error {
	var schema iceberg.Schema
	entries, err := read(ctx, r.from, m.Object, func(data []byte) (_ []iceberg.Entry, err error) {
		if schema, err = iceberg.SchemaOfManifest(data); err != nil {
			return nil, err
		}
		return r.from.decodeCheckedManifest(ctx, *m, data)
	})
	if err != nil {
		return err
	}
	line := iceberg.Manifest{Object: r.rename(m.Object), SnapshotID: m.SnapshotID, Sequence: m.Sequence}
	data, line := r.reader.Bucket.EncodeManifest(line, schema, entries)

	r.mu.Lock()
	r.moved[m.Object] = line
	r.mu.Unlock()
	return r.cfg.Store.Put(ctx, line.Object, data)
}

// moveList follows moveManifest for all its lines.
func (r *relocation) moveList(ctx context.Context, s *iceberg.Snapshot, object string, lines []iceberg.Manifest) error {
	ranges, err := r.from.Ranges(ctx, s)
	if err != nil {
		return err
	}
	for i, m := range lines {
		lines[i] = r.moved[m.Object]
	}
	list := r.rename(object)
	s.ListURL = r.reader.Bucket.URL(list)
	uploads := map[string][]byte{list: r.reader.Bucket.EncodeList(s, lines)}
	NameRanges(s, r.reader.Bucket, list, ranges, uploads)
	for object, data := range uploads {
		if err := r.cfg.Store.Put(ctx, object, data); err != nil {
			return err
		}
	}
	return nil
}

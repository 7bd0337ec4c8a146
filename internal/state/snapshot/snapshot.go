// Package snapshot keeps a table's Iceberg metadata in the store.
//
// It only uploads. A commit takes effect when its caller swaps the new State
// into the catalog; until then its objects are orphans like any other.
//
// What a commit costs depends on the grace period and on the files of the
// hours that it touches, not on the size of the table: old snapshots expire and
// small manifests merge in the commit itself.
package snapshot

import (
	"context"
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Root is where tables live in the bucket.
const Root = "tables/"

// Folder returns the prefix of all objects of a topic's table.
func Folder(id topic.ID) string { return Root + id.String() + "/" }

// Location returns the table's place, as Iceberg spells it.
func Location(bucket iceberg.Bucket, id topic.ID) string { return bucket.URL(Root + id.String()) }

// State is all that the catalog holds of a table's snapshots. The zero State
// is a table before its first commit.
type State struct {
	Metadata string `json:",omitempty"` // the current metadata.json
	List     string `json:",omitempty"` // the current snapshot's manifest list, if there is a snapshot
	Checksum uint32 `json:",omitempty"` // of Metadata: Iceberg's formats have none of their own

	Sequence, SnapshotID, TimeMs int64 `json:",omitempty"`
	Rows, Files, Bytes           int64 `json:",omitempty"`
	SchemaID                     int   `json:",omitempty"`

	// NewestMs is the latest commit time of any row that the table has had.
	NewestMs int64 `json:",omitempty"`
	// Superseded is when the oldest snapshot ceased to be current, or zero if
	// it still is.
	Superseded cluster.Generation `json:",omitempty"`
}

const listSuffix = "-list.avro"

// manifestOf returns the name of the i'th manifest that a snapshot wrote. It
// follows from the list's name, so what old snapshots name is known without
// reading their lists. If the snapshot removed files, number 0 records which.
func manifestOf(list string, i int) string {
	return fmt.Sprintf("%s-m%d.avro", strings.TrimSuffix(list, listSuffix), i)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// A Reader reads what a State names. Errors name the object.
type Reader struct {
	Store  objstore.Store
	Bucket iceberg.Bucket
}

// MetadataJSON returns a State's metadata.json, checked and unpacked.
func (r Reader) MetadataJSON(ctx context.Context, s State) ([]byte, error) {
	data, err := r.Store.Get(ctx, s.Metadata, objstore.Whole)
	if err != nil {
		return nil, err
	}
	if checksum(data) != s.Checksum {
		return nil, fmt.Errorf("%w: %s fails its checksum", envelope.ErrCorrupt, s.Metadata)
	}
	data, err = iceberg.Unpack(data)
	return data, naming(s.Metadata, err)
}

// Metadata returns a State's metadata.json.
func (r Reader) Metadata(ctx context.Context, s State) (iceberg.Metadata, error) {
	data, err := r.MetadataJSON(ctx, s)
	if err != nil {
		return iceberg.Metadata{}, err
	}
	m, err := iceberg.DecodeMetadata(data)
	return m, naming(s.Metadata, err)
}

// Manifests returns the manifests of the current snapshot that hold files.
func (r Reader) Manifests(ctx context.Context, s State) ([]iceberg.Manifest, error) {
	if s.List == "" {
		return nil, nil
	}
	manifests, err := r.List(ctx, s.List)
	if err != nil {
		return nil, err
	}
	var files, rows int64
	for _, m := range manifests {
		files += int64(m.Live())
		rows += m.Rows[iceberg.Added] + m.Rows[iceberg.Existing]
	}
	if files != s.Files || rows != s.Rows {
		return nil, fmt.Errorf("%w: %s has %d rows in %d files, not %d in %d", envelope.ErrCorrupt, s.List, rows, files, s.Rows, s.Files)
	}
	return withFiles(manifests), nil
}

// List returns the lines of any snapshot's manifest list.
func (r Reader) List(ctx context.Context, object string) ([]iceberg.Manifest, error) {
	data, err := r.Store.Get(ctx, object, objstore.Whole)
	if err != nil {
		return nil, err
	}
	manifests, err := r.Bucket.DecodeList(data)
	return manifests, naming(object, err)
}

// Entries returns the entries of a manifest.
func (r Reader) Entries(ctx context.Context, m iceberg.Manifest) ([]iceberg.Entry, error) {
	return r.entries(ctx, m.Object, m.Live()+int(m.Files[iceberg.Deleted]), r.Bucket.DecodeManifest)
}

// entries checks the count, because Avro that is cut between blocks is valid.
func (r Reader) entries(ctx context.Context, object string, count int, decode func([]byte) ([]iceberg.Entry, error)) ([]iceberg.Entry, error) {
	data, err := r.Store.Get(ctx, object, objstore.Whole)
	if err != nil {
		return nil, err
	}
	entries, err := decode(data)
	if err == nil && len(entries) != count {
		err = fmt.Errorf("%w: %d entries, not %d", envelope.ErrCorrupt, len(entries), count)
	}
	return entries, naming(object, err)
}

func withFiles(manifests []iceberg.Manifest) (kept []iceberg.Manifest) {
	for _, m := range manifests {
		if m.Live() > 0 {
			kept = append(kept, m)
		}
	}
	return kept
}

func naming(object string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", object, err)
	}
	return nil
}

package snapshot

import (
	"context"
	"errors"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// ErrDamaged means that some of a table's Iceberg metadata is missing or wrong,
// and that reading it again did not help. Writer.Rebuild repairs it.
var ErrDamaged = errors.New("damaged Iceberg metadata")

// maxReads is how often an object must be read badly to count as damaged.
const maxReads = 3

// A Reader reads what a State names. Errors name the object.
//
// The State has the checksum of metadata.json, and lists and manifests have their
// own. Those from before they had one are held against what they describe: see
// unchecked.go.
type Reader struct {
	Store  objstore.Store
	Bucket iceberg.Bucket

	// verified holds the hashes of what had no checksum and was found right. It
	// may be nil, which costs only reads.
	verified *lru.Cache[uint64, struct{}]
}

// NewReader returns a Reader that is worth keeping. It is safe for concurrent use.
func NewReader(store objstore.Store, bucket string) Reader {
	verified, _ := lru.New[uint64, struct{}](maxVerified) // fails only for a size of zero
	return Reader{Store: store, Bucket: iceberg.Bucket(bucket), verified: verified}
}

// read fetches an object and parses it. It tries again if the bytes are bad,
// since they may have been damaged on the way and not in the store.
func read[T any](ctx context.Context, r Reader, object string, parse func(data []byte) (T, error)) (result T, err error) {
	for range maxReads {
		var data []byte
		data, err = r.Store.Get(ctx, object, objstore.Whole)
		if err == nil {
			result, err = parse(data)
		}
		if !damage.Is(err) {
			return result, err
		}
	}
	var none T
	return none, asDamage(object, err)
}

func asDamage(object string, err error) error {
	if errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%s: %w", object, err)
	}
	return fmt.Errorf("%w: %s: %w", ErrDamaged, object, err)
}

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", envelope.ErrCorrupt, fmt.Sprintf(format, args...))
}

// MetadataJSON returns a State's metadata.json, checked and unpacked.
func (r Reader) MetadataJSON(ctx context.Context, s State) ([]byte, error) {
	return read(ctx, r, s.Metadata, func(data []byte) ([]byte, error) {
		if checksum(data) != s.Checksum {
			return nil, corrupt("it fails its checksum")
		}
		return iceberg.Unpack(data)
	})
}

// Metadata returns a State's metadata.json.
func (r Reader) Metadata(ctx context.Context, s State) (iceberg.Metadata, error) {
	data, err := r.MetadataJSON(ctx, s)
	if err != nil {
		return iceberg.Metadata{}, err
	}
	m, err := iceberg.DecodeMetadata(data)
	if err != nil {
		return iceberg.Metadata{}, asDamage(s.Metadata, err)
	}
	return m, nil
}

// Manifests returns the manifests of the current snapshot that hold files.
func (r Reader) Manifests(ctx context.Context, s State) ([]iceberg.Manifest, error) {
	lines, err := r.currentList(ctx, s)
	return withFiles(lines), err
}

// currentList returns all lines of the current snapshot's list.
func (r Reader) currentList(ctx context.Context, s State) ([]iceberg.Manifest, error) {
	if s.List == "" {
		return nil, nil
	}
	return read(ctx, r, s.List, func(data []byte) ([]iceberg.Manifest, error) {
		lines, err := r.decodeCheckedList(ctx, data)
		if err != nil {
			return nil, err
		}
		var files, rows int64
		for _, m := range lines {
			files += int64(m.Live())
			rows += m.Rows[iceberg.Added] + m.Rows[iceberg.Existing]
		}
		if files != s.Files || rows != s.Rows {
			return nil, corrupt("it has %d rows in %d files, not %d in %d", rows, files, s.Rows, s.Files)
		}
		return lines, nil
	})
}

// List returns the lines of any snapshot's manifest list. Like any
// engine, it takes a list that has no checksum at its word.
func (r Reader) List(ctx context.Context, object string) ([]iceberg.Manifest, error) {
	return read(ctx, r, object, r.Bucket.DecodeList)
}

// Entries returns the entries of a manifest. If the manifest has no
// checksum, they are only known to agree with its line.
func (r Reader) Entries(ctx context.Context, m iceberg.Manifest) ([]iceberg.Entry, error) {
	return read(ctx, r, m.Object, func(data []byte) ([]iceberg.Entry, error) {
		return decodeLine(m, data, r.Bucket.DecodeManifest)
	})
}

// Select returns those files of a manifest whose statistics pass a test, without the statistics.
func (r Reader) Select(ctx context.Context, m iceberg.Manifest, passes func([]column.Stats) bool) ([]iceberg.DataFile, error) {
	return read(ctx, r, m.Object, func(data []byte) (files []iceberg.DataFile, _ error) {
		if err := r.checkUnlessChecksummed(ctx, m, data); err != nil {
			return nil, err
		}
		visit := func(e *iceberg.Entry) {
			selected := e.Status != iceberg.Deleted && passes(e.Stats)
			e.Stats = nil
			if selected {
				files = append(files, e.DataFile)
			}
		}
		_, err := decodeLine(m, data, func(data []byte) ([]iceberg.Entry, error) { return r.Bucket.VisitManifest(data, visit) })
		return files, err
	})
}

// decodeLine decodes a manifest, and checks that it is the one that m describes.
func decodeLine(m iceberg.Manifest, data []byte, decode func([]byte) ([]iceberg.Entry, error)) ([]iceberg.Entry, error) {
	entries, err := decode(data)
	if err != nil {
		return nil, err
	}
	if int64(len(data)) != m.Size || m.Describing(entries) != m {
		return nil, corrupt("it has another size, or other counts or hours, than its list says")
	}
	return entries, nil
}

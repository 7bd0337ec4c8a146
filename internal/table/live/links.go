package live

// DuckDB reads an answer's list, its manifest, and then each file's footer and columns, one after another.
// It also reads HTTP, so for "latest" it can be given links to the broker in place of those objects.
// The linked list and manifest are made from the stored ones, so any broker can serve any link.
//
// Below a base that the caller chooses, the links are:
//
//	<snapshot id>/list.avro    the list, with a link for the manifest
//	<snapshot id>/tail.avro    that manifest, with a link for each extract if those are small
//	<size>/<name>.parquet      such an extract

import (
	"context"
	"fmt"
	"path"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/base/loading"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	listName = "list.avro"
	tailName = "tail.avro"

	// Larger extracts are read from the store, which has the bandwidth.
	maxLinkedBytes     = 16 << 20
	maxLinkedFileBytes = 4 << 20
	// copyLife keeps a broker from serving what the sweep has long deleted.
	copyLife = time.Minute
	// prefetchTimeout is how long a load waits for files that a link would ask the store for again.
	prefetchTimeout = time.Second
	maxPrefetches   = 16
)

// A storedCopy is an object in memory.
type storedCopy struct {
	data []byte
	made time.Time
}

func newCopies(bytes int64) *loading.Cache[string, storedCopy] {
	return loading.NewCache[string](int(bytes), func(c storedCopy) int { return cap(c.data) })
}

// WithLinks returns the metadata of an answer of Latest, with a link for its list. An empty base gives none.
func WithLinks(metadataJSON []byte, base string) ([]byte, error) {
	if base == "" {
		return metadataJSON, nil
	}
	m, err := iceberg.DecodeMetadata(metadataJSON)
	if err != nil {
		return nil, err
	}
	s := m.Current()
	if s.Summary.Files > 0 {
		s.ListURL = fmt.Sprintf("%s%d/%s", base, s.ID, listName)
	}
	return m.Encode(), nil
}

// linkable returns those of an answer's files that get links.
func linkable(files []iceberg.DataFile) (linked []iceberg.DataFile) {
	var bytes int64
	for _, f := range files {
		bytes += f.Size
		if f.Size <= maxLinkedFileBytes {
			linked = append(linked, f)
		}
	}
	if bytes > maxLinkedBytes {
		return nil
	}
	return linked
}

// prefetch reads files while their answer is uploaded. It only saves time.
func (l *Loader) prefetch(ctx context.Context, files []iceberg.DataFile) {
	ctx, cancel := context.WithTimeout(ctx, prefetchTimeout)
	defer cancel()
	var reads errgroup.Group
	reads.SetLimit(maxPrefetches)
	for _, f := range linkable(files) {
		reads.Go(func() error {
			_, err := l.read(ctx, f.Object, objstore.Range{Length: f.Size})
			return err
		})
	}
	_ = reads.Wait() // the link meets the error again
}

// Follow returns what a link leads to. It takes the part after base, and fails with
// objstore.ErrNotFound if that leads nowhere.
func (l *Loader) Follow(ctx context.Context, id topic.ID, base, link string) ([]byte, error) {
	ctx = objstore.Foreground(ctx)
	digits, name, _ := strings.Cut(link, "/")
	number, err := strconv.ParseInt(digits, 10, 64)
	extract, isExtract := strings.CutSuffix(name, ".parquet")
	switch {
	case err != nil || number <= 0 || strings.ContainsAny(name, `/\`):
	case name == listName:
		list, _, err := l.linkManifests(ctx, id, base, number)
		return list, err
	case name == tailName:
		_, tail, err := l.linkManifests(ctx, id, base, number)
		return tail, err
	case isExtract && number <= maxLinkedFileBytes:
		return l.read(ctx, index.ExtractObject(id, extract), objstore.Range{Length: number})
	}
	return nil, objstore.ErrNotFound
}

// copyKey has the length too, so that a link with a wrong one spoils no other's copy.
func copyKey(object string, whole objstore.Range) string {
	return fmt.Sprint(object, " ", whole.Length)
}

// read returns a whole object, whose range is given.
func (l *Loader) read(ctx context.Context, object string, whole objstore.Range) ([]byte, error) {
	l.copies.Tidy(time.Now().Add(-copyLife))
	key := copyKey(object, whole)
	load := func() (storedCopy, error) {
		data, err := l.cfg.Store.Get(ctx, object, whole)
		return storedCopy{data, time.Now()}, err
	}
	c, err := l.copies.Get(ctx, key, load)
	if err == nil && time.Since(c.made) > copyLife {
		l.copies.Forget(key)
		c, err = l.copies.Get(ctx, key, load)
	}
	return c.data, err
}

// linkManifests gives the same bytes on every broker.
func (l *Loader) linkManifests(ctx context.Context, id topic.ID, base string, snapshotID int64) (list, tail []byte, _ error) {
	a, err := l.readAnswer(ctx, id, snapshotID)
	if err != nil {
		return nil, nil, err
	}
	schema, err := a.metadata.CurrentSchema()
	if err != nil {
		return nil, nil, err
	}
	links := iceberg.Links{a.manifests[0].Object: fmt.Sprintf("%s%d/%s", base, snapshotID, tailName)}
	var files []iceberg.DataFile
	for _, e := range a.entries {
		files = append(files, e.DataFile)
	}
	for _, f := range linkable(files) {
		links[f.Object] = fmt.Sprintf("%s%d/%s", base, f.Size, path.Base(f.Object))
	}
	tail, a.manifests[0] = l.reader.Bucket.EncodeLinkedManifest(a.manifests[0], schema, a.entries, links)
	return l.reader.Bucket.EncodeLinkedList(a.metadata.Current(), a.manifests, links), tail, nil
}

// A storedAnswer is what publish wrote for a table of "latest" that has rows.
type storedAnswer struct {
	metadata  iceberg.Metadata
	manifests []iceberg.Manifest // only one
	entries   []iceberg.Entry
}

func (l *Loader) readAnswer(ctx context.Context, id topic.ID, snapshotID int64) (*storedAnswer, error) {
	name := cluster.NameOf(generationOf(snapshotID, l.cfg.Cluster.Generation()), uint64(snapshotID))
	a := new(storedAnswer)
	group, ctx := errgroup.WithContext(ctx)
	decode := func(object string, into func([]byte) error) {
		group.Go(func() error {
			data, err := l.read(ctx, object, objstore.Whole)
			if err != nil {
				return err
			}
			return into(data)
		})
	}
	decode(metadataObject(id, name), func(data []byte) (err error) {
		a.metadata, err = iceberg.DecodeMetadata(data)
		return err
	})
	decode(folder(id)+name+"-"+listName, func(data []byte) (err error) {
		a.manifests, err = l.reader.Bucket.DecodeList(data)
		return err
	})
	decode(folder(id)+name+"-"+tailName, func(data []byte) (err error) {
		a.entries, err = l.reader.Bucket.DecodeManifest(data)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if a.metadata.UUID != latestUUID(id).String() || len(a.manifests) != 1 || len(a.entries) == 0 || a.metadata.Current() == nil {
		return nil, objstore.ErrNotFound
	}
	return a, nil
}

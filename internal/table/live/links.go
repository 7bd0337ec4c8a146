package live

// DuckDB reads an answer's list, its manifest, and then each tail file's footer and columns, one
// after another. It also reads HTTP, so it can be given links to the broker in place of those objects.
// The linked list and manifest are made from the stored ones, so any broker can serve any link.
//
// Below a base that the caller chooses, the links are:
//
//	<snapshot id>/list.avro    the list, with a link for the tail's manifest
//	<snapshot id>/tail.avro    that manifest, with a link for each small file that brokers folded
//	<size>/<name>.parquet      such a file

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	listName = "list.avro"
	tailName = "tail.avro"

	// A larger tail is read from the store, which has the bandwidth.
	maxLinkedBytes = 16 << 20
	maxLinkedFiles = 64
)

// ListLink returns the link of the manifest list of a Table that is Linkable.
func ListLink(base string, snapshotID int64) string {
	return fmt.Sprintf("%s%d/%s", base, snapshotID, listName)
}

// linkable reports whether reading a tail through this broker would save trips to the store.
func (l *Loader) linkable(tail []iceberg.DataFile) bool {
	isRecent := func(f iceberg.DataFile) bool { return l.Recent(f.Object) != nil }
	return fitsLinks(tail) && slices.ContainsFunc(tail, isRecent)
}

func fitsLinks(tail []iceberg.DataFile) bool {
	var bytes int64
	for _, f := range tail {
		bytes += f.Size
	}
	return len(tail) > 0 && bytes <= maxLinkedBytes && len(tail) <= maxLinkedFiles
}

// Follow returns what a link leads to. It takes the part after base, and fails with
// objstore.ErrNotFound if that leads nowhere.
func (l *Loader) Follow(ctx context.Context, id topic.ID, base, link string) ([]byte, error) {
	ctx = objstore.Foreground(ctx)
	digits, name, _ := strings.Cut(link, "/")
	number, err := strconv.ParseInt(digits, 10, 64)
	switch {
	case err != nil || number <= 0 || strings.ContainsAny(name, `/\`):
	case name == listName:
		list, _, err := l.linkManifests(ctx, id, base, number)
		return list, err
	case name == tailName:
		_, tail, err := l.linkManifests(ctx, id, base, number)
		return tail, err
	case strings.HasSuffix(name, fileSuffix) && number <= maxRecentBytes:
		return l.read(ctx, ObjectNamed(id, name), objstore.Range{Length: number})
	}
	return nil, objstore.ErrNotFound
}

// read returns a whole object, whose range is given.
func (l *Loader) read(ctx context.Context, object string, whole objstore.Range) ([]byte, error) {
	if data := l.Recent(object); data != nil {
		return data, nil
	}
	return l.cfg.Store.Get(ctx, object, whole)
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
	for _, e := range a.entries {
		name := path.Base(e.Object)
		if e.Object == ObjectNamed(id, name) && e.Size <= maxRecentBytes {
			links[e.Object] = fmt.Sprintf("%s%d/%s", base, e.Size, name)
		}
	}
	tail, a.manifests[0] = l.reader.Bucket.EncodeLinkedManifest(a.manifests[0], schema, a.entries, links)
	return l.reader.Bucket.EncodeLinkedList(a.metadata.Current(), a.manifests, links), tail, nil
}

// A storedAnswer is what publish wrote for a union read that has a tail.
type storedAnswer struct {
	metadata  iceberg.Metadata
	manifests []iceberg.Manifest // the first is the tail's
	entries   []iceberg.Entry    // of that one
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
			if len(data) > maxRecentBytes {
				return objstore.ErrNotFound // no link was given to it
			}
			return into(data)
		})
	}
	decode(metadataObject(id, name), func(data []byte) (err error) {
		a.metadata, err = iceberg.DecodeMetadata(data)
		return err
	})
	decode(Folder(id)+name+"-"+listName, func(data []byte) (err error) {
		a.manifests, err = l.reader.Bucket.DecodeList(data)
		return err
	})
	decode(Folder(id)+name+"-"+tailName, func(data []byte) (err error) {
		a.entries, err = l.reader.Bucket.DecodeManifest(data)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if len(a.manifests) == 0 || len(a.entries) == 0 || a.metadata.Current() == nil {
		return nil, objstore.ErrNotFound
	}
	return a, nil
}

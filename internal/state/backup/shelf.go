package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Folder is where Images live in the bucket. Only this package deletes from it.
const Folder = "backups/"

const (
	// keptBackups outlive the newest, for when that turns out to be damaged.
	keptBackups = 2

	namePattern              = "%04x-%016x-%016x-"
	backupSuffix, rootSuffix = ".backup", ".root"
)

// ErrNoBackup means that there is nothing to restore from.
var ErrNoBackup = errors.New("there is no backup in the bucket; give one as a file")

// A source is an Image in the bucket, or one at hand.
type source struct {
	object          string
	image           *Image
	epoch           uint16
	revision, since catalog.Revision
}

// compare orders sources by age. Of two at one revision, the one with more
// values counts as the newer.
func (s source) compare(t source) int {
	return cmp.Or(cmp.Compare(s.epoch, t.epoch), cmp.Compare(s.revision, t.revision), cmp.Compare(t.since, s.since))
}

func (im *Image) source() source {
	return source{image: im, epoch: im.Cluster.Epoch, revision: im.Revision, since: im.Since}
}

// Put stores an Image under a new name, and returns that.
func Put(ctx context.Context, store objstore.Store, im *Image) (object string, size int, err error) {
	suffix := rootSuffix
	if im.IsBackup() {
		suffix = backupSuffix
	}
	object = Folder + fmt.Sprintf(namePattern, im.Cluster.Epoch, im.Revision, im.Since) + strings.ToLower(rand.Text()[:12]) + suffix
	data := im.Encode()
	return object, len(data), store.Put(ctx, object, data)
}

// Save takes a backup of a cluster's catalog, and stores it.
func Save(ctx context.Context, c *cluster.Cluster, store objstore.Store) (im *Image, object string, err error) {
	if im, err = Take(ctx, c.Catalog()); err != nil {
		return nil, "", err
	}
	if err := vouch(ctx, c, im); err != nil {
		return nil, "", err
	}
	object, _, err = Put(ctx, store, im)
	return im, object, err
}

// vouch comes before an Image is stored. With a mark that is no older, a catalog
// from before the Image can never again add to its epoch's history.
func vouch(ctx context.Context, c *cluster.Cluster, im *Image) error {
	if im.Cluster != c.Identity() {
		return cluster.ErrReplaced
	}
	return c.Mark(ctx)
}

// list returns the Images in the bucket, newest first.
func list(ctx context.Context, store objstore.Store) (all []source, _ error) {
	for object, err := range store.List(ctx, Folder) {
		if err != nil {
			return nil, err
		}
		s := source{object: object.Name}
		if _, err := fmt.Sscanf(strings.TrimPrefix(s.object, Folder), namePattern, &s.epoch, &s.revision, &s.since); err == nil {
			all = append(all, s)
		}
	}
	slices.SortFunc(all, func(a, b source) int { return b.compare(a) })
	return all, nil
}

// prune deletes what newest, which is stored and has all its values, makes
// needless. It spares the roots back to the previous such Image, and keptBackups.
func prune(ctx context.Context, store objstore.Store, newest *Image) error {
	all, err := list(ctx, store)
	if err != nil {
		return err
	}
	var stale []string
	backups, passedWhole := 0, false
	for _, s := range all {
		if s.compare(newest.source()) >= 0 {
			continue
		}
		if s.since == 0 {
			backups++
		}
		if s.since == 0 && newest.IsBackup() && backups > keptBackups || s.since != 0 && passedWhole {
			stale = append(stale, s.object)
		}
		passedWhole = passedWhole || s.since <= emptyCatalog
	}
	return store.Delete(ctx, stale...)
}

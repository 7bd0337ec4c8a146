package backup

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// borrowTimeout leaves most of stepTimeout for the Image itself.
const borrowTimeout = 30 * time.Second

// borrow completes a transcript's first Image with those damaged values that older Images
// of its epoch have. Nothing is confirmed until some Image has lacked none.
// What is not found in time stays owed.
func (d *draft) borrow(ctx context.Context, store objstore.Store) error {
	wanted := map[string]*catalog.Item{}
	for i, item := range d.image.Items {
		if holdsBackRestore(item.Key) && slices.Contains(d.next.owed, item.Key) {
			wanted[item.Key] = &d.image.Items[i]
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	sources, err := list(ctx, store)
	if err != nil {
		return err
	}
	sources = slices.DeleteFunc(sources, func(s source) bool { return s.epoch != d.image.Cluster.Epoch || s.hasOnlyEntries() })
	slices.SortStableFunc(sources, func(a, b source) int { return b.compare(a) })
	// Backups are few, and have all values.
	backups := slices.DeleteFunc(slices.Clone(sources), func(s source) bool { return !s.isBackup() })
	sources = append(backups, slices.DeleteFunc(sources, source.isBackup)...)

	ctx, cancel := context.WithTimeout(ctx, borrowTimeout)
	defer cancel()
	defer d.noteSound()
	for from := range fetch(ctx, store, sources) {
		if from.err == nil && from.image.Cluster == d.image.Cluster {
			d.takeFrom(from.image, wanted)
		}
		if len(wanted) == 0 || ctx.Err() != nil {
			break
		}
	}
	if len(wanted) > 0 {
		d.findFallback(ctx, store)
	}
	return nil
}

// findFallback learns what the cursor before would have said: the revision to which a restore can go back for
// want of the owed values. Events then go on beside those. Topics are not carried over from an Image without claims.
func (d *draft) findFallback(ctx context.Context, store objstore.Store) {
	found, err := Find(ctx, store, d.image.Cluster.ID)
	if err == nil && found.Root.Cluster == d.image.Cluster && found.Root.Level >= firstWithClaims {
		d.after.sound = min(found.Root.Revision, d.image.Revision)
	}
}

// takeFrom fills in those wanted items that an Image has at their very revision, and removes them from wanted.
func (d *draft) takeFrom(im *Image, wanted map[string]*catalog.Item) {
	for older := range im.values() {
		item := wanted[older.Key]
		if item == nil || item.Revision != older.Revision || check(older) != nil {
			continue
		}
		item.Value = slices.Clone(older.Value)
		delete(wanted, older.Key)
		d.next.owed = slices.DeleteFunc(d.next.owed, func(key string) bool { return key == older.Key })
	}
}

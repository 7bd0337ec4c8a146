package cataloglog

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// borrowTimeout leaves most of stepTimeout for the log object itself.
const borrowTimeout = 30 * time.Second

// borrow completes a catalog log's first log object with those damaged values that older log objects
// of its epoch have. Nothing is confirmed until some log object has lacked none.
// What is not found in time stays owed.
func (d *draft) borrow(ctx context.Context, store objstore.Store) error {
	wanted := map[string]*catalog.Item{}
	for i, item := range d.logObject.Items {
		if holdsBackRestore(item.Key) && slices.Contains(d.next.owed, item.Key) {
			wanted[item.Key] = &d.logObject.Items[i]
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	sources, err := list(ctx, store)
	if err != nil {
		return err
	}
	sources = slices.DeleteFunc(sources, func(s source) bool { return s.epoch != d.logObject.Cluster.Epoch || s.hasOnlyEntries() })
	slices.SortStableFunc(sources, func(a, b source) int { return b.compare(a) })
	// Backups are few, and have all values.
	backups := slices.DeleteFunc(slices.Clone(sources), func(s source) bool { return !s.isBackup() })
	sources = append(backups, slices.DeleteFunc(sources, source.isBackup)...)

	ctx, cancel := context.WithTimeout(ctx, borrowTimeout)
	defer cancel()
	defer d.noteSound()
	for from := range fetch(ctx, store, sources) {
		if from.err == nil && from.logObject.Cluster == d.logObject.Cluster {
			d.takeFrom(from.logObject, wanted)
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
// want of the owed values. Events then go on beside those. Topics are not carried over from a log object without claims.
func (d *draft) findFallback(ctx context.Context, store objstore.Store) {
	found, err := Find(ctx, store, d.logObject.Cluster.ID)
	if err == nil && found.Root.Cluster == d.logObject.Cluster && found.Root.Level >= firstWithClaims {
		d.after.sound = min(found.Root.Revision, d.logObject.Revision)
	}
}

// takeFrom fills in those wanted items that a log object has at their very revision, and removes them from wanted.
func (d *draft) takeFrom(obj *LogObject, wanted map[string]*catalog.Item) {
	for older := range obj.values() {
		item := wanted[older.Key]
		if item == nil || item.Revision != older.Revision || check(older) != nil {
			continue
		}
		item.Value = slices.Clone(older.Value)
		delete(wanted, older.Key)
		d.next.owed = slices.DeleteFunc(d.next.owed, func(key string) bool { return key == older.Key })
	}
}

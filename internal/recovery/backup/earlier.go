package backup

import (
	"context"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A restore keeps the earlier segments, but the log objects that say which offsets their events have are
// soon deleted. So it stores those entries in one object, and a repair can use the segments until their release.
const earlierSuffix = ".entries"

// EarlierEntriesObject names the entries that the restore which began an epoch has kept.
func EarlierEntriesObject(id cluster.Identity) string { return restoreObject(id, earlierSuffix) }

// PutEarlierEntries stores EarlierEntriesObject, in the format of a backup's part.
func PutEarlierEntries(ctx context.Context, store objstore.Store, id cluster.Identity, entries []*lane.Entry) error {
	return putEntries(ctx, store, EarlierEntriesObject(id), entries)
}

func putEntries(ctx context.Context, store objstore.Store, object string, entries []*lane.Entry) error {
	items := make([]catalog.Item, len(entries))
	for i, e := range entries {
		items[i] = catalog.Item{Key: e.Lane.After(e.Position - 1).Start, Revision: 1, Value: e.Encode()}
	}
	return store.Put(ctx, object, cataloglog.EncodePart(items))
}

// EarlierEntries returns none if their object is released or damaged. Their positions are of
// an earlier epoch, so they tell only which block has which offsets.
func EarlierEntries(ctx context.Context, store objstore.Store, id cluster.Identity) ([]*lane.Entry, error) {
	if id.Restore == "" {
		return nil, nil
	}
	entries, err := ReadEntries(ctx, store, EarlierEntriesObject(id))
	if damage.Is(err) {
		return nil, nil
	}
	return entries, err
}

// ReadEntries reads an object of PutEarlierEntries or of PutOrder.
func ReadEntries(ctx context.Context, store objstore.Store, object string) (entries []*lane.Entry, _ error) {
	err := damage.Insist(ctx, func() error {
		data, err := store.Get(ctx, object, objstore.Whole)
		if err != nil {
			return err
		}
		items, err := cataloglog.DecodePart(data)
		if err == nil {
			entries, err = lane.DecodeEntries(items)
		}
		return err
	})
	return entries, err
}

// DeleteEarlierEntries deletes those of all restores up to the one that began an epoch.
func DeleteEarlierEntries(ctx context.Context, store objstore.Store, upTo cluster.Identity) error {
	var names []string
	for object, err := range store.List(ctx, RestoreFolder) {
		if err != nil {
			return err
		}
		if epoch, ok := epochOf(object.Name, earlierSuffix); ok && epoch <= upTo.Epoch {
			names = append(names, object.Name)
		}
	}
	return store.Delete(ctx, names...)
}

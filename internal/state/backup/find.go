package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Found is the most that can be known of a lost catalog.
type Found struct {
	// Root is the newest Image, with all its values. Only RootRanges count.
	Root *Image
	// Backup is the newest backup. It may be Root.
	Backup *Image
	// Damaged says which Images could not be read, and were passed over.
	Damaged []error
}

// Find puts together the newest state that the bucket's Images and the given
// backups hold. All come from the last epoch that has any: an earlier one may
// know other events under the same offsets.
func Find(ctx context.Context, store objstore.Store, clusterID string, given ...*Image) (Found, error) {
	all, err := list(ctx, store)
	if err != nil {
		return Found{}, err
	}
	for _, im := range given {
		if im.Cluster.ID != clusterID {
			return Found{}, fmt.Errorf("the backup is of cluster %s, but the bucket belongs to %s", im.Cluster.ID, clusterID)
		}
		all = append(all, im.source())
	}
	slices.SortStableFunc(all, func(a, b source) int { return b.compare(a) })

	var found Found
	lacking := map[string]*catalog.Item{}
	for _, s := range all {
		if s.epoch != all[0].epoch || found.Backup != nil {
			break
		}
		if found.Root != nil && len(lacking) == 0 && s.since != 0 {
			continue
		}
		im, err := s.read(ctx, store)
		if errors.Is(err, envelope.ErrCorrupt) {
			found.Damaged = append(found.Damaged, err)
			continue
		} else if err != nil {
			return Found{}, err
		}
		if im.IsBackup() {
			found.Backup = im
		}
		for i, item := range im.Items {
			switch wanted := lacking[item.Key]; {
			case found.Root == nil && item.Revision <= im.Since:
				lacking[item.Key] = &im.Items[i]
			case wanted != nil && wanted.Revision == item.Revision && item.Revision > im.Since:
				wanted.Value = item.Value
				delete(lacking, item.Key)
			}
		}
		if found.Root == nil {
			found.Root = im
		}
	}
	if found.Backup == nil {
		return Found{}, errors.Join(append(found.Damaged, ErrNoBackup)...)
	}
	for key, item := range lacking {
		return Found{}, errors.Join(append(found.Damaged, fmt.Errorf("no backup or recovery root has revision %d of %s", item.Revision, key))...)
	}
	return found, nil
}

func (s source) read(ctx context.Context, store objstore.Store) (*Image, error) {
	if s.image != nil {
		return s.image, nil
	}
	data, err := store.Get(ctx, s.object, objstore.Whole)
	if err != nil {
		return nil, err
	}
	im, err := Decode(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.object, err)
	}
	return im, nil
}

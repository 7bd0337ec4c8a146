package index

import (
	"context"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// ReadFolded reads how far each slot of a lane is in its table. A slot that
// topics does not know of counts as not folded at all, since its topic may be
// newer than topics. So does one whose table cannot be read, and the lane's other
// topics carry on.
func ReadFolded(ctx context.Context, cat catalog.Reader, topics *topic.Set, id lane.ID) (lane.Folded, error) {
	folded, err := readFolded(ctx, cat, topics, id, 1)
	return folded[0], err
}

// ReadBandFolded is ReadFolded for each lane of a band. It reads each table's root once.
func ReadBandFolded(ctx context.Context, cat catalog.Reader, topics *topic.Set, band Band) (*[BandLanes]lane.Folded, error) {
	folded, err := readFolded(ctx, cat, topics, band.FirstLane(), BandLanes)
	return (*[BandLanes]lane.Folded)(folded), err
}

func readFolded(ctx context.Context, cat catalog.Reader, topics *topic.Set, first, lanes lane.ID) ([]lane.Folded, error) {
	folded := make([]lane.Folded, lanes)
	var keys []catalog.Range
	place := map[topic.ID]int{} // among keys
	for i := range lanes {
		for _, tenant := range topics.Tenants(first + i) {
			if _, seen := place[tenant.Topic.ID]; !seen {
				place[tenant.Topic.ID] = len(keys)
				keys = append(keys, catalog.Key(RootKey(tenant.Topic.ID)))
			}
		}
	}
	view, err := cat.Read(ctx, catalog.Latest, keys...)
	if err != nil {
		return folded, err
	}
	roots := make([]*Root, len(keys))
	for i := range roots {
		if root, err := DecodeRoot(view.First(i)); err == nil {
			roots[i] = root
		}
	}
	for i := range lanes {
		folded[i] = lane.FoldedTo(^topics.Vacated(first+i), 0)
		for _, tenant := range topics.Tenants(first + i) {
			root := roots[place[tenant.Topic.ID]]
			if root == nil {
				continue // its compactor reports that
			}
			for _, slot := range tenant.Partitions() {
				folded[i][slot] = root.Folded(first + i)
			}
		}
	}
	return folded, nil
}

// FoldedIn is ReadFolded for topics and tables that were read at one revision.
// As of then a slot without a topic holds nothing that anybody needs, so it
// counts as all folded.
func FoldedIn(topics *topic.Set, tables map[topic.ID]*Table, id lane.ID) lane.Folded {
	folded := lane.FoldedTo(0, 0)
	for _, tenant := range topics.Tenants(id) {
		var position lane.Position
		if table := tables[tenant.Topic.ID]; table != nil {
			position = table.Root.Folded(id)
		}
		for _, slot := range tenant.Partitions() {
			folded[slot] = position
		}
	}
	return folded
}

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
	tenants := topics.Tenants(id)
	keys := make([]catalog.Range, len(tenants))
	for i, tenant := range tenants {
		keys[i] = catalog.Key(RootKey(tenant.Topic.ID))
	}
	view, err := cat.Read(ctx, catalog.Latest, keys...)
	if err != nil {
		return lane.Folded{}, err
	}
	folded := lane.FoldedTo(^topics.Vacated(id), 0)
	for i, tenant := range tenants {
		root, err := DecodeRoot(view.First(i))
		if err != nil {
			continue // its compactor reports that
		}
		for _, slot := range tenant.Partitions() {
			folded[slot] = root.Folded(id)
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

package backup

import (
	"context"
	"fmt"
	"strings"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Claims from before level 5 do not prove which of them were committed, and earlier levels have none. So the migration
// stores the entries that tables lack, for a restore that has no Image of them. They never grow, and nothing deletes them.
const (
	orderFolder = RestoreFolder + "unfolded/"
	// orderPage is about how many entries of one lane an object has.
	orderPage = 4096
)

// RecordOrder is the migration's step for one band, and may run beside nodes.
func RecordOrder(ctx context.Context, c *cluster.Cluster, store objstore.Store, topics *topic.Set, band lane.Band) error {
	folded, err := index.ReadBandFolded(ctx, c.Catalog(), topics, band)
	if err != nil {
		return err
	}
	log := lane.Log{Catalog: c.Catalog(), Store: store}
	newest, err := log.ReadNewest(ctx, band)
	if err != nil || newest == nil {
		return err
	}
	var queries []lane.Query
	for i, id := range band.Lanes() {
		if len(topics.Tenants(id)) > 0 {
			queries = append(queries, lane.Query{Lane: id, Folded: folded[i], Limit: orderPage, Until: newest.Position})
		}
	}

	for len(queries) > 0 {
		tails, err := log.Tails(ctx, catalog.Latest, queries...)
		if err != nil {
			return err
		}
		var entries []*lane.Entry
		var rest []lane.Query
		for i, q := range queries {
			entries = append(entries, tails[i].Entries...)
			for slot, position := range q.Folded {
				q.Folded[slot] = max(position, tails[i].Through)
			}
			if tails[i].More {
				rest = append(rest, q)
			}
		}
		queries = rest
		if len(entries) == 0 {
			continue
		}
		name := fmt.Sprintf("%s%04x/%s", orderFolder, c.Identity().Epoch, c.NewName())
		if err := putEntries(ctx, store, name, entries); err != nil {
			return err
		}
	}
	return nil
}

// EpochOfOrder returns the epoch of the entries in an object of RecordOrder's. It fails for any other object.
func EpochOfOrder(object string) (epoch uint16, ok bool) {
	if !strings.HasPrefix(object, orderFolder) {
		return 0, false
	}
	_, err := fmt.Sscanf(object, orderFolder+"%04x/", &epoch)
	return epoch, err == nil
}

package migrate

import (
	"context"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// orderPage is about how many entries of one lane an object has.
const orderPage = 4096

// recordBandOrder stores those of a band's entries that tables lack: see backup.PutOrder. It may run beside nodes.
func recordBandOrder(ctx context.Context, c *cluster.Cluster, store objstore.Store, topics *topic.Set, band lane.Band) error {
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
		if err := backup.PutOrder(ctx, c, store, entries); err != nil {
			return err
		}
	}
	return nil
}

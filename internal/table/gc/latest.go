package gc

import (
	"context"
	"strings"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// extractsOf returns a test for the objects that some keys of the namespace "latest" need. It deletes the keys of topics that are
// deleted or no longer have table.latest, so that the next pass takes their objects. topics must be of the keys' revision.
func (s *Sweeper) extractsOf(ctx context.Context, topics *topic.Set, items []catalog.Item) (needed func(topic.ID, string) bool, _ error) {
	named, floored := map[string]bool{}, map[topic.ID]bool{}
	keeps := func(id topic.ID) bool { t := topics.ByID(id); return t != nil && t.Config.KeepsLatest() }
	for _, item := range items {
		id, _ := index.TopicOf(item.Key) // a key without an id is of no topic
		latest := index.DecodeLatest(item)
		floored[id] = latest.Floor != ""
		for _, object := range latest.Objects(id) {
			named[object] = true
		}
		if keeps(id) {
			continue
		}
		// If the setting has just come back, this costs only the work of making them again.
		if _, err := s.cfg.Cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Delete(catalog.Key(item.Key))}}); err != nil {
			return nil, err
		}
	}
	return func(id topic.ID, object string) bool {
		// A key that names no floor may have been lost, as in a restore, and the rebuild then looks for one.
		return named[object] || !floored[id] && keeps(id) && strings.HasPrefix(object, index.FloorFolder(id))
	}, nil
}

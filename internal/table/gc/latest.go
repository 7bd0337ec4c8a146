package gc

import (
	"context"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// extractsOf returns the objects that some keys of the namespace "latest" name. It deletes the keys of topics that are
// deleted or no longer have table.latest, so that the next pass takes their objects. topics must be of the keys' revision.
func (s *Sweeper) extractsOf(ctx context.Context, topics *topic.Set, items []catalog.Item) (map[string]bool, error) {
	named := map[string]bool{}
	for _, item := range items {
		id, _ := index.TopicOf(item.Key) // a key without an id is of no topic
		for _, object := range index.DecodeLatest(item).Objects(id) {
			named[object] = true
		}
		if t := topics.ByID(id); t != nil && t.Config.KeepsLatest() {
			continue
		}
		// If the setting has just come back, this costs only the work of making them again.
		if _, err := s.cfg.Cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Delete(catalog.Key(item.Key))}}); err != nil {
			return nil, err
		}
	}
	return named, nil
}

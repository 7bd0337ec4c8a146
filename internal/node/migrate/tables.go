package migrate

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/expire"
)

// tablesAtOnce is high because a table's step is mostly a wait for two or three requests to the store.
const tablesAtOnce = 256

// eachTopic returns the first error of do, but for those of topics that were deleted meanwhile.
func (m *migration) eachTopic(ctx context.Context, do func(context.Context, *topic.Topic) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tablesAtOnce)
	for _, t := range m.topics.Current().All() {
		group.Go(func() error {
			if err := do(ctx, t); err != nil && !errors.Is(err, topic.ErrNotFound) {
				return fmt.Errorf("topic %s: %w", t.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (m *migration) deleter() expire.Deleter {
	return expire.Deleter{Catalog: m.Cluster.Catalog(), Cluster: m.Cluster, Topics: m.topics, Index: m.index}
}

// checkTables refuses a cluster from before the oldest release that is supported. That has no format level,
// and so passes for one of level 1. What gives it away is a root that has a good checksum and still cannot be decoded.
func (m *migration) checkTables(ctx context.Context) error {
	view, err := m.Cluster.Catalog().Read(ctx, catalog.Latest, catalog.Prefix(index.RootPrefix))
	if err != nil {
		return err
	}
	for _, item := range view.Ranges[0] {
		if _, err := index.DecodeRoot(item); errors.Is(err, envelope.ErrMalformed) {
			return fmt.Errorf("catalog key %s is intact, but in a format older than any supported release: %w", item.Key, cluster.ErrUnreadable)
		}
	}
	return nil
}

// findTablesAtRisk returns the topics whose tables would lose rows at a level above 1. At level 1 a table
// keeps the rows below its log start offsets until they expire. From level 2 they leave at once, unless it has a
// retention of its own. The offsets do not say whether DeleteRecords raised them, or a retention that has since grown.
func (m *migration) findTablesAtRisk(ctx context.Context) (atRisk []*topic.Topic, _ error) {
	var mu sync.Mutex
	err := m.eachTopic(ctx, func(ctx context.Context, t *topic.Topic) error {
		if t.Config.HasTableRetention() {
			return nil
		}
		hasRows, err := m.deleter().HasRowsBelowStarts(ctx, t.ID)
		if err != nil && !damage.Is(err) {
			return err
		}
		// A table whose index cannot be read may have such rows.
		if hasRows || err != nil {
			mu.Lock()
			defer mu.Unlock()
			atRisk = append(atRisk, t)
		}
		return nil
	})
	return atRisk, err
}

// readIndexesAhead fills the cache, so that the pause reads only the indexes that have changed since.
func (m *migration) readIndexesAhead(ctx context.Context) error {
	_, err := m.findTablesAtRisk(ctx)
	return err
}

// keepRowsBelowStarts gives each table at risk its topic's retention, which is as long as level 1 would have kept the rows.
func (m *migration) keepRowsBelowStarts(ctx context.Context) error {
	atRisk, err := m.findTablesAtRisk(ctx)
	if err != nil {
		return err
	}
	for _, t := range atRisk {
		retention := t.Config.Value(topic.RetentionMs)
		// This comes first, since a second run would no longer find the topic.
		m.Logger.Warn("this table has rows that have left the stream, so it gets a table.retention.ms that keeps them; lower that to let them go",
			"topic", t.Name, topic.TableRetentionMs, retention)
		err := m.topics.Configure(ctx, t.ID, func(config topic.Config) error {
			config.Set(topic.TableRetentionMs, retention)
			return nil
		})
		if err != nil {
			return fmt.Errorf("topic %s: %w", t.Name, err)
		}
	}
	return nil
}

// copyStarts keeps deleted events from coming back if the bucket loses a table's log start offsets.
func (m *migration) copyStarts(ctx context.Context) error {
	return m.eachTopic(ctx, func(ctx context.Context, t *topic.Topic) error {
		// With no offsets to raise, this only writes the copy that the root lacks.
		_, err := m.deleter().DeleteRecords(ctx, t.ID, nil)
		return err
	})
}

package live

import (
	"context"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/fold"
)

// A moment is one table at one revision of the catalog.
type moment struct {
	*index.Table
	revision catalog.Revision

	fence cluster.Fence // from just before
	// topic is from just after. If it exists then it existed at the revision,
	// and partitions that it has gained since were empty.
	topic *topic.Topic
}

func (l *Loader) now(ctx context.Context, id topic.ID) (*moment, error) {
	fence, err := l.cfg.Cluster.Fence(ctx)
	if err != nil {
		return nil, err
	}
	view, err := l.cfg.Catalog.Read(ctx, catalog.Latest, index.Ranges(id)...)
	if err != nil {
		return nil, err
	}
	table, err := index.DecodeTable(id, view.Ranges)
	if err != nil {
		return nil, err
	}
	if err := l.cfg.Topics.Sync(ctx); err != nil {
		return nil, err
	}
	m := &moment{Table: table, revision: view.Revision, fence: fence, topic: l.cfg.Topics.Current().ByID(id)}
	if m.topic == nil {
		return nil, topic.ErrNotFound
	}
	return m, nil
}

// layout returns one that has every schema registered before the call.
func (l *Loader) layout(ctx context.Context, t *topic.Topic, table *index.Table) (*fold.Grower, error) {
	if err := l.layouts.Sync(ctx); err != nil {
		return nil, err
	}
	return l.layouts.Current(ctx, t, table)
}

// committed loads one table of the namespace "tables", one call at a time.
type committed struct {
	*Loader
	id topic.ID

	state snapshot.State
	last  Table
	empty answer
	held  *holding
}

func (c *committed) load(ctx context.Context) (Table, error) {
	view, err := c.cfg.Catalog.Read(ctx, catalog.Latest, catalog.Key(index.RootKey(c.id)), catalog.Key(topic.SentinelKey))
	if err != nil {
		return Table{}, err
	}
	// A deleted topic's root stays for a while.
	if err := c.cfg.Topics.SyncTo(ctx, view.First(1)); err != nil {
		return Table{}, err
	}
	if c.cfg.Topics.Current().ByID(c.id) == nil {
		return Table{}, topic.ErrNotFound
	}
	decoded, err := index.DecodeRoot(view.First(0))
	if err != nil {
		return Table{}, err
	}
	state := decoded.Iceberg
	if state.Metadata == "" {
		return c.loadEmpty(ctx)
	}
	if state != c.state {
		data, err := c.reader.MetadataJSON(ctx, state)
		if err != nil {
			return Table{}, err
		}
		c.state, c.last = state, Table{c.reader.Bucket.URL(state.Metadata), data}
		c.held.set(int64(len(data)))
	}
	return c.last, nil
}

// loadEmpty stands in for a table that has had no commit. Its metadata.json must
// be stored all the same, because some engines open it.
func (c *committed) loadEmpty(ctx context.Context) (Table, error) {
	m, err := c.now(ctx, c.id)
	if err != nil {
		return Table{}, err
	}
	grower, err := c.layout(ctx, m.topic, m.Table)
	if err != nil {
		return Table{}, err
	}
	err = c.publish(ctx, &c.empty, m, contents{uuid: c.id, layout: grower.Layout()})
	return c.empty.Table, err
}

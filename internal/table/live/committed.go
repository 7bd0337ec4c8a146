package live

import (
	"context"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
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
func (l *Loader) layout(ctx context.Context, m *moment) (tablefile.Layout, error) {
	if err := l.layouts.Sync(ctx); err != nil {
		return tablefile.Layout{}, err
	}
	return l.layouts.Current(ctx, m.topic, m.Table)
}

// committed loads one table of the namespace "tables", one call at a time.
type committed struct {
	*Loader
	id topic.ID

	state snapshot.State
	last  Table
	empty answer
}

func (c *committed) load(ctx context.Context) (Table, error) {
	root, err := catalog.Get(ctx, c.cfg.Catalog, index.RootKey(c.id))
	if err != nil {
		return Table{}, err
	}
	decoded, err := index.DecodeRoot(root)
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
	layout, err := c.layout(ctx, m)
	if err != nil {
		return Table{}, err
	}
	err = c.publish(ctx, &c.empty, m, contents{uuid: c.id, layout: layout})
	return c.empty.Table, err
}

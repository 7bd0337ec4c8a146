package fold

import (
	"context"
	"errors"
	"log/slog"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// maxLayoutTries covers losing a race to another writer, and then to a deletion.
const maxLayoutTries = 3

// Schemas is the schema registry, as folding sees it.
type Schemas interface {
	// Sync learns of every schema that was registered before the call.
	Sync(ctx context.Context) error
	// Evolve returns old grown by the topic's schemas, or old itself, with the
	// same Version, if it has them all.
	Evolve(topic string, old tablefile.Layout) (tablefile.Layout, error)
}

// Layouts decides the layout under which files are written.
type Layouts struct {
	Catalog catalog.Catalog
	Cluster *cluster.Cluster
	Topics  *topic.Registry
	Schemas Schemas // if nil, layouts stay as they are
	Logger  *slog.Logger
}

// Sync must be called after reading the entries that are to be folded, and
// before Current. A producer registers its schema before it sends, so the
// layout then knows every schema that those entries use.
func (l Layouts) Sync(ctx context.Context) error {
	if l.Schemas == nil {
		return nil
	}
	return l.Schemas.Sync(ctx)
}

// Current returns the layout for a table's next files. It is in the catalog by
// then, so a commit that sees such a file sees the layout too.
func (l Layouts) Current(ctx context.Context, t *topic.Topic, table *index.Table) (tablefile.Layout, error) {
	if l.Schemas == nil {
		return table.Layout, nil
	}
	for try := 1; ; try++ {
		next, err := l.Schemas.Evolve(t.Name, table.Layout)
		if err != nil {
			l.Logger.Error("a schema cannot become columns; values that use it are kept whole", "topic", t.Name, "error", err)
		}
		if err != nil || next.Version == table.Layout.Version {
			return table.Layout, nil
		}
		set := l.Topics.Current()
		if set.ByID(t.ID) == nil {
			return tablefile.Layout{}, topic.ErrNotFound
		}
		txn := table.SetLayout(next)
		txn.If = append(append(txn.If, set.Guard()), l.Cluster.Guard(cluster.NoObjects)...)
		if _, err = l.Catalog.Commit(ctx, txn); err == nil {
			return next, nil
		}
		if errors.Is(err, catalog.ErrTooLarge) {
			l.Logger.Error("a topic has too many schemas; values that use the newest are kept whole", "topic", t.Name, "error", err)
			return table.Layout, nil
		}
		if try == maxLayoutTries {
			return tablefile.Layout{}, err
		}
		if err = l.Topics.Sync(ctx); err == nil {
			table, err = index.ReadTable(ctx, l.Catalog, t.ID)
		}
		if err != nil {
			return tablefile.Layout{}, err
		}
	}
}

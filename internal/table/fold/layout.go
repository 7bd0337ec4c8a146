package fold

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// maxLayoutTries covers losing races to writers that each found other columns.
// Those that found the same need only one winner.
const maxLayoutTries = 8

// wholeSlack is how long after table.columns=none events still get their cells. It covers
// brokers' clocks that are ahead of this node's, and the time that storing the layout takes.
const wholeSlack = time.Minute

// Schemas is the schema registry, as folding sees it.
type Schemas interface {
	// Sync learns of every schema that was registered before the call.
	Sync(ctx context.Context) error
	// Evolve returns old grown by the topic's schemas, or old itself, with the
	// same Version, if it has them all. sighted are further ones that its events name.
	Evolve(topic string, old tablefile.Layout, sighted []*shred.Sighted) (tablefile.Layout, error)
}

// Layouts decides the layout under which files are written.
type Layouts struct {
	Catalog catalog.Reader
	Cluster *cluster.Cluster
	Topics  *topic.Registry
	Schemas Schemas // if nil, layouts stay as they are
	Room    *LayoutRoom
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

// Current returns the layout for a table's next files, as a Grower. It is in the
// catalog by then, so a commit that sees such a file sees the layout too.
func (l Layouts) Current(ctx context.Context, t *topic.Topic, table *index.Table) (*Grower, error) {
	g := &Grower{
		layouts: l, growing: make(chan struct{}, 1),
		table: &index.Table{ID: t.ID, Layout: table.Layout, LayoutRevision: table.LayoutRevision},
	}
	if l.Schemas == nil {
		return g, nil
	}
	g.infers = t.Config.TableColumns() == topic.ColumnsAuto
	if _, err := g.Grow(ctx, new(shred.Survey)); err != nil {
		return nil, err
	}
	return g, nil
}

// grown returns old as t's settings, its schemas and a survey would have it.
// Without a survey it gets no more columns.
func (l Layouts) grown(t *topic.Topic, old tablefile.Layout, survey *shred.Survey) tablefile.Layout {
	next, columns := old.Reviewed(old.Version+1), t.Config.TableColumns()
	next.Extra = true
	next.Whole = columns == topic.ColumnsNone
	switch {
	case !next.Whole:
		next.FilledUntil = 0
	case !old.Whole && len(old.Typed) > 0:
		next.FilledUntil = time.Now().Add(wholeSlack).UnixMilli()
	}
	if old.Whole && !next.Whole {
		next = next.Reopened(old.Version + 1)
	}
	changed := next.Extra != old.Extra || next.Whole != old.Whole || next.Edition != old.Edition

	if survey != nil && !next.Whole {
		evolved, err := l.Schemas.Evolve(t.Name, next.Outgrow(survey), survey.Schemas())
		if err != nil {
			l.Logger.Error("a schema cannot become columns; values that use it are kept whole", "topic", t.Name, "error", err)
		} else {
			next = evolved
		}
	}
	// Each step counts a version, and what it notes must be of the one that is stored.
	changed = changed || next.Version != old.Version
	next.Version = old.Version
	switch {
	case survey == nil:
		next = next.WithUnknownLeftovers()
	case columns == topic.ColumnsAuto:
		next = shred.Infer(next, survey)
	default:
		next = shred.NoteLeftovers(next, survey)
	}
	if changed || next.Version != old.Version {
		next.Version = old.Version + 1
	}
	return next
}

// A Grower holds one table's layout while its events are folded, and adds the
// columns that they turn out to need. It is safe for concurrent use.
//
// Any number of Growers, on any nodes, may work on one table. Each growth is a
// compare-and-swap of the layout, and a loser starts again from the winner's. One
// whose reply is lost is found by the same read.
type Grower struct {
	layouts Layouts
	infers  bool // the topic wants inferred columns

	// growing is a lock that is held across the catalog's calls. Waiting for a
	// Mutex could not be cancelled, and would stop a simulation's clock.
	growing chan struct{}

	mu    sync.Mutex
	table *index.Table // only its ID and layout; replaced under both locks
}

// Layout returns the newest layout that g knows to be in the catalog.
func (g *Grower) Layout() tablefile.Layout {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.table.Layout
}

// NewSurvey returns one for a Writer to fill, or nil if no event can add a column.
func (g *Grower) NewSurvey() *shred.Survey {
	layout := g.Layout()
	if g.layouts.Schemas == nil || !layout.Extra || layout.Whole {
		return nil
	}
	// A table that has inferred columns may get more one day, and must know then what its rows have left over.
	return &shred.Survey{OnlySchemas: !g.infers && layout.Inferred == nil}
}

// Grow returns a layout that is in the catalog, and has all the columns that the
// survey can give it.
func (g *Grower) Grow(ctx context.Context, survey *shred.Survey) (tablefile.Layout, error) {
	select {
	case g.growing <- struct{}{}:
		defer func() { <-g.growing }()
	case <-ctx.Done():
		return tablefile.Layout{}, ctx.Err()
	}
	l := g.layouts
	for try := 1; ; try++ {
		err := g.commit(ctx, survey)
		if err == nil {
			return g.table.Layout, nil
		}
		if try == maxLayoutTries || errors.Is(err, topic.ErrNotFound) {
			return tablefile.Layout{}, fmt.Errorf("growing the table's layout: %w", err)
		}
		if err := l.Topics.Sync(ctx); err != nil {
			return tablefile.Layout{}, err
		}
		table, err := index.ReadTable(ctx, l.Catalog, g.table.ID)
		if err != nil {
			return tablefile.Layout{}, err
		}
		g.set(table.Layout, table.LayoutRevision)
	}
}

// commit makes one attempt to store the grown layout, if that differs from g's.
func (g *Grower) commit(ctx context.Context, survey *shred.Survey) error {
	l := g.layouts
	set := l.Topics.Current()
	t := set.ByID(g.table.ID)
	if t == nil {
		return topic.ErrNotFound
	}
	next := l.grown(t, g.table.Layout, survey)
	// A restored cluster must answer queries while it takes no writes.
	if next.Version == g.table.Layout.Version || l.Cluster.ReadOnly() {
		return nil
	}
	switch err := l.Room.admit(ctx, set, t, len(envelope.JSON(next))); {
	case errors.Is(err, limit.ErrExceeded):
		// Folding goes on, and keeps whole the values that lack columns. A change of table.columns still applies.
		if next = l.grown(t, g.table.Layout, nil); next.Version == g.table.Layout.Version {
			return nil
		}
	case err != nil:
		return err
	}
	txn := g.table.SetLayout(next)
	// Or a node that has not heard of a new table.columns would set the old one again.
	txn.If = append(txn.If, set.Guard(), set.Unchanged(t))
	result, err := l.Cluster.Commit(ctx, cluster.NoObjects, txn)
	if errors.Is(err, catalog.ErrTooLarge) {
		l.Logger.Error("a topic has too many schemas; values that use the newest are kept whole", "topic", t.Name, "error", err)
		return nil
	}
	if err == nil {
		g.set(next, result.Revision)
	}
	return err
}

func (g *Grower) set(layout tablefile.Layout, revision catalog.Revision) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.table = &index.Table{ID: g.table.ID, Layout: layout, LayoutRevision: revision}
}

package fold

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/infer"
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

// privateVersions is the room in which a private layout's version skips ahead, so that no engine
// meets two schemas of one id. No stored layout gets that far, and twice as many still fit an id.
const privateVersions = 400_000

// ErrLayoutRefused means that a layout has to grow, and the catalog takes no such write.
var ErrLayoutRefused = errors.New("the table's new columns cannot be stored")

// Schemas is the schema registry, as folding sees it.
type Schemas interface {
	// Sync learns of every schema that was registered before the call.
	Sync(ctx context.Context) error
	// Has reports whether a schema is registered, for any topic. It is asked for each event, so it must be cheap.
	Has(name shred.SchemaName) bool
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
	g := l.newGrower(t, table)
	if err := g.CatchUp(ctx); err != nil {
		return nil, err
	}
	return g, nil
}

// Private returns a Grower that stores nothing, for queries while the catalog is read-only or full.
// Its field ids may get other meanings later, so its files must never join the table, or another Grower's.
func (l Layouts) Private(t *topic.Topic, table *index.Table) *Grower {
	g := l.newGrower(t, table)
	g.private = true
	g.table.Layout.Version += privateVersions + rand.IntN(privateVersions)
	return g
}

func (l Layouts) newGrower(t *topic.Topic, table *index.Table) *Grower {
	return &Grower{
		layouts: l, growing: make(chan struct{}, 1), infers: t.Config.TableColumns() == topic.ColumnsAuto,
		table: &index.Table{ID: t.ID, Layout: table.Layout, LayoutRevision: table.LayoutRevision},
	}
}

// grown returns old as t's settings, its schemas and a survey would have it.
// Without a survey it gets no more columns.
func (l Layouts) grown(t *topic.Topic, old tablefile.Layout, survey *shred.Survey) tablefile.Layout {
	next, columns := old, t.Config.TableColumns()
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
	if !next.Whole {
		next = next.WithUnframed(valueSchemas(t), old.Version+1)
	}
	changed := next.Extra != old.Extra || next.Whole != old.Whole || !slices.Equal(next.Unframed, old.Unframed)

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
		next = infer.Infer(next, survey)
	default:
		next = infer.NoteLeftovers(next, survey)
	}
	if changed || next.Version != old.Version {
		next.Version = old.Version + 1
	}
	return next
}

func valueSchemas(t *topic.Topic) (schemas []shred.ValueSchema) {
	for _, s := range t.Config.ValueSchemas() {
		schemas = append(schemas, shred.ValueSchema{ID: s.ID, SinceMs: s.SinceMs})
	}
	return schemas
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
	private bool // see Layouts.Private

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

// BeganWith reports whether a private Grower has grown from the layout that a table has. g may be nil.
func (g *Grower) BeganWith(table *index.Table) bool {
	if g == nil {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.table.LayoutRevision == table.LayoutRevision
}

// CatchUp gives the layout the topic's settings, and the schemas that Layouts.Sync has learned of.
func (g *Grower) CatchUp(ctx context.Context) error {
	if g.layouts.Schemas == nil {
		return nil
	}
	_, err := g.Grow(ctx, new(shred.Survey))
	return err
}

// NewSurvey returns one for a Writer to fill, or nil if no event can add a column.
func (g *Grower) NewSurvey() *shred.Survey {
	layout := g.Layout()
	if g.layouts.Schemas == nil || !layout.Extra || layout.Whole {
		return nil
	}
	// A table that has inferred columns may get more one day, and must know then what its rows have left over.
	return &shred.Survey{OnlySchemas: !g.infers && layout.Inferred == nil, IsRegistered: g.layouts.Schemas.Has}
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
		if errors.Is(err, cluster.ErrReadOnly) || try == maxLayoutTries && errors.Is(err, catalog.ErrUnknown) {
			return tablefile.Layout{}, fmt.Errorf("%w: %w", ErrLayoutRefused, err)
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
	// A node that has not heard of the newest version would take the one before for the reader, and have all rows shredded for that.
	if next.Refilled() != g.table.Layout.Refilled() {
		if err := l.Sync(ctx); err != nil {
			return err
		}
		next = l.grown(t, g.table.Layout, survey)
	}
	if next.Version == g.table.Layout.Version {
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
	if g.private {
		g.set(next, g.table.LayoutRevision)
		return nil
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

package console

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// topicsShown is a page of the list. Only their tables are read.
	topicsShown = 50
	// layoutLife is how long a new schema may take to show.
	layoutLife = 3 * time.Second
)

type topicFacts struct {
	Name         string `json:"name"`
	Table        string `json:"table"`
	Partitions   int32  `json:"partitions"`
	RetentionMs  int64  `json:"retention_ms"` // -1 is for ever
	TableLagMs   int64  `json:"table_lag_ms"`
	TableColumns string `json:"table_columns"`
}

func (c *Console) factsOf(t *topic.Topic) topicFacts {
	f := topicFacts{t.Name, c.cfg.Topics.Current().TableOf(t), t.Partitions, t.Config.Retention().Milliseconds(), t.Config.TableLag().Milliseconds(), t.Config.TableColumns()}
	if t.Config.Retention() == topic.Forever {
		f.RetentionMs = -1
	}
	return f
}

type tableFacts struct {
	Rows  int64 `json:"rows"`
	Files int64 `json:"files"`
	Bytes int64 `json:"bytes"`
	// ExtraRows have values beyond their typed columns.
	ExtraRows int64 `json:"extra_rows"`
}

func tableOf(root *index.Root) tableFacts {
	s := root.Iceberg
	return tableFacts{Rows: s.Rows, Files: s.Files, Bytes: s.Bytes, ExtraRows: min(max(s.ExtraRows, 0), s.Rows)}
}

// number reads a parameter that lies from least to most, or is absent.
func number(r *http.Request, name string, absent, least, most int32) (int32, error) {
	if !r.URL.Query().Has(name) {
		return absent, nil
	}
	n, err := strconv.ParseInt(r.URL.Query().Get(name), 10, 32)
	if err != nil || int32(n) < least || int32(n) > most {
		return 0, fmt.Errorf("%w: %s must be from %d to %d", errBadRequest, name, least, most)
	}
	return int32(n), nil
}

// partitionRange reads the parameters from and to.
func partitionRange(r *http.Request, t *topic.Topic) (from, to int32, err error) {
	if from, err = number(r, "from", 0, 0, t.Partitions-1); err == nil {
		to, err = number(r, "to", t.Partitions, from+1, t.Partitions)
	}
	return from, to, err
}

func (c *Console) listTopics(r *http.Request) (any, error) {
	from, err := number(r, "from", 0, 0, 1<<30)
	if err == nil {
		err = c.cfg.Topics.Sync(r.Context())
	}
	if err != nil {
		return nil, err
	}
	var (
		caller            = gate.CallerOf(r)
		like              = strings.ToLower(r.URL.Query().Get("like"))
		total, partitions int64
		shown             []*topic.Topic
		ids               []topic.ID
	)
	for _, t := range c.cfg.Topics.Current().All() {
		if !strings.Contains(strings.ToLower(t.Name), like) || !caller.CanTopic(access.Read, t.Name) {
			continue
		}
		if total >= int64(from) && len(shown) < topicsShown {
			shown, ids = append(shown, t), append(ids, t.ID)
		}
		total, partitions = total+1, partitions+int64(t.Partitions)
	}
	roots, _, err := index.ReadRoots(r.Context(), c.cfg.Catalog, catalog.Latest, ids...)
	if err != nil {
		return nil, err
	}
	type row struct {
		topicFacts
		tableFacts
	}
	rows := make([]row, len(shown))
	for i, t := range shown {
		rows[i] = row{c.factsOf(t), tableOf(roots[i])}
	}
	return map[string]any{"topics": rows, "total": total, "partitions": partitions, "limit": topicsShown}, nil
}

// A layout is a table's columns, with the schemas that it does not have yet.
type layout struct {
	shred.Layout
	tree *column.Tree
}

func (c *Console) layout(ctx context.Context, t *topic.Topic) (*layout, error) {
	return c.layouts.get(ctx, t.ID, layoutLife, func(ctx context.Context) (*layout, error) {
		table, err := index.ReadTable(ctx, c.cfg.Catalog, t.ID)
		if err == nil {
			err = c.cfg.Schemas.Sync(ctx)
		}
		if err != nil {
			return nil, err
		}
		l := &layout{Layout: table.Layout}
		if t.Config.TableColumns() != topic.ColumnsNone {
			if l.Layout, err = c.cfg.Schemas.Evolve(t.Name, table.Layout, nil); err != nil {
				return nil, err
			}
		}
		l.tree, err = column.NewTree(l.Columns())
		return l, err
	})
}

// typed returns the columns that come from schemas or from inference.
func (l *layout) typed() []*column.Node {
	all := l.tree.Root.Children
	return all[len(all)-len(l.Typed):]
}

type shownColumn struct {
	Name     string        `json:"name"`
	Type     string        `json:"type"`
	Own      bool          `json:"own,omitempty"`
	Children []shownColumn `json:"children,omitempty"`
}

func showColumns(columns []column.Column) (shown []shownColumn) {
	for _, c := range columns {
		s := shownColumn{Name: c.Name, Type: c.Type(), Own: c.ID < column.FirstTypedID}
		if !s.Own {
			s.Children = showColumns(c.Children)
		}
		shown = append(shown, s)
	}
	return shown
}

func (c *Console) describeTopic(r *http.Request, t *topic.Topic) (any, error) {
	l, err := c.layout(r.Context(), t)
	if err != nil {
		return nil, err
	}
	roots, _, err := index.ReadRoots(r.Context(), c.cfg.Catalog, catalog.Latest, t.ID)
	if err != nil {
		return nil, err
	}
	shown := roots[0].Iceberg.Schema(l.Layout, roots[0].Iceberg.Backfill)
	reply := struct {
		topicFacts
		Columns []shownColumn  `json:"columns"`
		Schema  map[string]any `json:"schema,omitempty"`
	}{topicFacts: c.factsOf(t), Columns: showColumns(shown.Columns)}
	schemas := c.cfg.Schemas.Current()
	if v, err := schemas.Version(t.Name+"-value", schema.Latest, schema.Live); err == nil {
		s := schemas.ByID(v.ID)
		reply.Schema = map[string]any{"type": s.Type, "text": s.Text, "version": v.Number}
	}
	return reply, nil
}

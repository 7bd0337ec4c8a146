package schema

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// valueSuffix ties a subject to the table of a topic.
	valueSuffix = "-value"
	// maxLayoutBytes keeps a layout well within one transaction.
	maxLayoutBytes = catalog.MaxBytes * 3 / 4
)

// Evolve returns old grown by the schemas of a topic's values, or old itself
// if it has them all. Call Sync first.
//
// Registration refuses what a table cannot take. A schema that slips through
// all the same, say after an upgrade, is left out so that it holds up no other.
func (r *Registry) Evolve(topicName string, old shred.Layout) (shred.Layout, error) {
	var owner topic.ID
	if t := r.cfg.Topics.Current().ByName(topicName); t != nil {
		owner = t.ID
	}
	schemas := slices.DeleteFunc(r.Current().tableSchemas(topicName+valueSuffix, owner), func(s shred.Schema) bool {
		return r.refused.Contains(refusal{owner, s.ID})
	})
	return grow(old, schemas, func(s shred.Schema, err error) {
		r.refused.Add(refusal{owner, s.ID}, struct{}{})
		r.cfg.Logger.Error("a schema cannot become columns; values that use it are kept whole", "topic", topicName, "schema", s.ID, "error", err)
	})
}

// A refusal is final, because a layout only grows.
type refusal struct {
	topic  topic.ID
	schema int
}

// grow is shred.Evolve without the schemas that it refuses.
func grow(old shred.Layout, schemas []shred.Schema, refuse func(shred.Schema, error)) (shred.Layout, error) {
	if layout, err := shred.Evolve(old, schemas); err == nil {
		return layout, nil
	}
	var taken []shred.Schema
	trial := old
	for _, s := range schemas {
		var err error
		if trial, err = shred.Evolve(trial, []shred.Schema{s}); err != nil {
			refuse(s, err)
		} else {
			taken = append(taken, s)
		}
	}
	return shred.Evolve(old, taken)
}

// tableSchemas returns the schemas that a topic's values may use. Live ones
// come last, because plain JSON follows the last.
func (s *Set) tableSchemas(name string, owner topic.ID) (schemas []shred.Schema) {
	subject := s.Subject(name)
	var ids []ID
	if subject.Topic == owner {
		ids = slices.Clone(subject.Retired)
	}
	for _, v := range subject.Upto(Live) {
		ids = append(ids, v.ID)
	}
	for _, id := range ids {
		if schema := s.byID[id]; schema != nil {
			schemas = append(schemas, s.forTable(id, schema))
		}
	}
	return schemas
}

func (s *Set) forTable(id ID, schema *Schema) shred.Schema {
	return shred.Schema{ID: int(id), Type: schema.Type, Text: schema.Text, References: s.needs(schema)}
}

// owner returns the topic whose values a subject describes, or the zero ID.
func (r *Registry) owner(ctx context.Context, subject string) (topic.ID, error) {
	name, ok := strings.CutSuffix(subject, valueSuffix)
	if !ok {
		return topic.ID{}, nil
	}
	if err := r.cfg.Topics.Sync(ctx); err != nil {
		return topic.ID{}, err
	}
	if t := r.cfg.Topics.Current().ByName(name); t != nil {
		return t.ID, nil
	}
	return topic.ID{}, nil
}

// checkTable tries c on the subject's table, or on an empty one if the topic
// is yet to come. The layout needs no guard in the commit: it can only grow by
// schemas of s, and those are all tried here.
func (r *Registry) checkTable(ctx context.Context, s *Set, subject string, id ID, c candidate) error {
	if !strings.HasSuffix(subject, valueSuffix) {
		return nil
	}
	owner, err := r.owner(ctx, subject)
	if err != nil {
		return err
	}
	table, err := index.ReadTable(ctx, r.cfg.Catalog, owner)
	if err != nil {
		return err
	}
	layout, err := grow(table.Layout, s.tableSchemas(subject, owner), func(shred.Schema, error) {})
	if err != nil {
		return err
	}
	if layout, err = shred.Evolve(layout, []shred.Schema{s.forTable(id, c.Schema)}); err != nil {
		return err
	}
	if stored, err := json.Marshal(layout); err != nil || len(stored) > maxLayoutBytes {
		return fmt.Errorf("%w: with all earlier versions, describing the table takes more than %d bytes", shred.ErrNotTable, maxLayoutBytes)
	}
	return nil
}

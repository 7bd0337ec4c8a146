package iceberg

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// ErrRefused means that engines would refuse a table with some schema.
var ErrRefused = errors.New("the schema breaks Iceberg's rules")

// Check returns ErrRefused unless each of s's columns has a sound type, and an id and a full name of its own.
func (s Schema) Check() error {
	if _, err := column.NewTree(s.Columns); err != nil {
		return fmt.Errorf("%w: %v", ErrRefused, err)
	}
	if _, duplicates := column.Distinct(s.Columns); len(duplicates) > 0 {
		return fmt.Errorf("%w: two columns are named %q", ErrRefused, duplicates[0])
	}
	return nil
}

// hasDuplicateInLowerCase reports whether Java's library cannot index the names under c without regard to case.
// It also calls m.value.Key by the short name m.Key, which is then the same as m.key.
func hasDuplicateInLowerCase(c column.Column) bool {
	if c.Kind == column.List || c.Kind == column.Map {
		for _, member := range c.Children[len(c.Children)-1].Children {
			isDuplicate := func(own column.Column) bool {
				return member.Name != own.Name && column.FoldCase(member.Name) == own.Name
			}
			if slices.ContainsFunc(c.Children, isDuplicate) {
				return true
			}
		}
	}
	return slices.ContainsFunc(c.Children, hasDuplicateInLowerCase)
}

// RepairSchemas tells apart the columns to which an earlier release gave one name. Engines parse all of a table's
// schemas, so that of an old snapshot would keep them from the newest too. It does not change the slices that m had.
func (m *Metadata) RepairSchemas() error {
	m.Schemas = slices.Clone(m.Schemas)
	for i, text := range m.Schemas {
		s, err := decodeSchema(text)
		if err != nil {
			return err
		}
		if distinct, duplicates := column.Distinct(s.Columns); len(duplicates) > 0 {
			m.Schemas[i] = Schema{ID: s.ID, Columns: distinct}.JSON()
		}
	}
	return nil
}

func decodeSchema(text json.RawMessage) (Schema, error) {
	var root schemaJSON
	if err := json.Unmarshal(text, &root); err != nil {
		return Schema{}, fmt.Errorf("iceberg: schema: %w", err)
	}
	if root.SchemaID == nil {
		return Schema{}, errors.New("iceberg: a schema has no id")
	}
	table, err := columnOf(fieldJSON{Type: root})
	return Schema{ID: *root.SchemaID, Columns: table.Children}, err
}

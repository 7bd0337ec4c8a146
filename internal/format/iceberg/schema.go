package iceberg

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A Schema is one version of a table's columns.
type Schema struct {
	ID      int
	Columns []column.Column

	// Backfill changes while the ID stays. Engines see it in the table's properties.
	Backfill Backfill
	// ErrorRows is how many rows have a value that does not wholly fit its columns.
	ErrorRows int64
	// Withheld tells, for each field whose name no column has, why that is.
	Withheld map[string]string
	// Outgrown is shred.Progress's. Engines do not see it.
	Outgrown int
	// Filled is the version of the layout's newest shred.Gain that is done. Refilled is that of
	// the newest shred.Refill that those have waited for. Engines see neither.
	Filled, Refilled int
	// Provisional says that the layout was derived from files, and is yet to be tied to the topic's schemas.
	Provisional bool
	// NestedFileNames is shred.Layout's.
	NestedFileNames map[int]string
}

// Named returns the columns' names by field id, but for those that are marked as incomplete.
func (s Schema) Named() map[int]string {
	names := map[int]string{}
	var visit func(columns []column.Column, prefix string)
	visit = func(columns []column.Column, prefix string) {
		for _, c := range columns {
			mark := strings.LastIndex(c.Name, column.IncompleteSuffix)
			if mark < 0 || s.Withheld[prefix+c.Name[:mark]] == "" {
				names[c.ID] = c.Name
				visit(c.Children, prefix+c.Name+".")
			}
		}
	}
	visit(s.Columns, "")
	return names
}

// schemaJSON is a schema or a nested type in Iceberg's JSON.
type schemaJSON struct {
	Type     string      `json:"type"`
	SchemaID *int        `json:"schema-id,omitempty"`
	Fields   []fieldJSON `json:"fields,omitempty"`

	ElementID       int   `json:"element-id,omitempty"`
	Element         any   `json:"element,omitempty"`
	ElementRequired *bool `json:"element-required,omitempty"`

	KeyID         int   `json:"key-id,omitempty"`
	Key           any   `json:"key,omitempty"`
	ValueID       int   `json:"value-id,omitempty"`
	Value         any   `json:"value,omitempty"`
	ValueRequired *bool `json:"value-required,omitempty"`
}

type fieldJSON struct {
	ID       int    `json:"id"`
	Name     string `json:"name"`
	Required bool   `json:"required"`
	Type     any    `json:"type"`
}

// JSON returns the schema as metadata and manifests hold it.
func (s Schema) JSON() json.RawMessage {
	root := structType(s.Columns)
	root.SchemaID = &s.ID
	return mustMarshal(root)
}

func structType(columns []column.Column) schemaJSON {
	t := schemaJSON{Type: string(column.Struct)}
	for _, c := range columns {
		t.Fields = append(t.Fields, fieldJSON{c.ID, c.Name, c.Required, typeOf(c)})
	}
	return t
}

func typeOf(c column.Column) any {
	switch c.Kind {
	case column.Struct:
		return structType(c.Children)
	case column.List:
		e := c.Children[0]
		return schemaJSON{Type: c.Type(), ElementID: e.ID, Element: typeOf(e), ElementRequired: &e.Required}
	case column.Map:
		k, v := c.Children[0], c.Children[1]
		return schemaJSON{Type: c.Type(), KeyID: k.ID, Key: typeOf(k), ValueID: v.ID, Value: typeOf(v), ValueRequired: &v.Required}
	}
	return c.Type()
}

// scalars adds to kinds the columns that have one value a row. Engines prune by
// no others, and Parquet counts an empty list as a null where Iceberg does not.
func scalars(kinds map[int]column.Kind, columns []column.Column) map[int]column.Kind {
	for _, c := range columns {
		if c.Kind == column.Struct {
			scalars(kinds, c.Children)
		} else if !c.Nested() {
			kinds[c.ID] = c.Kind
		}
	}
	return kinds
}

func mustMarshal(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic("iceberg: " + err.Error())
	}
	return data
}

// CurrentSchema returns the schema that the table is to be read with.
func (m *Metadata) CurrentSchema() (Schema, error) {
	for _, text := range m.Schemas {
		var root schemaJSON
		if err := json.Unmarshal(text, &root); err != nil {
			return Schema{}, fmt.Errorf("iceberg: schema: %w", err)
		}
		if root.SchemaID != nil && *root.SchemaID == m.SchemaID {
			table, err := columnOf(fieldJSON{Type: root})
			return Schema{ID: m.SchemaID, Columns: table.Children}, err
		}
	}
	return Schema{}, fmt.Errorf("iceberg: the metadata lacks its current schema, %d", m.SchemaID)
}

// SchemaOfManifest returns the one that EncodeManifest was given.
func SchemaOfManifest(data []byte) (Schema, error) {
	f, err := checkFrame(data)
	if err != nil {
		return Schema{}, corrupt("manifest", err)
	}
	root := schemaJSON{SchemaID: new(int)}
	if err := json.Unmarshal([]byte(f.header["schema"]), &root); err != nil || root.SchemaID == nil {
		return Schema{}, corrupt("the schema of a manifest", err)
	}
	table, err := columnOf(fieldJSON{Type: root})
	if err != nil {
		return Schema{}, corrupt("the schema of a manifest", err)
	}
	return Schema{ID: *root.SchemaID, Columns: table.Children}, nil
}

// columnOf undoes typeOf.
func columnOf(f fieldJSON) (column.Column, error) {
	c := column.Column{ID: f.ID, Name: f.Name, Required: f.Required}
	if name, primitive := f.Type.(string); primitive {
		c.Kind = column.Kind(name)
		if _, err := fmt.Sscanf(name, "decimal(%d,%d)", &c.Precision, &c.Scale); err == nil {
			c.Kind = column.Decimal
		}
		return c, nil
	}
	var t schemaJSON
	if err := json.Unmarshal(mustMarshal(f.Type), &t); err != nil {
		return c, fmt.Errorf("iceberg: the type of field %d: %w", f.ID, err)
	}
	isSet := func(b *bool) bool { return b != nil && *b }
	switch c.Kind = column.Kind(t.Type); c.Kind {
	case column.Struct:
	case column.List:
		t.Fields = []fieldJSON{{t.ElementID, "element", isSet(t.ElementRequired), t.Element}}
	case column.Map:
		t.Fields = []fieldJSON{{t.KeyID, "key", true, t.Key}, {t.ValueID, "value", isSet(t.ValueRequired), t.Value}}
	default:
		return c, fmt.Errorf("iceberg: field %d has the unknown type %q", f.ID, t.Type)
	}
	for _, field := range t.Fields {
		child, err := columnOf(field)
		if err != nil {
			return c, err
		}
		c.Children = append(c.Children, child)
	}
	return c, nil
}

package iceberg

// PyIceberg goes by field ids, except in a list or map that lies directly in another. There it
// has Arrow convert the values, which pairs the members of structs by the names that they have in the file.

import (
	"net/http"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
)

func isPyIceberg(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "PyIceberg/") }

// useFileNames gives such members the names of the files, and leaves out those for which that would mislead.
// Every snapshot of m must be whole under the current schema, which becomes the only one.
func useFileNames(m *iceberg.Metadata) error {
	names := m.Properties.NestedFileNames()
	if len(names) == 0 {
		return nil
	}
	schema, err := m.CurrentSchema()
	if err != nil {
		return err
	}
	schema.Columns = renamed(schema.Columns, names)
	m.Schemas = append(m.Schemas[:0], schema.JSON())
	for i := range m.Snapshots {
		m.Snapshots[i].SchemaID = schema.ID
	}
	return nil
}

// renamed also leaves out what cannot do without the columns that have the empty name.
func renamed(columns []column.Column, names map[int]string) (kept []column.Column) {
	for _, c := range columns {
		if name, differs := names[c.ID]; differs {
			c.Name = name
		}
		had := len(c.Children)
		c.Children = renamed(c.Children, names)
		isWhole := len(c.Children) == had || c.Kind == column.Struct && len(c.Children) > 0
		if c.Name != "" && isWhole {
			kept = append(kept, c)
		}
	}
	return kept
}

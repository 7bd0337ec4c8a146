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

// useFileNames gives such members the names of the files, and leaves out the spare ones for which that would mislead.
// If one that is not spare has no such name, a scan of its top-level column fails instead.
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
	for i, c := range schema.Columns {
		if markUnreadable(&schema.Columns[i], names, m.LastColumnID+1) {
			m.LastColumnID++
		} else {
			schema.Columns[i].Children = renamed(c.Children, names)
		}
	}
	m.Schemas = append(m.Schemas[:0], schema.JSON())
	for i := range m.Snapshots {
		m.Snapshots[i].SchemaID = schema.ID
	}
	return nil
}

// markUnreadable looks under c for a member that has to keep its shown name, and reports whether there is one. Its struct
// then gets a required member that no file has. PyIceberg fails on that. Polars, which goes by ids, takes it for null.
func markUnreadable(c *column.Column, names map[int]string, unusedID int) bool {
	for i, child := range c.Children {
		if names[child.ID] == child.Name {
			c.Children = append(c.Children, column.Column{ID: unusedID, Name: "_pyiceberg_cannot_read_this_record", Kind: column.Boolean, Required: true})
			return true
		}
		if markUnreadable(&c.Children[i], names, unusedID) {
			return true
		}
	}
	return false
}

// renamed leaves out the columns that get the empty name.
func renamed(columns []column.Column, names map[int]string) (kept []column.Column) {
	for _, c := range columns {
		if name, differs := names[c.ID]; differs {
			c.Name = name
		}
		c.Children = renamed(c.Children, names)
		if c.Name != "" {
			kept = append(kept, c)
		}
	}
	return kept
}

package query

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
)

// sqlTypes are DuckDB's own names for the primitive types, as plans give them.
var sqlTypes = map[column.Kind]string{
	column.Boolean: "BOOLEAN", column.Int: "INTEGER", column.Long: "BIGINT",
	column.Float: "FLOAT", column.Double: "DOUBLE", column.Decimal: "DECIMAL",
	column.Date: "DATE", column.Timestamp: "TIMESTAMP", column.TimestampTZ: "TIMESTAMP WITH TIME ZONE",
	column.String: "VARCHAR", column.Binary: "BLOB",
}

func sqlType(c column.Column) string {
	switch c.Kind {
	case column.Struct:
		return "STRUCT(" + join(c.Children, definition) + ")"
	case column.List:
		return sqlType(c.Children[0]) + "[]"
	case column.Map:
		return "MAP(" + join(c.Children, sqlType) + ")"
	case column.Decimal:
		return c.Type()
	}
	return cmp.Or(sqlTypes[c.Kind], identifier(string(c.Kind))) // DuckDB will name a type that is unknown
}

func definition(c column.Column) string { return identifier(c.Name) + " " + sqlType(c) }

func (t *table) identifier() string { return "memory." + t.namespace + "." + identifier(t.name) }

// standIn returns the statement that creates t with no rows.
func (t *table) standIn() string {
	return "CREATE TABLE " + t.identifier() + " (" + join(t.columns, definition) + ")"
}

// view returns the statement that creates t from local copies of its files.
//
// Columns are found by field id, so an older file gives nulls for those that it
// lacks, and is widened. Within a struct DuckDB goes by name, which is the same,
// because Tarn never renames or drops a field. A column that the plan does not
// read was not fetched, and is null.
func (t *table) view(paths []string) string {
	columns := join(t.columns, func(c column.Column) string {
		if len(paths) > 0 && t.reads(c.ID) {
			return identifier(c.Name)
		}
		return "NULL::" + sqlType(c) + " AS " + identifier(c.Name)
	})
	source := "WHERE false"
	if len(paths) > 0 {
		schema := join(t.columns, func(c column.Column) string {
			return fmt.Sprintf("%d: {name: %s, type: %s, default_value: NULL}", c.ID, literal(c.Name), literal(sqlType(c)))
		})
		source = "FROM read_parquet(" + list(paths) + ", hive_partitioning = false, schema = MAP {" + schema + "})"
	}
	return "CREATE VIEW " + t.identifier() + " AS SELECT " + columns + " " + source
}

func identifier(s string) string { return `"` + strings.ReplaceAll(s, `"`, `""`) + `"` }
func literal(s string) string    { return "'" + strings.ReplaceAll(s, "'", "''") + "'" }
func list(items []string) string { return "[" + join(items, literal) + "]" }

func join[T any](items []T, text func(T) string) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = text(item)
	}
	return strings.Join(texts, ", ")
}

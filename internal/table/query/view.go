package query

import (
	"cmp"
	"fmt"
	"maps"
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
		return "STRUCT(" + join(c.Children, columnDefinition) + ")"
	case column.List:
		return sqlType(c.Children[0]) + "[]"
	case column.Map:
		return "MAP(" + join(c.Children, sqlType) + ")"
	case column.Decimal:
		return c.Type()
	}
	return cmp.Or(sqlTypes[c.Kind], identifier(string(c.Kind))) // DuckDB will name a type that is unknown
}

func columnDefinition(c column.Column) string { return identifier(c.Name) + " " + sqlType(c) }

func (t *table) identifier() string { return "memory." + t.namespace + "." + identifier(t.name) }

// standIn returns the statement that creates t with no rows.
func (t *table) standIn() string {
	return "CREATE TABLE " + t.identifier() + " (" + join(t.columns, columnDefinition) + ")"
}

// view returns the statement that creates t from extracts of its files.
//
// Files that have the same schema are read together, and converted. DuckDB can
// take mixed files and a wanted schema, but then it crashes on a field that an
// older file's struct lacks.
func (t *table) view(extracts []extract) string {
	var firsts []extract // of each schema
	paths := map[uint64][]string{}
	for _, e := range extracts {
		if e.rows == 0 {
			continue
		}
		if paths[e.schema] == nil {
			firsts = append(firsts, e)
		}
		paths[e.schema] = append(paths[e.schema], e.path)
	}
	var parts []string
	for _, e := range firsts {
		options := "hive_partitioning = false"
		if t.reads(originalID) {
			options += ", filename = " + literal(pathColumn)
		}
		parts = append(parts, t.convert(e.names)+" FROM read_parquet("+list(paths[e.schema])+", "+options+")")
	}
	return "CREATE VIEW " + t.identifier() + " AS " + cmp.Or(strings.Join(parts, " UNION ALL "), t.convert(nil)+" WHERE false")
}

// convert selects t's columns from an extract that has the given names for its
// field ids. A column or a field is null if the extract lacks it: the file is older, or
// the plan does not read it.
func (t *table) convert(names map[int]string) string {
	return "SELECT " + join(t.columns, func(c column.Column) string {
		source := "NULL"
		if name, found := names[c.ID]; found {
			source = renamed(identifier(name), c, names)
		}
		if c.ID == originalID && names != nil && t.reads(c.ID) {
			source = originalCall
		}
		return source + "::" + sqlType(c) + " AS " + identifier(c.Name)
	})
}

// renamed returns an expression for c, which the extract has as source, in which each member of a struct
// has its name in the table. A cast goes by name, and a field's name can move to another column.
func renamed(source string, c column.Column, names map[int]string) string {
	if hasSameNames(c, names) {
		return source
	}
	item := fmt.Sprint("item", c.ID)
	switch c.Kind {
	case column.List:
		return fmt.Sprintf("list_transform(%s, lambda %s: %s)", source, item, renamed(item, c.Children[0], names))
	case column.Map:
		entry := fmt.Sprintf("struct_pack(key := %s.key, value := %s)", item, renamed(item+".value", c.Children[1], names))
		return fmt.Sprintf("map_from_entries(list_transform(map_entries(%s), lambda %s: %s))", source, item, entry)
	}
	members := join(c.Children, func(member column.Column) string {
		value := "NULL"
		if name, found := names[member.ID]; found {
			value = renamed("struct_extract("+source+", "+literal(name)+")", member, names)
		}
		return identifier(member.Name) + " := " + value + "::" + sqlType(member)
	})
	return "(CASE WHEN " + source + " IS NOT NULL THEN struct_pack(" + members + ") END)"
}

// hasSameNames reports whether a cast by name finds each of the extract's columns under c.
func hasSameNames(c column.Column, names map[int]string) bool {
	for _, child := range c.Children {
		name, found := names[child.ID]
		// The extract may have the name of a column that it lacks on another, which the table no longer shows.
		isMisleading := !found && c.Kind == column.Struct && hasName(names, child.Name)
		if isMisleading || found && (name != child.Name || !hasSameNames(child, names)) {
			return false
		}
	}
	return true
}

func hasName(names map[int]string, name string) bool {
	for other := range maps.Values(names) {
		if other == name {
			return true
		}
	}
	return false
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

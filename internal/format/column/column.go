// Package column describes a table's columns, and holds their values in
// memory in the form that Parquet stores them.
package column

import (
	"fmt"
	"slices"
)

// A Kind is an Iceberg v2 type, under the name that Iceberg gives it.
type Kind string

// The kinds that Tarn writes. Timestamps count microseconds.
const (
	Boolean     Kind = "boolean"
	Int         Kind = "int"
	Long        Kind = "long"
	Float       Kind = "float"
	Double      Kind = "double"
	Decimal     Kind = "decimal"
	Date        Kind = "date"
	Timestamp   Kind = "timestamp"
	TimestampTZ Kind = "timestamptz"
	String      Kind = "string"
	Binary      Kind = "binary"
	Struct      Kind = "struct"
	List        Kind = "list"
	Map         Kind = "map"
)

// MaxPrecision is the most digits that a Decimal can have.
const MaxPrecision = 38

// A Column is one node of a table's schema.
type Column struct {
	ID        int    `json:"id"` // Iceberg's field id: never changed, never reused
	Name      string `json:"name"`
	Kind      Kind   `json:"kind"`
	Required  bool   `json:"required,omitempty"`
	Precision int    `json:"precision,omitempty"`
	Scale     int    `json:"scale,omitempty"`

	// Children holds a Struct's fields, a List's "element", or a Map's "key"
	// and "value".
	Children []Column `json:"children,omitempty"`
}

// Nested reports whether c is a Struct, a List or a Map.
func (c *Column) Nested() bool { return c.Kind == Struct || c.Kind == List || c.Kind == Map }

// Type returns c's type as Iceberg's JSON spells it, such as "decimal(9, 2)".
func (c *Column) Type() string {
	if c.Kind == Decimal {
		return fmt.Sprintf("decimal(%d, %d)", c.Precision, c.Scale)
	}
	return string(c.Kind)
}

// Holds reports whether c has the type of other, or the one that Iceberg lets
// that type widen to. Children are not compared.
func (c *Column) Holds(other *Column) bool {
	if c.Kind == Decimal && other.Kind == Decimal {
		// Iceberg allows any higher precision, but merges copy a decimal as it is stored.
		return c.Scale == other.Scale && c.Precision >= other.Precision && DecimalBytes(c.Precision) == DecimalBytes(other.Precision)
	}
	return c.Type() == other.Type() || c.Kind == Long && other.Kind == Int || c.Kind == Double && other.Kind == Float
}

// IsWidenedFloatIn reports whether n is a float that a later tree has as a double. One in a list
// or a map does not count, since no engine filters those as it reads a file.
func (n *Node) IsWidenedFloatIn(later *Tree) bool {
	if n.Kind != Float || n.Rep > 0 {
		return false
	}
	now := later.Node(n.ID)
	return now != nil && now.Kind == Double
}

// LastID returns the highest field id in columns.
func LastID(columns []Column) int {
	last := 0
	for _, c := range columns {
		last = max(last, c.ID, LastID(c.Children))
	}
	return last
}

// Clone returns a deep copy of columns.
func Clone(columns []Column) []Column {
	columns = slices.Clone(columns)
	for i := range columns {
		columns[i].Children = Clone(columns[i].Children)
	}
	return columns
}

// Stats summarises one primitive column of one file, as a manifest needs it.
type Stats struct {
	ID     int   `json:"id"`
	Bytes  int64 `json:"bytes"`  // compressed
	Values int64 `json:"values"` // nulls and NaNs included
	Nulls  int64 `json:"nulls,omitempty"`
	NaNs   int64 `json:"nans,omitempty"`

	// Lower and Upper enclose every value, in Iceberg's single-value
	// serialisation. Either is nil if it is not known.
	Lower []byte `json:"lower,omitempty"`
	Upper []byte `json:"upper,omitempty"`
}

// Filled returns how many values that are not null a file has in a column.
func Filled(stats []Stats, id int) int64 {
	for _, s := range stats {
		if s.ID == id {
			return s.Values - s.Nulls
		}
	}
	return 0
}

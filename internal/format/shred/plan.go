package shred

import (
	"github.com/twmb/avro"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Each visits all the fields under f.
func (f *Field) Each(visit func(*Field)) {
	for _, child := range f.Fields {
		visit(child)
		child.Each(visit)
	}
}

// Value returns the branch of an optional that is not null, or else f.
func (f *Field) Value() *Field {
	for _, branch := range f.Fields {
		if f.Wire == WireOptional && branch.Wire != WireNull {
			return branch
		}
	}
	return f
}

// isAlwaysNull reports whether f is a null, or a union of only that.
func (f *Field) isAlwaysNull() bool {
	w := f.Value().Wire
	return w == WireNull || w == WireOptional
}

// ColumnType returns the type of column that f asks for.
func (f *Field) ColumnType() *column.Column {
	return &column.Column{Kind: f.Kind, Precision: f.Precision, Scale: f.Scale}
}

// An Echo makes a JSON member fill a column that no plan for JSON has: see echo.go.
type Echo struct {
	Parent int    `json:"parent,omitempty"` // as StructID gives it
	Field  *Field `json:"field"`
}

// InferredPlan stands for Layout.Inferred among the indexes of plans.
const InferredPlan = -1

// JSONFieldFor returns a field that fills a column from JSON, by the names that it has in the files.
func JSONFieldFor(n *column.Node) *Field {
	f := &Field{Name: n.Name, Column: n.ID, Kind: n.Kind, Nullable: true}
	for _, child := range n.Children {
		f.Fields = append(f.Fields, JSONFieldFor(child))
	}
	return f
}

// A Nuance is what an Avro or JSON schema says of a field, and its plan has no need for.
type Nuance struct {
	Unit     string // the logical type of a time that is kept as a number
	FullName string // of a named type that is a branch of a union
	Namesake bool   // another branch has the same short name
}

// Agree reports whether a and b are the same, or one is not set.
func Agree[T comparable](a, b T) bool {
	var unset T
	return a == b || a == unset || b == unset
}

// Clone copies f and the fields under it.
func (f *Field) Clone() *Field {
	c := *f
	c.Fields = nil
	for _, child := range f.Fields {
		c.Fields = append(c.Fields, child.Clone())
	}
	return &c
}

// JSONTypeOf returns how JSON spells the values of a column.
func JSONTypeOf(kind column.Kind) JSONType {
	switch kind {
	case column.Long, column.Double:
		return TypeNumber
	case column.Boolean:
		return TypeBoolean
	case column.Struct, column.Map:
		return TypeObject
	case column.List:
		return TypeArray
	}
	return TypeString
}

// A Declaration is what an Avro schema says of a field or a named type for the sake of other versions.
type Declaration struct {
	Names          []string // its own, and its aliases
	Defaulted      bool
	DefaultsToNull bool // then it is not defaulted, since that gives no cell
	// Field is nil for a type. For an outline it parses the schema, and gives nil if it may not.
	Field func() *avro.SchemaField

	Encoded bool
	Value   []byte // of the default, once it is encoded; nil if it gives no cell
}

// FieldOf returns the outermost field under parent that fills a column, or nil.
func FieldOf(parent *Field, id int) *Field {
	for _, f := range parent.Fields {
		if f.Column == id {
			return f
		}
		if found := FieldOf(f, id); found != nil {
			return found
		}
	}
	return nil
}

// IsField takes a nil Declaration.
func (d *Declaration) IsField() bool { return d != nil && d.Field != nil }

// HasDefault takes a nil Declaration.
func (d *Declaration) HasDefault() bool { return d != nil && d.Defaulted }

// IsTime is for dates and timestamps.
func IsTime(k column.Kind) bool {
	return k == column.Date || k == column.Timestamp || k == column.TimestampTZ
}

package query

import (
	"encoding/json"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A dataType is an Iceberg schema or type, as its JSON has it.
type dataType struct {
	Type                string
	SchemaID            int `json:"schema-id"`
	Fields              fields
	Element, Key, Value *dataType
}

type fields []field

type field struct {
	ID   int
	Name string
	Type dataType
}

// UnmarshalJSON takes the bare name of a primitive too.
func (t *dataType) UnmarshalJSON(data []byte) error {
	if json.Unmarshal(data, &t.Type) == nil {
		return nil
	}
	type nested dataType
	return json.Unmarshal(data, (*nested)(t))
}

// declare spells the type for DuckDB, which knows Iceberg's names for primitives.
func (t *dataType) declare() string {
	switch column.Kind(t.Type) {
	case column.Struct:
		return "STRUCT(" + t.Fields.declare() + ")"
	case column.List:
		return t.Element.declare() + "[]"
	case column.Map:
		return "MAP(" + t.Key.declare() + ", " + t.Value.declare() + ")"
	case column.Long:
		return "BIGINT"
	}
	return t.Type
}

func (list fields) declare() string {
	parts := make([]string, len(list))
	for i, f := range list {
		parts[i] = quoteName(f.Name) + " " + f.Type.declare()
	}
	return strings.Join(parts, ", ")
}

// find follows a path through structs. It returns nil if it leads nowhere.
func (list fields) find(path []string) *field {
	for i, f := range list {
		if f.Name == path[0] && len(path) == 1 {
			return &list[i]
		} else if f.Name == path[0] {
			return f.Type.Fields.find(path[1:])
		}
	}
	return nil
}

package scanplan

// Iceberg writes a predicate in two forms, and both mean the same:
//
//	{"type": "lt", "term": "at", "value": 5}
//	{"type": "lt", "left": {"type": "reference", "id": 7}, "right": {"type": "literal", "value": 5}}
//
// This file reads either, so that the rest of the package knows of one.

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A comparison is a predicate on one column, or on a function of it.
type comparison struct {
	operator  string
	column    *column.Column
	transform string // empty for the column itself
	constants []any
}

// mirrored gives the operator that means the same with its sides swapped.
var mirrored = map[string]string{"lt": "gt", "lt-eq": "gt-eq", "gt": "lt", "gt-eq": "lt-eq", "eq": "eq", "not-eq": "not-eq"}

// comparison reports false for any other predicate.
func (b binder) comparison(node map[string]any) (c comparison, ok bool) {
	c.operator, _ = node["type"].(string)
	subject, constant := member(node, "child", "left"), member(node, "value", "right")
	if term, deprecated := node["term"]; deprecated {
		subject = asReference(term)
	}
	c.column, c.transform = b.operand(subject)
	if c.column == nil && node["left"] != nil {
		// The constant may come first.
		c.column, c.transform = b.operand(node["right"])
		c.operator = mirrored[c.operator]
		constant = node["left"]
	}
	switch {
	case c.column == nil:
	case c.operator == "is-null", c.operator == "not-null":
		return c, true
	case c.operator == "in", c.operator == "not-in":
		c.constants, ok = literals(node["values"])
	case mirrored[c.operator] != "":
		c.constants, ok = literals([]any{constant})
	}
	return c, ok
}

// member returns the first of some members that a node has.
func member(node map[string]any, names ...string) any {
	for _, name := range names {
		if value, has := node[name]; has {
			return value
		}
	}
	return nil
}

// operand returns the column that an expression is, or is a function of, or nil.
func (b binder) operand(expression any) (_ *column.Column, transform string) {
	node, _ := expression.(map[string]any)
	var argument any
	switch node["type"] {
	case "reference":
		return b.reference(node), ""
	case "transform":
		transform, _ = node["transform"].(string)
		argument = asReference(node["term"])
	case "apply":
		transform = icebergFunction(node["function"])
		arguments, _ := node["arguments"].([]any)
		if len(arguments) == 1 {
			argument = arguments[0]
		}
	}
	inner, _ := argument.(map[string]any)
	switch {
	case transform == "" || inner["type"] != "reference":
		return nil, ""
	case transform == "identity":
		return b.reference(inner), ""
	}
	return b.reference(inner), transform
}

// asReference spells out a term that is a bare name. Anywhere else a bare string is a constant.
func asReference(term any) any {
	if name, bare := term.(string); bare {
		return map[string]any{"type": "reference", "name": name}
	}
	return term
}

// reference returns nil unless the node means exactly one column.
func (b binder) reference(node map[string]any) *column.Column {
	name, _ := member(node, "name", "term").(string)
	number, _ := node["id"].(json.Number)
	id, err := number.Int64()
	found := b.find(b.columns, "", func(path string, c *column.Column) bool {
		if err == nil {
			return int64(c.ID) == id
		}
		return path == name || b.ignoreCase && strings.EqualFold(path, name)
	})
	if len(found) != 1 {
		return nil
	}
	return found[0]
}

// icebergFunction returns the name of one of Iceberg's own functions, or "" for any other.
func icebergFunction(function any) string {
	if node, isObject := function.(map[string]any); isObject {
		if catalog := node["catalog"]; catalog != nil && catalog != "iceberg_functions" {
			return ""
		}
		function = node["identifier"]
	}
	if parts, _ := function.([]any); len(parts) == 1 {
		function = parts[0]
	}
	name, _ := function.(string)
	return name
}

// literals returns the bare values of a list of constants. It reports false if one is no constant.
func literals(list any) (values []any, ok bool) {
	if node, typed := list.(map[string]any); typed {
		list = node["values"]
	}
	items, ok := list.([]any)
	for _, item := range items {
		if node, isObject := item.(map[string]any); isObject {
			ok = ok && node["type"] == "literal"
			item = node["value"]
		}
		values = append(values, item)
	}
	return values, ok
}

// names reports whether any part of an expression refers to the column with an id.
func (b binder) names(expression any, id int) bool {
	switch e := expression.(type) {
	case []any:
		return slices.ContainsFunc(e, func(item any) bool { return b.names(item, id) })
	case map[string]any:
		if e["type"] == "reference" {
			c := b.reference(e)
			return c != nil && c.ID == id
		}
		for name, part := range e {
			if name == "term" {
				part = asReference(part)
			}
			if b.names(part, id) {
				return true
			}
		}
	}
	return false
}

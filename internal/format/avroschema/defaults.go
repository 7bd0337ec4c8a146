package avroschema

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// maxDefaultDepth ends the search through a record whose default leaves out a field of its own type.
const maxDefaultDepth = 256

// takes reports whether some decoded JSON is a valid default for t.
func (t *Type) takes(value any, depth int) bool {
	t = t.resolved()
	if depth > maxDefaultDepth {
		return false
	}
	if t.kind == "union" {
		return slices.ContainsFunc(t.branches, func(branch *Type) bool { return branch.takes(value, depth+1) })
	}
	switch v := value.(type) {
	case nil:
		return t.kind == "null"
	case bool:
		return t.kind == "boolean"
	case json.Number:
		return t.takesNumber(v)
	case string:
		return t.takesText(v)
	case []any:
		return t.kind == "array" && !slices.ContainsFunc(v, func(item any) bool { return !t.items.takes(item, depth+1) })
	case object:
		return t.takesObject(v, depth)
	}
	return false
}

func (t *Type) takesNumber(n json.Number) bool {
	var err error
	switch t.kind {
	case "int":
		_, err = strconv.ParseInt(n.String(), 10, 32)
	case "long":
		_, err = n.Int64()
	case "float", "double":
	default:
		return false
	}
	return err == nil
}

func (t *Type) takesText(text string) bool {
	isBytes := !strings.ContainsFunc(text, func(r rune) bool { return r > 0xff })
	switch t.kind {
	case "string":
		return true
	case "enum":
		return slices.Contains(t.symbols, text)
	case "bytes":
		return isBytes
	case "fixed":
		return isBytes && utf8.RuneCountInString(text) == t.size
	}
	return false
}

func (t *Type) takesObject(members object, depth int) bool {
	if t.kind == "map" {
		for _, member := range members {
			if !t.items.takes(member, depth+1) {
				return false
			}
		}
		return true
	}
	for _, f := range t.fields {
		member, given := members[f.name]
		if !given {
			member, given = f.source["default"]
		}
		if !given || !f.typ.takes(member, depth+1) {
			return false
		}
	}
	return t.kind == "record"
}

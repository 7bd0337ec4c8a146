package idl

// The Avro library gives a field whose union begins with null the default null, though it has none.
// The specification does not, and other libraries fail on a value that lacks the field. So as a reader
// a schema is compared in a copy in which null comes last. The order of branches changes no other verdict.

import (
	"encoding/json"
	"slices"

	"github.com/twmb/avro"
)

// An avroSchema is an Avro schema in its two roles.
type avroSchema struct {
	asWriter *avro.Schema
	asReader func() *avro.Schema // may parse, once
}

// withoutImpliedDefaults returns parsed with only the defaults that are written in it. texts are
// those of its references, and then its own.
func withoutImpliedDefaults(parsed *avro.Schema, texts []string) *avro.Schema {
	copies := make([]string, len(texts))
	for i, text := range texts {
		copies[i] = withNullLast(text)
	}
	if slices.Equal(copies, texts) {
		return parsed
	}

	var cache avro.SchemaCache
	var strict *avro.Schema
	for _, text := range copies {
		var err error
		if strict, err = cache.Parse(text); err != nil {
			// A record's default leaves such a field out. That has been accepted, so it must be able to evolve.
			return parsed
		}
	}
	return strict
}

// withNullLast returns the text itself if it has no field to change.
func withNullLast(text string) string {
	tree, _, err := decodeJSON(text)
	if err != nil || !moveNullLast(tree) {
		return text
	}
	changed, err := json.Marshal(tree)
	if err != nil {
		return text
	}
	return string(changed)
}

// moveNullLast changes each field without a default whose union begins with null.
func moveNullLast(tree any) (moved bool) {
	var parts []any
	switch t := tree.(type) {
	case []any:
		parts = t
	case avroObject:
		_, hasDefault := t["default"]
		if union, _ := t["type"].([]any); !hasDefault && len(union) > 1 && isAvroNull(union[0]) {
			t["type"] = slices.Concat(union[1:], union[:1])
			moved = true
		}
		parts = []any{t["type"], t["fields"], t["items"], t["values"]}
	}
	for _, part := range parts {
		if moveNullLast(part) {
			moved = true
		}
	}
	return moved
}

func isAvroNull(avroType any) bool {
	if object, ok := avroType.(avroObject); ok {
		return object["type"] == "null"
	}
	return avroType == "null"
}

package idl

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// The Avro parser checks and encodes every default. A record's default takes what it
// leaves out from its fields' own defaults, and a union's is tried against each branch
// several times. Both multiply, so that 4 kB of schema could take years. A defaultWalk
// goes the same ways first, and only counts.
const (
	maxDefaultSteps = 1_000_000
	maxDefaultDepth = 256
	// unionPasses is how often the parser goes through the value of a union.
	unionPasses = 3
	// stepBytes of a string count as one step.
	stepBytes = 16
	// maxAvroObjects bounds the fields and types of a schema and all that it needs. The parser keeps kilobytes for each.
	maxAvroObjects = 25_000
)

var errManyFields = fmt.Errorf("with the schemas that it needs, it has more than %d fields and types", maxAvroObjects)

var errDearDefaults = errors.New("its defaults are too large or too deep once they are filled in")

type avroObject = map[string]any

type defaultWalk struct {
	// named goes by the last part of a name, and so errs towards counting too much.
	named   map[string][]avroObject
	fields  []avroObject // those that have a default
	steps   int
	objects int
	// longestScope is of the namespaces, which collect passes anyway.
	longestScope int
}

// checkAvroCost takes the decoded JSON of a schema and of all that it refers to.
func checkAvroCost(trees []any) error {
	w := defaultWalk{named: map[string][]avroObject{}}
	w.collect(trees)
	if w.longestScope > maxScopeBytes {
		return errLongName
	}
	if w.objects > maxAvroObjects {
		return errManyFields
	}
	for _, field := range w.fields {
		w.walk(field["default"], field, 0)
	}
	if w.steps > maxDefaultSteps {
		return errDearDefaults
	}
	return nil
}

func (w *defaultWalk) collect(tree any) {
	switch t := tree.(type) {
	case []any:
		for _, part := range t {
			w.collect(part)
		}
	case avroObject:
		w.objects++
		name, _ := t["name"].(string)
		namespace, _ := t["namespace"].(string)
		w.longestScope = max(w.longestScope, len(namespace), strings.LastIndexByte(name, '.'))
		if t["fields"] != nil || t["symbols"] != nil {
			w.named[lastPart(name)] = append(w.named[lastPart(name)], t)
		}
		if _, ok := t["default"]; ok {
			w.fields = append(w.fields, t)
		}
		for _, key := range []string{"type", "fields", "items", "values"} {
			w.collect(t[key])
		}
	}
}

func lastPart(name string) string { return name[strings.LastIndexByte(name, '.')+1:] }

// walk counts the steps for a value of a type. A field stands for its type.
func (w *defaultWalk) walk(value, avroType any, depth int) {
	if depth > maxDefaultDepth {
		w.steps += maxDefaultSteps
	}
	text, _ := value.(string)
	w.steps += 1 + len(text)/stepBytes
	if w.steps > maxDefaultSteps {
		return
	}

	switch t := avroType.(type) {
	case string:
		w.steps += len(t) / stepBytes
		for _, definition := range w.named[lastPart(t)] {
			w.walkParts(value, definition, depth+1)
		}
	case []any:
		for range unionPasses {
			for _, branch := range t {
				w.steps += countValues(value) // the parser copies it for each branch
				w.walk(value, branch, depth+1)
				if w.steps > maxDefaultSteps {
					return
				}
			}
		}
	case avroObject:
		w.walkParts(value, t, depth+1)
		w.walk(value, t["type"], depth+1)
	}
}

// walkParts is walk for what an enum, array, map or record says of itself.
func (w *defaultWalk) walkParts(value any, t avroObject, depth int) {
	symbols, _ := t["symbols"].([]any)
	w.steps += 1 + len(symbols)/stepBytes
	if w.steps > maxDefaultSteps {
		return
	}
	switch v := value.(type) {
	case []any:
		for _, item := range v {
			w.walk(item, t["items"], depth)
		}
	case avroObject:
		for _, member := range v {
			w.walk(member, t["values"], depth)
		}
		fields, _ := t["fields"].([]any)
		for _, f := range fields {
			field, _ := f.(avroObject)
			name, _ := field["name"].(string)
			member, given := v[name]
			if !given {
				member = field["default"]
			}
			w.walk(member, field, depth)
		}
	}
}

// countValues sizes decoded JSON. Long strings count for more than one.
func countValues(value any) int {
	count := 1
	switch v := value.(type) {
	case string:
		count += len(v) / stepBytes
	case json.Number:
		count += len(v) / stepBytes
	case []any:
		for _, item := range v {
			count += countValues(item)
		}
	case map[string]any:
		for name, member := range v {
			count += len(name)/stepBytes + countValues(member)
		}
	}
	return count
}

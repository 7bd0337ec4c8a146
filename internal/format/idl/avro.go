package idl

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/twmb/avro"

	"github.com/tarnhq/tarn/internal/format/shred"
)

var avroBuiltins = []string{"null", "boolean", "int", "long", "float", "double", "bytes", "string"}

func (s *Schema) parseAvro(text string, references []shred.Reference) error {
	tree, compact, err := decodeJSON(text)
	if err != nil {
		return err
	}
	if err := checkAvroCostWith(tree, references); err != nil {
		return err
	}

	var cache avro.SchemaCache
	var texts []string
	for _, r := range references {
		if _, err := cache.Parse(r.Text); err != nil {
			return fmt.Errorf("reference %s: %w", r.Name, err)
		}
		texts = append(texts, r.Text)
	}
	parsed, err := cache.Parse(compact)
	if err != nil {
		return err
	}
	texts = append(texts, compact)
	s.parsed = avroSchema{
		asWriter: parsed,
		asReader: sync.OnceValue(func() *avro.Schema { return withoutImpliedDefaults(parsed, texts) }),
	}
	s.Text = compact
	s.Canonical, err = json.Marshal(respellAvro(tree, ""))
	return err
}

func checkAvroCostWith(tree any, references []shred.Reference) error {
	trees := []any{tree}
	for _, r := range references {
		referred, _, err := decodeJSON(r.Text)
		if err != nil {
			return fmt.Errorf("reference %s: %w", r.Name, err)
		}
		trees = append(trees, referred)
	}
	return checkAvroCost(trees)
}

// respellAvro writes every name in full and every type in its shortest form.
// Avro's own canonical form will not do: it drops defaults and logical types,
// which change what a schema means.
func respellAvro(node any, namespace string) any {
	switch n := node.(type) {
	case string:
		if !slices.Contains(avroBuiltins, n) {
			return fullName(n, namespace)
		}
	case []any:
		for i := range n {
			n[i] = respellAvro(n[i], namespace)
		}
	case map[string]any:
		switch n["type"] {
		case "record", "error", "enum", "fixed":
			respellNamed(n, namespace)
		case "array":
			n["items"] = respellAvro(n["items"], namespace)
		case "map":
			n["values"] = respellAvro(n["values"], namespace)
		default:
			if n["type"] = respellAvro(n["type"], namespace); len(n) == 1 {
				return n["type"]
			}
		}
	}
	return node
}

func respellNamed(n map[string]any, namespace string) {
	if own, ok := n["namespace"].(string); ok {
		namespace = own
	}
	name, _ := n["name"].(string)
	name = fullName(name, namespace)
	n["name"], namespace = name, name[:max(0, strings.LastIndexByte(name, '.'))]
	delete(n, "namespace")
	fields, _ := n["fields"].([]any)
	for _, field := range fields {
		if f, ok := field.(map[string]any); ok {
			f["type"] = respellAvro(f["type"], namespace)
		}
	}
}

func fullName(name, namespace string) string {
	if namespace == "" || strings.Contains(name, ".") {
		return name
	}
	return namespace + "." + name
}

func compareAvro(reader, writer *Schema) (p problems) {
	if err := avro.CheckCompatibility(writer.parsed.(avroSchema).asWriter, reader.parsed.(avroSchema).asReader()); err != nil {
		p.add("", "%v", err)
	}
	return p
}

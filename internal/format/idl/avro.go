package idl

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/avroschema"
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

	var parser avroschema.Parser
	for _, r := range references {
		if _, _, err := parser.Parse(r.Text); err != nil {
			return fmt.Errorf("reference %s: %w", r.Name, err)
		}
	}
	if _, s.parsed, err = parser.Parse(compact); err != nil {
		return err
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
			return avroschema.FullName(namespace, n)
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
	name = avroschema.FullName(namespace, name)
	n["name"], namespace = name, name[:max(0, strings.LastIndexByte(name, '.'))]
	delete(n, "namespace")
	fields, _ := n["fields"].([]any)
	for _, field := range fields {
		if f, ok := field.(map[string]any); ok {
			f["type"] = respellAvro(f["type"], namespace)
		}
	}
}

func compareAvro(reader, writer *Schema) (p problems) {
	if err := reader.parsed.(*avroschema.Type).CanRead(writer.parsed.(*avroschema.Type)); err != nil {
		p.add("", "%v", err)
	}
	return p
}

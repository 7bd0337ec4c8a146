// Package avroschema reads Avro schemas as registries hold them, and tells whether one can read another's values.
//
// The Avro library does the validating, but it is stricter than Confluent's registry, and gives some fields
// a default that they were not written with. So a Parser also builds the Types as they are written. From those
// it fixes, for the library, the mistakes that change no encoding. See journal/lenient-avro.md.
package avroschema

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/twmb/avro"
)

// A Parser reads a schema's references, each after those that it uses, and then the schema. The zero Parser is ready.
//
// It does not bound the work on defaults: see idl.CheckCost.
type Parser struct {
	cache avro.SchemaCache
	named map[string]*Type // by full name
}

// A Type is a schema, or a part of one, as it is written. A named Type occurs once, and may contain itself.
type Type struct {
	kind string // such as "long", "record" or "union"; empty for a name that leads nowhere

	name     string   // in full
	aliases  []string // full names
	fields   []*field
	items    *Type // of an array, or the values of a map
	branches []*Type
	symbols  []string
	// hasDefaultSymbol says that an enum can read symbols that it lacks.
	hasDefaultSymbol bool
	size             int

	isDecimal bool
	scale     int

	// target is the definition of a type that is used by its name.
	target *Type
}

type field struct {
	name       string
	aliases    []string
	typ        *Type
	hasDefault bool   // even if it is no value of the type
	source     object // from which a fix may remove the default
}

type object = map[string]any

// LaxNames makes the library take the names that a Parser does.
func LaxNames() avro.SchemaOpt { return avro.WithLaxNames(nil) }

// Parse returns the library's schema for a text, and its Type.
func (p *Parser) Parse(text string) (*avro.Schema, *Type, error) {
	var tree any
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&tree); err != nil {
		return nil, nil, err
	}
	if strings.TrimSpace(text[decoder.InputOffset():]) != "" {
		return nil, nil, errors.New("text follows the schema")
	}
	if p.named == nil {
		p.named = map[string]*Type{}
	}
	b := builder{named: p.named}
	t := b.build(tree, "")
	b.link()

	// A valid schema goes to the library untouched.
	parsed, strictErr := p.cache.Parse(text)
	if strictErr == nil {
		return parsed, t, nil
	}
	if b.badName != nil {
		return nil, nil, b.badName
	}
	for _, f := range b.defaulted {
		if !f.typ.takes(f.source["default"], 0) {
			delete(f.source, "default")
		}
	}
	fixed, err := json.Marshal(tree)
	if err != nil {
		return nil, nil, err
	}
	parsed, err = p.cache.Parse(string(fixed), LaxNames())
	return parsed, t, err
}

// A builder makes the Types of one text. On its way it takes out of the tree what only the library would refuse.
type builder struct {
	named     map[string]*Type
	uses      []use
	defaulted []*field
	badName   error
}

// A use is of a type's name, within a namespace.
type use struct {
	typ             *Type
	name, namespace string
}

var primitives = []string{"null", "boolean", "int", "long", "float", "double", "bytes", "string"}

func (b *builder) build(tree any, namespace string) *Type {
	t := new(Type)
	switch node := tree.(type) {
	case string:
		if slices.Contains(primitives, node) {
			t.kind = node
		} else {
			b.uses = append(b.uses, use{t, node, namespace})
		}
	case []any:
		t.kind = "union"
		for _, branch := range node {
			t.branches = append(t.branches, b.build(branch, namespace))
		}
	case object:
		return b.buildObject(node, namespace)
	}
	return t
}

func (b *builder) buildObject(node object, namespace string) *Type {
	kind, _ := node["type"].(string)
	var t *Type
	switch {
	case kind == "array" && node["items"] != nil:
		t = &Type{kind: kind, items: b.build(node["items"], namespace)}
	case kind == "map" && node["values"] != nil:
		t = &Type{kind: kind, items: b.build(node["values"], namespace)}
	case slices.Contains([]string{"record", "error", "enum", "fixed"}, kind) && node["name"] != nil:
		t = b.buildNamed(node, kind, namespace)
	default:
		t = b.build(node["type"], namespace)
	}
	if t.name == "" {
		delete(node, "name")
		delete(node, "namespace")
	}
	t.readDecimal(node)
	return t
}

func (b *builder) buildNamed(node object, kind, namespace string) *Type {
	if own, ok := node["namespace"].(string); ok {
		namespace = own
	} else if node["namespace"] == nil {
		delete(node, "namespace")
	}
	name, _ := node["name"].(string)
	t := &Type{kind: kind, name: FullName(namespace, name), aliases: texts(node["aliases"]), symbols: texts(node["symbols"])}
	for i, alias := range t.aliases {
		// An alias without a namespace is in its type's own, and one that begins with a dot is in none.
		t.aliases[i] = strings.TrimPrefix(FullName(namespaceOf(t.name), alias), ".")
	}
	if kind == "error" {
		t.kind = "record"
	}
	b.named[t.name] = t
	if kind == "fixed" {
		t.size, _ = integer(node["size"])
	}

	// Apache Avro has long checked only the last part of a name.
	b.checkName(shortName(t.name))
	for _, symbol := range t.symbols {
		b.checkName(symbol)
	}
	symbol, _ := node["default"].(string)
	t.hasDefaultSymbol = slices.Contains(t.symbols, symbol)

	members, _ := node["fields"].([]any)
	names := map[string]bool{}
	for _, member := range members {
		if source, ok := member.(object); ok {
			f := b.buildField(source, namespaceOf(t.name))
			t.fields = append(t.fields, f)
			names[f.name] = true
		}
	}
	for _, f := range t.fields {
		f.maskAliases(names)
	}
	return t
}

// maskAliases hides from the library each alias that is also a field's name, since it refuses those. Comparisons do without them.
func (f *field) maskAliases(names map[string]bool) {
	var kept []string
	masked := []string{} // the library takes no null
	for _, alias := range f.aliases {
		if !names[alias] {
			kept = append(kept, alias)
		} else if alias != f.name {
			masked = append(masked, aliasMask(f.name)+alias)
		}
	}
	if len(kept) < len(f.aliases) {
		slices.Sort(masked)
		f.aliases = kept
		f.source["aliases"] = append(slices.Compact(masked), kept...)
	}
}

// aliasMask begins no name, and differs between fields.
func aliasMask(fieldName string) string { return "\x00" + fieldName + "\x00" }

// Aliases returns those of a field from a Parser's schema, as they were written.
func Aliases(f *avro.SchemaField) (aliases []string) {
	for _, alias := range f.Aliases {
		aliases = append(aliases, strings.TrimPrefix(alias, aliasMask(f.Name)))
	}
	return aliases
}

func (b *builder) buildField(source object, namespace string) *field {
	f := &field{aliases: texts(source["aliases"]), typ: b.build(source["type"], namespace), source: source}
	f.name, _ = source["name"].(string)
	b.checkName(f.name)
	_, f.hasDefault = source["default"]
	if f.hasDefault {
		b.defaulted = append(b.defaulted, f)
	}
	// Some tools write a logical type beside the field's type.
	if f.typ.kind == "bytes" && !f.typ.isDecimal {
		f.typ.readDecimal(source)
	}
	return f
}

// readDecimal leaves an invalid decimal the bytes that it is made of, as the specification asks.
func (t *Type) readDecimal(node object) {
	if node["logicalType"] != "decimal" || t.kind != "bytes" && t.kind != "fixed" {
		return
	}
	precision, _ := integer(node["precision"])
	scale, hasScale := integer(node["scale"])
	fitsSize := t.kind == "bytes" || float64(precision) <= float64(8*t.size-1)*digitsPerBit
	if precision > 0 && fitsSize && 0 <= scale && scale <= precision && (hasScale || node["scale"] == nil) {
		t.isDecimal = true
		t.scale = scale
		return
	}
	delete(node, "logicalType")
	delete(node, "precision")
	delete(node, "scale")
}

const digitsPerBit = 0.30102999566398120

// checkName takes the letters and digits of any script, as Apache Avro for Java does.
func (b *builder) checkName(name string) {
	valid := name != ""
	for i, r := range name {
		valid = valid && (r == '_' || unicode.IsLetter(r) || i > 0 && unicode.IsDigit(r))
	}
	if !valid && b.badName == nil {
		b.badName = fmt.Errorf("invalid name %.100q", name)
	}
}

// link ties each use of a name to its definition.
func (b *builder) link() {
	for _, u := range b.uses {
		u.typ.target = b.named[FullName(u.namespace, u.name)]
		if u.typ.target == nil {
			u.typ.target = b.named[u.name]
		}
	}
}

// resolved returns the definition of t.
func (t *Type) resolved() *Type {
	if t.target != nil {
		return t.target
	}
	return t
}

// FullName returns the full form of a name that is written within a namespace.
func FullName(namespace, name string) string {
	if namespace == "" || strings.Contains(name, ".") {
		return name
	}
	return namespace + "." + name
}

func shortName(name string) string { return name[strings.LastIndexByte(name, '.')+1:] }

func namespaceOf(name string) string { return name[:max(strings.LastIndexByte(name, '.'), 0)] }

func texts(list any) (all []string) {
	items, _ := list.([]any)
	for _, item := range items {
		if text, ok := item.(string); ok {
			all = append(all, text)
		}
	}
	return all
}

// integer reads a number of 32 bits, which may be in quotes.
func integer(value any) (int, bool) {
	n, err := strconv.ParseInt(fmt.Sprint(value), 10, 32)
	if err != nil {
		return 0, false
	}
	return int(n), true
}

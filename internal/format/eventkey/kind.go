package eventkey

// What can be known about the keys of two schemas: that equal values are one key, that they are not, or neither.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// These are the languages of a Kind beside the registry's.
const (
	carriedLanguage = "Connect's JSON"
	plainLanguage   = "plain JSON"
)

// maxFilled bounds the members that a Kind remembers, since a JSON key may have any.
const maxFilled = 64

// A member stands for a path in a key, and the class of its value. Two values of one class are equal if their texts are.
// It is a hash because a JSON key's names may be data, which must not be stored where no erasure looks.
type member = uint32

func memberOf(path, class string) member { return member(xxhash.Sum64String(path + "\x00" + class)) }

// A Kind describes the keys of one type in one schema. It does not change once it is shared.
type Kind struct {
	Language string `json:"language"`
	Schema   string `json:"schema"`         // its id, or a hash of its members
	Type     string `json:"type,omitempty"` // the name of its record, message or table, or its title
	// OfTable says that Type is a table's name, so that another name is another table.
	OfTable bool `json:"of_table,omitempty"`
	// Declared are the members that its schema has, and Filled those that some key has had. Both are sorted.
	Declared []member `json:"declared,omitempty"`
	Filled   []member `json:"filled,omitempty"`
}

// Compare orders kinds. It returns 0 if they differ only in what has been learned about them.
func (k *Kind) Compare(other *Kind) int {
	return cmp.Or(cmp.Compare(k.Language, other.Language), cmp.Compare(k.Schema, other.Schema), cmp.Compare(k.Type, other.Type))
}

// With returns k with what a key of the same kind has shown.
func (k *Kind) With(other *Kind) Kind {
	both := *other
	both.Filled = k.Filled
	if len(k.Filled) < maxFilled {
		both.Filled = sorted(slices.Concat(k.Filled, other.Filled))
	}
	return both
}

func sorted(members []member) []member {
	slices.Sort(members)
	return slices.Compact(members)
}

// MayHide reports whether a key of k and one of the other kind may stand for the same thing, though their identities differ.
// Nothing in the events tells a renamed column from another column, or a new title from another type.
func (k *Kind) MayHide(other *Kind) bool {
	if k.Language == other.Language && k.Schema == other.Schema {
		return false
	}
	if k.Type == other.Type {
		// Plain keys go by their bytes, so they equal no decoded one.
		isOnePlain := (k.Language == plainLanguage) != (other.Language == plainLanguage)
		return isOnePlain || !k.allows(other) || !other.allows(k)
	}
	return k.mayBeRenamed(other) && slices.ContainsFunc(k.Filled, other.has)
}

func (k *Kind) has(m member) bool {
	return slices.Contains(k.Declared, m) || slices.Contains(k.Filled, m)
}

// allows reports whether k's schema could have written the other's keys.
func (k *Kind) allows(other *Kind) bool {
	return !slices.ContainsFunc(other.Filled, func(m member) bool { return !k.has(m) })
}

// mayBeRenamed reports whether a reader of one type would take the other for its own, whatever its name.
func (k *Kind) mayBeRenamed(other *Kind) bool {
	switch {
	case k.Language != other.Language || k.Type == "" || other.Type == "":
		return true
	case k.OfTable && other.OfTable:
		return false
	case k.Language == string(shred.Avro): // its readers ignore the namespace
		return lastName(k.Type) == lastName(other.Type)
	}
	return k.Language == string(shred.JSON)
}

func lastName(name string) string { return name[strings.LastIndexByte(name, '.')+1:] }

func (k *Kind) String() string {
	return fmt.Sprintf("%q (%s, schema %s)", k.Type, k.Language, k.Schema)
}

// classes has the class of each path that a schema declares. That of a key which is a single value is "".
type classes map[string]string

// These classes are spelled alike in all languages.
const (
	integerClass = "integer"
	textClass    = "text"
	booleanClass = "boolean"
)

func (c classes) members() (members []member) {
	for path, class := range c {
		members = append(members, memberOf(path, class))
	}
	return sorted(members)
}

func (c classes) addColumn(path string, of column.Column) {
	switch of.Kind {
	case column.Struct:
		for _, child := range of.Children {
			c.addColumn(path+"\x00"+child.Name, child)
		}
	case column.Int, column.Long:
		c[path] = integerClass
	case column.String:
		c[path] = textClass
	case column.Boolean:
		c[path] = booleanClass
	default:
		c[path] = fmt.Sprint(of.Kind, of.Scale)
	}
}

// addCarried takes a schema in Connect's JSON.
func (c classes) addCarried(path string, schema map[string]any) {
	typeName, _ := schema["type"].(string)
	meaning, _ := schema["name"].(string)
	switch {
	case typeName == "struct":
		fields, _ := schema["fields"].([]any)
		for _, field := range fields {
			declared, _ := field.(map[string]any)
			name, _ := declared["field"].(string)
			c.addCarried(path+"\x00"+name, declared)
		}
	case strings.HasPrefix(typeName, "int") && meaning == "":
		c[path] = integerClass
	case typeName == "string":
		c[path] = textClass
	case typeName == "boolean":
		c[path] = booleanClass
	case meaning != "" || slices.Contains([]string{"bytes", "float", "double", "array", "map"}, typeName):
		parameters, _ := schema["parameters"].(map[string]any)
		c[path] = fmt.Sprint(typeName, meaning, parameters["scale"])
	}
}

// appendFilled adds the members of a value that has no nulls. Those that are not declared go by their JSON.
func (c classes) appendFilled(members []member, path string, value any) []member {
	if class, isDeclared := c[path]; isDeclared {
		return append(members, memberOf(path, class))
	}
	class := "other"
	switch value := value.(type) {
	case map[string]any:
		for name, inner := range value {
			members = c.appendFilled(members, path+"\x00"+name, inner)
		}
		return members
	case json.Number:
		if !strings.ContainsAny(string(value), ".eE") {
			class = integerClass
		}
	case string:
		class = textClass
	case bool:
		class = booleanClass
	}
	return append(members, memberOf(path, class))
}

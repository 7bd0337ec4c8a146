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
type member = uint64

func memberOf(path, class string) member {
	return xxhash.Sum64String(path)<<32 | xxhash.Sum64String(class)>>32
}

func isAtSamePath(a, b member) bool { return a>>32 == b>>32 }

// A Kind describes the keys of one type in one schema. It does not change once it is shared.
type Kind struct {
	Language string `json:"language"`
	Schema   string `json:"schema"`         // its id, or a hash of its members
	Type     string `json:"type,omitempty"` // the name of its record, message or table, or its title
	// OfTable says that Type is a table's name, so that another name is another table.
	OfTable bool `json:"of_table,omitempty"`
	// ByBytes says that its keys have no Identity, so they equal none of another schema.
	ByBytes bool `json:"by_bytes,omitempty"`
	// Traits are what else decides how a key is spelled, such as the name of an enum's number, or a plain key's columns.
	Traits []member `json:"traits,omitempty"`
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
		if k.differsOnlyInNulls(other) {
			return false
		}
		return k.ByBytes || other.ByBytes || !k.allows(other) || !other.allows(k) || k.contradicts(other)
	}
	return k.mayBeRenamed(other)
}

// differsOnlyInNulls reports whether both are plain keys with the same columns, each of one class wherever it is not null.
func (k *Kind) differsOnlyInNulls(other *Kind) bool {
	isNull := func(m member) bool { return uint32(m) == uint32(memberOf("", nullClass)) }
	agree := func(a, b member) bool { return a == b || isAtSamePath(a, b) && (isNull(a) || isNull(b)) }
	arePlain := k.Language == plainLanguage && other.Language == plainLanguage
	return arePlain && len(k.Traits) > 0 && slices.EqualFunc(k.Traits, other.Traits, agree)
}

// contradicts reports whether a trait of both has changed.
func (k *Kind) contradicts(other *Kind) bool {
	return slices.ContainsFunc(k.Traits, func(m member) bool {
		return !slices.Contains(other.Traits, m) && hasPath(other.Traits, m)
	})
}

func hasPath(members []member, of member) bool {
	return slices.ContainsFunc(members, func(m member) bool { return isAtSamePath(m, of) })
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
	isOfOwnSubject := func(k *Kind) bool { return k.ByBytes && k.Language != plainLanguage }
	sharesAPath := slices.ContainsFunc(k.Filled, func(m member) bool { return hasPath(other.Filled, m) })
	switch {
	case k.Language != other.Language || k.Type == "" || other.Type == "":
		return sharesAPath
	case k.OfTable && other.OfTable, isOfOwnSubject(k), isOfOwnSubject(other):
		return false
	case k.Language == string(shred.Avro): // its readers ignore the namespace
		return lastName(k.Type) == lastName(other.Type)
	}
	return k.Language == string(shred.JSON) && sharesAPath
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
	nullClass    = "null" // only among the Traits of a plain key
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

// appendTraits adds those of a Protobuf field, and of all below it. path has the numbers that lead to it.
func appendTraits(traits []member, path string, f *shred.Field, enums []shred.Enum) []member {
	traits = append(traits, memberOf(path, fmt.Sprint(f.Name, f.Implicit, f.Default)))
	if f.Wire == shred.WireEnum && f.Enum < len(enums) {
		for symbol, number := range enums[f.Enum] {
			traits = append(traits, memberOf(fmt.Sprint(path, "=", number), symbol))
		}
	}
	for _, inner := range f.Fields {
		traits = appendTraits(traits, fmt.Sprint(path, ".", inner.Number), inner, enums)
	}
	return traits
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
		if _, isNumber := value.(json.Number); isNumber && strings.HasPrefix(class, "bytes") {
			class += " as a number" // Connect spells a decimal in two ways, under one schema
		}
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

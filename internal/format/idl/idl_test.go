package idl

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
)

type fataler interface {
	Helper()
	Fatalf(string, ...any)
}

func parse(t fataler, kind shred.Type, text string, references ...shred.Reference) *Schema {
	t.Helper()
	s, err := Parse(kind, text, references)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return s
}

// A change says whether the new schema reads the old one's values, and the reverse.
type change struct {
	name, old, new    string
	backward, forward bool
}

func checkChanges(t *testing.T, kind shred.Type, wrap string, changes []change) {
	for _, c := range changes {
		old, next := parse(t, kind, fmt.Sprintf(wrap, c.old)), parse(t, kind, fmt.Sprintf(wrap, c.new))
		if reasons := next.CannotRead(old); c.backward != (len(reasons) == 0) {
			t.Errorf("%s: backward should be %v; reasons: %q", c.name, c.backward, reasons)
		}
		if reasons := old.CannotRead(next); c.forward != (len(reasons) == 0) {
			t.Errorf("%s: forward should be %v; reasons: %q", c.name, c.forward, reasons)
		}
		if reasons := append(old.CannotRead(old), next.CannotRead(next)...); len(reasons) > 0 {
			t.Errorf("%s: a schema cannot read itself: %q", c.name, reasons)
		}
	}
}

func TestAvroChangesFollowSchemaResolution(t *testing.T) {
	const a = `{"name":"a","type":"int"}`
	checkChanges(t, shred.Avro, `{"type":"record","name":"R","fields":[%s]}`, []change{
		{"field with default", a, a + `,{"name":"b","type":"int","default":0}`, true, true},
		{"field without", a, a + `,{"name":"b","type":"int"}`, false, true},
		{"promotion", a, `{"name":"a","type":"long"}`, true, false},
		{"other type", a, `{"name":"a","type":"string"}`, false, false},
		{"made optional", a, `{"name":"a","type":["null","int"]}`, true, false},
		{"alias", a, `{"name":"b","aliases":["a"],"type":"int"}`, true, false},
		{"symbol", `{"name":"e","type":{"type":"enum","name":"E","symbols":["A"]}}`, `{"name":"e","type":{"type":"enum","name":"E","symbols":["A","B"]}}`, true, false},
	})
}

func TestANullableAvroFieldHasNoDefaultUnlessItGivesOne(t *testing.T) {
	const (
		record   = `{"type":"record","name":"R","fields":[%s]}`
		a        = `{"name":"a","type":"int"}`
		nullable = `{"name":"b","type":["null","string"]}`
		inner    = `{"type":"record","name":"Inner","fields":[%s]}`
	)
	within := func(wrap, fields string) string {
		return `{"name":"x","type":` + fmt.Sprintf(wrap, fmt.Sprintf(inner, fields)) + `}`
	}
	changes := []change{
		{"without a default", a, a + "," + nullable, false, true},
		{"with one", a, a + `,{"name":"b","type":["null","string"],"default":null}`, true, true},
		{"null as an object", a, a + `,{"name":"b","type":[{"type":"null"},"int","string"]}`, false, true},
		{"only null", a, a + `,{"name":"b","type":["null"]}`, false, true},
		{"in both", nullable, nullable + `,{"name":"c","type":"int","default":0}`, true, true},
		{"gains a default", nullable, `{"name":"b","type":["null","string"],"default":null}`, true, true},
		{"renamed", nullable, `{"name":"c","aliases":["b"],"type":["null","string"]}`, true, false},
		{"recursive", a, a + `,{"name":"next","type":["null","R"]}`, false, true},
		{"in a default", a, a + "," + within(`%s,"default":{"b":null}`, nullable), true, true},
		{"beside a default that has it", within(`%s,"default":{"b":null}`, nullable), within(`%s,"default":{"b":null}`, nullable) + "," + nullable, false, true},
		{"left out of a default", a, a + "," + within(`%s,"default":{}`, nullable), true, true},
	}
	for _, wrap := range []string{`%s`, `["null",%s]`, `{"type":"array","items":%s}`, `{"type":"map","values":%s}`} {
		changes = append(changes, change{"within " + wrap, within(wrap, a), within(wrap, a+","+nullable), false, true})
	}
	checkChanges(t, shred.Avro, record, changes)

	referring := func(fields string) *Schema {
		return parse(t, shred.Avro, fmt.Sprintf(record, `{"name":"x","type":"Inner"}`), shred.Reference{Name: "Inner", Text: fmt.Sprintf(inner, fields)})
	}
	old, next := referring(a), referring(a+","+nullable)
	if len(next.CannotRead(old)) == 0 || len(old.CannotRead(next)) > 0 {
		t.Errorf("in a reference: backward %q, forward %q", next.CannotRead(old), old.CannotRead(next))
	}
}

// The default of x is not valid Avro, since it leaves out b.
func TestANullableAvroFieldHasNoDefaultBesideARecordsDefaultThatLeavesOneOut(t *testing.T) {
	const record = `{"type":"record","name":"R","fields":[
		{"name":"x","type":{"type":"record","name":"X","fields":[{"name":"b","type":["null","int"]}]},"default":{}}%s]}`
	old := parse(t, shred.Avro, fmt.Sprintf(record, ""))
	next := parse(t, shred.Avro, fmt.Sprintf(record, `,{"name":"c","type":["null","int"]}`))
	if len(next.CannotRead(old)) == 0 {
		t.Error("a new field without a default passes for compatible")
	}
}

func TestAvroSchemasThatApacheAvroTakesAreTaken(t *testing.T) {
	for name, rest := range map[string]string{
		"an array with a name":         `"fields":[{"name":"a","type":{"type":"array","name":"A","items":"int"}}]`,
		"a null namespace":             `"namespace":null,"fields":[]`,
		"a name that is not ASCII":     `"fields":[{"name":"größe","type":"int"}]`,
		"an alias that is also a name": `"fields":[{"name":"a","aliases":["a"],"type":"int"}]`,
		"a hyphen in a namespace":      `"namespace":"team.order-service","fields":[]`,
		"a null default of a string":   `"fields":[{"name":"a","type":"string","default":null}]`,
		"a quoted default":             `"fields":[{"name":"a","type":"boolean","default":"false"}]`,
		"an invalid decimal":           `"fields":[{"name":"a","type":{"type":"bytes","logicalType":"decimal","precision":2,"scale":5}}]`,
	} {
		t.Run(name, func(t *testing.T) {
			_, err := Parse(shred.Avro, `{"type":"record","name":"R",`+rest+`}`, nil)
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestProtobufChangesFollowTheWireFormat(t *testing.T) {
	checkChanges(t, shred.Protobuf, `syntax = "proto3"; %s`, []change{
		{"field", `message M { int32 a = 1; }`, `message M { int32 a = 1; string b = 2; }`, true, true},
		{"renamed and widened", `message M { int32 a = 1; }`, `message M { optional int64 b = 1; }`, true, true},
		{"zigzag", `message M { int32 a = 1; }`, `message M { sint32 a = 1; }`, false, false},
		{"float", `message M { float a = 1; }`, `message M { double a = 1; }`, false, false},
		{"message", `message M {}`, `message M {} message N {}`, true, false},
		{"package", `package a; message M {}`, `package b; message M {}`, false, false},
		{"nested", `message M { message N { int32 a = 1; } }`, `message M { message N { string a = 1; } }`, false, false},
		{"other message", `message M { N n = 1; } message N {}`, `message M { M n = 1; } message N {}`, false, false},
		{"repeated string", `message M { string a = 1; }`, `message M { repeated string a = 1; }`, true, true},
		{"repeated number", `message M { int32 a = 1; }`, `message M { repeated int32 a = 1; }`, false, false},
		{"renamed map", `message M { map<string, int32> a = 1; }`, `message M { map<string, int32> b = 1; }`, true, true},
		{"map value", `message M { map<string, int32> a = 1; }`, `message M { map<string, string> a = 1; }`, false, false},
		{"oneof member", `message M { oneof o { int32 a = 1; } }`, `message M { oneof o { int32 a = 1; int32 b = 2; } }`, true, false},
		{"two into a oneof", `message M { int32 a = 1; int32 b = 2; }`, `message M { oneof o { int32 a = 1; int32 b = 2; } }`, false, true},
	})
	checkChanges(t, shred.Protobuf, `syntax = "proto2"; %s`, []change{
		{"required", `message M {}`, `message M { required int32 a = 1; }`, false, false},
	})
}

func TestAJSONSchemasRefMayPointAnywhere(t *testing.T) {
	for name, text := range map[string]string{
		"under another keyword":   `{"$ref":"#/components/schemas/A","components":{"schemas":{"A":{"type":"string"}}}}`,
		"from there to another":   `{"$id":"https://example.com/o","$ref":"#/components/A","components":{"A":{"items":{"$ref":"#/components/B"}},"B":{"items":{"$ref":"#/components/A"}}}}`,
		"within a bundled schema": `{"$id":"https://example.com/o","$ref":"a","$defs":{"a":{"$id":"a","$ref":"#/$defs/n","$defs":{"n":{}}}}}`,
		"relative to an $id":      `{"$id":"https://example.com/schemas/order","$ref":"/schemas/a","$defs":{"a":{"$id":"https://example.com/schemas/a"}}}`,
	} {
		t.Run(name, func(t *testing.T) {
			_, err := Parse(shred.JSON, text, nil)
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestJSONChangesMustAcceptEveryOldValue(t *testing.T) {
	const closed = `"additionalProperties":false`
	checkChanges(t, shred.JSON, `{%s}`, []change{
		{"property, closed", closed, closed + `,"properties":{"a":{"type":"string"}}`, true, false},
		{"property, open", `"type":"object"`, `"type":"object","properties":{"a":{"type":"string"}}`, false, true},
		{"property of any type, open", ``, `"properties":{"a":{"title":"x"}}`, true, true},
		{"property under a pattern", `"patternProperties":{"^x":{"type":"string"}}`, `"patternProperties":{"^x":{"type":"string"}},"properties":{"xa":{"type":"string"}}`, true, true},
		{"required", `"properties":{"a":{}}`, `"properties":{"a":{}},"required":["a"]`, false, true},
		{"required with a default", `"properties":{"a":{}}`, `"properties":{"a":{"default":1}},"required":["a"]`, true, true},
		{"number", `"type":"integer"`, `"type":"number"`, true, false},
		{"nullable", `"type":"string"`, `"oneOf":[{"type":"null"},{"type":"string"}]`, true, false},
		{"respelled", `"type":["null","string"]`, `"anyOf":[{"type":"null"},{"type":"string"}]`, true, true},
		{"enum", `"enum":["a"]`, `"type":"string","enum":["a","b"]`, true, false},
		{"length", `"maxLength":3`, `"maxLength":4`, true, false},
		{"exclusive", `"exclusiveMinimum":0`, `"minimum":0`, true, false},
		{"multiple", `"multipleOf":4`, `"multipleOf":2`, true, false},
		{"pattern", `"pattern":"a"`, ``, true, false},
		{"tuple", `"items":[{"type":"string"}],"additionalItems":false`, `"items":{"type":"string"}`, true, false},
		{"allOf", `"allOf":[{"type":"object"},{"required":["a"]}]`, `"type":"object","required":["a"]`, true, true},
		{"recursion", `"properties":{"next":{"$ref":"#"},"a":{"type":"integer"}}`, `"properties":{"next":{"$ref":"#"},"a":{"type":"number"}}`, true, false},
		{"behind a $ref", `"$ref":"#/$defs/a","$defs":{"a":{"type":"null"}}`, `"$ref":"#/$defs/a","$defs":{"a":{"type":"string"}}`, false, false},
	})
}

func TestAJSONKeywordThatIsSpelledTheSameMayHaveChangedItsMeaning(t *testing.T) {
	const (
		text, whole = `{"type":"string"}`, `{"type":"integer"}`
		closed      = `,"additionalProperties":false`
		sealed      = `,"unevaluatedProperties":false`
		notNo       = `"not":{"$ref":"#/$defs/no"},"$defs":{"no":`
		needs       = `"dependencies":{"a":{"$ref":"#/$defs/b"},"c":["d"]},"$defs":{"b":`
	)
	checkChanges(t, shred.JSON, `{%s}`, []change{
		{"a sealed object loses a property", `"properties":{"a":{},"b":{}}` + sealed, `"properties":{"a":{}}` + sealed, false, true},
		{"so does its base", `"allOf":[{"properties":{"a":{},"b":{}}}]` + sealed, `"allOf":[{"properties":{"a":{}}}]` + sealed, false, true},
		{"or one of its alternatives", `"anyOf":[{"properties":{"a":{},"b":{}}}]` + sealed, `"anyOf":[{"properties":{"a":{}}}]` + sealed, false, false},
		{"a sealed object widens one", `"properties":{"a":` + whole + `}` + sealed, `"properties":{"a":{"type":"number"}}` + sealed, true, false},
		{"a sealed tuple shrinks", `"prefixItems":[{},{}],"unevaluatedItems":false`, `"prefixItems":[{}],"unevaluatedItems":false`, false, true},
		{"patterns overlap", `"patternProperties":{"^ab":` + text + `}` + closed, `"patternProperties":{"^a":` + whole + `}`, false, false},
		{"a letter is optional", `"patternProperties":{"^ab":` + text + `}` + closed, `"patternProperties":{"^ac?":` + whole + `}`, false, false},
		{"patterns are apart", `"patternProperties":{"^a":` + text + `}` + closed, `"patternProperties":{"^a":` + text + `,"^b":` + whole + `}` + closed, true, false},
		{"a pattern that Go lacks", `"properties":{"a":` + text + `}` + closed, `"properties":{"a":` + text + `},"patternProperties":{"^(?!x)":` + whole + `}`, false, false},
		{"the target of a not", notNo + text + `}`, notNo + whole + `}`, false, false},
		{"something beside it", notNo + text + `,"other":` + text + `}`, notNo + text + `,"other":` + whole + `}`, true, true},
		{"the target of a dependency", needs + `{"required":["b"]}}`, needs + `{"required":["c"]}}`, false, false},
		{"a then under another if", `"allOf":[{"if":` + text + `},{"if":` + whole + `,"then":false}]`, `"if":` + text + `,"then":false`, false, false},
		{"contains, at least once", `"contains":` + text + `,"minContains":0`, `"contains":` + text, false, false},
	})
}

// valid is a validator for the keywords that randomSchema uses.
func valid(schema map[string]any, value any) bool {
	sub := func(v any) map[string]any { return v.(map[string]any) }
	if name, ok := schema["type"]; ok && name != typeOf(value) && !(name == "number" && typeOf(value) == "integer") {
		return false
	}
	if x, isNumber := number(value); isNumber && schema["maximum"] != nil && x > schema["maximum"].(float64) {
		return false
	}
	if members, isObject := value.(map[string]any); isObject {
		a, hasA := members["a"]
		rule, described := schema["properties"].(map[string]any)
		_, hasB := members["b"]
		if schema["required"] != nil && !hasA || described && hasA && !valid(sub(rule["a"]), a) ||
			schema["additionalProperties"] == false && (hasB || hasA && !described) {
			return false
		}
	}
	if branches, ok := schema["anyOf"].([]any); ok && !valid(sub(branches[0]), value) && !valid(sub(branches[1]), value) {
		return false
	}
	branches, ok := schema["allOf"].([]any)
	return !ok || valid(sub(branches[0]), value) && valid(sub(branches[1]), value)
}

func randomSchema(t *rapid.T, depth int) map[string]any {
	schema := map[string]any{}
	for range rapid.IntRange(0, 3).Draw(t, "keywords") {
		switch pick := rapid.IntRange(0, 6).Draw(t, "keyword"); {
		case pick == 0:
			schema["type"] = rapid.SampledFrom([]string{"null", "integer", "number", "object"}).Draw(t, "type")
		case pick == 1:
			schema["maximum"] = float64(rapid.IntRange(0, 2).Draw(t, "maximum"))
		case pick == 2:
			schema["required"] = []string{"a"}
		case pick == 3 || depth == 0:
			schema["additionalProperties"] = false
		case pick == 4:
			schema["properties"] = map[string]any{"a": randomSchema(t, depth-1)}
		default:
			schema[[]string{"anyOf", "allOf"}[pick-5]] = []any{randomSchema(t, depth-1), randomSchema(t, depth-1)}
		}
	}
	return schema
}

func TestACompatibleJSONReaderTakesWhatTheWriterDoes(t *testing.T) {
	values := []any{nil, "s", json.Number("0"), json.Number("0.5"), json.Number("2"), json.Number("3"), map[string]any{}, map[string]any{"b": nil}}
	for range 2 {
		for _, v := range values {
			values = append(values, map[string]any{"a": v}, map[string]any{"a": v, "b": nil})
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			reader, writer := randomSchema(t, 2), randomSchema(t, 2)
			readerText, _ := json.Marshal(reader)
			writerText, _ := json.Marshal(writer)
			r, w := parse(t, shred.JSON, string(readerText)), parse(t, shred.JSON, string(writerText))
			if reasons := r.CannotRead(r); len(reasons) > 0 {
				t.Fatalf("%s cannot read itself: %q", readerText, reasons)
			}
			compatible := len(r.CannotRead(w)) == 0
			for _, v := range values {
				if compatible && valid(writer, v) && !valid(reader, v) {
					t.Fatalf("%s is said to read %s, but refuses %v", readerText, writerText, v)
				}
			}
		}
	})
}

func TestSpellingDoesNotChangeASchemaButMeaningDoes(t *testing.T) {
	for kind, texts := range map[shred.Type][3]string{
		shred.Avro: {
			`{"type":"record","name":"a.R","fields":[{"name":"x","type":"int","default":1},{"name":"r","type":["null","a.R"]}]}`,
			`{"namespace":"a", "name":"R","type":"record","fields":[{"name":"x","default":1,"type":{"type":"int"}},{"name":"r","type":["null","R"]}]}`,
			`{"type":"record","name":"a.R","fields":[{"name":"x","type":"int","default":2},{"name":"r","type":["null","a.R"]}]}`,
		},
		shred.JSON: {`{"type":"string","title":"a"}`, `{ "title":"a", "type":"string" }`, `{"type":"string","title":"b"}`},
		shred.Protobuf: {
			`syntax="proto3"; message A { B b = 1; } message B {}`,
			"syntax = 'proto3';\n// A note.\nmessage A { .B b = 1; } message B {}",
			`syntax="proto3"; message B {} message A { B b = 1; }`, // values name their message by its place
		},
	} {
		first := parse(t, kind, texts[0]).Canonical
		if !bytes.Equal(first, parse(t, kind, texts[1]).Canonical) || bytes.Equal(first, parse(t, kind, texts[2]).Canonical) {
			t.Errorf("%s: only the first two should be the same", kind)
		}
	}
}

func TestADescriptorAndItsSourceAreOneSchema(t *testing.T) {
	money := shred.Reference{Name: "money.proto", Text: `syntax = "proto3"; package m; message Money { int64 cents = 1; }`}
	source := parse(t, shred.Protobuf, `syntax = "proto3"; package p;
		import "money.proto"; import "google/protobuf/timestamp.proto"; option go_package = "x";
		message Z {
			message Y {} map<string, Y> ys = 9; message X {}
			oneof o { int32 b_2_c = 7; m.Money a = 2; }
			optional google.protobuf.Timestamp at_time = 3 [json_name = "t"];
			enum E { B = 0; A = 1; }
		}
		message A {}`, money)
	serialized, err := source.Serialized()
	if err != nil {
		t.Fatal(err)
	}
	generated := decodeDescriptor(serialized)
	for _, f := range generated.MessageType[0].Field[:3] {
		f.JsonName = nil // as in generated code
	}
	data, _ := proto.Marshal(generated)
	descriptor := parse(t, shred.Protobuf, base64.StdEncoding.EncodeToString(data), money)
	if !bytes.Equal(source.Canonical, descriptor.Canonical) || !strings.Contains(descriptor.Text, "message Z") {
		t.Errorf("the descriptor became:\n%s", descriptor.Text)
	}
	if first := descriptor.parsed.(protoreflect.FileDescriptor).Messages().Get(0).Name(); first != "Z" {
		t.Errorf("message 0 is now %s", first)
	}
}

// A value says which message it is by counting through the nested ones, among
// which each map has an entry.
func TestNestedMessagesKeepTheirNumbersBesideAMap(t *testing.T) {
	for _, body := range []string{
		`message A {} message B {} map<string, A> m = 1;`,
		`message A {} map<string, A> m = 1; message B {}`,
		`map<string, A> m = 1; message A {} message B {}`,
		`oneof o { int32 i = 5; group G = 6 {} } message A { message C {} map<int32, C> n = 1; message D {} } optional int32 j = 2;
			map<string, A> m = 1; enum E { X = 0; } message B {} repeated group H = 7 {} extensions 100 to 200; message F {}`,
	} {
		source := parse(t, shred.Protobuf, `syntax = "proto2"; message Z { `+body+` }`)
		serialized, err := source.Serialized()
		if err != nil {
			t.Fatal(err)
		}
		kept := parse(t, shred.Protobuf, serialized)
		if again, _ := kept.Serialized(); again != serialized {
			t.Errorf("%s was renumbered:\n%s", body, kept.Text)
		}
	}
}

var kinds = []shred.Type{shred.Avro, shred.Protobuf, shred.JSON}

func TestAMistakeIsRefused(t *testing.T) {
	for _, text := range []string{`{`, `{"type":"nothing"}`, `{"$ref":"#/nowhere"}`, `[1]`, `import "absent.proto";`, strings.Repeat(`{"not":`, 3000) + "{}" + strings.Repeat("}", 3000)} {
		for _, kind := range append(kinds, "XML") {
			if _, err := Parse(kind, text, nil); !errors.Is(err, evolve.ErrInvalid) {
				t.Errorf("%s %.30s: %v", kind, text, err)
			}
		}
	}
}

func FuzzAnyTwoTextsCanBeCompared(f *testing.F) {
	f.Add(`{"anyOf":[{"$ref":"#"},{"items":{"$ref":"#"}}]}`, `{"allOf":[{"$ref":"#"}],"items":{"allOf":[{"$ref":"#"},{}]}}`)
	f.Add(`{"items":{"$ref":"#"}}`, `{"allOf":[{"items":{"$ref":"#/allOf/0"}},{"items":{"$ref":"#/allOf/1"}}]}`)
	f.Add(`{"type":"array","items":"int"}`, `["null","int"]`)
	f.Add(`syntax="proto3"; message M { M m = 1; }`, `CgFhIgMKAU0=`)
	f.Fuzz(func(t *testing.T, a, b string) {
		for _, kind := range kinds {
			first, errA := Parse(kind, a, nil)
			second, errB := Parse(kind, b, nil)
			if errA == nil && errB == nil {
				_, _ = first.CannotRead(second), second.CannotRead(first)
			}
		}
	})
}

// Apache Avro for Java reads the alias as shop.Order, and so finds no branch for the older record.
func TestAnAliasWithoutANamespaceIsInItsTypesOwn(t *testing.T) {
	old := parse(t, shred.Avro, `["null",{"type":"record","name":"Order","namespace":"legacy","fields":[]}]`)
	next := parse(t, shred.Avro, `["null",{"type":"record","name":"Sale","namespace":"shop","aliases":["Order"],"fields":[]}]`)
	if len(next.CannotRead(old)) == 0 {
		t.Error("shop.Order passes for legacy.Order")
	}
	for was, alias := range map[string]string{"shop.Order": "Order", "legacy.Order": "legacy.Order", "Order": ".Order"} {
		old := parse(t, shred.Avro, `["null",{"type":"record","name":"`+was+`","fields":[]}]`)
		next := parse(t, shred.Avro, `["null",{"type":"record","name":"shop.Sale","aliases":["`+alias+`"],"fields":[]}]`)
		if reasons := next.CannotRead(old); len(reasons) > 0 {
			t.Errorf("the alias %s does not match %s: %v", alias, was, reasons)
		}
	}
}

func TestKeywordsBesideARefDoNotCountInDraft7(t *testing.T) {
	const (
		bare    = `{"$ref":"#/definitions/text"}`
		beside  = `{"$ref":"#/definitions/text","maxLength":5}`
		written = `{"type":"string","maxLength":5}`
	)
	for draft, is := range map[string]struct{ counted, ignored bool }{
		`"$schema":"http://json-schema.org/draft-04/schema#",`:      {ignored: true},
		`"$schema":"http://json-schema.org/draft-07/schema#",`:      {ignored: true},
		`"$schema":"https://json-schema.org/draft/2020-12/schema",`: {counted: true},
		``: {}, // neither can be relied on
	} {
		checkChanges(t, shred.JSON, `{`+draft+`"properties":{"city":%s},"definitions":{"text":{"type":"string"}}}`, []change{
			{draft + " written out", beside, written, is.counted, true},
			{draft + " added", bare, beside, is.ignored, true},
		})
		checkChanges(t, shred.JSON, `{`+draft+`"$ref":"#/definitions/text","definitions":{"text":%s}}`, []change{
			{draft + " defined beside it", `{"type":"string"}`, written, false, true},
		})
	}
}

func TestAChangeOfDraftCountsUnderAnOpaqueKeyword(t *testing.T) {
	for _, beside := range []string{`"maxLength":2`, `"items":{"$ref":"#/definitions/text"}`} {
		checkChanges(t, shred.JSON, `{"$schema":"%s","definitions":{"text":{"type":"string"}},"not":{"$ref":"#/definitions/text",`+beside+`}}`, []change{
			{beside, "https://json-schema.org/draft/2020-12/schema", "http://json-schema.org/draft-07/schema#", false, false},
		})
	}
}

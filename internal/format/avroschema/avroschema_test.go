package avroschema

import (
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/avro"
	"pgregory.net/rapid"
)

func record(fields string) string { return `{"type":"record","name":"R","fields":[` + fields + `]}` }

func parse(t interface{ Fatalf(string, ...any) }, text string) (*avro.Schema, *Type) {
	schema, typ, err := new(Parser).Parse(text)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return schema, typ
}

func TestOnlyAnInvalidDefaultIsLeftOut(t *testing.T) {
	const inner = `{"type":"record","name":"X","fields":[{"name":"a","type":"int"},{"name":"b","type":"int","default":1}]}`
	for _, c := range []struct{ typ, valid, invalid string }{
		{`"string"`, `""`, `null`},
		{`"boolean"`, `false`, `"false"`},
		{`"int"`, `-1`, `3000000000`},
		{`"long"`, `3000000000`, `"0"`},
		{`"double"`, `1`, `{}`},
		{`["null","string"]`, `null`, `0`},
		{`{"type":"enum","name":"E","symbols":["A"]}`, `"A"`, `"B"`},
		{`{"type":"fixed","name":"F","size":1}`, `"\u00ff"`, `""`},
		{`{"type":"array","items":"int"}`, `[1]`, `[null]`},
		{`{"type":"map","values":"int"}`, `{"k":1}`, `[]`},
		{inner, `{"a":0}`, `{"b":0}`},
	} {
		for value, want := range map[string]bool{c.valid: true, c.invalid: false} {
			schema, _ := parse(t, record(`{"name":"f","type":`+c.typ+`,"default":`+value+`},{"name":"wrong","type":"int","default":null}`))
			// The library gives a union that begins with null that default in any case.
			if got := schema.Root().Fields[0].HasDefault; got != want && !strings.HasPrefix(c.typ, `["null"`) {
				t.Errorf("%s with the default %s has one: %t", c.typ, value, got)
			}
		}
	}
}

func TestAMistakeThatLeavesTheEncodingOpenIsRefused(t *testing.T) {
	for _, text := range []string{
		record(`{"name":"a-b","type":"int"}`), record(`{"name":"a","type":"Missing"}`), record(`{"type":"int"}`),
		record(`{"name":"a","type":"int"},{"name":"a","type":"int"}`), record(`{"name":"a","type":["int","int"]}`),
		`{"type":"record","name":"my-record","fields":[]}`, `{"type":"fixed","name":"F"}`, `{"type":"array"}`, `{}`, `1`, ``, `"int" "int"`,
	} {
		if _, _, err := new(Parser).Parse(text); err == nil {
			t.Errorf("%s is taken", text)
		}
	}
}

func TestADecimalMayChangeItsPrecisionButNotItsScale(t *testing.T) {
	decimal := func(precision, scale int) *Type {
		_, typ := parse(t, record(fmt.Sprintf(`{"name":"price","type":["null",{"type":"bytes","logicalType":"decimal","precision":%d,"scale":%d}]}`, precision, scale)))
		return typ
	}
	for _, err := range []error{decimal(12, 2).CanRead(decimal(10, 2)), decimal(10, 2).CanRead(decimal(12, 2))} {
		if err != nil {
			t.Error(err)
		}
	}
	if err := decimal(12, 4).CanRead(decimal(10, 2)); err == nil || !strings.Contains(err.Error(), "price: ") {
		t.Errorf("another scale gives %v", err)
	}
}

func TestAnInvalidDefaultLetsAFieldBeAdded(t *testing.T) {
	_, old := parse(t, record(``))
	_, next := parse(t, record(`{"name":"f","type":"string","default":null}`))
	if err := next.CanRead(old); err != nil {
		t.Error(err)
	}
}

// anyType draws from few names, so that two types often agree. No union begins with null, to which the library would give a default.
// No alias is in a union, where the library prefers it to another branch's own name, and so has a schema fail to read itself.
// Each alias has a namespace, since the library lets one without match in any, and Apache Avro does not.
func anyType(t *rapid.T, depth int, defined map[string]bool) string {
	kind := rapid.IntRange(0, 6).Draw(t, "kind")
	name := rapid.SampledFrom([]string{"a.A", "a.B", "b.A"}).Draw(t, "name")
	alias := rapid.SampledFrom([]string{"", "", `"b.A"`, `"a.B"`}).Draw(t, "alias")
	if alias != "" {
		name = "c.C" + fmt.Sprint(len(defined)) // never used by its name
	}
	named := fmt.Sprintf(`"name":%q,"aliases":[%s]`, name, alias)
	switch {
	case depth == 0 || kind == 0:
		return fmt.Sprintf("%q", rapid.SampledFrom(primitives[1:]).Draw(t, "primitive"))
	case kind == 1:
		return `{"type":"array","items":` + anyType(t, depth-1, defined) + `}`
	case kind == 2:
		union := `[` + anyType(t, depth-1, defined) + `,` + anyType(t, depth-1, defined) + `,"null"]`
		return strings.NewReplacer(`"aliases":["b.A"]`, `"aliases":[]`, `"aliases":["a.B"]`, `"aliases":[]`).Replace(union)
	case defined[name]:
		return fmt.Sprintf("%q", name)
	}
	defined[name] = true
	switch kind {
	case 3:
		return `{"type":"enum",` + named + `,"symbols":` + rapid.SampledFrom([]string{`["X"]`, `["X","Y"]`, `["Y"],"default":"Y"`}).Draw(t, "symbols") + `}`
	case 4:
		return fmt.Sprintf(`{"type":"fixed",%s,"size":%d}`, named, rapid.IntRange(1, 2).Draw(t, "size"))
	}
	first := rapid.SampledFrom([]string{`"x"`, `"y"`, `"y","aliases":["x"]`}).Draw(t, "first")
	second := rapid.SampledFrom([]string{"", `,{"name":"z","type":"int"}`, `,{"name":"z","type":"int","default":0}`}).Draw(t, "second")
	return `{"type":"record",` + named + `,"fields":[{"name":` + first + `,"type":` + anyType(t, depth-1, defined) + `}` + second + `]}`
}

func TestOnValidSchemasTheVerdictIsTheLibrarys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var schemas []*avro.Schema
		var types []*Type
		for range 20 {
			if schema, typ, err := new(Parser).Parse(anyType(t, 3, map[string]bool{})); err == nil {
				schemas = append(schemas, schema)
				types = append(types, typ)
			}
		}
		for r := range types {
			for w := range types {
				got, want := types[r].CanRead(types[w]), avro.CheckCompatibility(schemas[w], schemas[r])
				if (got == nil) != (want == nil) {
					t.Fatalf("%s\nreading %s\ngives %v; the library gives %v", schemas[r], schemas[w], got, want)
				}
			}
		}
	})
}

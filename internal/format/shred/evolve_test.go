package shred_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
)

func describe(columns []column.Column) string {
	var parts []string
	for _, c := range columns {
		if parts = append(parts, c.Name+" "+c.Type()); c.Nested() {
			parts[len(parts)-1] += "<" + describe(c.Children) + ">"
		}
	}
	return strings.Join(parts, ", ")
}

func record(id int, fields string) shred.Schema {
	return shred.Schema{ID: id, Type: shred.Avro, Text: `{"type":"record","name":"R","fields":[` + fields + `]}`}
}

func object(id int, properties string) shred.Schema {
	return shred.Schema{ID: id, Type: shred.JSON, Text: `{"type":"object","properties":{` + properties + `}}`}
}

func with(s shred.Schema, references ...shred.Reference) shred.Schema {
	s.References = references
	return s
}

func TestSchemasBecomeColumns(t *testing.T) {
	for want, schemas := range map[string][]shred.Schema{
		"value string":                    {{ID: 1, Text: `"string"`}, {ID: 2, Type: shred.JSON, Text: `{"type":"string"}`}},
		"value string, value_json string": {{ID: 1, Text: `"string"`}, {ID: 2, Type: shred.JSON, Text: `{"type":"object"}`}},
		"a long, b double, c date":        {record(1, `{"name":"a","type":"int"},{"name":"b","type":"float"}`), object(2, `"a":{"type":"integer"},"b":{"type":"number"},"c":{"type":"string","format":"date"}`)},
		"a long, a_double double":         {object(1, `"a":{"type":"integer"}`), object(2, `"a":{"type":"number"}`), object(3, `"a":{"type":"number"}`)},
		"a double":                        {object(1, `"a":{"type":"number"}`), object(2, `"a":{"type":"integer"}`)},
		"a long, a_string_2 string, a_string boolean": {
			object(1, `"a":{"type":"integer"}`), object(2, `"a":{"type":"string"},"a_string":{"type":"boolean"}`)},
		"a list<element struct<x long, y boolean>>": {
			object(1, `"a":{"items":{"properties":{"x":{"type":"integer"}}}}`), object(2, `"a":{"items":{"properties":{"y":{"type":"boolean"}}}}`)},
		"a struct<x long, y double>, b string, c double, d string": {object(1, `
			"a":{"allOf":[{"properties":{"x":{"const":1}}},{"properties":{"y":{"enum":[1,2.5]}}}]},
			"b":{"type":["string","integer"]}, "c":{"anyOf":[{"type":"null"},{"type":"number"}]}, "d":{"enum":["x",null]}`)},
		"a struct<cents long>": {with(object(1, `"a":{"$ref":"money.json"}`),
			shred.Reference{"money.json", `{"properties":{"cents":{"$ref":"units.json#/$defs/n"}}}`}, shred.Reference{"units.json", `{"$defs":{"n":{"type":"integer"}}}`})},
		"a struct<unit string>, b string": {with(record(1, `{"name":"a","type":"x.Money"},{"name":"b","type":["null","x.Unit"]}`),
			shred.Reference{"x.Money", `{"type":"record","name":"Money","namespace":"x","fields":[{"name":"unit","type":"Unit"}]}`},
			shred.Reference{"x.Unit", `{"type":"enum","name":"x.Unit","symbols":["EUR"]}`})},
		"a struct<int int, string string>": {record(1, `{"name":"a","type":["int","null","string"]}`)},
	} {
		layout, err := evolve.Evolve(shred.Layout{}, schemas)
		if got := describe(layout.Typed); got != want || err != nil {
			t.Errorf("got %s (%v), want %s", got, err, want)
			continue
		}
		newTable(t, schemas...)
	}
}

func TestEveryVersionFillsTheColumnsThatItHas(t *testing.T) {
	tb := newTable(t,
		record(1, `{"name":"a","type":"int"},{"name":"s","type":{"type":"record","name":"S","fields":[{"name":"x","type":"float"}]}}`),
		object(2, `"a":{"type":"string"},"s":{"properties":{"x":{"type":"number"},"y":{"items":{"type":"boolean"}}}}`))
	example{"old", string(frame(1, 2, 0, 0, 0xc0, 0x3f)), "typed", row{"a": int64(1), "a_string": nil, "s": row{"x": 1.5}}}.run(t, tb)
	example{"new", `{"a":"1","s":{"y":[true]}}`, "typed", row{"a": nil, "a_string": "1", "s": row{"y": []any{true}}}}.run(t, tb)
}

func TestBareValuesGetOneColumn(t *testing.T) {
	tb := newTable(t, shred.Schema{ID: 1, Text: `["null","long"]`}, shred.Schema{ID: 2, Type: shred.JSON, Text: `{"type":"integer"}`})
	example{"Avro", string(frame(1, 2, 14)), "typed", row{"value": int64(7)}}.run(t, tb)
	example{"JSON", ` 7`, "typed", row{"value": int64(7)}}.run(t, tb)
}

func TestEvolveOnlyGrowsAndLeavesItsArgumentAlone(t *testing.T) {
	first, second := record(1, `{"name":"a","type":"int"}`), record(2, `{"name":"b","type":"int"},{"name":"a","type":"long"}`)
	old, err := evolve.Evolve(shred.Layout{}, []shred.Schema{first})
	check(t, err)
	before, _ := json.Marshal(old)
	grown, err := evolve.Evolve(old, []shred.Schema{second}) // the first version was deleted
	check(t, err)
	if after, _ := json.Marshal(old); string(before) != string(after) {
		t.Errorf("the old layout became %s", after)
	}
	if grown.Version != old.Version+1 || !grown.Knows(1) || grown.Typed[0].ID != old.Typed[0].ID || describe(grown.Typed) != "a long, b int" {
		t.Errorf("grew into %+v", grown)
	}
	if again, err := evolve.Evolve(grown, []shred.Schema{first, second}); err != nil || again.Version != grown.Version {
		t.Errorf("nothing was new, but got version %d and %v", again.Version, err)
	}
}

func TestASchemaWithAnAwkwardPartNeedsATableWithExtra(t *testing.T) {
	doubling := `"d0":{"type":"integer"}`
	for i := range 40 {
		doubling += fmt.Sprintf(`,"d%d":{"properties":{"a":{"$ref":"#/$defs/d%d"},"b":{"$ref":"#/$defs/d%[2]d"}}}`, i+1, i)
	}
	for _, try := range []struct {
		reason string
		schema shred.Schema
	}{
		{"contains itself", record(1, `{"name":"next","type":["null","R"]}`)},
		{"contains itself", shred.Schema{ID: 1, Type: shred.Protobuf, Text: `syntax = "proto3"; message Tree { repeated Tree twigs = 1; }`}},
		{"is a group", shred.Schema{ID: 1, Type: shred.Protobuf, Text: `syntax = "proto2"; message M { optional group G = 1 {} }`}},
		{`"_KAFKA_x" is reserved`, object(1, `"_KAFKA_x":{}`)},
		{`"_file" is reserved`, object(1, `"_file":{}`)},
		{`"ID" from another`, object(1, `"id":{},"ID":{}`)},
		{`"a.b" from another`, object(1, `"a":{"properties":{"b":{}}},"a.b":{}`)},
		{"holds a quote", object(1, `"a\"":{}`)},
		{"holds a quote", shred.Schema{ID: 1, Type: shred.JSON, Text: `{"items":{"properties":{"a\"":{}}}}`}},
		{"more than 1000 fields", shred.Schema{ID: 1, Type: shred.JSON, Text: `{"$ref":"#/$defs/d40","$defs":{` + doubling + `}}`}},
		{"nests more than", shred.Schema{ID: 1, Text: strings.Repeat(`{"type":"array","items":`, 40) + `"int"` + strings.Repeat("}", 40)}},
	} {
		if _, err := evolve.Evolve(shred.Layout{}, []shred.Schema{try.schema}); !errors.Is(err, evolve.ErrNotTable) || !strings.Contains(err.Error(), try.reason) {
			t.Errorf("want %q, got %v", try.reason, err)
		}
		layout, err := evolve.Evolve(shred.Layout{Extra: true}, []shred.Schema{try.schema})
		check(t, errors.Join(err, checkNames(layout.Typed, "", map[string]string{})))
		if columns := column.LastID(layout.Typed) - column.FirstTypedID; columns > evolve.MaxFields {
			t.Errorf("%s: %d columns", try.reason, columns)
		}
		evolvedTable(t, shred.Layout{Extra: true}, try.schema).shred(t, frame(1, 0))
	}
}

func TestAnInvalidSchemaIsRefused(t *testing.T) {
	for _, s := range []shred.Schema{
		{ID: 1, Text: `{"type":"thing"}`}, {ID: 1, Type: shred.JSON, Text: `{`}, object(1, `"a":{"$ref":"absent.json"}`), object(1, `"a":{"type":"text"}`),
		{ID: 1, Type: shred.Protobuf, Text: `syntax = "proto3"; import "absent.proto";`}, {ID: 1, Type: "XML"}, {Text: `"int"`},
	} {
		if _, err := evolve.Evolve(shred.Layout{}, []shred.Schema{s}); !errors.Is(err, evolve.ErrInvalid) {
			t.Errorf("%+v: %v", s, err)
		}
	}
}

// FuzzAcceptedSchemaCanShred matters because a layout that a Shredder refused
// would stall its table.
func FuzzAcceptedSchemaCanShred(f *testing.F) {
	seeds := []shred.Schema{schemaFile(f, 1, shred.Avro, "all.avsc"), schemaFile(f, 2, shred.JSON, "all.json"), schemaFile(f, 3, shred.Protobuf, "all.proto")}
	for i, s := range seeds {
		f.Add(uint8(i), s.Text, []byte(`{"id":1}`))
	}
	f.Add(uint8(0), avroTree, []byte("\x02\x02\x04ab\x02\x02\x00\x00"))
	f.Add(uint8(1), `{"properties":{"ID":{"items":{"$ref":"#"}},"_file":{}}}`, []byte(`{"ID":[{}],"_file":1}`))
	f.Add(uint8(2), protobufTree, []byte("\x00\x1a\x02\x08\x07\x10\x03"))
	f.Fuzz(func(t *testing.T, kind uint8, text string, body []byte) {
		base := seeds[int(kind/3)%len(seeds)]
		schemas := []shred.Schema{base, {ID: 4, Type: seeds[int(kind)%len(seeds)].Type, Text: text}}
		for _, empty := range []shred.Layout{{}, {Extra: true}} {
			if _, err := evolve.Evolve(empty, schemas); err == nil {
				tb := evolvedTable(t, empty, schemas...)
				tb.shred(t, frame(4, body...))
				tb.shred(t, frame(base.ID, body...))
			}
		}
	})
}

// checkNames fails if engines could not take the columns, or tell them apart.
func checkNames(columns []column.Column, parent string, seen map[string]string) error {
	for _, c := range columns {
		path := shred.JoinPath(parent, c.Name)
		if other, repeated := seen[path]; repeated || !shred.IsColumnName(c.Name, parent == "") || len(c.Name) > shred.MaxNameBytes {
			return fmt.Errorf("the column %q is unusable, or taken for %q", c.Name, other)
		}
		seen[path] = c.Name
		if err := checkNames(c.Children, path, seen); err != nil {
			return err
		}
	}
	return nil
}

// withReserved returns a table to which an earlier release has given a column of this name.
func withReserved(t *testing.T, name string) shred.Layout {
	made, err := evolve.Evolve(shred.Layout{Extra: true}, []shred.Schema{record(1, `{"name":"file","type":"int"}`)})
	check(t, err)
	made.Typed[0].Name = name
	made.Plans[0].Root.Fields[0].Name = name
	return made
}

func TestAColumnWhoseNameHasBecomeReservedIsStillFilled(t *testing.T) {
	tb := evolvedTable(t, withReserved(t, "__filename"), record(2, `{"name":"__filename","type":"long"}`))
	example{"a later version", string(frame(2, 14)), "typed", row{"__filename": int64(7)}}.run(t, tb)
}

func TestAnOlderTableLosesTheColumnThatAnEngineRefuses(t *testing.T) {
	for _, name := range []string{"$path", "__filename"} {
		layout, err := evolve.Evolve(withReserved(t, name), []shred.Schema{record(2, `{"name":"id","type":"int"}`)})
		check(t, err)
		shown, _ := layout.Shown(shred.Naming{})
		check(t, checkNames(shown, "", map[string]string{}))
	}
}

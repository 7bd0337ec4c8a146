package shred_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/twmb/avro"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/dynamicpb"
	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
)

const (
	avroTree = `{"type":"record","name":"Tree","fields":[
		{"name":"id","type":"long"},
		{"name":"ID","type":["null","string"]},
		{"name":"_deleted","type":["null",{"type":"enum","name":"Why","symbols":["LOST","SOLD"]},"double","boolean"]},
		{"name":"stops","type":["null",{"type":"array","items":{"type":"record","name":"Stop","fields":[
			{"name":"n","type":"int"}, {"name":"via","type":["null","Stop"]}]}}]},
		{"name":"twigs","type":{"type":"map","values":"Tree"}}]}`
	protobufTree = `syntax = "proto3";
		message Tree { int64 id = 1; sint32 ID = 2; repeated Tree twigs = 3; Tree parent = 4;
			repeated sfixed32 marks = 5; map<string, Tree> named = 6; float _deleted = 7; }`
)

func TestASpareFieldIsJSONInExtra(t *testing.T) {
	avroExamples := []example{
		{"nothing but an empty map", "\x02\x00\x00\x00\x00", "typed", row{"id": int64(1), extra: `{"twigs":{}}`}},
		{"names", "\x02\x02\x04a\"\x02\x02\x00\x00", "typed", row{"id": int64(1), extra: `{"ID":"a\"","_deleted":"SOLD","twigs":{}}`}},
		{"not a number", "\x02\x00\x04\x01\x00\x00\x00\x00\x00\xf8\x7f\x00\x00", "typed", row{extra: `{"_deleted":"NaN","twigs":{}}`}},
		{"within a list", "\x02\x00\x00\x02\x04\x02\x00\x04\x02\x05\x00\x00\x00", "typed", row{
			"stops": []any{row{"n": int64(1)}, row{"n": int64(2)}}, extra: `{"stops":[null,{"via":{"n":-3,"via":null}}],"twigs":{}}`}},
		{"within itself", "\x02\x00\x00\x00\x02\x02k\x04\x00\x06\x01\x00\x00\x00", "typed", row{
			extra: `{"twigs":{"k":{"id":2,"ID":null,"_deleted":true,"stops":null,"twigs":{}}}}`}},
		{"a padded length", "\x02\x02\x82\x00a\x00\x00\x00", "raw", row{extra: `{"ID":"a","twigs":{}}`}},
		{"cut short", "\x02\x02\x08a", shred.CutShort, row{"id": int64(1), extra: nil}},
		{"too deep", strings.Repeat("\x02\x00\x00\x00\x02\x00", shred.MaxJSONDepth), "nested too deeply", row{extra: nil}},
	}
	tb := evolvedTable(t, shred.Layout{Extra: true}, shred.Schema{ID: 1, Text: avroTree})
	for _, e := range avroExamples {
		e.value = string(frame(1)) + e.value
		e.run(t, tb)
	}

	protobufExamples := []example{
		{"nothing", "\x08\x01", "typed", row{"id": int64(1), extra: nil}},
		{"names", "\x10\x03\x3d\x00\x00\xc0\x3f", "typed", row{extra: `{"ID":-2,"_deleted":1.5}`}},
		{"an empty message", "\x22\x00", "typed", row{extra: `{"parent":{}}`}},
		{"within itself", "\x1a\x02\x08\x07\x22\x06\x2a\x04\xff\xff\xff\xff\x1a\x02\x78\x01", "typed",
			row{extra: `{"twigs":[{"id":7},{"15":[1]}],"parent":{"marks":[-1]}}`}},
		{"a map", "\x32\x05\x0a\x01k\x12\x00", "typed", row{extra: `{"named":[{"key":"k","value":{}}]}`}},
		{"a message in parts", "\x22\x02\x08\x01\x22\x02\x10\x02", "typed", row{extra: `{"parent":{"id":1,"ID":1}}`}},
		{"the wrong wire type", "\x10\x02\x12\x00", "typed", row{extra: `{"ID":1,"2":[""]}`}},
		{"twice", "\x10\x02\x10\x04", "raw", row{extra: `{"ID":2}`}},
	}
	tb = evolvedTable(t, shred.Layout{Extra: true}, shred.Schema{ID: 1, Type: shred.Protobuf, Text: protobufTree})
	for _, e := range protobufExamples {
		e.value = string(frame(1, 0)) + e.value
		e.run(t, tb)
	}

	tb = evolvedTable(t, shred.Layout{Extra: true}, object(1, `"id":{"type":"integer"},"ID":{"type":"string"},"next":{"$ref":"#"}`))
	example{"JSON", `{"id":1,"ID":"x","next":{"id":2}}`, "typed", row{"id": int64(1), "next": `{"id":2}`, extra: `{"ID":"x"}`}}.run(t, tb)
}

func TestFieldsBeyondTheLimitAreSpareAndShallowOnesComeFirst(t *testing.T) {
	var members []string
	for i := range evolve.MaxFields + 200 {
		members = append(members, fmt.Sprintf(`{"name":"f%d","type":"int"}`, i))
	}
	wide := `{"name":"wide","type":{"type":"record","name":"W","fields":[` + strings.Join(members, ",") + `]}}`
	tb := evolvedTable(t, shred.Layout{Extra: true}, record(1, wide+`,{"name":"last","type":"int"}`))

	result, columns := tb.shred(t, frame(1, []byte(strings.Repeat("\x02", len(members)+1))...))
	var left map[string]map[string]int
	check(t, json.Unmarshal(result.Extra, &left))
	if typed := len(columns["wide"].(row)); columns["last"] != int64(1) || typed != evolve.MaxFields-2 || typed+len(left["wide"]) != len(members) {
		t.Errorf("last is %v, %d fields have columns, and %d are in the extra", columns["last"], typed, len(left["wide"]))
	}
}

// A reserved name makes every type spare.
func TestAnyValueOfASpareFieldGivesBackItsBytes(t *testing.T) {
	all := schemaFile(t, 1, shred.Avro, "all.avsc").Text
	avroTable := evolvedTable(t, shred.Layout{Extra: true}, record(1, `{"name":"_file","type":`+all+`}`))
	encoder := avro.MustParse(all)
	protobufTable := evolvedTable(t, shred.Layout{Extra: true}, shred.Schema{
		ID: 1, Type: shred.Protobuf, Text: `syntax = "proto3"; import "all.proto"; message Outer { All _file = 1; }`,
		References: []shred.Reference{{Name: "all.proto", Text: schemaFile(t, 1, shred.Protobuf, "all.proto").Text}},
	})
	descriptor := allMessage(t)

	rapid.Check(t, func(t *rapid.T) {
		wantTyped := func(tb *table, prefix, body []byte) {
			if result, _ := tb.shred(t, append(prefix, body...)); result.Shape == nil || result.Extra == nil {
				t.Fatalf("%q is kept whole: %q", body, result.Unfit)
			}
			tb.shred(t, append(prefix, mutate(t, body)...))
		}
		body, err := encoder.Encode(avroValue.Draw(t, "value"))
		check(t, err)
		wantTyped(avroTable, frame(1), body)

		message := dynamicpb.NewMessage(descriptor)
		fillMessage(t, message)
		body, err = proto.Marshal(message)
		check(t, err)
		wantTyped(protobufTable, frame(1, 0, 0x0a), protowire.AppendBytes(nil, body))
	})
}

func TestAHeaderCanNameTheSchema(t *testing.T) {
	guid := uuid.UUID{1, 2, 3}
	two := shred.Schema{ID: 2, Type: shred.Protobuf, GUID: guid, Text: `syntax = "proto3"; message A { int32 a = 1; } message B { int32 b = 1; }`}
	tb := evolvedTable(t, shred.Layout{Extra: true}, record(1, `{"name":"n","type":"int"}`), two)
	byGUID := "\x01" + string(guid[:])
	for _, try := range []struct {
		header string
		example
	}{
		{string(frame(1)), example{"an id", "\x0e", "typed", row{"n": int64(7)}}},
		{byGUID + "\x00", example{"a GUID", "\x08\x07", "typed", row{"a": int64(7)}}},
		{byGUID + "\x02\x02", example{"a second message", "\x08\x07", "typed", row{"a": nil, "b": int64(7)}}},
		{"neither", example{"the value's own", string(frame(1, 0x0e)), "typed", row{"n": int64(7)}}},
		{string(frame(9)), example{"an unknown id", "\x0e", "unknown schema id 9", nil}},
		{byGUID, example{"no message", "\x08\x07", shred.CutShort, nil}},
	} {
		tb.header = []byte(try.header)
		try.run(t, tb)
	}
}

func FuzzSpare(f *testing.F) {
	tb := evolvedTable(f, shred.Layout{Extra: true}, shred.Schema{ID: 1, Text: avroTree}, shred.Schema{ID: 2, Type: shred.Protobuf, Text: protobufTree})
	f.Add(frame(1, []byte("\x02\x00\x00\x02\x04\x02\x00\x04\x02\x05\x00\x00\x02\x02k\x04\x00\x06\x01\x00\x00\x00")...), []byte(nil))
	f.Add([]byte("\x1a\x02\x08\x07\x22\x06\x2a\x04\xff\xff\xff\xff\x32\x05\x0a\x01k\x12\x00"), frame(2, 0))
	f.Fuzz(func(t *testing.T, value, header []byte) {
		tb.header = header
		tb.shred(t, value)
	})
}

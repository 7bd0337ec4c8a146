package shred_test

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/dynamicpb"
	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/shred"
)

const extra = "_kafka_extra"

var jsonExtraExamples = []example{
	{"nothing left", `{"id":1,"name":null}`, "typed", row{extra: nil}},
	{"an unknown null", `{"z":null,"id":1}`, "typed", row{"id": int64(1), extra: nil}},
	{"unknown members", `{"x": {"y":[1,"}\\"]}, "id": 1, "tip" : 5 }`, "typed", row{"id": int64(1), extra: `{"x": {"y":[1,"}\\"]},"tip" : 5}`}},
	{"at any depth", `{"place":{"lat":1,"alt":2},"stops":[{"lat":1},null,{"x":[]},{}],"t":true}`, "typed",
		row{"place": row{"lat": 1.0}, extra: `{"place":{"alt":2},"stops":[null,null,{"x":[]}],"t":true}`}},
	{"wrong types", `{"id":12.5,"ok":true,"day":"soon","place":[1],"grid":[[1],[2,"c"],{}],"scores":{"a":1,"b\"":"x"}}`, "id: not a 64-bit integer", row{
		"id": nil, "ok": true, "grid": []any{[]any{int64(1)}, []any{int64(2), nil}, nil}, "scores": row{"a": 1.0, `b"`: nil},
		extra: `{"id":12.5,"day":"soon","place":[1],"grid":[null,[null,"c"],{}],"scores":{"b\"":"x"}}`}},

	{"replaced by a later member", `{"place":{"x":1},"id":"7","place":{"y":2},"id":7}`, "id: not a 64-bit integer", row{"id": int64(7), extra: `{"place":{"y":2}}`}},
	{"replaced by its like", `{"place":{"x":1},"id":6,"place":{"y":2},"id":7}`, "raw", row{"id": int64(7), extra: `{"place":{"y":2}}`}},
	{"half a surrogate pair", `{"x":"\\ud83d\ud83d\ude00\ud83d!"}`, "raw", row{extra: `{"x":"\\ud83d\ud83d\ude00\ufffd!"}`}},

	{"beside a breach of the schema", `{"ok":null,"x":1}`, "ok: must not be null", row{extra: `{"x":1}`}},
	{"only what is JSON", "{\"x\":\"\\q\",\"y\":1,\"id\":[\"\xff\"],\"\xff\":1}", shred.NotJSON, row{extra: `{"y":1}`}},
	{"a repeated map key", `{"scores":{"a":"x","a":"y"}}`, "scores: a key is repeated", row{extra: `{"scores":{"a":"x"}}`}},
	{"cut short", `{"x":1,"id":"a"`, "id: not a 64-bit integer", row{extra: nil}},
	{"not an object", `[1]`, "not an object", row{extra: nil}},
	{"endless leftovers", `{"grid":[0` + strings.Repeat(",0", shred.MaxRowEntries/shred.PlaceEntries) + `]}`, "too many entries", row{extra: nil}},
}

var protobufExtraExamples = []example{
	{"nothing left", "\x08\x07", "typed", row{extra: nil}},
	{"every wire type", "\xf8\x07\x96\x01\x08\x07\xf3\x07\x08\x01\xf4\x07\xfd\x07\x01\x00\x00\x00\xf9\x07\x02\x00\x00\x00\x00\x00\x00\x00" +
		"\xfa\x07\x03a\n\"\xfa\x07\x01\xff", "typed",
		row{"id": int64(7), extra: `{"127":[150,{"fixed32":1},{"fixed64":2},"a\n\"",{"base64":"/w=="}],"126":[{"group":"CAH0Bw=="}]}`}},
	{"in lists that interleave", "\x5a\x00\x5a\x02\x18\x01\x52\x02\x18\x02\x5a\x02\x18\x03", "typed",
		row{extra: `{"stops":[null,{"3":[1]},{"3":[3]}],"place":{"3":[2]}}`}},
	{"in a map, before its key", "\x72\x06\x12\x02\x18\x01\x08\x05", "typed", row{extra: `{"places":{"5":{"3":[1]}}}`}},
	{"in a message without fields", "\xc2\x01\x02\x08\x01", "typed", row{"mark": true, extra: `{"mark":{"1":[1]}}`}},
	{"the wrong wire type", "\x0a\x00\x10\x01", "typed", row{"count": int64(1), extra: `{"1":[""]}`}},

	{"a padded varint", "\xf8\x07\x81\x00", "raw", row{extra: `{"127":[1]}`}},
	{"a message in parts", "\x52\x02\x18\x01\x52\x02\x18\x02", "raw", row{extra: `{"place":{"3":[1,2]}}`}},
	{"the loser of a oneof", "\x82\x01\x02\x18\x01\x7a\x01a", "raw", row{"word": "a", extra: nil}},
}

func TestExtraHoldsWhatColumnsDoNot(t *testing.T) {
	tb := evolvedTable(t, shred.Layout{Extra: true}, schemaFile(t, 1, shred.JSON, "all.json"))
	for _, e := range jsonExtraExamples {
		e.run(t, tb)
	}
	tb = evolvedTable(t, shred.Layout{Extra: true}, schemaFile(t, 1, shred.Protobuf, "all.proto"))
	for _, e := range protobufExtraExamples {
		e.value = string(frame(1, 0)) + e.value
		e.run(t, tb)
	}
}

func TestLeftoversAreStoredOnceAndLeaveShapesAlike(t *testing.T) {
	tb := evolvedTable(t, shred.Layout{Extra: true}, schemaFile(t, 1, shred.JSON, "all.json"))
	first, _ := tb.shred(t, []byte(`{"x":"seven","note":"short"}`))
	shape := bytes.Clone(first.Shape)
	second, _ := tb.shred(t, []byte(`{"y":[7,8],"remark":"a good deal longer"}`))
	if shape == nil || !bytes.Equal(shape, second.Shape) {
		t.Errorf("the shapes are %q and %q", shape, second.Shape)
	}
}

// An older schema that knows little leaves most of a message over.
func TestProtobufOfANewerSchemaIsTyped(t *testing.T) {
	tb := evolvedTable(t, shred.Layout{Extra: true}, shred.Schema{ID: 1, Type: shred.Protobuf, Text: `syntax = "proto3";
		message All { int64 id = 1; Place place = 10; repeated Place stops = 11; map<int32, Place> places = 14; }
		message Place { double lat = 1; }`})
	d := allMessage(t)
	rapid.Check(t, func(t *rapid.T) {
		m := dynamicpb.NewMessage(d)
		fillMessage(t, m)
		body, err := proto.Marshal(m)
		check(t, err)
		if result, _ := tb.shred(t, frame(1, append([]byte{0}, body...)...)); result.Shape == nil {
			t.Fatalf("%q is kept whole: %q", body, result.Unfit)
		}
		tb.shred(t, frame(1, append([]byte{0}, mutate(t, append(body, body...))...)...))
	})
}

func FuzzExtra(f *testing.F) {
	tb := evolvedTable(f, shred.Layout{Extra: true}, schemaFile(f, 1, shred.JSON, "all.json"), schemaFile(f, 2, shred.Protobuf, "all.proto"))
	for _, e := range jsonExtraExamples {
		f.Add([]byte(e.value[:min(len(e.value), 500)]))
	}
	for _, e := range protobufExtraExamples {
		f.Add(append(frame(2, 0), e.value...))
	}
	f.Fuzz(func(t *testing.T, value []byte) { tb.shred(t, value) })
}

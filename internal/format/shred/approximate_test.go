package shred_test

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/shred"
)

func TestTheNanosecondsOfAJSONTimeAreInSomeColumn(t *testing.T) {
	tb := oneJSONMember(t, `{"type":"string","format":"date-time"}`)
	minute := time.Date(2024, 3, 1, 10, 15, 0, 0, time.UTC).UnixMicro()
	for text, micros := range map[string]int64{
		"2024-03-01 11:15:30.123456789 +0100 CET": 30_123_456,
		"2024-03-01T10:15:30,0000000001Z":         30_000_000,
		"2024-03-01T10:15:60Z":                    60_000_000,
	} {
		value := `{"v":"` + text + `"}`
		example{text, value, "typed", row{"v": minute + micros, extra: value}}.run(t, tb)
	}
	example{"a zone", `{"v":"2024-03-01 11:45:00 +01:30"}`, "typed", row{"v": minute, extra: nil}}.run(t, tb)
}

func TestAValueThatBreaksItsJSONSchemasTypeHasAnError(t *testing.T) {
	text, integer := oneJSONMember(t, `{"type":"string"}`), oneJSONMember(t, `{"type":"integer"}`)
	for _, prefix := range []string{"", string(frame(1))} {
		example{"a number", prefix + `{"v":150}`, "v: not a string", row{"v": "150"}}.run(t, text)
		example{"an object", prefix + `{"v":{"a":1}}`, "v: not a string", row{"v": `{"a":1}`}}.run(t, text)
		example{"in quotes", prefix + `{"v":"3"}`, "v: not a 64-bit integer", row{"v": int64(3)}}.run(t, integer)
	}
	example{"no schema", `{"v":150}`, "typed", row{"v": "150"}}.run(t, inferredFrom(t, `{"v":"a"}`))
}

func TestAProtobufValueThatItsCellOnlyApproachesShowsThat(t *testing.T) {
	tb := evolvedTable(t, shred.Layout{Extra: true}, protobufFile(1, `import "google/protobuf/timestamp.proto";
		message M { google.protobuf.Timestamp at = 1; repeated S states = 2; int32 n = 3; map<string, S> by = 4; } enum S { NEW = 0; }`))
	for _, e := range []example{
		{"nanoseconds", "\x0a\x05\x08\x01\x10\xe9\x07", "typed", row{"at": int64(1_000_001), extra: `{"at":"1970-01-01T00:00:01.000001001Z"}`}},
		{"microseconds", "\x0a\x05\x08\x01\x10\xe8\x07", "typed", row{"at": int64(1_000_001), extra: nil}},
		{"no symbol", "\x12\x02\x00\x07", "typed", row{extra: `{"states":[null,7]}`}},
		{"none in a map", "\x22\x05\x0a\x01k\x10\x07", "typed", row{extra: `{"by":{"k":7}}`}},
		{"cut", "\x18\x81\x80\x80\x80\x10", "n: too large", row{"n": int64(1)}},
	} {
		e.value = string(frame(1)) + "\x00" + e.value
		e.run(t, tb)
	}
}

func TestUnframedProtobufThatIsCutToFitItsSchemaHasAnError(t *testing.T) {
	tb := unframedTable(t, shred.Layout{Extra: true}, protobufFile(2, `message M { int32 n = 1; }`))
	example{"wide", "\x08\x81\x80\x80\x80\x10", "n: too large", row{"n": int64(1)}}.run(t, tb)
}

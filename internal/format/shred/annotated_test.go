package shred_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/shred"
)

func zigzagOf(n int64) string { return string(binary.AppendVarint(nil, n)) }

func avroSized(b string) string { return zigzagOf(int64(len(b))) + b }

func protobufMember(number protowire.Number, b string) string {
	return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), b))
}

// oneAvroField returns the table of a record with the field v. rest is the field's JSON after its name.
func oneAvroField(t failer, rest string) *table {
	return evolvedTable(t, shred.Layout{Extra: true}, shred.Schema{ID: 1, Text: `{"type":"record","name":"R","fields":[{"name":"v",` + rest + `}]}`})
}

func (tb *table) typeOf(name string) string {
	for _, n := range tb.tree.Root.Children {
		if n.Name == name {
			return n.Type()
		}
	}
	return "none"
}

const (
	variableScale = `{"type":"record","name":"io.debezium.data.VariableScaleDecimal","fields":[{"name":"scale","type":"int"},{"name":"value","type":"bytes"}]}`
	someMicros    = int64(1709288130123456)
)

func TestAnAnnotatedAvroFieldShowsWhatItMeans(t *testing.T) {
	connect := func(base, name string) string { return fmt.Sprintf(`"type":{"type":%q,"connect.name":%q}`, base, name) }
	debezium := func(base, name string) string { return connect(base, "io.debezium.time."+name) }
	decimal := func(precision, scale int) string {
		return fmt.Sprintf(`"type":{"type":"bytes","logicalType":"decimal","precision":%d,"scale":%d}`, precision, scale)
	}
	millis := someMicros / 1000
	for _, c := range []struct {
		field, value, columnType string
		want                     any
		kept, extra              string
	}{
		{field: debezium("int", "Date"), value: zigzagOf(19783), columnType: "date", want: int64(19783)},
		{field: debezium("long", "Timestamp"), value: zigzagOf(millis), columnType: "timestamp", want: millis * 1000},
		{field: debezium("long", "MicroTimestamp"), value: zigzagOf(someMicros), columnType: "timestamp", want: someMicros},
		{field: debezium("long", "MicroTimestamp"), value: zigzagOf(math.MaxInt64), columnType: "timestamp", want: int64(253402300799999999), extra: `{"v":9223372036854775807}`},
		{field: debezium("long", "NanoTimestamp"), value: zigzagOf(someMicros * 1000), columnType: "timestamp", want: someMicros},
		{field: debezium("long", "NanoTimestamp"), value: zigzagOf(-1), columnType: "timestamp", want: int64(-1), extra: `{"v":-1}`},
		{field: debezium("int", "Time"), value: zigzagOf(36930123), columnType: "string", want: "10:15:30.123000"},
		{field: debezium("long", "MicroTime"), value: zigzagOf(-838*3600e6 - 1), columnType: "string", want: "-838:00:00.000001"},
		{field: debezium("long", "NanoTime"), value: zigzagOf(36930123e6), columnType: "string", want: "10:15:30.123000"},
		{field: debezium("long", "NanoTime"), value: zigzagOf(7), columnType: "string", want: "00:00:00.000000007"},
		{field: debezium("int", "Year"), value: zigzagOf(2024), columnType: "int", want: int64(2024)},
		{field: debezium("string", "Date"), value: avroSized("x"), columnType: "string", want: "x"},
		{field: connect("long", "org.apache.kafka.connect.data.Timestamp"), value: zigzagOf(millis), columnType: "timestamptz", want: millis * 1000},
		{
			field: `"type":["null",{"type":"long","logicalType":"timestamp-nanos"}]`, value: "\x02" + zigzagOf(someMicros*1000+789),
			columnType: "timestamptz", want: someMicros, extra: `{"v":1709288130123456789}`,
		},
		{field: `"type":"long","logicalType":"timestamp-millis"`, value: zigzagOf(millis), columnType: "timestamptz", want: millis * 1000},
		{field: `"type":["null","int"],"logicalType":"date"`, value: "\x02" + zigzagOf(19783), columnType: "date", want: int64(19783)},
		{field: `"type":"string","logicalType":"date"`, value: avroSized("x"), columnType: "string", want: "x"},
		{field: `"type":"bytes","logicalType":"decimal","precision":9,"scale":2`, value: avroSized("\x04\xe2"), columnType: "decimal(9, 2)", want: "1250"},

		{field: decimal(64, 4), value: avroSized("\x12\xd6\x44"), columnType: "decimal(38, 4)", want: "1234500"},
		{field: decimal(64, 4), value: avroSized(strings.Repeat("\x7f", 17)), columnType: "decimal(38, 4)", kept: "v: not a decimal of its precision"},
		{field: decimal(65, 30), value: avroSized("\xff"), columnType: "string", want: "-0." + strings.Repeat("0", 29) + "1"},
		{
			field: decimal(78, 0), value: avroSized("\x00" + strings.Repeat("\xff", 32)), columnType: "string",
			want: "115792089237316195423570985008687907853269984665640564039457584007913129639935",
		},
		{field: decimal(78, 0), value: avroSized(""), columnType: "string", kept: "v: not a decimal"},
		{field: decimal(78, 0), value: avroSized(strings.Repeat("\x01", 5000)), columnType: "string", kept: "v: too many digits"},
		{
			field: `"type":{"type":"fixed","name":"F","size":20,"logicalType":"decimal","precision":40,"scale":2}`,
			value: strings.Repeat("\x00", 18) + "\x04\xe2", columnType: "string", want: "12.50",
		},
		{
			field: `"type":{"type":"bytes","connect.name":"org.apache.kafka.connect.data.Decimal","connect.parameters":{"scale":"2"}}`,
			value: avroSized("\x04\xe2"), columnType: "decimal(38, 2)", want: "1250",
		},
		{field: `"type":` + variableScale, value: zigzagOf(3) + avroSized("\x30\x39"), columnType: "string", want: "12.345"},
		{field: `"type":["null",` + variableScale + `]`, value: "\x02" + zigzagOf(-2) + avroSized("\xf4"), columnType: "string", want: "-1200"},
		{field: `"type":` + variableScale, value: zigzagOf(math.MaxInt32) + avroSized("\x01"), columnType: "string", kept: "v: too many digits"},
	} {
		tb := oneAvroField(t, c.field)
		if got := tb.typeOf("v"); got != c.columnType {
			t.Errorf("%s has a column of %s; want %s", c.field, got, c.columnType)
		}
		e := example{c.field, string(frame(1)) + c.value, "typed", row{"v": c.want, "_kafka_extra": nil}}
		if c.kept != "" {
			e.kept = c.kept
		}
		if c.extra != "" {
			e.columns["_kafka_extra"] = c.extra
		}
		e.run(t, tb)
	}
}

func TestAnAvroValueWhoseSchemaIsBytesHasNoLength(t *testing.T) {
	for _, text := range []string{`"bytes"`, `{"type":"bytes"}`} {
		tb := evolvedTable(t, shred.Layout{Extra: true}, shred.Schema{ID: 1, Text: text})
		for _, value := range []string{"\nHello!", "order 17", ""} {
			example{text, string(frame(1)) + value, "typed", row{"value": value}}.run(t, tb)
		}
		const doubt = "value: it may begin with its length, which some serializers write and others do not"
		example{text, string(frame(1)) + "\nHello", doubt, row{"value": "\nHello"}}.run(t, tb)
	}
	for text, want := range map[string]string{
		`{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}`:  "1250",
		`{"type":"bytes","logicalType":"decimal","precision":50,"scale":2}`: "12.50",
	} {
		example{text, string(frame(1, 0x04, 0xe2)), "typed", row{"value": want}}.run(t, evolvedTable(t, shred.Layout{Extra: true}, shred.Schema{ID: 1, Text: text}))
	}
	optional := evolvedTable(t, shred.Layout{Extra: true}, shred.Schema{ID: 1, Text: `["null","bytes"]`})
	example{"in a union", string(frame(1)) + "\x02\nHello", "typed", row{"value": "Hello"}}.run(t, optional)
}

// wantStoredOnce fails if a shape has had to keep the bytes of a value.
func wantStoredOnce(t failer, result shred.Row, overhead int) {
	t.Helper()
	if result.Shape == nil || len(result.Shape) > overhead {
		t.Fatalf("the shape is %q (unfit: %q)", result.Shape, result.Unfit)
	}
}

func TestADecimalsTextIsExactAndGivesItsBytesBack(t *testing.T) {
	tb := oneAvroField(t, `"type":`+variableScale)
	rapid.Check(t, func(t *rapid.T) {
		unscaled := rapid.SliceOfN(rapid.Byte(), 1, 60).Draw(t, "unscaled")
		scale := rapid.Int64Range(0, 60).Draw(t, "scale")
		result, columns := tb.shred(t, []byte(string(frame(1))+zigzagOf(scale)+avroSized(string(unscaled))))
		wantStoredOnce(t, result, 14)
		want := new(big.Rat).SetFrac(shred.SignedInteger(unscaled), new(big.Int).Exp(big.NewInt(10), big.NewInt(scale), nil))
		wantColumns(t, unscaled, columns["v"], want.FloatString(int(scale)))
	})
}

func TestEveryTimeOfDayGivesItsBytesBack(t *testing.T) {
	for _, name := range []string{"MicroTime", "NanoTime"} {
		tb := oneAvroField(t, `"type":{"type":"long","connect.name":"io.debezium.time.`+name+`"}`)
		rapid.Check(t, func(t *rapid.T) {
			result, _ := tb.shred(t, []byte(string(frame(1))+zigzagOf(rapid.Int64().Draw(t, "count"))))
			wantStoredOnce(t, result, 11)
		})
	}
}

func wellKnownTable(t failer) *table {
	return evolvedTable(t, shred.Layout{Extra: true}, shred.Schema{ID: 1, Type: shred.Protobuf, Text: `syntax = "proto3";
		import "google/protobuf/struct.proto"; import "confluent/type/decimal.proto";
		message E {
			google.protobuf.Struct props = 1; google.protobuf.Value one = 2; google.protobuf.ListValue all = 3;
			confluent.type.Decimal price = 4; map<string, google.protobuf.Value> named = 5;
		}`})
}

func TestWellKnownMessagesShowWhatTheyMean(t *testing.T) {
	m := protobufMember
	entry := func(key, value string) string { return m(1, m(1, key)+m(2, value)) }
	number := func(v float64) string { return string(shred.LE.AppendUint64([]byte{0x11}, math.Float64bits(v))) }
	deep := ""
	for range 2 * shred.MaxJSONDepth {
		deep = m(6, m(1, deep))
	}
	tb := wellKnownTable(t)
	for _, e := range []example{
		{"a struct", m(1, entry("seats", number(3))+entry("a\"", m(3, "x\n"))), "typed", row{"props": `{"seats":3,"a\"":"x\n"}`, "one": nil}},
		{"empty ones", m(1, "") + m(2, "") + m(3, ""), "typed", row{"props": "{}", "one": "null", "all": "[]"}},
		{"a repeated key", m(1, entry("a", "\x20\x01")+entry("a", "\x20\x00")), "typed", row{"props": `{"a":false}`}},
		{"a struct in parts", m(1, entry("a", "\x20\x01")) + m(1, entry("b", "\x08\x00")), "raw", row{"props": `{"a":true,"b":null}`}},
		{"not a number", m(2, number(math.NaN())), "typed", row{"one": `"NaN"`}},
		{"an id", m(2, number(1234567890123)), "typed", row{"one": "1234567890123"}},
		{"a map's absent value", m(5, m(1, "k")), "typed", row{"named": row{"k": "null"}}},
		{"not UTF-8", m(2, m(3, "\xff")), "one: not JSON, or nested too deeply", row{"one": nil}},
		{"too deep", m(2, deep), "one: not JSON, or nested too deeply", row{"one": nil}},
		{"a decimal", m(4, m(1, "\x04\xe2")+"\x10\x04\x18\x02"), "typed", row{"price": "12.50"}},
		{"its scale first", m(4, "\x18\x01"+m(1, "\xf1")), "typed", row{"price": "-1.5"}},
		{"its zero", m(4, ""), "typed", row{"price": "0"}},
		{"a malformed one", m(4, "\x0a\x05"), "price: not a decimal", row{"price": nil}},
	} {
		e.value = string(frame(1, 0)) + e.value
		e.run(t, tb)
	}
}

func anyJSON(depth int) *rapid.Generator[any] {
	kinds := []*rapid.Generator[any]{rapid.Just[any](nil), rapid.Bool().AsAny(), rapid.Float64().AsAny(), rapid.String().AsAny()}
	if depth > 0 {
		kinds = append(kinds, rapid.SliceOfN(anyJSON(depth-1), 0, 4).AsAny(), rapid.MapOfN(rapid.String(), anyJSON(depth-1), 0, 4).AsAny())
	}
	return rapid.OneOf(kinds...)
}

func TestAnyValueThatTheProtobufLibraryWritesIsItsJSON(t *testing.T) {
	tb := wellKnownTable(t)
	rapid.Check(t, func(t *rapid.T) {
		value, err := structpb.NewValue(anyJSON(3).Draw(t, "value"))
		check(t, err)
		encoded, err := proto.Marshal(value)
		check(t, err)
		result, columns := tb.shred(t, []byte(string(frame(1, 0))+protobufMember(2, string(encoded))))
		wantStoredOnce(t, result, 12)
		var got any
		check(t, json.Unmarshal([]byte(columns["one"].(string)), &got))
		if !reflect.DeepEqual(got, value.AsInterface()) {
			t.Fatalf("the column has %s", columns["one"])
		}
	})
}

// A damaged file may have any text under any argument.
func FuzzRecoded(f *testing.F) {
	for arg, text := range []string{"", "10:15:30.123000", "-12.50", `{"a":[1,{"b":"\n"}]}`, "true", `[null,""]`} {
		f.Add(uint32(arg), []byte(text))
	}
	f.Fuzz(func(_ *testing.T, arg uint32, text []byte) { shred.AppendRecoded(nil, arg, 1, text) })
}

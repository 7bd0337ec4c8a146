package shred_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/shred"
)

var protobufExamples = []example{
	{"empty", "", "typed", row{"id": int64(0), "name": nil, "color": "RED", "place": nil, "stops": []any{}, "u64": "0"}},
	{"other order, an explicit zero", "\x10\x00\x08\x07", "typed", row{"id": int64(7), "count": int64(0)}},
	{"unknown fields", "\xf8\x07\x01\x08\x07\xf3\x07\x08\x01\xf4\x07", "typed", row{"id": int64(7)}},
	{"an unknown enum number", "\x40\x09", "typed", row{"color": "9"}},
	{"packed, unpacked and apart", "\x62\x02\x01\x02\x08\x07\x60\x03", "typed", row{"deltas": []any{int64(-1), int64(1), int64(-2)}}},
	{"nanoseconds", "\x4a\x05\x08\x01\x10\xcf\x0f", "typed", row{"at": int64(1_000_001)}},
	{"nanoseconds before seconds", "\x4a\x05\x10\xcf\x0f\x08\x01", "typed", row{"at": int64(1_000_001)}},
	{"a map entry without a key", "\x72\x02\x12\x00", "typed", row{"places": row{"0": row{"lat": 0.0, "tags": []any{}}}}},

	{"a padded varint", "\x08\x87\x00", "raw", row{"id": int64(7)}},
	{"the last one wins", "\x08\x01\x08\x02", "raw", row{"id": int64(2)}},
	{"the last of a oneof wins", "\x7a\x01a\x82\x01\x00", "raw", row{"word": nil, "spot": row{"lat": 0.0, "tags": []any{}}}},
	{"a message in parts", "\x52\x03\x12\x01a\x52\x03\x12\x01b", "raw", row{"place": row{"lat": 0.0, "tags": []any{"a", "b"}}}},

	{"the wrong wire type", "\x0a\x00\x10\x01", "id: the wrong wire type", row{"count": int64(1)}},
	{"not UTF-8", "\x1a\x01\xff\x08\x07", "name: not valid UTF-8", row{"name": nil, "id": int64(7)}},
	{"cut short", "\x08\x07\x52\x09\x12", "place: " + shred.CutShort, row{"id": int64(7), "count": nil}},
}

func TestProtobufExamples(t *testing.T) {
	tb := newTable(t, schemaFile(t, 1, shred.Protobuf, "all.proto"))
	for _, e := range protobufExamples {
		e.value = string(frame(1, 0)) + e.value
		e.run(t, tb)
	}
}

func TestMessageIndexChoosesTheMessage(t *testing.T) {
	tb := newTable(t, shred.Schema{ID: 1, Type: shred.Protobuf, Text: `syntax = "proto3"; import "money.proto";
		message A { int32 a = 1; }
		message Part { int32 p = 1; }
		message B { Part part = 1; message C { shop.Money c = 1; } }`,
		References: []shred.Reference{{"money.proto", `syntax = "proto3"; package shop; message Money { int64 cents = 1; }`}}})
	for _, e := range []example{
		{"the short form", "\x00\x08\x01", "typed", row{"a": int64(1), "part": nil}},
		{"the long form", "\x02\x00\x08\x01", "typed", row{"a": int64(1)}},
		{"another message", "\x02\x04\x0a\x00", "typed", row{"a": nil, "part": row{"p": int64(0)}}},
		{"a nested message", "\x04\x04\x00\x0a\x02\x08\x05", "typed", row{"c": row{"cents": int64(5)}}},
		{"only a part", "\x02\x02\x08\x01", "the message index names no message that has columns", nil},
	} {
		e.value = string(frame(1)) + e.value
		e.run(t, tb)
	}
}

// Clients disagree on the number of such a message, so any guess could be wrong.
func TestMessageNestedBesideAMapIsKeptWhole(t *testing.T) {
	tb := newTable(t, shred.Schema{ID: 1, Type: shred.Protobuf, Text: `syntax = "proto3";
		message Z { map<string, int32> m = 1; message A { int32 a = 1; message C { int32 c = 1; } } message B { int32 b = 1; } }`})
	for _, index := range []string{"\x04\x00\x02", "\x04\x00\x04", "\x06\x00\x02\x00"} {
		example{"nested", string(frame(1)) + index + "\x08\x01", "the message index names no message that has columns", nil}.run(t, tb)
	}
}

func allMessage(t failer) protoreflect.MessageDescriptor {
	compiler := protocompile.Compiler{Resolver: protocompile.WithStandardImports(&protocompile.SourceResolver{})}
	files, err := compiler.Compile(context.Background(), "testdata/all.proto")
	check(t, err)
	return files[0].Messages().Get(0)
}

// protobufColumns converts what the protobuf package decodes.
func protobufColumns(m protoreflect.Message) any {
	fields, r := m.Descriptor().Fields(), row{}
	switch m.Descriptor().Name() {
	case "Mark":
		return true
	case "Timestamp":
		return m.Get(fields.Get(0)).Int()*1e6 + m.Get(fields.Get(1)).Int()/1000
	}
	for i := range fields.Len() {
		switch d, v := fields.Get(i), m.Get(fields.Get(i)); {
		case d.IsMap():
			entries := row{}
			for key, value := range v.Map().Range {
				entries[key.String()] = protobufColumn(d.MapValue(), value)
			}
			r[string(d.Name())] = entries
		case d.IsList():
			list := []any{}
			for i := range v.List().Len() {
				list = append(list, protobufColumn(d, v.List().Get(i)))
			}
			r[string(d.Name())] = list
		case m.Has(d) || !d.HasPresence():
			r[string(d.Name())] = protobufColumn(d, v)
		}
	}
	return r
}

func protobufColumn(d protoreflect.FieldDescriptor, v protoreflect.Value) any {
	switch x := v.Interface().(type) {
	case protoreflect.Message:
		return protobufColumns(x)
	case protoreflect.EnumNumber:
		if symbol := d.Enum().Values().ByNumber(x); symbol != nil {
			return string(symbol.Name())
		}
		return fmt.Sprint(int32(x))
	case int32:
		return int64(x)
	case uint32:
		return int64(x)
	case uint64:
		return fmt.Sprint(x)
	case float32, float64:
		return double(v.Float())
	case []byte:
		return string(x)
	}
	return v.Interface()
}

func agreeOnProtobuf(t failer, tb *table, d protoreflect.MessageDescriptor, body []byte) shred.Row {
	result, columns := tb.shred(t, append(frame(1, 0), body...))
	if m := dynamicpb.NewMessage(d); result.Unfit == nil && proto.Unmarshal(body, m) == nil {
		wantColumns(t, body, columns, protobufColumns(m))
	}
	return result
}

func fillMessage(t *rapid.T, m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		d := fields.Get(i)
		for range rapid.IntRange(0, 2).Draw(t, string(d.Name())) {
			switch {
			case m.Descriptor().Name() == "Timestamp" && i == 0:
				m.Set(d, protoreflect.ValueOf(rapid.Int64Range(shred.MinTimestampSeconds, shred.MaxTimestampSeconds).Draw(t, "seconds")))
			case m.Descriptor().Name() == "Timestamp":
				m.Set(d, protoreflect.ValueOf(rapid.Int32Range(0, 1e9-1).Draw(t, "nanos")))
			case d.IsMap():
				entries := m.Mutable(d).Map()
				entries.Set(drawValue(t, d.MapKey().Default()).MapKey(), drawValue(t, entries.NewValue()))
			case d.IsList():
				m.Mutable(d).List().Append(drawValue(t, m.Mutable(d).List().NewElement()))
			default:
				m.Set(d, drawValue(t, m.NewField(d)))
			}
		}
	}
}

var protobufScalarValues = map[string]*rapid.Generator[any]{
	"bool": rapid.Bool().AsAny(), "string": rapid.String().AsAny(), "[]uint8": rapid.SliceOfN(rapid.Byte(), 0, 300).AsAny(),
	"int32": rapid.Int32().AsAny(), "int64": rapid.Int64().AsAny(), "uint32": rapid.Uint32().AsAny(), "uint64": rapid.Uint64().AsAny(),
	"float32": rapid.Float32().AsAny(), "float64": rapid.Float64().AsAny(),
	"protoreflect.EnumNumber": rapid.SampledFrom([]protoreflect.EnumNumber{0, 1, -2, 7}).AsAny(),
}

// drawValue returns a random value of zero's type.
func drawValue(t *rapid.T, zero protoreflect.Value) protoreflect.Value {
	if m, ok := zero.Interface().(protoreflect.Message); ok {
		fillMessage(t, m)
		return zero
	}
	return protoreflect.ValueOf(protobufScalarValues[fmt.Sprintf("%T", zero.Interface())].Draw(t, "scalar"))
}

func TestProtobufIsTypedAndAgreesWithAnotherDecoder(t *testing.T) {
	tb, d := newTable(t, schemaFile(t, 1, shred.Protobuf, "all.proto")), allMessage(t)
	rapid.Check(t, func(t *rapid.T) {
		var joined []byte
		for range 2 {
			m := dynamicpb.NewMessage(d)
			fillMessage(t, m)
			body, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
			check(t, err)
			if result := agreeOnProtobuf(t, tb, d, body); result.Shape == nil {
				t.Fatalf("%q is kept whole: %q", body, result.Unfit)
			}
			joined = append(joined, body...)
		}
		agreeOnProtobuf(t, tb, d, joined)
		agreeOnProtobuf(t, tb, d, mutate(t, joined))
	})
}

func FuzzProtobuf(f *testing.F) {
	tb, d := newTable(f, schemaFile(f, 1, shred.Protobuf, "all.proto")), allMessage(f)
	for _, e := range protobufExamples {
		f.Add([]byte(e.value))
	}
	f.Fuzz(func(t *testing.T, body []byte) { agreeOnProtobuf(t, tb, d, body) })
}

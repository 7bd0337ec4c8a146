package shred_test

import (
	"bytes"
	"fmt"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/twmb/avro"
	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

func TestAvroExamples(t *testing.T) {
	tb := newTable(t, shred.Schema{ID: 1, Text: `{"type":"record","name":"R","fields":[
		{"name":"n","type":"int"},
		{"name":"s","type":["null","string"]},
		{"name":"d","type":{"type":"bytes","logicalType":"decimal","precision":2,"scale":1}},
		{"name":"l","type":{"type":"array","items":"int"}},
		{"name":"z","type":{"type":"array","items":"null"}}]}`})
	for _, e := range []example{
		{"canonical", "\x02\x02\x02a\x02\xff\x02\x06\x00\x00", "typed", row{"n": int64(1), "s": "a", "d": "-1", "l": []any{int64(3)}}},
		{"sized and split blocks", "\x02\x00\x02\x01\x01\x02\x06\x02\x08\x00\x00", "typed", row{"l": []any{int64(3), int64(4)}}},
		{"a padded decimal", "\x02\x00\x06\xff\xff\xff\x00\x00", "typed", row{"d": "-1"}},
		{"a padded varint", "\x82\x00\x00\x02\x01\x00\x00", "raw", row{"n": int64(1), "d": "1"}},
		{"too large", "\x80\x80\x80\x80\x10\x00\x02\x01\x00\x00", "n: out of range", row{"n": nil, "d": "1"}},
		{"too many digits", "\x02\x00\x02\x64\x00\x00", "d: not a decimal of its precision", row{"d": nil, "l": []any{}}},
		{"not UTF-8", "\x02\x02\x02\xff\x02\x01\x00\x00", "s: not valid UTF-8", row{"s": nil, "d": "1"}},
		{"no such branch", "\x02\x04", "s: the union has no such branch", row{"n": int64(1), "l": nil}},
		{"cut short", "\x02\x02\x7ea", "s: " + shred.CutShort, row{"n": int64(1), "s": nil}},
		{"trailing bytes", "\x02\x00\x02\x01\x00\x00!", "bytes follow the value", row{"n": int64(1)}},
		{"endless nulls", "\x02\x00\x02\x01\x00\xfe\xff\xff\xff\xff\xff\xff\xff\x7f", "z: too many entries", row{"n": int64(1)}},
	} {
		e.value = string(frame(1)) + e.value
		e.run(t, tb)
	}
	example{"not framed", "\x02", "the value does not begin with a schema id", nil}.run(t, tb)
}

// avroColumns converts what the avro package decodes.
func avroColumns(n *column.Node, v any) any {
	if n.Name == "either" && v != nil {
		branch := n.Children[map[string]int{"int64": 0, "string": 1, "map[string]interface {}": 2}[fmt.Sprintf("%T", v)]]
		return row{branch.Name: avroColumns(branch, v)}
	}
	switch v := v.(type) {
	case map[string]any:
		if n.Kind == column.Boolean {
			return true
		}
		r := row{}
		for key, member := range v {
			for _, child := range n.Children {
				if n.Kind == column.Map && child.Name == "value" || n.Kind == column.Struct && child.Name == key {
					put(r, key, avroColumns(child, member))
				}
			}
		}
		return r
	case []any:
		list := []any{}
		for _, element := range v {
			list = append(list, avroColumns(n.Children[0], element))
		}
		return list
	case time.Time:
		if n.Kind == column.Date {
			return v.Unix() / shred.SecondsPerDay
		}
		return v.UnixMicro()
	case *big.Rat:
		unscaled, _ := new(big.Int).SetString(strings.Replace(v.FloatString(n.Scale), ".", "", 1), 10)
		return unscaled.String()
	case []byte:
		return string(v)
	case int32:
		return int64(v)
	case float32:
		return double(float64(v))
	case float64:
		return double(v)
	}
	return v
}

func agreeOnAvro(t failer, tb *table, schema *avro.Schema, body []byte) shred.Row {
	result, columns := tb.shred(t, frame(1, body...))
	// Only what both decoders accept can be compared.
	var decoded any
	if _, err := schema.Decode(bytes.Clone(body), &decoded); result.Unfit == nil && err == nil {
		wantColumns(t, body, columns, avroColumns(tb.tree.Root, decoded))
	}
	return result
}

var (
	avroPlace = rapid.Custom(func(t *rapid.T) any {
		return row{"lat": rapid.Float64().Draw(t, "lat"), "tags": rapid.SliceOfN(rapid.String(), 0, 3).Draw(t, "tags")}
	})
	avroValue = rapid.Custom(func(t *rapid.T) any {
		null, text := rapid.Just[any](nil), rapid.String().AsAny()
		decimal := func(limit, times, scale int64) *big.Rat {
			n := big.NewRat(rapid.Int64Range(1-limit, limit-1).Draw(t, "unscaled"), scale)
			return n.Mul(n, big.NewRat(rapid.SampledFrom([]int64{1, times}).Draw(t, "times"), 1))
		}
		at := time.UnixMilli(rapid.Int64Range(-1e13, 1e13).Draw(t, "at")).UTC()
		return row{
			"id": rapid.Int64().Draw(t, "id"), "count": rapid.Int32().Draw(t, "count"), "name": rapid.OneOf(null, text).Draw(t, "name"),
			"ok": rapid.Bool().Draw(t, "ok"), "ratio": rapid.Float32().Draw(t, "ratio"), "price": rapid.Float64().Draw(t, "price"),
			"blob": rapid.SliceOf(rapid.Byte()).Draw(t, "blob"), "hash": rapid.SliceOfN(rapid.Byte(), 2, 2).Draw(t, "hash"),
			"color": rapid.SampledFrom([]string{"RED", "GREEN", "BLUE"}).Draw(t, "color"),
			"day":   rapid.Int32Range(-1e5, 1e5).Draw(t, "day"), "at": at, "local": at,
			"small": decimal(1e9, 1, 1e2), "medium": decimal(1e18, 1, 1e4), "large": decimal(1e18, 1e12, 1e6),
			"place":  rapid.OneOf(null, avroPlace).Draw(t, "place"),
			"stops":  rapid.SliceOfN(rapid.OneOf(null, avroPlace), 0, 3).Draw(t, "stops"),
			"scores": rapid.MapOf(rapid.String(), rapid.Float64()).Draw(t, "scores"),
			"either": rapid.OneOf(null, rapid.Int64().AsAny(), text, avroPlace).Draw(t, "either"),
			"mark":   rapid.SampledFrom([]any{nil, row{}}).Draw(t, "mark"),
		}
	})
)

func TestAvroIsTypedAndAgreesWithAnotherDecoder(t *testing.T) {
	s := schemaFile(t, 1, shred.Avro, "all.avsc")
	tb, schema := newTable(t, s), avro.MustParse(s.Text)
	rapid.Check(t, func(t *rapid.T) {
		body, err := schema.Encode(avroValue.Draw(t, "value"))
		check(t, err)
		_, err = schema.Decode(body, new(any))
		check(t, err)
		if result := agreeOnAvro(t, tb, schema, body); result.Shape == nil {
			t.Fatalf("%q is kept whole: %q", body, result.Unfit)
		}
		agreeOnAvro(t, tb, schema, mutate(t, body))
	})
}

func FuzzAvro(f *testing.F) {
	s := schemaFile(f, 1, shred.Avro, "all.avsc")
	tb, schema := newTable(f, s), avro.MustParse(s.Text)
	for seed := range 10 {
		body, err := schema.Encode(avroValue.Example(seed))
		check(f, err)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) { agreeOnAvro(t, tb, schema, body) })
}

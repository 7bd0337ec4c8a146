package shred_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf16"
	"unicode/utf8"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

var (
	deepJSON     = strings.Repeat("[", 100_000) + strings.Repeat("]", 100_000)
	jsonExamples = []example{
		{"other order and spacing", "\n{ \"ok\" :\ttrue, \"id\": -7 }\n", "typed", row{"id": int64(-7), "ok": true}},
		{"framed", string(frame(1)) + `{"id":1}`, "typed", row{"id": int64(1)}},
		{"unknown members", `{"x":{"y":[1,"}"]},"id":1,"z":null}`, "typed", row{"id": int64(1)}},
		{"an escaped name", `{"\u0069d":1}`, "typed", row{"id": int64(1)}},
		{"whole numbers", `{"grid":[[1.0,1e3,-0,-9223372036854775808],[]]}`, "typed",
			row{"grid": []any{[]any{int64(1), int64(1000), int64(0), int64(-1 << 63)}, []any{}}}},
		{"spellings", `{"scores":{"a":1.50,"b":2.5E-1,"c":0.10000000000000001,"d":3}}`, "typed",
			row{"scores": row{"a": 1.5, "b": 0.25, "c": 0.1, "d": 3.0}}},
		{"Python's escapes", `{"name":"caf\u00e9 \ud83d\ude00\n\u007f"}`, "typed", row{"name": "café 😀\n\x7f"}},
		{"Go's and PHP's escapes", `{"name":"é\u003c\/\u2028"}`, "typed", row{"name": "é</\u2028"}},
		{"times", `{"at":"1970-01-01T01:00:00.000001999+01:00","day":"1969-12-31"}`, "typed", row{"at": int64(1), "day": int64(-1)}},
		{"free-form", `{"extra": [1, {"a":2}]}`, "typed", row{"extra": `[1, {"a":2}]`}},

		{"needless escapes", `{"name":"\u0041b"}`, "raw", row{"name": "Ab"}},
		{"half a surrogate pair", `{"name":"\ud83d!"}`, "raw", row{"name": "\ufffd!"}},
		{"a repeated member", `{"stops":[{"lat":1}],"id":1,"stops":[null]}`, "raw", row{"stops": []any{nil}, "id": int64(1)}},

		{"wrong type", `{"id":"seven","ok":true}`, "id: not a 64-bit integer", row{"id": nil, "ok": true}},
		{"too large", `{"id":9223372036854775808,"price":1e999}`, "id: not a 64-bit integer", row{"id": nil, "price": nil}},
		{"null", `{"ok":null,"id":1}`, "ok: must not be null", row{"id": int64(1)}},
		{"no such day", `{"day":"2027-02-29"}`, "day: not a date", row{"day": nil}},
		{"not UTF-8", "{\"name\":\"\xff\",\"id\":1}", "not valid UTF-8", row{"name": nil, "id": int64(1)}},
		{"NaN", `{"price":NaN,"id":1}`, "typed", row{"price": "NaN", "id": int64(1)}},
		{"cut short", `{"ok":true,"place":{"tags":["a"],"lat":12`, "place.lat: not a number that fits a double",
			row{"ok": true, "place": row{"tags": []any{"a"}}}},
		{"trailing bytes", `{"id":1}}`, shred.NotJSON, row{"id": int64(1)}},
		{"empty", ``, shred.NotJSON, nil},
		{"absurd nesting", `{"x":` + deepJSON + `,"id":1}`, "nested too deeply", row{"id": int64(1)}},
		{"endless repeats", `{"id":1` + strings.Repeat(`,"stops":[]`, shred.MaxRowEntries/2) + `}`, "stops: too many entries", row{"id": int64(1)}},
		{"a repeated map key", `{"scores":{"a":1,"a":2,"b":3}}`, "scores: a key is repeated", row{"scores": row{"a": 1.0, "b": 3.0}}},
		{"unknown schema", string(frame(9)) + `{"id":1}`, "unknown schema id 9", row{"id": nil}},
	}
)

func TestJSONExamples(t *testing.T) {
	tb := newTable(t, schemaFile(t, 1, shred.JSON, "all.json"))
	for _, e := range jsonExamples {
		e.run(t, tb)
	}
	if result, _ := tb.shred(t, nil); string(result.Unfit) != "the value is null" {
		t.Errorf("a null value: %q", result.Unfit)
	}
}

func TestJSONWithoutARequiredMemberDoesNotFit(t *testing.T) {
	tb := newTable(t, shred.Schema{ID: 1, Type: shred.JSON, Text: `{"properties":{"a":{},"b":{}},"required":["b"]}`})
	example{"missing", `{"a":1}`, "b: missing", row{"a": "1"}}.run(t, tb)
}

func TestRepeatedKeyIsFoundInALargeMap(t *testing.T) {
	tb := newTable(t, schemaFile(t, 1, shred.JSON, "all.json"))
	var entries string
	for i := range 3 * shred.SmallMapKeys {
		entries += fmt.Sprintf(`"%d":0,`, i)
	}
	for i := range 3 * shred.SmallMapKeys {
		example{"repeat", fmt.Sprintf(`{"scores":{%s"%d":0}}`, entries, i), "scores: a key is repeated", nil}.run(t, tb)
		example{"no repeat", `{"scores":{` + entries + `"x":0}}`, "typed", nil}.run(t, tb)
	}
}

// jsonColumns is what encoding/json makes of a value that fits n.
func jsonColumns(t failer, n *column.Node, text json.RawMessage) any {
	var members map[string]json.RawMessage
	var elements []json.RawMessage
	var s string
	switch {
	case text == nil || string(text) == "null":
		return nil
	case n.Name == "extra", n.Kind == column.String && text[0] != '"':
		return string(text)
	case n.Kind == column.Struct || n.Kind == column.Map:
		check(t, json.Unmarshal(text, &members))
		r := row{}
		for key, member := range members {
			for _, child := range n.Children {
				if n.Kind == column.Map && child.Name == "value" || n.Kind == column.Struct && child.Name == key && child.ID >= column.FirstTypedID {
					put(r, key, jsonColumns(t, child, member))
				}
			}
		}
		return r
	case n.Kind == column.List:
		check(t, json.Unmarshal(text, &elements))
		list := []any{}
		for _, element := range elements {
			list = append(list, jsonColumns(t, n.Children[0], element))
		}
		return list
	case n.Kind == column.Boolean:
		return strings.Trim(string(text), `"`) == "true"
	case n.Kind == column.Long:
		f, _, err := big.ParseFloat(strings.Trim(string(text), `"`), 10, 200, big.ToNearestEven)
		check(t, err)
		v, _ := f.Int64()
		return v
	case n.Kind == column.Double:
		f, err := strconv.ParseFloat(strings.Trim(string(text), `"`), 64)
		check(t, err)
		return double(f)
	}
	if check(t, json.Unmarshal(text, &s)); n.Kind == column.String {
		return s
	}
	// Package time knows no leap seconds, and wants a layout for each spelling.
	s, leap := strings.ToUpper(s), int64(0)
	if len(s) > shred.DateBytes {
		s = s[:shred.DateBytes] + "T" + nameOfZone.ReplaceAllString(s[shred.DateBytes+1:], "$1")
		s = strings.NewReplacer(" ", "", "UTC", "Z").Replace(s)
	}
	if len(s) >= shred.TimeBytes && s[16:19] == ":60" {
		s, leap = s[:17]+"59"+s[19:], 1e6
	}
	layouts := []string{time.DateOnly}
	for _, zone := range []string{"", "Z07", "Z0700", "Z07:00", "Z07:00:00"} {
		layouts = append(layouts, "2006-01-02T15:04:05"+zone, "2006-01-02T15:04"+zone)
	}
	for _, layout := range layouts {
		if at, err := time.Parse(layout, s); err == nil && n.Kind == column.Date {
			return at.Unix() / shred.SecondsPerDay
		} else if err == nil {
			return at.UnixMicro() + leap
		}
	}
	t.Fatalf("%q is not a time", s)
	return nil
}

var (
	nameOfZone   = regexp.MustCompile(`(Z|UTC|[+-][0-9:]+)(\[.+\]| [A-Z]{3,5})$`)
	stringOrWord = regexp.MustCompile(`"(\\.|[^"\\])*"|NaN|-?Infinity`)
)

// strictJSON takes away a frame and a byte order mark, and puts NaN and the infinities into quotes.
func strictJSON(value []byte) []byte {
	text := bytes.TrimPrefix(bytes.TrimPrefix(value, frame(1)), []byte(shred.ByteOrderMark))
	return stringOrWord.ReplaceAllFunc(text, func(found []byte) []byte {
		if found[0] == '"' {
			return found
		}
		return strconv.AppendQuote(nil, string(found))
	})
}

func agreeOnJSON(t failer, tb *table, value []byte) shred.Row {
	result, columns := tb.shred(t, value)
	if result.Unfit == nil {
		text := strictJSON(value)
		if !json.Valid(text) || !utf8.Valid(text) {
			t.Fatalf("%q is not JSON, but fits", value)
		}
		wantColumns(t, value, columns, jsonColumns(t, tb.tree.Root, bytes.TrimSpace(text)))
	}
	return result
}

// A serializer writes random values that fit a column, in one random style.
type serializer struct {
	*rapid.T
	comma, colon string
	ascii        bool
	// wroteID is set once a double is spelled as a 64-bit integer that it is not. That may be an id, so it must not be rounded.
	wroteID *bool
}

func (s serializer) value(n *column.Node) string {
	var parts []string
	switch n.Kind {
	case column.Struct:
		for _, child := range rapid.Permutation(n.Children).Draw(s.T, "order") {
			if child.ID < column.FirstTypedID && rapid.IntRange(0, 20).Draw(s.T, "unknown") == 20 {
				parts = append(parts, s.quote(child.Name)+s.colon+`[{"a": null}, 1e5]`)
			} else if child.ID >= column.FirstTypedID && rapid.Bool().Draw(s.T, "present") {
				parts = append(parts, s.quote(child.Name)+s.colon+s.value(child))
			}
		}
		return "{" + strings.Join(parts, s.comma) + "}"
	case column.Map:
		for _, key := range rapid.SliceOfNDistinct(rapid.String(), 0, 3, rapid.ID).Draw(s.T, "keys") {
			parts = append(parts, s.quote(key)+s.colon+s.value(n.Children[1]))
		}
		return "{" + strings.Join(parts, s.comma) + "}"
	case column.List:
		for range rapid.IntRange(0, 3).Draw(s.T, "length") {
			parts = append(parts, s.value(n.Children[0]))
		}
		return "[" + strings.Join(parts, s.comma) + "]"
	case column.Boolean:
		return fmt.Sprint(rapid.Bool().Draw(s.T, "boolean"))
	case column.Long:
		return fmt.Sprint(rapid.Int64().Draw(s.T, "integer")) + rapid.SampledFrom([]string{"", "", ".0"}).Draw(s.T, "fraction")
	case column.Double:
		f := rapid.OneOf(rapid.Float64Range(-1e300, 1e300), rapid.Float64Range(-200, 200)).Draw(s.T, "number")
		text := strconv.FormatFloat(f, rapid.SampledFrom([]byte("ffgE")).Draw(s.T, "format"), rapid.IntRange(-1, 18).Draw(s.T, "digits"), 64)
		if id, err := strconv.ParseInt(text, 10, 64); err == nil && new(big.Float).SetInt64(id).Cmp(big.NewFloat(float64(id))) != 0 {
			*s.wroteID = true
		}
		return text
	case column.String:
		return s.quote(rapid.String().Draw(s.T, "text"))
	}
	at := time.Unix(rapid.Int64Range(-6e10, 2e11).Draw(s.T, "seconds"), rapid.Int64Range(0, 1e9).Draw(s.T, "nanos"))
	at = at.In(time.FixedZone("", 900*rapid.IntRange(-48, 56).Draw(s.T, "zone")))
	if n.Kind == column.Date {
		return s.quote(at.Format(time.DateOnly))
	}
	return s.quote(at.Format(rapid.SampledFrom([]string{time.RFC3339, time.RFC3339Nano, "2006-01-02 15:04:05.000"}).Draw(s.T, "layout")))
}

func (s serializer) quote(text string) string {
	encoded, _ := json.Marshal(text)
	var quoted strings.Builder
	for _, r := range string(encoded) {
		if !s.ascii || r < utf8.RuneSelf {
			quoted.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&quoted, `\u%04x`, unit)
		}
	}
	return quoted.String()
}

func TestJSONOfAnySerializerIsTypedAndAgreesWithEncodingJSON(t *testing.T) {
	tb := newTable(t, schemaFile(t, 1, shred.JSON, "all.json"))
	rapid.Check(t, func(t *rapid.T) {
		s := serializer{t, rapid.SampledFrom([]string{",", ", ", ",\n  "}).Draw(t, "comma"),
			rapid.SampledFrom([]string{":", ": ", " : "}).Draw(t, "colon"), rapid.Bool().Draw(t, "ascii"), new(bool)}
		value := []byte(s.value(tb.tree.Root))
		result := agreeOnJSON(t, tb, value)
		switch {
		case *s.wroteID && !bytes.HasSuffix(result.Unfit, []byte("not a number that fits a double")):
			t.Fatalf("%s has an integer that a double would round, and the error %q", value, result.Unfit)
		case !*s.wroteID && result.Shape == nil:
			t.Fatalf("%s is kept whole: %q", value, result.Unfit)
		}
		agreeOnJSON(t, tb, mutate(t, value))
	})
}

func mutate(t *rapid.T, value []byte) []byte {
	at := rapid.IntRange(0, len(value)).Draw(t, "at")
	end := rapid.IntRange(at, len(value)).Draw(t, "end")
	return bytes.Join([][]byte{value[:at], value[end:]}, rapid.SliceOfN(rapid.Byte(), 0, 2).Draw(t, "inserted"))
}

func FuzzJSON(f *testing.F) {
	tb := newTable(f, schemaFile(f, 1, shred.JSON, "all.json"))
	for _, e := range jsonExamples {
		f.Add([]byte(e.value[:min(len(e.value), 500)]))
	}
	f.Fuzz(func(t *testing.T, value []byte) { agreeOnJSON(t, tb, value) })
}

func TestANumberThatOnlyRoundsToAnIntegerIsNotOne(t *testing.T) {
	tb := newTable(t, schemaFile(t, 1, shred.JSON, "all.json"))
	for text, whole := range map[string]bool{
		"1e3": true, "1.50E+1": true, "-1200e-2": true, "-0.0e-400": true,
		"1.55e1": false, "-1200e-3": false, "1e-400": false, "1e-99999999999999999999": false, "0.99999999999999999999e0": false,
	} {
		if result := agreeOnJSON(t, tb, []byte(`{"id":`+text+`}`)); (result.Unfit == nil) != whole {
			t.Errorf("%s is whole: %v, but the reason why it does not fit is %q", text, whole, result.Unfit)
		}
	}
}

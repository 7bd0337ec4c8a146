package console

import (
	"encoding/json"
	"fmt"
	"math/big"
	"runtime"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/twmb/avro"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

const orderSchema = `{"type": "record", "name": "Order", "fields": [
	{"name": "id", "type": "long"},
	{"name": "at", "type": {"type": "long", "logicalType": "timestamp-millis"}},
	{"name": "refund", "type": {"type": "bytes", "logicalType": "decimal", "precision": 30, "scale": 2}},
	{"name": "note", "type": ["null", "string"]},
	{"name": "items", "type": {"type": "array", "items": {"type": "record", "name": "Item", "fields": [
		{"name": "tags", "type": {"type": "array", "items": "string"}}, {"name": "kilos", "type": "float"}]}}},
	{"name": "extras", "type": {"type": "map", "values": "bytes"}}]}`

func testDecoder(t testing.TB) decoder {
	return decoderOf(t, []shred.Schema{
		{ID: 1, Type: shred.Avro, Text: orderSchema},
		{ID: 2, Type: shred.Protobuf, Text: `syntax = "proto3"; message Scan { map<int32, bool> seen = 1; }`},
		{ID: 3, Type: shred.JSON, Text: `{"type": "object", "properties": {"id": {"type": "integer"}}}`},
	}...)
}

func decoderOf(t testing.TB, schemas ...shred.Schema) decoder {
	evolved, err := evolve.Evolve(shred.Layout{}, schemas)
	if err != nil {
		t.Fatal(err)
	}
	tree, err := column.NewTree(evolved.Columns())
	if err != nil {
		t.Fatal(err)
	}
	d, err := newDecoder(&layout{evolved, tree})
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func framed(id byte, payload string) string { return string([]byte{0, 0, 0, 0, id}) + payload }

func order(t testing.TB) string {
	payload, err := avro.MustParse(orderSchema).Encode(map[string]any{
		"id": int64(1<<62 + 1), "at": time.UnixMilli(1800000000123), "refund": big.NewRat(-1205, 100), "note": nil,
		"items":  []any{map[string]any{"tags": []string{}, "kilos": float32(0.1)}, map[string]any{"tags": []string{"a", "b"}, "kilos": float32(2)}},
		"extras": map[string][]byte{"k": {0xca, 0xfe}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return framed(1, string(payload))
}

func TestValuesAreShownAsTheirSchemaReadsThemOrElseAsTheyAre(t *testing.T) {
	d := testDecoder(t)
	for _, c := range []struct{ value, text, unfit string }{
		{order(t), `{"id":4611686018427387905,"at":"2027-01-15T08:00:00.123Z","refund":-12.05,"note":null,` +
			`"items":[{"tags":[],"kilos":0.1},{"tags":["a","b"],"kilos":2}],"extras":{"k":"cafe"},"seen":null}`, ""},
		{framed(2, "\x00\x0a\x04\x08\x07\x10\x01"), `{"id":null,"at":null,"refund":null,"note":null,"items":null,"extras":null,"seen":{"7":true}}`, ""},
		{framed(3, `{"id": 1, "more": 2}`), `{"id": 1, "more": 2}`, ""},
		{`{"id": 1, "more": 2}`, `{"id": 1, "more": 2}`, ""},
		{framed(9, "\xff"), `\x00\x00\x00\x00` + "\t" + `\xff`, "unknown schema id 9"},
	} {
		if e := d.event(0, 0, &record.Record{Value: []byte(c.value)}); e.Value.Text != c.text || e.Unfit != c.unfit {
			t.Errorf("%q is shown as\n%s (%s), not\n%s (%s)", c.value, e.Value.Text, e.Unfit, c.text, c.unfit)
		}
	}
}

func TestCharactersThatDeceiveAreSpelledOut(t *testing.T) {
	if got, want := show([]byte("é\u202egpj\x1b[2J\u200b\xc3"), 100).Text, `é\u202egpj\x1b[2J\u200b\xc3`; got != want {
		t.Errorf("got %s, not %s", got, want)
	}
	if c := show([]byte(strings.Repeat("x", 1000)), 10); c.Text != "xxxxxxxxxx" || !c.Cut || c.Bytes != 1000 {
		t.Errorf("got %+v", c)
	}
	if show(nil, 10) != nil || show([]byte{}, 10) == nil {
		t.Error("null and empty are confused")
	}
}

func FuzzEvent(f *testing.F) {
	for _, value := range []string{order(f), framed(2, "\x00\x0a\x04\x08\x07\x10\x01"), `{"id": 1, "items": [{"tags": ["a"]}]}`} {
		f.Add([]byte(value))
	}
	d := testDecoder(f)
	f.Fuzz(func(t *testing.T, value []byte) {
		e := d.event(0, 0, &record.Record{Value: append([]byte{}, value...)})
		if text := e.Value.Text; !utf8.ValidString(text) || len(text) > 4*maxValueBytes+16 || e.Decoded && !e.Value.Cut && !json.Valid([]byte(text)) {
			t.Errorf("%q is shown as %s", value, text)
		}
	})
}

func TestARowIsRenderedNoFurtherThanItIsShown(t *testing.T) {
	var fields strings.Builder
	for i := 1; i <= 100; i++ {
		fmt.Fprintf(&fields, "int64 %s%d = %[2]d;", strings.Repeat("n", 240), i)
	}
	d := decoderOf(t, shred.Schema{ID: 1, Type: shred.Protobuf, Text: `syntax = "proto3"; message M { repeated E a = 1; } message E {` + fields.String() + "}"})
	r := &record.Record{Value: []byte(framed(1, "\x00"+strings.Repeat("\x0a\x02\x08\x01", 10_000)))}
	d.event(0, 0, r) // its columns grow once

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	e := d.event(0, 0, r)
	runtime.ReadMemStats(&after)
	if mib := (after.TotalAlloc - before.TotalAlloc) >> 20; mib > 32 || !e.Decoded || !e.Value.Cut {
		t.Errorf("showing 40 kB took %d MiB; decoded: %t, cut: %t, unfit: %s", mib, e.Decoded, e.Value.Cut, e.Unfit)
	}
}

package change

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

func eventOf(value string) *tablefile.Event {
	return &tablefile.Event{Record: record.Record{Value: []byte(value)}}
}

func frame(id byte) string { return string([]byte{0, 0, 0, 0, id}) }

func layoutOf(t testing.TB, schemas ...shred.Schema) shred.Layout {
	layout, err := evolve.Evolve(shred.Layout{Extra: true}, schemas)
	if err != nil {
		t.Fatal(err)
	}
	return layout
}

func TestOnlyTombstonesAndDebeziumsOwnJSONRemoveRows(t *testing.T) {
	const deletion = `{"before":{"id":1},"after":null,"source":{"db":"shop"},"op":"d","ts_ms":1}`
	reader := NewReader(shred.Layout{}, nil)
	for value, want := range map[string]Op{
		deletion: Deletes,
		`{"schema":{},"payload":` + deletion + `}`: Deletes,
		frame(7) + deletion:                        Deletes,
		"\xef\xbb\xbf" + deletion:                  Deletes,
		"{\"before\": {\"x\": NaN}, \"after\": null, \"source\": {}, \"op\"\n: \"d\"}": Deletes,
		`{"before":{},"source":{"table":"t"},"op":"\u0064","ts_ms":"now"}`:             Deletes,
		`{"before":null,"after":null,"source":{"table":"t"},"op":"t"}`:                 Truncates,

		``:                                          Writes,
		`{"op":"d"}`:                                Writes,
		`{"op":"t","source":{"account":3}}`:         Writes,
		`{"op":"d","source":{"account":3}}`:         Writes,
		`{"op":"t"}`:                                Writes,
		`{"op":"d","after":null,"source":"web"}`:    Writes,
		`{"op":"d","after":{},"source":{}}`:         Writes,
		`{"after":{"op":"d"},"source":{},"op":"u"}`: Writes,
		`{"op":"u","payload":` + deletion + `}`:     Writes,
		`"op":"d"`:                                  Writes,
		deletion[:len(deletion)-1]:                  Writes,
	} {
		if got := reader.OpOf(eventOf(value)); got != want {
			t.Errorf("%q is %v; want %v", value, got, want)
		}
	}
	keyed := eventOf(`{"source":{"table":"t"},"op":"t"}`)
	if keyed.Key = []byte("k"); reader.OpOf(keyed) != Writes {
		t.Error("an event with a key truncates")
	}
	if reader.OpOf(new(tablefile.Event)) != Deletes {
		t.Error("a tombstone deletes nothing")
	}
}

func sized(text string) string { return string(binary.AppendVarint(nil, int64(len(text)))) + text }

// avroEnvelope has rows with a text, a date, and so many further fields that take no bytes but a null's.
func avroEnvelope(id, width int) shred.Schema {
	fields := `{"name":"body","type":"string"},{"name":"day","type":{"type":"int","logicalType":"date"}}`
	for i := range width {
		fields += fmt.Sprintf(`,{"name":"f%d","type":["null","int"]}`, i)
	}
	return shred.Schema{ID: id, Type: shred.Avro, Text: `{"type":"record","name":"Envelope","fields":[
		{"name":"before","type":["null",{"type":"record","name":"Value","fields":[` + fields + `]}]},{"name":"after","type":["null","Value"]},
		{"name":"source","type":{"type":"record","name":"Source","fields":[{"name":"table","type":"string"},{"name":"lsn","type":["null","long"]}]}},
		{"name":"op","type":"string"},{"name":"ts_ms","type":["null","long"]}]}`}
}

// avroChange has the LSN 7, and the time 1 ms. Its row is of a day before the year 1.
func avroChange(op, body string, width int) string {
	row := "\x02" + sized(body) + string(binary.AppendVarint(nil, -800_000)) + strings.Repeat("\x00", width)
	rows := map[string]string{"d": row + "\x00", "t": "\x00\x00", "u": "\x00" + row}[op]
	return rows + sized("t") + "\x02\x0e" + sized(op) + "\x02\x02"
}

var protobufEnvelope = shred.Schema{ID: 1, Type: shred.Protobuf, Text: `syntax = "proto3";
	message Envelope { Value before = 1; Value after = 2; Source source = 3; string op = 4; int64 ts_ms = 5;
		message Value { string body = 1; } message Source { string table = 1; int64 lsn = 2; } }`}

func protobufChange(op, body string) string {
	row := fmt.Sprintf("%c\x0a%c%s", len(body)+2, len(body), body)
	rows := map[string]string{"d": "\x0a" + row, "u": "\x12" + row}[op]
	return rows + "\x1a\x05\x0a\x01t\x10\x07" + "\x22\x01" + op + "\x28\x01"
}

func TestAChangeMeansTheSameInEveryEncoding(t *testing.T) {
	avro := layoutOf(t, avroEnvelope(1, 0))
	whole, unframed := avro, avro
	whole.Whole = true
	unframed.Unframed = []shred.ValueSchema{{ID: 1}}
	framed := func(op, body string) *tablefile.Event { return eventOf(frame(1) + avroChange(op, body, 0)) }
	for name, c := range map[string]struct {
		reader *Reader
		event  func(op, body string) *tablefile.Event
	}{
		"Avro":                    {NewReader(avro, nil), framed},
		"Avro that is kept whole": {NewReader(whole, nil), framed},
		"Avro without columns":    {NewReader(shred.Layout{Extra: true}, func(shred.SchemaName) *shred.Layout { return &avro }), framed},
		"Avro without an id":      {NewReader(unframed, nil), func(op, body string) *tablefile.Event { return eventOf(avroChange(op, body, 0)) }},
		"Avro with a header": {NewReader(avro, nil), func(op, body string) *tablefile.Event {
			e := eventOf(avroChange(op, body, 0))
			e.Headers.Add([]byte(shred.SchemaHeader), []byte(frame(1)))
			return e
		}},
		"Avro that is too wide for columns": {NewReader(layoutOf(t, avroEnvelope(1, 1100)), nil), func(op, body string) *tablefile.Event {
			return eventOf(frame(1) + avroChange(op, body, 1100))
		}},
		"Protobuf": {NewReader(layoutOf(t, protobufEnvelope), nil), func(op, body string) *tablefile.Event {
			return eventOf(frame(1) + "\x00" + protobufChange(op, body))
		}},
		"JSON": {NewReader(shred.Layout{}, nil), func(op, body string) *tablefile.Event {
			rows := map[string]string{"d": `"before":{"body":%q},`, "t": `"before":null,%.0s`, "u": `"after":{"body":%q},`}[op]
			return eventOf(fmt.Sprintf(`{`+rows+`"source":{"table":"t","lsn":7},"op":%q,"ts_ms":1}`, body, op))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			for op, want := range map[string]Op{"d": Deletes, "t": Truncates, "u": Writes} {
				e := c.event(op, "d")
				if got, origin := c.reader.OpOf(e), c.reader.OriginOf(e); got != want || origin != (Origin{Table: "..t", LSN: 7, Nanos: 1e6}) {
					t.Errorf("%s is %v, from %+v", op, got, origin)
				}
			}
			if !c.reader.HasPlaceholder(c.event("u", Placeholder)) || c.reader.HasPlaceholder(c.event("u", "about "+Placeholder)) {
				t.Error("a placeholder is missed, or a text that mentions one is taken for it")
			}
		})
	}
}

func TestAPlaceholderIsKnownInEachType(t *testing.T) {
	reader := NewReader(shred.Layout{}, nil)
	text := `"` + Placeholder + `"`
	for _, cell := range []string{
		text, `[` + text + `]`, `["` + placeholderUUID + `"]`, `"` + base64.StdEncoding.EncodeToString([]byte(Placeholder)) + `"`,
		strings.ReplaceAll(fmt.Sprint([]byte(Placeholder)), " ", ","), fmt.Sprintf("%q", `{`+text+`:`+text+`}`),
	} {
		for value, want := range map[string]bool{
			`{"after":{"c":` + cell + `},"source":{},"op":"u"}`: true,
			`{"c":` + cell + `}`: true,
			`{"after":{"c":` + cell + `},"source":{},"op":"r"}`:             false,
			`{"before":{"c":` + cell + `},"after":{},"source":{},"op":"u"}`: false,
		} {
			if reader.HasPlaceholder(eventOf(value)) != want {
				t.Errorf("%s: want %v", value, want)
			}
		}
	}
}

func TestAPlaceholderIsKnownAmongAvrosDates(t *testing.T) {
	layout := layoutOf(t, shred.Schema{ID: 1, Type: shred.Avro, Text: `{"type":"record","name":"R","fields":[
		{"name":"days","type":{"type":"array","items":["null",{"type":"int","logicalType":"date"}]}}]}`})
	value := binary.AppendVarint([]byte(frame(1)), int64(len(Placeholder)))
	for _, c := range Placeholder {
		value = binary.AppendVarint(append(value, 2), int64(c))
	}
	if !NewReader(layout, nil).HasPlaceholder(eventOf(string(value) + "\x00")) {
		t.Error("it is taken for days of 1970")
	}
}

func FuzzAnyValueCanBeRead(f *testing.F) {
	f.Add(frame(1) + avroChange("d", Placeholder, 0))
	f.Add(frame(2) + "\x00" + protobufChange("d", Placeholder))
	f.Add(`{"op":"d","source":{},"x":NaN}`)
	protobuf := protobufEnvelope
	protobuf.ID = 2
	reader := NewReader(layoutOf(f, avroEnvelope(1, 0), protobuf), nil)
	f.Fuzz(func(t *testing.T, value string) {
		e := eventOf(value)
		reader.OriginOf(e)
		reader.HasPlaceholder(e)
		if first := reader.OpOf(e); reader.OpOf(e) != first {
			t.Error("a second reading differs")
		}
	})
}

func BenchmarkOpOf(b *testing.B) {
	reader := NewReader(layoutOf(b, avroEnvelope(1, 10)), nil)
	json := func(op string) string {
		return `{"schema":{"fields":[` + strings.Repeat(`{"type":"string","optional":true,"field":"name"},`, 40) + `{}]},"payload":{"after":null,"source":{},"op":"` + op + `"}}`
	}
	for name, value := range map[string]string{
		"JSON update": json("u"), "JSON delete": json("d"), "Avro update": frame(1) + avroChange("u", "text", 10), "Avro delete": frame(1) + avroChange("d", "text", 10),
	} {
		e := eventOf(value)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				reader.OpOf(e)
			}
		})
	}
}

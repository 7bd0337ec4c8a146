package tablefile

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/infer"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	pinned "github.com/tarnhq/tarn/test/golden"
)

// withCarried grows a layout by the schemas that a survey saw values carry, as the registry does.
func withCarried(old Layout, survey *shred.Survey) Layout {
	l := old
	for _, seen := range survey.Schemas() {
		if seen.Carried != nil {
			l, _ = evolve.WithCarried(l, seen.Carried) // the rows of an invalid one say so
		}
	}
	if l = l.WithCarriedOrder(survey.Schemas()); l.Version == old.Version && l.Related == old.Related {
		return old
	}
	var stored Layout
	if err := json.Unmarshal(must(json.Marshal(evolve.Relate(old, l, nil))), &stored); err != nil {
		panic(err)
	}
	return stored
}

func enveloped(fields, payload string) string {
	return `{"schema":{"type":"struct","fields":[` + fields + `],"optional":false},"payload":` + payload + `}`
}

// carrying returns an event with the one field n.
func carrying(kind, value string) string {
	return enveloped(`{`+kind+`,"field":"n"}`, `{"n":`+value+`}`)
}

func connectType(base string) string { return `"type":"` + base + `"` }

func connectNamed(base, name string) string { return connectType(base) + `,"name":"` + name + `"` }

func debeziumTime(base, name string) string { return connectNamed(base, "io.debezium.time."+name) }

func connectDecimal(precision, scale int) string {
	return connectNamed("bytes", "org.apache.kafka.connect.data.Decimal") +
		fmt.Sprintf(`,"parameters":{"scale":"%d","connect.decimal.precision":"%d"}`, scale, precision)
}

const variableScale = `"type":"struct","name":"io.debezium.data.VariableScaleDecimal","fields":[{"type":"int32","field":"scale"},{"type":"bytes","field":"value"}]`

// wide returns a cell of a decimal column that holds bytes.
func wide(unscaled int16, width int) string {
	return string(column.ExtendSign(nil, binary.BigEndian.AppendUint16(nil, uint16(unscaled)), width))
}

// carriedValues have what their cell is. Decimals are unscaled, and a row with an error has a "!".
var carriedValues = []struct{ kind, value, want string }{
	{connectDecimal(10, 2), `"BOI="`, "decimal(10, 2): 1250"},
	{connectDecimal(10, 2), `"/w=="`, "decimal(10, 2): -1"},
	{connectDecimal(10, 2), `"AAAE4g=="`, "decimal(10, 2): 1250"},
	{connectDecimal(10, 2), `"\/w=="`, "decimal(10, 2): -1"},
	{connectDecimal(10, 2), `12.50`, "decimal(10, 2): 1250"},
	{connectDecimal(10, 2), `-1.25E+1`, "decimal(10, 2): -1250"},
	{connectDecimal(10, 2), `12.505`, "decimal(10, 2): null!"},
	{connectDecimal(10, 2), `1e999999999`, "decimal(10, 2): null!"},
	{connectDecimal(3, 2), `"BOI="`, "decimal(3, 2): null!"},
	{connectDecimal(10, 2), `"12.50"`, "decimal(10, 2): null!"},
	{connectDecimal(10, 2), `""`, "decimal(10, 2): null!"},
	{connectDecimal(30, 2), `"+x4="`, "decimal(30, 2): " + wide(-1250, 13)},
	{connectDecimal(0, 2), `"BOI="`, "decimal(38, 2): " + wide(1250, 16)},
	{connectDecimal(64, 2), `"BOI="`, "string: 12.50"},
	{connectDecimal(64, 2), `12.5`, "string: 12.50"},
	{connectDecimal(64, 2), `true`, "string: null!"},
	{connectDecimal(5, -2), `"BOI="`, "string: 125000"},
	{variableScale, `{"scale":3,"value":"+x4="}`, "string: -1.250"},
	{variableScale, `{"value": "BOI=", "scale": 0}`, "string: 1250"},
	{variableScale, `{"scale":3}`, "string: null!"},
	{variableScale, `{"scale":99999999,"value":"BOI="}`, "string: null!"},

	{debeziumTime("int32", "Date"), `-3`, "date: -3"},
	{debeziumTime("int32", "Date"), `"2024-03-01"`, "date: null!"},
	{connectNamed("int32", "org.apache.kafka.connect.data.Date"), `19783`, "date: 19783"},
	{debeziumTime("int64", "Timestamp"), `7`, "timestamp: 7000"},
	{debeziumTime("int64", "MicroTimestamp"), `7`, "timestamp: 7"},
	{debeziumTime("int64", "NanoTimestamp"), `7001`, "timestamp: 7"},
	{connectNamed("int64", "org.apache.kafka.connect.data.Timestamp"), `7`, "timestamptz: 7000"},
	{debeziumTime("string", "ZonedTimestamp"), `"1970-01-01T01:00:00.000007+01:00"`, "timestamptz: 7"},
	{debeziumTime("string", "ZonedTimestamp"), `"never"`, "timestamptz: null!"},
	{debeziumTime("int32", "Time"), `36930123`, "string: 10:15:30.123000"},
	{debeziumTime("int64", "MicroTime"), `36930123456`, "string: 10:15:30.123456"},
	{debeziumTime("int64", "MicroTime"), `"BOI="`, "string: null!"},
	{debeziumTime("int64", "NanoTime"), `7`, "string: 00:00:00.000000007"},
	{connectNamed("int32", "org.apache.kafka.connect.data.Time"), `1`, "string: 00:00:00.001000"},
	{debeziumTime("int64", "MicroDuration"), `7`, "long: 7"},
	{connectNamed("int32", "date"), `7`, "int: 7"},

	{connectType("int8"), `-128`, "int: -128"},
	{connectType("int8"), `128`, "int: null!"},
	{connectType("int32"), `2147483648`, "int: null!"},
	{connectType("int64"), `1.5`, "long: null!"},
	{connectType("int64"), `"7"`, "long: null!"},
	{connectType("float"), `0.1`, "float: 0.10000000149011612"},
	{connectType("float"), `1.0E10`, "float: 1e+10"},
	{connectType("float"), `"NaN"`, "float: NaN"},
	{connectType("double"), `0.30000000000000004`, "double: 0.30000000000000004"},
	{connectType("double"), `"-Infinity"`, "double: -Inf"},
	{connectType("boolean"), `false`, "boolean: 0"},
	{connectType("boolean"), `0`, "boolean: null!"},
	{connectType("string"), `"a\"b"`, `string: a"b`},
	{connectType("string"), `7`, "string: null!"},
	{connectType("bytes"), `"aGk="`, "binary: hi"},
	{connectType("array") + `,"items":{` + connectDecimal(4, 2) + `}`, `["BOI=","/w=="]`, "list: 1250,-1"},
	{connectType("map") + `,"keys":{"type":"string"},"values":{"type":"int32"}`, `{"a":1}`, "map: 1"},
	{connectType("map") + `,"keys":{"type":"int32"},"values":{"type":"int32"}`, `[[1,2]]`, "string: [[1,2]]"},

	{connectType("int32") + `,"optional":true`, `null`, "int: null"},
	{connectType("int32"), `null`, "int: null!"},
	{connectType("int32") + `,"default":7`, `null`, "int: 7"},
	// Only a converter with replace.null.with.default=false writes this, and it reads a null too.
	{connectType("int32") + `,"default":7,"optional":true`, `null`, "int: null"},
}

func TestAValueThatCarriesItsSchemaIsTypedByIt(t *testing.T) {
	for _, c := range carriedValues {
		t.Run(c.kind+" "+c.value, func(t *testing.T) {
			newNamedTable(t).fold(carrying(c.kind, c.value)).want("payload.n", c.want).backfill().want("payload.n", c.want)
		})
	}
}

func TestAMissingMemberHasTheDefaultOfItsOwnSchema(t *testing.T) {
	field := `{` + connectDecimal(10, 2) + `,"optional":true,"default":"BOI=","field":"n"}`
	other := `{"type":"int32","field":"other"}`
	newNamedTable(t).fold(enveloped(other, `{"other":1}`), enveloped(field, `{}`), enveloped(field, `{"n":"AQ=="}`), enveloped(other, `{}`)).
		want("payload.n", "decimal(10, 2): null 1250 1 null!")
}

func TestACarriedSchemaMayChange(t *testing.T) {
	for _, c := range []struct{ first, older, second, newer, want string }{
		{connectDecimal(10, 2), `"BOI="`, connectDecimal(20, 2), `"BOI="`, "decimal(20, 2):" + strings.Repeat(" "+wide(1250, 9), 3)},
		{connectDecimal(10, 2), `"BOI="`, connectDecimal(10, 4), `"BOI="`, "decimal(12, 4): 125000 1250 125000"},
		{connectDecimal(10, 2), `"BOI="`, variableScale, `{"scale":1,"value":"BOI="}`, "string: 12.50 125.0 12.50"},
		{connectDecimal(10, 2), `"BOI="`, connectType("string"), `"BOI="`, "string: 12.50 BOI= 12.50"},
		{connectType("string"), `"BOI="`, connectDecimal(10, 2), `"BOI="`, "unavailable"},
		{connectType("int16"), `7`, connectType("int64"), `8`, "long: 7 8 7"},
		{connectType("int32"), `7`, connectType("double"), `5.5`, "double: 7 5.5 7"},
		{connectType("int32"), `7`, debeziumTime("int32", "Date"), `7`, "unavailable"},
		{debeziumTime("int64", "Timestamp"), `7`, debeziumTime("int64", "MicroTimestamp"), `7`, "timestamp: 7000 7 7000"},
		{debeziumTime("int32", "Time"), `7`, debeziumTime("int64", "MicroTime"), `7`, "string: 00:00:00.007000 00:00:00.000007 00:00:00.007000"},
		{debeziumTime("int64", "MicroDuration"), `7`, debeziumTime("int64", "NanoDuration"), `7`, "unavailable"},
	} {
		t.Run(c.first+" to "+c.second, func(t *testing.T) {
			older, newer := carrying(c.first, c.older), carrying(c.second, c.newer)
			newNamedTable(t).fold(older).fold(newer).fold(older).backfill().want("payload.n", c.want)
			newNamedTable(t).fold(older, newer, older).want("payload.n", c.want)
		})
	}

	// Until older rows have caught up, the name is on no column.
	newNamedTable(t).fold(carrying(connectDecimal(10, 2), `"BOI="`)).fold(carrying(connectDecimal(10, 4), `"AQ=="`)).want("payload.n", "unavailable")
	// A query cannot tell these names apart.
	newNamedTable(t).fold(carrying(connectType("int32"), "1")).fold(enveloped(`{"type":"int32","field":"N"}`, `{"N":2}`)).want("payload.n", "int: 1 2")
}

func TestTheNewestCarriedSchemaIsThatOfTheLatestEvent(t *testing.T) {
	number, text := carrying(connectType("int32"), "100"), carrying(connectType("string"), `"9"`)
	later := func(x *namedTable, value string) *namedTable {
		x.nowMs++
		return x.fold(value).backfill()
	}
	// An ALTER is undone, and done again.
	x := later(later(newNamedTable(t), number), text).want("payload.n", "string: 100 9")
	later(x, number).want("payload.n", "unavailable")
	later(x, text).want("payload.n", "string: 100 9 100 9")

	// Two schemas that keep taking turns are both the newest, and stop changing the layout.
	for range 4 {
		later(later(x, number), text)
	}
	version := x.layout.Version
	later(later(x, number), text).want("payload.n", "unavailable")
	if x.layout.Version != version {
		t.Errorf("the layout has gone from version %d to %d", version, x.layout.Version)
	}

	// An event from before the ALTER is committed last, and only the database's log tells.
	at := func(lsn int, kind, value string) string {
		return enveloped(`{`+connectType(kind)+`,"field":"n"},{"type":"int64","field":"lsn"}`, fmt.Sprintf(`{"n":%s,"lsn":%d}`, value, lsn))
	}
	later(later(newNamedTable(t), at(8, "int32", "100")), at(7, "string", `"9"`)).want("payload.n", "unavailable")

	// A fold meets the later event first, since that is in a lower partition.
	for _, c := range []struct{ older, newer, want string }{{text, number, "unavailable"}, {number, text, "string:"}} {
		for _, newer := range []Event{{CommitMillis: 2}, {CommitMillis: 1, Record: record.Record{Timestamp: 1}}} {
			x := newNamedTable(t)
			newer.Value = []byte(c.newer)
			x.grow([]Event{newer, {Partition: 1, CommitMillis: 1, Record: record.Record{Value: []byte(c.older)}}})
			x.want("payload.n", c.want)
		}
	}
}

func TestAMemberThatItsOwnSchemaGivesNoColumnIsNoSilentNull(t *testing.T) {
	x := newNamedTable(t).fold(carrying(connectType("int32"), "1"))
	var fields []string
	for i := range evolve.MaxFields {
		fields = append(fields, fmt.Sprintf(`{"type":"int8","optional":true,"field":"f%d"}`, i))
	}
	x.fold(enveloped(fields[0], `{"n":2}`), enveloped(strings.Join(fields, ",")+`,{"type":"int32","field":"n"}`, `{"n":3}`)).
		want("payload.n", "int: 1 null! null!")
}

func TestJSONThatOnlyLooksLikeAnEnvelopeIsPlain(t *testing.T) {
	const valid = `{"type":"struct","fields":[{"type":"bytes","field":"n"}]}`
	const payload = `"payload":{"n":"aGk="}`
	for _, value := range []string{
		`{"schema":` + valid + `,` + payload + `,"id":1}`,
		`{"schema":` + valid + `,"schema":` + valid + `,` + payload + `}`,
		`{"schema":null,` + payload + `}`,
		`{"schema":"orders/1",` + payload + `}`,
		`{"schema":{"name":"orders"},` + payload + `}`,
		`{"schema":{"type":"string"},` + payload + `}`,
		`{"schema":{"type":"object","properties":{"n":{"type":"string"}}},` + payload + `}`,
		`{"schema":{"type":"struct","fields":[{"type":"bytes","name":"n"}]},` + payload + `}`,
		`{"schema":{"type":"struct","fields":[7]},` + payload + `}`,
	} {
		t.Run(value, func(t *testing.T) {
			newNamedTable(t).fold(value).want("payload.n", "string: aGk=")
			newNamedTable(t).fold(carrying(connectType("bytes"), `"aGk="`)).fold(value).backfill().want("payload.n", "binary: hi null!")
		})
	}
	// The converter takes any order and spacing.
	newNamedTable(t).fold(" { "+payload+` , "schema" : `+valid+" }\n").want("payload.n", "binary: hi")
}

func TestATableWithOtherColumnsKeepsThemAsTheyAre(t *testing.T) {
	amount := carrying(connectDecimal(10, 2), `"BOI="`)
	newNamedTable(t).fold(`{"payload":{"n":"x"}}`).fold(amount).backfill().want("payload.n", "string: x BOI=")
	// Most of its first values decide.
	newNamedTable(t).fold(`{"id":1}`, amount, `{"id":2}`).want("id", "long: 1 null 2")
	newNamedTable(t).fold(amount, `{"id":1}`, amount).want("payload.n", "decimal(10, 2): 1250 null! 1250")
}

func TestCarriedSchemasFindTheirColumnsAgainAfterTheLayoutIsLost(t *testing.T) {
	x := newNamedTable(t).fold(carrying(connectDecimal(10, 2), `"BOI="`)).fold(carrying(connectDecimal(10, 4), `"BOI="`)).backfill()
	files := Layout{Version: x.layout.Version, Extra: true, Typed: x.layout.Typed, IsJSON: evolve.TextKinds(x.layout)}
	var survey shred.TextSurvey
	for _, f := range x.files {
		footer := must(Open(f.data))
		check(t, footer.SurveyTexts(0, footer.Groups[0].Of(f.data), &survey))
	}
	derived := evolve.Derived(Layout{}, survey.Complete(files), x.layout.Version+1)
	x.layout = evolve.Relate(derived, derived, nil)
	x.fold(`{"payload":{"n":"x"}}`).fold(carrying(connectDecimal(10, 4), `"AQ=="`)).backfill().
		want("payload.n", "decimal(12, 4): 125000 1250 null! 1")
}

// allCarriedValues returns an event with each of carriedValues that fits.
func allCarriedValues() string {
	var fields, members []string
	for i, c := range carriedValues {
		if !strings.HasSuffix(c.want, "!") {
			fields = append(fields, fmt.Sprintf(`{%s,"field":"f%d"}`, c.kind, i))
			members = append(members, fmt.Sprintf(`"f%d":%s`, i, c.value))
		}
	}
	return enveloped(strings.Join(fields, ","), "{"+strings.Join(members, ",")+"}")
}

func TestAStoredLayoutAndFileOfCarriedSchemasStayReadable(t *testing.T) {
	value := string(pinned.File(t, "carried-v6.json", []byte(allCarriedValues())))
	x := newNamedTable(t).fold(value)
	wantEvents(t, pinned.File(t, "carried-v6.parquet", x.files[0].data), nil, x.events)

	made := must(json.Marshal(x.layout))
	x.layout = Layout{}
	check(t, json.Unmarshal(pinned.File(t, "carried-v6.layout", made), &x.layout))
	if _, info := write(t, x.layout, x.events, 1); info.Counts.Typed != 1 {
		t.Errorf("under the stored layout, the event is kept as %+v", info.Counts)
	}
}

// FuzzCarriedSchemas requires that any values keep their bytes, and get no wrong shape.
func FuzzCarriedSchemas(f *testing.F) {
	for i, c := range carriedValues {
		other := carriedValues[(i+7)%len(carriedValues)]
		f.Add(carrying(c.kind, c.value), carrying(other.kind, other.value))
	}
	f.Add(enveloped(`{"type":"array","items":{"type":"int8","default":1},"default":[null,2],"field":"n"}`, `{}`), carrying(variableScale, `{}`))
	f.Fuzz(func(t *testing.T, first, second string) {
		x := newNamedTable(t).foldAsTheyAre(first).foldAsTheyAre(second, first).backfill()
		if _, info := write(t, x.layout, x.events, len(x.events)); info.BadShapes > 0 {
			t.Errorf("%d shapes fail their audit", info.BadShapes)
		}
	})
}

// change returns an event as Debezium sends one, for a table of six columns.
func change(n int) []byte {
	row := `"type":"struct","optional":true,"fields":[{"type":"int32","field":"id"},{` + connectDecimal(10, 2) + `,"field":"amount"},{` +
		debeziumTime("int32", "Date") + `,"field":"due"},{` + debeziumTime("int64", "MicroTimestamp") + `,"field":"at"},{` +
		debeziumTime("string", "ZonedTimestamp") + `,"field":"zoned"},{"type":"string","default":"new","field":"state"}]`
	var fields, members []string
	for _, name := range []string{"version", "connector", "name", "snapshot", "db", "sequence", "schema", "table"} {
		fields = append(fields, `{"type":"string","optional":false,"field":"`+name+`"}`)
		members = append(members, `"`+name+`":"postgresql"`)
	}
	for _, name := range []string{"ts_ms", "ts_us", "ts_ns", "txId", "lsn"} {
		fields = append(fields, `{"type":"int64","optional":true,"field":"`+name+`"}`)
		members = append(members, fmt.Sprintf(`"%s":%d`, name, 1709288130123+n*n))
	}
	return []byte(enveloped(
		`{`+row+`,"field":"before"},{`+row+`,"field":"after"},{"type":"struct","fields":[`+strings.Join(fields, ",")+`],"field":"source"},{"type":"string","field":"op"}`,
		fmt.Sprintf(`{"before":null,"after":{"id":%d,"amount":"B%03d","due":%d,"at":%d,"zoned":"2024-03-01T10:15:30.%06dZ","state":"paid"},"source":{%s},"op":"c"}`,
			n, n%1000, 19000+n%900, 1709288130123456+n*n, n%1e6, strings.Join(members, ","))))
}

// BenchmarkChanges folds Debezium's events by their schema, and as a table does that has inferred its columns from them.
func BenchmarkChanges(b *testing.B) {
	empty := Layout{Version: 1, Extra: true}
	survey, first := new(shred.Survey), must(NewWriter(empty))
	first.Survey(survey)
	check(b, first.Add(0, 0, 1.8e12, &record.Record{Value: change(0)}))
	for name, layout := range map[string]Layout{"carried": withCarried(empty, survey), "inferred": infer.Infer(empty, survey)} {
		for _, count := range []int{10_000, 100_000} {
			b.Run(fmt.Sprint(name, "/", count), func(b *testing.B) {
				records := make([]record.Record, count)
				for i := range records {
					records[i].Value = change(i)
				}
				w := must(NewWriter(layout))
				var size int
				for b.Loop() {
					w.SkipAudit()
					for i := range records {
						check(b, w.Add(0, record.Offset(i), 1.8e12, &records[i]))
					}
					data, _ := finish(b, w)
					size = len(data)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/event")
				b.ReportMetric(float64(size)/float64(count), "B/event")
			})
		}
	}
}

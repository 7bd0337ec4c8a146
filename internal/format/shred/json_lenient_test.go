package shred_test

import (
	"math"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/infer"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// oneJSONMember returns the table of objects whose member v has the given schema.
func oneJSONMember(t failer, schema string) *table {
	return evolvedTable(t, shred.Layout{Extra: true}, shred.Schema{ID: 1, Type: shred.JSON, Text: `{"type":"object","properties":{"v":` + schema + `}}`})
}

// inferredFrom returns the table that some values without a schema make.
func inferredFrom(t failer, values ...string) *table {
	survey := new(shred.Survey)
	first := evolvedTable(t, shred.Layout{Extra: true})
	first.shredder.Survey(survey)
	for _, value := range values {
		first.shredder.Shred([]byte(value))
	}
	return evolvedTable(t, infer.Infer(shred.Layout{Extra: true}, survey))
}

func TestAFractionThatADoubleRoundsIsExactInTheExtra(t *testing.T) {
	for _, tb := range []*table{oneJSONMember(t, `{"type":"number"}`), inferredFrom(t, `{"v":0.5}`)} {
		for text, want := range map[string]float64{
			"12345678901234567.89": 12345678901234568, "169299987.35345112": 169299987.35345113, "0.10000000000000001": 0.1,
			"-1.00000000000000000000000000000000001": -1, "1.2345678901234567891E3": 1234.567890123457, "1e-400": 0,
		} {
			value := `{"v":` + text + `}`
			example{text, value, "typed", row{"v": want, "_kafka_extra": value}}.run(t, tb)
		}
		for text, want := range map[string]float64{
			"169299987.35345113": 169299987.35345113, "0.30000000000000004": 0.30000000000000004, "12.500000000000000000": 12.5,
			"1.0E-7": 1e-7, "-0.00123e+5": -123, "0e9": 0, "1.7976931348623157e308": math.MaxFloat64, "0.1000000000000000000000000000000000": 0.1,
		} {
			example{text, `{"v":` + text + `}`, "typed", row{"v": want, "_kafka_extra": nil}}.run(t, tb)
		}
	}
}

func TestJSONMayBeginWithAByteOrderMark(t *testing.T) {
	const value = shred.ByteOrderMark + `{"v":20}`
	inferred, described := inferredFrom(t, value), oneJSONMember(t, `{"type":"number"}`)
	example{"inferred", value, "typed", row{"v": 20.0}}.run(t, inferred)
	example{"plain", value, "typed", row{"v": 20.0}}.run(t, described)
	example{"framed", string(frame(1)) + value, "typed", row{"v": 20.0}}.run(t, described)
	example{"before no object", shred.ByteOrderMark + "text", "raw", row{"v": nil}}.run(t, inferred)
	example{"UTF-16", "\xff\xfe{\x00}\x00", "JSON must be UTF-8, and this value is UTF-16", nil}.run(t, inferred)
}

func TestATimeIsReadAsDatabasesAndLanguagesPrintIt(t *testing.T) {
	tb := oneJSONMember(t, `{"type":"string","format":"date-time"}`)
	minute := time.Date(2024, 3, 1, 10, 15, 0, 0, time.UTC)
	for text, later := range map[string]time.Duration{
		"2024-03-01 12:15:30.5+02":                30500 * time.Millisecond,
		"2024-03-01 07:15:30-03":                  30 * time.Second,
		"2024-03-01T10:15Z":                       0,
		"2024-03-01T10:15":                        0,
		"2024-03-01T11:15+01:00[Europe/Oslo]":     0,
		"2024-03-01T11:15:30+01:00[Europe/Oslo]":  30 * time.Second,
		"2024-03-01T10:15:30Z[UTC]":               30 * time.Second,
		"2024-03-01T10:15:30,25Z":                 30250 * time.Millisecond,
		"2024-03-01 11:08:28+00:53:28":            0,
		"2024-03-01 11:15:30 +0100":               30 * time.Second,
		"2024-03-01 10:15:30 UTC":                 30 * time.Second,
		"2024-03-01 11:15:30.123456000 +0100 CET": 30123456 * time.Microsecond,
	} {
		example{text, `{"v":"` + text + `"}`, "typed", row{"v": minute.Add(later).UnixMicro(), "_kafka_extra": nil}}.run(t, tb)
	}
	// These name no instant, or another than their digits suggest.
	for _, text := range []string{
		"2024-03-01T11:15:30[Europe/Oslo]", "2024-03-01 10:15:30 CET", "0044-03-15 10:15:30+00 BC", "2024-03-01T10:15.5Z",
		"2024-03-01T10:15:", "2024-03-01T10:15:30+1", "2024-03-01T10:15:30+01[", "2024-03-01T10:15:30 ",
	} {
		if _, columns := tb.shred(t, []byte(`{"v":"`+text+`"}`)); columns["v"] != nil {
			t.Errorf("%s is read as %v", text, columns["v"])
		}
	}
}

func TestNaNAndInfinityAreDoubles(t *testing.T) {
	inferred := inferredFrom(t, `{"v": NaN, "run_id": Infinity, "all": [-Infinity]}`)
	for _, e := range []example{
		{"NaN", `{"v": NaN}`, "typed", row{"v": "NaN", "_kafka_extra": nil}},
		{"infinities", `{"run_id":Infinity,"all":[1,-Infinity]}`, "typed", row{"run_id": math.Inf(1), "all": []any{1.0, math.Inf(-1)}}},
		{"without a column", `{"v":1,"new":{"NaN":[NaN,"a NaN",-Infinity]}}`, "raw", row{"v": 1.0, "_kafka_extra": `{"new":{"NaN":["NaN","a NaN","-Infinity"]}}`}},
		{"another word", `{"v":NaNa}`, shred.NotJSON, nil},
	} {
		e.run(t, inferred)
	}
	example{"in JSON text", `{"v":[NaN]}`, "raw", row{"v": `["NaN"]`}}.run(t, oneJSONMember(t, `{}`))
}

func TestADecimalThatIsANumberOrAStringHasNoQuotes(t *testing.T) {
	for _, schema := range []string{
		`{"anyOf":[{"type":"number"},{"type":"string"}]}`,
		`{"anyOf":[{"type":"string","pattern":"^[0-9.]*$"},{"type":"number"},{"type":"null"}]}`,
		`{"type":["number","string"]}`,
	} {
		tb := oneJSONMember(t, schema)
		example{schema, `{"v":"12.50"}`, "typed", row{"v": "12.50", "_kafka_extra": nil}}.run(t, tb)
		example{schema, `{"v":12.50}`, "typed", row{"v": "12.50", "_kafka_extra": nil}}.run(t, tb)
	}
}

func TestAJSONIntegerThatConnectCallsATimeIsOne(t *testing.T) {
	for _, c := range []struct {
		title, number, columnType string
		want, extra               any
	}{
		{"io.debezium.time.Date", "19783", "date", int64(19783), nil},
		{"io.debezium.time.Timestamp", "1709288130123", "timestamp", int64(1709288130123000), nil},
		{"io.debezium.time.Timestamp", "1e3", "timestamp", int64(1000000), nil},
		{"io.debezium.time.MicroTimestamp", "1709288130123456", "timestamp", someMicros, nil},
		{"io.debezium.time.NanoTimestamp", "1709288130123456000", "timestamp", someMicros, nil},
		{"io.debezium.time.NanoTimestamp", "1709288130123456789", "timestamp", someMicros, `{"v":1709288130123456789}`},
		{"org.apache.kafka.connect.data.Timestamp", "-1", "timestamptz", int64(-1000), nil},
		{"date", "19783", "long", int64(19783), nil},
	} {
		tb := oneJSONMember(t, `{"oneOf":[{"type":"null"},{"type":"integer","title":"`+c.title+`"}]}`)
		if got := tb.typeOf("v"); got != c.columnType {
			t.Errorf("%s has a column of %s; want %s", c.title, got, c.columnType)
		}
		example{c.title, `{"v":` + c.number + `}`, "typed", row{"v": c.want, "_kafka_extra": c.extra}}.run(t, tb)
	}
}

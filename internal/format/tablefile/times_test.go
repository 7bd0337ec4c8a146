package tablefile

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"

	pinned "github.com/tarnhq/tarn/test/golden"
)

// The ends of the range, as spellColumn has them.
const (
	firstTime, lastTime = "-6.21355968e+16", "2.534023008e+17"
	firstDate, lastDate = "-719162", "2.932896e+06"
)

func TestATimeBeyondTheYears1To9999IsTheNearestOneAndExactInExtra(t *testing.T) {
	for _, c := range []struct {
		base, name string
		count      int64
		want       string
	}{
		{"int64", "MicroTimestamp", 9223372036825200000, "timestamp: " + lastTime},
		{"int64", "MicroTimestamp", math.MinInt64, "timestamp: " + firstTime},
		{"int64", "Timestamp", math.MaxInt64, "timestamp: " + lastTime},
		{"int64", "Timestamp", -9223372036832400000, "timestamp: " + firstTime},
		{"int64", "MicroTimestamp", -63517780799876544, "timestamp: " + firstTime + "!"}, // 44 BC
		{"int32", "Date", 2146033979, "date: " + lastDate},
		{"int32", "Date", -622191234, "date: " + lastDate},
		{"int32", "Date", -2147472691, "date: " + firstDate},
		{"int32", "Date", 3_000_000, "date: " + lastDate + "!"},
	} {
		t.Run(fmt.Sprint(c.name, " ", c.count), func(t *testing.T) {
			newNamedTable(t).fold(carrying(debeziumTime(c.base, c.name), fmt.Sprint(c.count))).
				want("payload.n", c.want).backfill().want("payload.n", c.want).wantExtras(1)

			avroType := map[string]string{"int32": "int", "int64": "long"}[c.base]
			newNamedTable(t, avroField("n", fmt.Sprintf(`{"type":%q,"connect.name":"io.debezium.time.%s"}`, avroType, c.name))).
				fold(string(binary.AppendVarint([]byte{1}, c.count))).want("n", c.want).backfill().want("n", c.want).wantExtras(1)
		})
	}

	for text, want := range map[string]string{
		`"infinity"`: lastTime, `"-infinity"`: firstTime,
		`"+12000-01-01T00:00:00Z"`: lastTime + "!", `"-0043-03-15T12:00:00Z"`: firstTime + "!", `"9999-12-31T23:59:59-05:00"`: lastTime + "!",
	} {
		newNamedTable(t).fold(carrying(debeziumTime("string", "ZonedTimestamp"), text)).want("payload.n", "timestamptz: "+want).wantExtras(1)
		newNamedTable(t, jsonField("n", dateTime)).fold(`{"n":`+text+`}`).want("n", "timestamptz: "+want).wantExtras(1)
	}
	newNamedTable(t, jsonField("n", dateOnly)).fold(`{"n":"infinity"}`, `{"n":"soon"}`).want("n", "date: "+lastDate+" null!")
	// A number that has overflowed does not even tell which end it is near.
	newNamedTable(t).fold(carrying(debeziumTime("int32", "Date"), "-1000000000")).want("payload.n", "date: null!")
}

const dateOnly, dateTime = `{"type":"string","format":"date"}`, `{"type":"string","format":"date-time"}`

func TestADateAmongTimesIsItsMidnightAndTimesAreNeverText(t *testing.T) {
	const midnight = "8.64e+10" // of the second day
	date, micros, zoned := debeziumTime("int32", "Date"), debeziumTime("int64", "MicroTimestamp"), debeziumTime("string", "ZonedTimestamp")
	for _, c := range []struct{ first, older, second, newer, want string }{
		{date, `1`, micros, `7`, "timestamp: " + midnight + " 7"},
		{micros, `7`, date, `1`, "timestamp: 7 " + midnight},
		{date, `1`, debeziumTime("int64", "Timestamp"), `7`, "timestamp: " + midnight + " 7000"},
		{date, `1`, zoned, `"1970-01-01T00:00:00.000007Z"`, "timestamptz: " + midnight + " 7"},
		{micros, `7`, zoned, `"1970-01-01T00:00:00Z"`, "unavailable"},
		{connectType("string"), `"1970-01-01 09:00"`, micros, `7`, "unavailable"},
	} {
		t.Run(c.first+" to "+c.second, func(t *testing.T) {
			older, newer := carrying(c.first, c.older), carrying(c.second, c.newer)
			newNamedTable(t).fold(older).fold(newer).backfill().want("payload.n", c.want)
			newNamedTable(t).fold(older, newer).want("payload.n", c.want)
		})
	}

	newNamedTable(t, avroField("n", `{"type":"int","logicalType":"date"}`)).fold("\x01\x02").
		register(avroField("n", `{"type":"long","logicalType":"timestamp-micros"}`)).fold("\x02\x0e").want("n", "unavailable").
		backfill().want("n", "timestamptz: "+midnight+" 7")

	const seventh = `{"n":"1970-01-01T00:00:00.000007Z"}`
	newNamedTable(t, jsonField("n", dateOnly)).fold("\x01"+`{"n":"1970-01-02"}`).register(jsonField("n", dateTime)).fold("\x02"+seventh).
		backfill().want("n", "timestamptz: "+midnight+" 7")
	newNamedTable(t, jsonField("n", dateTime)).fold(`{"n":"1970-01-02"}`, seventh).want("n", "timestamptz: "+midnight+" 7")
	newNamedTable(t, jsonField("n", `{"type":"string"}`)).fold(`{"n":"1970-01-02 01:00+01"}`, `{"n":"soon"}`).
		register(jsonField("n", dateTime)).fold(seventh).backfill().want("n", "unavailable").want("n_timestamptz", "timestamptz: "+midnight+" null 7")

	// Both are integers in JSON, and the days must not be read as milliseconds.
	counted := func(name string) string { return `{"type":"integer","title":"io.debezium.time.` + name + `"}` }
	newNamedTable(t, jsonField("n", counted("Date"))).fold("\x01"+`{"n":1}`).register(jsonField("n", counted("Timestamp"))).fold("\x02"+`{"n":7}`).
		backfill().want("n", "unavailable")
}

func TestDebeziumsZonedTimestampIsATimeInAvroToo(t *testing.T) {
	zoned := avroField("n", `{"type":"string","connect.name":"io.debezium.time.ZonedTimestamp"}`)
	with := func(id byte, text string) string {
		return string(binary.AppendVarint([]byte{id}, int64(len(text)))) + text
	}
	x := newNamedTable(t, zoned).fold(with(1, "1970-01-01T00:00:00.000007Z"), with(1, "1970-01-01T01:00+01:00"), with(1, "infinity"),
		with(1, "1970-01-01T00:00:00.000007001Z"), with(1, "soon"))
	x.want("n", "timestamptz: 7 0 "+lastTime+" 7 null!").wantExtras(2)

	newNamedTable(t, avroField("n", `{"type":"int","logicalType":"date"}`)).fold("\x01\x02").
		register(zoned).fold(with(2, "1970-01-01T00:00:00.000007Z")).backfill().want("n", "timestamptz: 8.64e+10 7")

	// An earlier edition planned it as a string.
	old := newNamedTable(t, avroField("n", `"string"`)).fold(with(1, "1970-01-01T00:00:00.000007Z"))
	old.layout.Edition--
	old.versions = nil
	old.register(zoned).want("n", "unavailable").backfill().want("n", "timestamptz: 7")

	// The stored shapes must go on rendering.
	wantEvents(t, pinned.File(t, "zoned-v7.parquet", x.files[0].data), nil, x.events)
}

package tablefile

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

func (x *namedTable) wantExtras(want int64) {
	x.t.Helper()
	var got int64
	for _, f := range x.files {
		got += column.Filled(must(Survey(f.data)).Stats, column.ExtraID)
	}
	if got != want {
		x.t.Errorf("%d rows have a _kafka_extra; want %d", got, want)
	}
}

func firstVersionsLong(n int64) string { return string(binary.AppendVarint([]byte{1}, n)) }

func TestAnIntegerThatALaterTypeRoundsIsInExtra(t *testing.T) {
	newNamedTable(t, avroField("id", `["long","null"]`)).fold("\x01\x00"+firstVersionsLong(1<<60 + 1)[1:], "\x01\x00\x02").
		register(avroField("id", `["double","null"]`)).backfill().wantExtras(1)
	newNamedTable(t, avroField("cents", `"int"`)).fold(firstVersionsLong(1<<24+1), firstVersionsLong(1<<24)).
		register(avroField("cents", `"float"`)).backfill().wantExtras(1)
	newNamedTable(t, protobufVersion("int64 id = 1;")).fold(string(binary.AppendUvarint([]byte{1, 0, 8}, 1<<60+1)), "\x01\x00\x08\x01").
		register(protobufVersion("double id = 1;")).backfill().want("id", "unavailable").
		want("id_string", "string: 1152921504606846977 1") // no decoder rounds these
}

func TestALongThatBecomesATimeIsInItsNewestUnitAndHasAnErrorIfThatChanges(t *testing.T) {
	in := func(unit string) shred.Schema {
		return avroField("at", `{"type":"long","logicalType":"timestamp-`+unit+`"}`)
	}
	newNamedTable(t, avroField("at", `"long"`)).fold(firstVersionsLong(1.7e18), firstVersionsLong(86400e9+1)).
		register(in("nanos")).backfill().want("at", "timestamptz: 1.7e+15 8.64e+10").wantExtras(1)
	newNamedTable(t, avroField("at", `"long"`)).fold(firstVersionsLong(1.7e12)).
		register(in("millis")).fold("\x02\x02").backfill().want("at", "timestamptz: 1.7e+15 1000").
		register(in("micros")).fold("\x03\x02").backfill().want("at", "timestamptz: 1.7e+12! 1000 1")
}

func TestAValueThatItsSchemaAllowsHasNoErrorInAGuessedColumn(t *testing.T) {
	newNamedTable(t).fold(`{"zip":"0150"}`).register(jsonField("zip", `{"type":"integer"}`)).fold(`{"zip":150}`).
		backfill().want("zip", "unavailable").want("zip_string", "string: 0150 150")
	newNamedTable(t).fold(`{"zip":"0150"}`).register(jsonField("other", `{"type":"integer"}`)).fold(`{"zip":150}`).want("zip", "string: 0150 150")
	newNamedTable(t).fold(`{"zip":"0150"}`).register(jsonField("zip", `{}`)).fold(`{"zip":150}`).want("zip", "string: 0150 150")
	newNamedTable(t).fold(`{"zip":"0150"}`).register(jsonField("zip", `{"type":"string"}`)).fold(`{"zip":150}`).want("zip", "string: 0150 150!")
}

func TestARowGetsNoErrorForBreakingALaterJSONSchema(t *testing.T) {
	newNamedTable(t, jsonField("zip", `{"type":"integer"}`)).fold(`{"zip":150}`).
		register(jsonField("zip", `{"type":"string"}`)).fold(`{"zip":"N-0150"}`).backfill().want("zip", "string: 150 N-0150")
}

func TestABitThatMovesANestedNullAfterItsRowWasSummedFailsTheFile(t *testing.T) {
	layout := layoutOf(t, shred.Schema{ID: 1, Type: shred.JSON, Text: `{"properties":{"payer":{"properties":{"city":{"type":"string"}}}}}`})
	events := make([]Event, sumEveryRows+1)
	for i := range events {
		events[i] = Event{Offset: record.Offset(i), CommitMillis: 1.8e12, Record: record.Record{Value: []byte(`{"payer":null}`)}}
	}
	w := filled(t, layout, events)
	w.file.vectors[len(w.file.vectors)-1].Def[1] ^= 1
	if _, _, err := w.Finish(); !errors.Is(err, ErrMismatch) {
		t.Errorf("a payer that is null has become a struct, and the file ends with %v", err)
	}
}

func TestANumberThatAnInferredColumnCannotHoldMovesItsNameOrTakesItAway(t *testing.T) {
	const wide = `{"n":9007199254740993}`
	newNamedTable(t).fold(`{"n":1.5}`).fold(wide).want("n", "unavailable").
		backfill().want("n", "unavailable").want("n_string", "string: 1.5 9007199254740993").want("n_double", "double: 1.5 null")
	newNamedTable(t).fold(`{"n":[1.5]}`).fold(`{"n":[9007199254740993]}`).backfill().want("n", "unavailable")
	newNamedTable(t).fold(`{"n":1800000000000}`).fold(`{"n":2.5}`, `{"n":"n/a"}`).want("n", "unavailable").
		backfill().want("n", "double: 1.8e+12 2.5 null!").
		fold(wide).backfill().want("n", "unavailable")
	newNamedTable(t).fold(wide).fold(`{"n":2.5}`).backfill().want("n", "unavailable")
	newNamedTable(t).fold(`{"n":1}`).fold(wide).register(jsonField("n", `{"type":"integer"}`)).backfill().want("n", "long: 1 9.007199254740992e+15")
	newNamedTable(t).fold(`{"n":1.5}`).fold(wide).register(jsonField("n", `{"type":"integer"}`)).backfill().want("n", "unavailable")
	newNamedTable(t).fold(`{"n":1.5}`).fold(`{"n":1e999}`, `{"n":"12,50"}`).want("n", "double: 1.5 null! null!")
}

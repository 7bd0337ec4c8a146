package tablefile

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/infer"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// Together these use every form of the op that reads _kafka_extra.
var extraValues = []string{
	`{"id":1,"total":10,"stops":[{"lat":1}],"scores":{"1043":1}}`,
	`{"id":"seven", "x": {"y":[1,"}\""]},"stops":[{},{"lat":[]}],"scores":{"a":false},"total":9007199254740993}`,
	"\x00\x00\x00\x00\x02\x00" + "\xf8\x07\x96\x01\x08\x07\xf3\x07\x08\x01\xf4\x07\xfd\x07\x01\x00\x00\x00\xf9\x07" + allOnes + "\xfa\x07\x03a\n\"\xfa\x07\x01\xff",
}

func eventsFrom(first int, values ...string) (events []Event) {
	for i, value := range values {
		events = append(events, Event{Offset: record.Offset(first + i), CommitMillis: 1_800_000_000_000, Record: record.Record{Value: []byte(value)}})
	}
	return events
}

// extraLayout has columns that were inferred, and then a Protobuf schema.
func extraLayout(t failer) Layout {
	layout, survey := Layout{Version: 1, Extra: true}, new(shred.Survey)
	w, err := NewWriter(layout)
	check(t, err)
	w.Survey(survey)
	check(t, w.Add(0, 0, 0, &record.Record{Value: []byte(extraValues[0])}))
	schema := shred.Schema{ID: 2, Type: shred.Protobuf, Text: `syntax = "proto3"; message M { int64 id = 1; }`}
	return must(evolve.Evolve(infer.Infer(layout, survey), []shred.Schema{schema}))
}

func TestGoldenFileWithExtraStillGivesItsEvents(t *testing.T) {
	events := eventsFrom(0, slices.Repeat(extraValues, 20)...)
	var layout Layout
	check(t, json.Unmarshal(golden(t, "extra-v2.layout", must(json.Marshal(extraLayout(t)))), &layout))
	fresh, info := write(t, layout, events, 50)
	if info.Counts != (Counts{Typed: 40, Unfit: 20, Extra: 40}) {
		t.Fatalf("%+v", info.Counts)
	}
	wantEvents(t, fresh, nil, events)
	wantEvents(t, golden(t, "extra-v2.parquet", fresh), nil, events)

	footer := info.Footer.Of(fresh)
	if _, err := (envelope.Format{Tag: "TF", Version: 1}).Open(footer[:len(footer)-lengthBytes]); !errors.Is(err, envelope.ErrVersion) {
		t.Errorf("a reader of version 1 gets %v", err)
	}
}

func TestFilesFromBeforeExtraMergeWithLaterOnes(t *testing.T) {
	old := layoutOf(t, goldenSchemas(t)["json"])
	layout := old
	layout.Version, layout.Extra = old.Version+1, true
	values := slices.Repeat([]string{`{"id":1,"unknown":[2]}`, `{"id":"x","name":"y"}`, `{"id":3}`}, 10)
	before, after := eventsFrom(0, values...), eventsFrom(len(values), values...)
	first, _ := write(t, old, before, 7)
	second, _ := write(t, layout, after, 7)

	merged, info, err := merge(t, layout, [][]byte{first, second}, maxWindowMemory)
	check(t, err)
	wantEvents(t, merged, nil, append(before, after...))
	if info.Counts != (Counts{Typed: 40, Unfit: 20, Extra: 20}) {
		t.Errorf("%+v", info.Counts)
	}
}

package tablefile

import (
	"testing"

	"pgregory.net/rapid"
)

func TestTimestampTypesSurviveWritingAndMerging(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		events := drawEvents(t, nullableBytes)
		if len(events) < 2 {
			t.Skip("too few for two files")
		}
		for i := range events {
			e := &events[i]
			e.Timestamp = rapid.Int64Range(0, maxTimestamp).Draw(t, "time")
			e.OtherTimestampType = rapid.Bool().Draw(t, "other type")
		}
		half := len(events) / 2
		older, _ := write(t, Layout{}, events[:half], 7)
		newer, _ := write(t, Layout{}, events[half:], 7)
		wantEvents(t, older, nil, events[:half])

		merged, _, err := merge(t, Layout{}, [][]byte{older, newer}, 1<<20)
		check(t, err)
		wantEvents(t, merged, nil, events)
	})
}

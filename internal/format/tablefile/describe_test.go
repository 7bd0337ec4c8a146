package tablefile

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
)

func TestFootersTellWhatTheWriterKnew(t *testing.T) {
	layout := layoutOf(t, versions...)
	rapid.Check(t, func(t *rapid.T) {
		events := drawEvents(t, mixedValues)
		if len(events) == 0 {
			return
		}
		data, want := write(t, layout, events, rapid.IntRange(1, 200).Draw(t, "group rows"))
		tail := data[len(data)-1:]
		for FootersLength(tail) > int64(len(tail)) {
			tail = data[int64(len(data))-FootersLength(tail):]
		}
		got, err := Describe(tail, want.Size)
		check(t, err)

		want.Counts, want.Checksum = Counts{}, 0
		want.Stats = slices.DeleteFunc(want.Stats, func(s column.Stats) bool { return s.NaNs > 0 })
		for i := range min(len(got.Stats), len(want.Stats)) {
			// The reasons for unfit values can be too long for Parquet's bounds.
			if s := &want.Stats[i]; s.ID == column.ErrorID && got.Stats[i].Lower == nil {
				s.Lower, s.Upper = nil, nil
			}
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("\n got %+v\nwant %+v", got, want)
		}
	})
}

func TestNoFlipInTheFootersPanics(t *testing.T) {
	event := Event{CommitMillis: 1.8e12, Record: record.Record{Value: []byte(`{"s":"a"}`)}}
	data, info := write(t, layoutOf(t, versions[1]), []Event{event}, 1)
	for bit := 8 * info.Footer.Offset; bit < 8*info.Size; bit++ {
		flipped := bytes.Clone(data)
		flipped[bit/8] ^= 1 << (bit % 8)
		if _, err := Describe(flipped, info.Size); err != nil && !errors.Is(err, envelope.ErrCorrupt) && !errors.Is(err, envelope.ErrVersion) {
			t.Fatalf("bit %d: %v", bit, err)
		}
	}
}

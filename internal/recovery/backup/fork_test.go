package backup

import (
	"errors"
	"reflect"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/test/golden"
)

var sampleForks = []Fork{
	{Generation: 130, Ends: map[topic.ID]index.Offsets{{1}: {7, 0}}},
	{Generation: 400, Ends: map[topic.ID]index.Offsets{{1}: {9, 1 << 60, 2}, {2}: {3}}},
}

func TestStoredForksStayReadable(t *testing.T) {
	if got := must(DecodeForks(golden.File(t, "forks.golden", EncodeForks(sampleForks)))); !reflect.DeepEqual(got, sampleForks) {
		t.Errorf("got %+v", got)
	}
}

func FuzzDecodeForks(f *testing.F) {
	f.Add(envelope.JSON(sampleForks))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if _, err := DecodeForks(forksFormat.Seal(payload)); err != nil && !errors.Is(err, envelope.ErrCorrupt) {
			t.Fatal(err)
		}
	})
}

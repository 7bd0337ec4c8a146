package index

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/test/golden"
)

var sampleHoleMap = HoleMap{Unaccepted: true, spans: map[int32][]Span{0: {{0, 2}, {5, 6}}, 7: {{300, 900}}}}

func TestGoldenHoleMapStillReads(t *testing.T) {
	m, err := DecodeHoleMap(golden.File(t, "holemap.v1", sampleHoleMap.Encode()))
	if err != nil || !reflect.DeepEqual(m, sampleHoleMap) {
		t.Errorf("it reads as %v: %v", m, err)
	}
}

func TestHoleMapsAddUpAsFarAsTheyCount(t *testing.T) {
	var all HoleMap
	all.Add(sampleHoleMap, func(int32) record.Offset { return 100 })
	all.Add(HoleMap{spans: map[int32][]Span{0: {{1, 3}, {6, 20}}}}, func(int32) record.Offset { return 8 })
	spans, count := all.Within(Run{First: 1, End: 50})
	if !slices.Equal(spans, []Span{{1, 3}, {5, 8}}) || count != 5 {
		t.Errorf("there are %d holes: %v", count, spans)
	}
	if spans, _ := all.Within(Run{Partition: 7, End: 1000}); len(spans) > 0 {
		t.Errorf("%v lie beyond their map's end", spans)
	}
}

func FuzzHoleMap(f *testing.F) {
	f.Add([]byte{0, 3, 2, 1, 1, 4, 2})
	f.Fuzz(func(t *testing.T, payload []byte) {
		m, err := DecodeHoleMap(holeMapFormat.Seal(payload))
		if err != nil {
			return
		}
		if again, err := DecodeHoleMap(m.Encode()); err != nil || !reflect.DeepEqual(again, m) {
			t.Fatalf("%v became %v: %v", m, again, err)
		}
	})
}

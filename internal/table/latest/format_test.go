package latest

import (
	"reflect"
	"testing"

	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/test/golden"
)

var sampleFloor = floor{
	Moved: true, Root: []byte("root"), Buried: erasure.Set{{Partition: 1, First: 2, End: 5}},
	Settled: index.Offsets{0, 1}, Left: index.Offsets{3, 1}, Lapsed: "why",
}

func TestAStoredFloorStaysReadable(t *testing.T) {
	var got floor
	err := floorFormat.Unmarshal(golden.File(t, "floor.v2", floorFormat.Marshal(sampleFloor)), &got)
	if err != nil || !reflect.DeepEqual(got, sampleFloor) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzDecodeFloor(f *testing.F) {
	f.Add(must(floorFormat.Open(floorFormat.Marshal(sampleFloor))))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var got floor
		if floorFormat.Unmarshal(floorFormat.Seal(payload), &got) != nil {
			return
		}
		if err := floorFormat.Unmarshal(floorFormat.Marshal(got), new(floor)); err != nil {
			t.Errorf("it decodes, but not after encoding: %v", err)
		}
	})
}

var sampleStaleList = staleList{erasure.Set{{Partition: 1, First: 2, End: 5}}}

func TestAStoredStaleListStaysReadable(t *testing.T) {
	var got staleList
	err := staleFormat.Unmarshal(golden.File(t, "stale.v1", staleFormat.Marshal(sampleStaleList)), &got)
	if err != nil || !reflect.DeepEqual(got, sampleStaleList) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzDecodeStaleList(f *testing.F) {
	f.Add(must(staleFormat.Open(staleFormat.Marshal(sampleStaleList))))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var got staleList
		if staleFormat.Unmarshal(staleFormat.Seal(payload), &got) != nil {
			return
		}
		if err := staleFormat.Unmarshal(staleFormat.Marshal(got), new(staleList)); err != nil {
			t.Errorf("it decodes, but not after encoding: %v", err)
		}
	})
}

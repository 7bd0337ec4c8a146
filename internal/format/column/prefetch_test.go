package column

import (
	"reflect"
	"testing"
)

// A reader asks for values from wherever an earlier page group left it, and a small group's share is above one.
func TestPrefetchChangesNoRowWhereverItBegins(t *testing.T) {
	for _, values := range []int{0, 1, 2, 100, 5000} {
		fill := func(holdsBytes bool) Vector {
			v := Vector{Leaf: &Node{Def: 2, Rep: 1, HoldsBytes: holdsBytes}, Offsets: []uint32{0}}
			for i := range values {
				if holdsBytes {
					v.AddBytes(0, make([]byte, i%70))
				} else {
					v.AddNumber(0, int64(i))
				}
			}
			return v
		}
		for _, holdsBytes := range []bool{false, true} {
			got, want := fill(holdsBytes), fill(holdsBytes)
			for _, share := range []float64{0, 0.01, 1, 64} {
				for _, first := range []int{0, values / 2, values, values + 1, 1 << 20} {
					got.Prefetch(first, share)
				}
				got.PrefetchRoom(share)
			}
			got.touched = 0
			if !reflect.DeepEqual(got, want) {
				t.Errorf("a vector of %d values has changed", values)
			}
		}
	}
}

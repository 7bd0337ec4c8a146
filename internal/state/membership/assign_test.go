package membership

import (
	"slices"
	"testing"
)

func everybodyReads(t testing.TB, members int, sizes ...int32) (demands []demand) {
	readers := make([]int, members)
	for i := range readers {
		readers[i] = i
	}
	for _, tp := range newTopics(t, sizes...).Current().All() {
		demands = append(demands, demand{tp, readers})
	}
	return demands
}

func TestUniformAssignorMovesOnlyWhatANewcomerNeeds(t *testing.T) {
	demands := everybodyReads(t, 500, 8000, 5000, 4000, 2000, 1000)
	fewer := slices.Clone(demands)
	for i := range fewer {
		fewer[i].readers = fewer[i].readers[:400]
	}
	before := append(assignUniformly(fewer, make([]Partitions, 400)), make([]Partitions, 100)...)
	for m, after := range assignUniformly(demands, before) {
		if gained := after.without(before[m]).count(); after.count() != 40 || m < 400 && gained > 0 {
			t.Fatalf("member %d has %d partitions, of which %d are new", m, after.count(), gained)
		}
	}
}

func TestUniformAssignorBalancesUnequalSubscriptions(t *testing.T) {
	demands := everybodyReads(t, 3, 6, 6)
	demands[0].readers, demands[1].readers = []int{0, 1}, []int{1, 2}
	for m, got := range assignUniformly(demands, make([]Partitions, 3)) {
		if got.count() != 4 {
			t.Errorf("member %d has %v", m, got)
		}
	}
}

func TestRangeAssignorSplitsEqualTopicsAlike(t *testing.T) {
	demands := everybodyReads(t, 3, 7, 7)
	want := [][]int32{{0, 1, 2}, {3, 4}, {5, 6}}
	for m, got := range assignRanges(demands, 3) {
		for _, d := range demands {
			if !slices.Equal(got[d.topic.ID], want[m]) {
				t.Errorf("member %d has %v of %s", m, got[d.topic.ID], d.topic.Name)
			}
		}
	}
}

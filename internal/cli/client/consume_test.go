package client

import "testing"

func TestTheLastZeroEventsAreNone(t *testing.T) {
	for from, want := range map[string]int64{"-0": 9, "-00": 9, "end": 9, "-2": 7, "0": 0, "+0": 0, "start": 0, "3": 3} {
		first, err := Consumption{From: from}.parseFrom(t.Context(), nil)
		if err != nil {
			t.Fatal(from, err)
		}
		if got := first(0, span{end: 9}); got != want {
			t.Errorf("--from=%s begins at %d, not at %d", from, got, want)
		}
	}
}

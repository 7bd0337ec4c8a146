package kafka

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyAFullWindowOfSlowRepliesIsSpacedOut(t *testing.T) {
	const ms = time.Millisecond
	for name, try := range map[string]struct {
		trip       time.Duration
		unanswered []int
		want       []time.Duration
	}{
		"a full window":      {1000 * ms, []int{5, 4, 3, 2, 1}, []time.Duration{200 * ms, 200 * ms, 200 * ms, 200 * ms, 0}},
		"it stops filling":   {1000 * ms, []int{5, 4, 4, 4, 4, 4}, []time.Duration{200 * ms, 200 * ms, 200 * ms, 200 * ms, 200 * ms, 0}},
		"a window with room": {1000 * ms, []int{4, 3}, []time.Duration{0, 0}},
		"a wider window":     {1000 * ms, []int{5, 6, 4}, []time.Duration{200 * ms, 0, 0}},
		"a quick store":      {100 * ms, []int{5, 4}, []time.Duration{0, 0}},
		"a very late store":  {20_000 * ms, []int{5}, []time.Duration{maxReplyGap}},
	} {
		var s spacing
		var got []time.Duration
		for _, n := range try.unanswered {
			got = append(got, s.gapAfter(try.trip, n))
		}
		if !slices.Equal(got, try.want) {
			t.Errorf("%s: %v, want %v", name, got, try.want)
		}
	}
}

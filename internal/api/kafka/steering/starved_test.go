package steering

import "testing"

func TestOnlyAFullWindowOverManyPartitionsIsStarvation(t *testing.T) {
	many, few := make([]sampled, leastRun+1), make([]sampled, leastRun)
	expect(t, "a full window", (&starvation{requests: 40, filled: 8, sampled: many}).starved(), true)
	expect(t, "a window with room", (&starvation{requests: 40, filled: 3, sampled: many}).starved(), false)
	expect(t, "a few hot partitions", (&starvation{requests: 40, filled: 40, sampled: few}).starved(), false)
}

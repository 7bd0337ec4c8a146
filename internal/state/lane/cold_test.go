package lane

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
)

func TestRunsOfIdleProducersAreNotMergedWithoutEnd(t *testing.T) {
	r := newRig()
	const each = maxMergedRun/2 + 1
	var runs []ColdRun
	for round := range record.ProducerID(2) {
		idle := NewState(rigLane)
		for id := range record.ProducerID(each) {
			idle.hot[round*each+id] = &Producer{last: Clock{TimeMs: r.nowMs}}
		}
		runs = must(r.addCold(ctx, runs, idle.encodeHot(), r.name(), r.nowMs))
	}
	if len(runs) != 2 {
		t.Errorf("the runs are %+v", runs)
	}
}

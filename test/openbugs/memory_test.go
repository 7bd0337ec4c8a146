package openbugs

import (
	"testing"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// measure runs, with no other beside it, a script that compares a real node's peak memory with its limit.
func measure(t *testing.T, script string) {
	tier.OpenBug(t)
	harness.Must(t, verdictOf(t, script))
}

func TestPeakMemoryWithOverloadAndReplay(t *testing.T) {
	measure(t, "guards/overload_replay.py")
}

func TestPeakMemoryWithLargeEvents(t *testing.T) {
	measure(t, "guards/large_events.py")
}

func TestPeakMemoryWithLargePlanFilters(t *testing.T) {
	measure(t, "guards/plan_filters.py")
}

func TestPeakMemoryWithACrowdThatAsksForAllTopics(t *testing.T) {
	measure(t, "guards/metadata_crowd.py")
}

func TestPeakMemoryWithACrowdOfSearchesByTime(t *testing.T) {
	measure(t, "guards/seek_crowd.py")
}

func TestPeakMemoryWithManyNewTablesOfLatest(t *testing.T) {
	measure(t, "limits/latest_passes_the_memory_bound.py")
}

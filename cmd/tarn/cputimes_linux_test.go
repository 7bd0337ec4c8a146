package main

import (
	"testing"
	"time"
)

func TestCPUTimesCountThisProcessAsBusy(t *testing.T) {
	const work = 200 * time.Millisecond
	before, _ := cpuTimes()
	for began := processorTime(); processorTime()-began < work; {
	}
	// The kernel counts in ticks.
	if after, _ := cpuTimes(); after-before < work/4 {
		t.Errorf("%v of work made the processors busy for %v", work, after-before)
	}
}

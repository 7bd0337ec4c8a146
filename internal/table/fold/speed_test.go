package fold

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestCPUWaitIgnoresHeavyWorkABacklogAndOneUnluckyBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var used time.Duration
		f := Folder{speed: speedometer{usedCPU: func() time.Duration { return used }}}
		run := func(batches int, took, cpu time.Duration) {
			for range batches {
				defer f.speed.begin()()
			}
			time.Sleep(took)
			used += cpu
		}
		expect := func(after string, want time.Duration, wantKnown bool) {
			t.Helper()
			if got, known := f.CPUWait(); got != want || known != wantKnown {
				t.Errorf("after %s it is %v (known: %v), want %v", after, got, known, want)
			}
		}
		expect("nothing", 0, false)
		run(1, 5*time.Second, 5*time.Second)
		run(1, 5*time.Second, 5*time.Second)
		expect("heavy batches", 0, true)
		run(1, 5*time.Second, time.Second)
		expect("one starved batch", 0, true)
		run(1, 5*time.Second, time.Second)
		expect("two", 4*time.Second, true)
		cores := runtime.GOMAXPROCS(0)
		run(8*cores, 8*time.Second, 8*time.Second*time.Duration(cores))
		expect("a backlog that fills every core", 0, true)
		time.Sleep(speedMemory)
		expect("a rest", 0, false)

		defer f.speed.begin()()
		time.Sleep(2 * Period)
		expect("one that does not end", 2*Period, true)
	})
}

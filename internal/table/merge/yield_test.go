package merge

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

func TestAMergeTakesAnEighthOfACoreOnlyWhileFoldingIsLate(t *testing.T) {
	const steps = 10
	for lateFor, want := range map[time.Duration]time.Duration{
		0:                         steps * time.Second,
		time.Hour:                 maxYield + 8*steps*time.Second,
		maxYield + 16*time.Second: maxYield + (16+steps-2)*time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			m := &Merger{overdue: semaphore.NewWeighted(1)}
			m.Busy = func() bool { return time.Since(began) < lateFor }
			y := &yielder{merger: m, rests: true}
			for i := range steps + 1 {
				time.Sleep(time.Duration(min(i, 1)) * time.Second) // the work
				if err := y.step(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			if took := time.Since(began); took != want {
				t.Errorf("late for %v: it took %v, want %v", lateFor, took, want)
			}
		})
	}
}

func TestAPausedMergeRestsBrieflyAndLetsASmallOnePass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &Merger{overdue: semaphore.NewWeighted(1)}
		m.Busy = func() bool { return true }
		timeStep := func(y *yielder, want time.Duration) {
			began := time.Now()
			if err := y.step(t.Context()); err != nil || time.Since(began) != want {
				t.Errorf("a step waited %v, want %v: %v", time.Since(began), want, err)
			}
		}
		large, small := &yielder{merger: m, rests: true}, &yielder{merger: m}
		timeStep(large, maxYield)
		time.Sleep(time.Hour)
		go func() {
			defer small.done()
			timeStep(small, maxYield)
			time.Sleep(time.Second)
			timeStep(small, 0)
		}()
		timeStep(large, restRatio*maxStepWork)
	})
}

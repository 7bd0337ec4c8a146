package vitals

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/knownbug"
)

// A few logins do this to a healthy broker on a busy machine.
func TestABurstOfLateTimersCostsNoSeat(t *testing.T) {
	bursts := map[string]condition{"stalls": {pause: 300 * ms, between: 100 * ms}, "work": {encode: 200 * ms}}
	for name, burst := range bursts {
		for _, seats := range []int{1, 3} {
			for _, loadPercent := range []int{1, 100} {
				t.Run(fmt.Sprintf("%s/%d seats/%d%% load", name, seats, loadPercent), func(t *testing.T) {
					t.Parallel()
					burst, calm := burst, condition{loadPercent: loadPercent}
					burst.loadPercent = loadPercent
					withFleet(t, seats, 2, func(t *testing.T, f *fleet) {
						for range 5 {
							f.afflict(calm, 0, seats)
							time.Sleep(10*time.Second + 37*ms)
							f.afflict(burst, 0, 1)
							time.Sleep(1800 * ms)
						}
						f.afflict(calm, 0, seats)
						time.Sleep(inTime)
						f.wantNobody(t)
					})
				})
			}
		}
	}
}

func TestTimersThatWereLateBeforeAnyRequestCameCostNoSeat(t *testing.T) {
	t.Parallel()
	withFleet(t, 3, 2, func(t *testing.T, f *fleet) {
		stalls := condition{pause: 300 * ms, between: 100 * ms}
		idle := stalls
		idle.idle = true
		f.afflict(condition{idle: true}, 0, 1)
		time.Sleep(10 * time.Second)
		f.afflict(idle, 0, 1)
		time.Sleep(10 * time.Second)
		f.afflict(stalls, 0, 1)
		time.Sleep(1800 * ms)
		f.wantNobody(t)
		time.Sleep(inTime)
		f.wantFound(t, 0, 1, CPU, Stalls)
	})
}

func TestASeatWithLittleTrafficThatKeepsBeingStoppedIsFound(t *testing.T) {
	t.Parallel()
	withFleet(t, 3, 2, func(t *testing.T, f *fleet) {
		f.afflict(condition{loadPercent: 1}, 0, 3)
		time.Sleep(20 * time.Second)
		f.afflict(condition{loadPercent: 1, pause: 400 * ms, between: 300 * ms}, 0, 1)
		time.Sleep(inTime + time.Second)
		f.wantFound(t, 0, 1, CPU, Stalls)
	})
}

// Its stalls are at the edge of what counts at a light load, so they often do not keep counting for long enough.
func TestASeatWithLittleTrafficAndShortStallsIsFoundInFiveSeconds(t *testing.T) {
	t.Parallel()
	const onsets = 200 // of which about one in four is late
	var verdict error
	for onset := 0; onset < onsets && verdict == nil; onset++ {
		withFleet(t, 3, 2, func(t *testing.T, f *fleet) {
			f.afflict(condition{loadPercent: 1}, 0, 3)
			time.Sleep(5*time.Second + time.Duration(onset)*37*ms)
			light := halfStopped
			light.loadPercent = 1
			f.afflict(light, 0, 1)
			time.Sleep(5 * time.Second)
			f.mu.Lock()
			defer f.mu.Unlock()
			if len(f.found) == 0 {
				verdict = fmt.Errorf("at onset %d it is not found", onset)
			}
		})
	}
	knownbug.Shows(t, verdict)
}

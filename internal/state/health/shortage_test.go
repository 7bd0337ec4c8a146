package health

import (
	"testing"
	"time"
)

func TestWorkStaysWhereItIsWhileAllAreShortOfProcessors(t *testing.T) {
	withFleet(t, 40, func(t *testing.T, f *fleet) {
		f.afflict(condition{short: true}, 0, 40)
		f.afflict(condition{short: true, toStore: 600 * ms}, 0, 1)
		time.Sleep(20 * time.Second)
		f.wantAvoided(t, 0, 0)

		f.afflict(condition{}, 1, 40)
		time.Sleep(recheckAfter + 30*time.Second)
		if avoided := f.avoided(); len(avoided) == 0 || avoided[0] != 0 {
			t.Errorf("once the others have room, %v are avoided", avoided)
		}
	})
}

func TestOneMachineThatIsShortOfProcessorsIsAvoided(t *testing.T) {
	withFleet(t, 40, func(t *testing.T, f *fleet) {
		f.afflict(condition{short: true, toStore: 600 * ms}, 0, 5)
		time.Sleep(4 * time.Second)
		f.wantAvoided(t, 0, 5)
	})
}

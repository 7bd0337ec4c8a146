package phases

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPhasesAddUpToTheTotal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timer := Start()
		time.Sleep(time.Second)
		timer.End("first")
		time.Sleep(2 * time.Second)
		timer.End("second")
		if got, want := timer.Took().String(), "took=[total=3s first=1s second=2s]"; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	})
}

package route

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestOnlyALapseThroughWhichAnotherBrokerStayedIsAnAbsence(t *testing.T) {
	self, other := Broker{ID: 1}, Broker{ID: 2}
	// Each step has the revisions of the two announcements. Zero is none.
	for name, test := range map[string]struct {
		steps    [][2]catalog.Revision
		stopping bool
		want     bool
	}{
		"it is out":                      {steps: [][2]catalog.Revision{{0, 2}}, want: true},
		"it is back":                     {steps: [][2]catalog.Revision{{0, 2}, {3, 2}}, want: true},
		"it never saw itself gone":       {steps: [][2]catalog.Revision{{3, 2}}, want: true},
		"the other restarts afterwards":  {steps: [][2]catalog.Revision{{3, 2}, {3, 0}, {3, 4}}, want: true},
		"a stall follows an absence":     {steps: [][2]catalog.Revision{{3, 2}, {0, 0}, {4, 5}}, want: true},
		"the leases end one by one":      {steps: [][2]catalog.Revision{{0, 2}, {0, 0}, {0, 3}, {4, 3}}},
		"only the other was away":        {steps: [][2]catalog.Revision{{1, 0}, {1, 3}}},
		"it withdraws, in order to stop": {steps: [][2]catalog.Revision{{0, 2}}, stopping: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, opened := new(Router), time.Now()
			r.news.Store(new(news))
			for _, step := range append([][2]catalog.Revision{{1, 2}}, test.steps...) {
				time.Sleep(time.Second)
				latest := &news{announced: map[Broker]catalog.Revision{}}
				for j, b := range []Broker{self, other} {
					if step[j] != 0 {
						latest.announced[b] = step[j]
					}
				}
				latest.noteLapse(r.news.Load(), self, test.stopping)
				r.news.Store(latest)
			}
			time.Sleep(time.Hour) // TCP may deliver what it has held up at any time
			if got := r.AwaySince(opened); got != test.want {
				t.Errorf("%s: away is %v", name, got)
			}
			if r.AwaySince(time.Now()) {
				t.Errorf("%s: a new connection is stale", name)
			}
		})
	}
}

func TestAPauseIsKnownAtOnceAndWithoutTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, opened := new(Router), time.Now()
		r.news.Store(new(news))
		r.wakefulness.Store(&wakefulness{running: opened})
		time.Sleep(brokerTTL - time.Millisecond)
		if r.AwaySince(opened) {
			t.Error("a pause within the lease counts")
		}
		time.Sleep(time.Second)
		if !r.AwaySince(opened) {
			t.Error("a pause does not count before it has been noted")
		}

		go r.watchForPauses(t.Context())
		time.Sleep(time.Second)
		reopened := time.Now()
		time.Sleep(time.Minute)
		if !r.AwaySince(opened) || r.AwaySince(reopened) {
			t.Errorf("stale are the old connection: %v, and the new: %v", r.AwaySince(opened), r.AwaySince(reopened))
		}
	})
}

package route

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestABrokerKnowsWhichLanesHaveLeftIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := bigTopics(t)
		start := func(id int32) (_ *Router, stop func()) {
			cfg.Self = Broker{ID: id}
			r := New(cfg)
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { r.Run(ctx) })
			time.Sleep(time.Second)
			return r, func() { cancel(); running.Wait() }
		}
		// Nobody asks the first for its routing until the second has come.
		first, stop := start(0)
		defer stop()
		sent := time.Now()
		second, stopSecond := start(1)
		kept, moved := second.Current().LanesOf(0)[0], second.Current().LanesOf(1)[0]
		expect := func(what string, got, want bool) {
			t.Helper()
			if got != want {
				t.Errorf("%s has left: %v", what, got)
			}
		}
		expect("a lane that moved", first.From(anyZone).Left(moved, sent), true)
		expect("a lane that stayed", first.From(anyZone).Left(kept, sent), false)
		expect("a lane that was never there", second.From(anyZone).Left(kept, sent), false)

		time.Sleep(staleFor)
		expect("a lane that moved long ago", first.From(anyZone).Left(moved, time.Now()), false)

		stopSecond()
		time.Sleep(2 * brokerTTL)
		expect("a lane that was away since the batch was sent", first.From(anyZone).Left(moved, sent), true)
		expect("a lane that was back before that", first.From(anyZone).Left(moved, time.Now()), false)
	})
}

package processors

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyLongWaitsOrFullUseAreAShortage(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		second times
		want   findings
	}{
		"idle, and slow to wake": {second: times{ran: ms, waited: 20 * ms}},
		"beside busy neighbours": {second: times{ran: 500 * ms, waited: 700 * ms}},
		"among hundreds":         {second: times{ran: 70 * ms, waited: 1500 * ms}, want: findings{crowded: true, starved: true}},
		"among dozens":           {second: times{ran: 70 * ms, waited: 400 * ms}, want: findings{crowded: true}},
		"using every thread":     {second: times{ran: time.Duration(runtime.GOMAXPROCS(0)) * time.Second}, want: findings{full: true}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var sum times
			g := &gauge{read: func() times { return sum }}
			g.look()
			time.Sleep(time.Second)
			sum = c.second
			if got := g.look(); got != c.want {
				t.Errorf("%s: %+v", name, got)
			}
			time.Sleep(memory)
			if g.look() != (findings{}) {
				t.Errorf("%s: the shortage does not end", name)
			}
		})
	}
}

package catalog

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestANearbyMemberRestsOnlyIfItKeepsBeingSlowerThanTheLeader(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		commit, read, every time.Duration
		together            int
		rests               bool
	}{
		"well":                 {commit: 3 * ms, read: 2 * ms, every: 100 * ms},
		"short stalls":         {commit: 3 * ms, read: 120 * ms, every: 400 * ms, rests: true},
		"a slow leader":        {commit: 120 * ms, read: 120 * ms, every: 400 * ms},
		"a stall now and then": {commit: 3 * ms, read: 120 * ms, every: 3 * time.Second, together: 10},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := nearby{started: time.Now()}
				for range 8 {
					n.noteCommit(1, c.commit)
					began := time.Now()
					time.Sleep(c.read)
					for range max(c.together, 1) {
						n.noteRead(began)
					}
					time.Sleep(c.every)
				}
				if rests := n.resting() > 0; rests != c.rests {
					t.Errorf("it rests: %v", rests)
				}
			})
		})
	}
}

package registry

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodOfSchemasLeavesTurnsForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := newTurns()
		ctx, cancel := context.WithCancel(t.Context())
		var running atomic.Int32
		for _, sender := range []string{"eve", "mallory", "trudy"} {
			for range 100 {
				go func() {
					_ = turns.run(ctx, sender, func(*turn) {
						running.Add(1)
						time.Sleep(time.Second)
						running.Add(-1)
					})
				}()
			}
		}
		synctest.Wait()
		if n := running.Load(); n != maxParsing {
			t.Errorf("%d run at once", n)
		}

		began := time.Now()
		if err := turns.run(ctx, "alice", func(*turn) {}); err != nil || time.Since(began) > time.Second {
			t.Errorf("a bystander waited %v: %v", time.Since(began), err)
		}

		cancel()
		time.Sleep(time.Hour)
		synctest.Wait()
		if len(turns.bySender) > 0 {
			t.Errorf("%d senders are remembered", len(turns.bySender))
		}
	})
}

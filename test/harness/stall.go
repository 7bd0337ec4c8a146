package harness

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

// Stall stops a node for half of the time, in pauses too short to lose its lease, until stop is called.
func (c *Cluster) Stall(name string) (stop func()) {
	const pause = 200 * time.Millisecond
	ctx, cancel := context.WithCancel(c.t.Context())
	var stalling sync.WaitGroup
	stalling.Go(func() {
		for backoff.Sleep(ctx, pause) == nil {
			stopped := c.Up.Signal(name, syscall.SIGSTOP)
			time.Sleep(pause)
			if resumed := c.Up.Signal(name, syscall.SIGCONT); stopped != nil || resumed != nil {
				c.t.Errorf("stalling %s: %v, %v", name, stopped, resumed)
			}
		}
	})
	stop = func() {
		cancel()
		stalling.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

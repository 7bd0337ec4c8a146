package chaos

import (
	"errors"
	"time"

	"github.com/tarnhq/tarn/internal/lab/wrongclock"
)

// wrongClock is drawn only if the nodes run a build whose clock can be set. It
// spares the store, whose clock the checker's own S3 requests depend on.
const wrongClock Kind = "wrong-clock"

const day = 24 * time.Hour

// setClock puts a node a day ahead and then a day behind. Tarn withstands one
// wrong clock, so a second such fault misses.
func (n *nemesis) setClock(f running) error {
	select {
	case n.clock <- struct{}{}:
		defer func() { <-n.clock }()
	default:
		return errors.New("another clock is wrong already")
	}
	clocks := wrongclock.Clocks(n.config.Cluster.Dir)
	var errs []error
	for _, shift := range []time.Duration{day, -day} {
		errs = append(errs, clocks.Set(f.node.Name, shift))
		sleep(f.ctx, f.length/2)
	}
	return errors.Join(append(errs, clocks.Set(f.node.Name, 0))...)
}

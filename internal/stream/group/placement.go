package group

// Which broker coordinates a group. See journal/few-coordinators.md.
//
// A busy coordinator costs the store and the catalog the same, however many groups it has.
// So only a few brokers coordinate, and commits cost a cluster of any size a fixed amount.

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/stream/route"
)

const (
	// A read of the routing lists every broker. After one that took slowRoutes, clients
	// cause no other for routesRestRatio times as long, up to longestRoutesRest.
	slowRoutes        = 10 * time.Millisecond
	routesRestRatio   = 20
	longestRoutesRest = 5 * time.Second
)

// refreshRoutes is for a client that looks for its coordinator. Routes that have missed a change would send it to
// the same wrong broker time after time. That is rare, so it is not worth much of a busy catalog's time.
func (c *Coordinator) refreshRoutes(ctx context.Context) error {
	began := time.Now()
	if until := c.routesRest.Load(); until != nil && began.Before(*until) {
		return nil
	}
	err := c.cfg.Router.Sync(ctx)
	if took := time.Since(began); took >= slowRoutes {
		c.routesRest.Store(new(time.Now().Add(min(routesRestRatio*took, longestRoutesRest))))
	}
	return err
}

// place says who should coordinate a group: the broker that last wrote for it, for as long as that is
// a coordinator. A broker reads the routing afresh before it takes a group, so two cannot keep taking it from each other.
func (c *Coordinator) place(name string, head groupstore.Head) route.Broker {
	routes := c.cfg.Router.Current()
	keepers := routes.Coordinators()
	if head.Seeks.Running {
		keepers = routes.WithLingering(routes.Brokers, SeekLimit) // only a failure cuts the run short
	}
	owner := slices.IndexFunc(keepers, func(b route.Broker) bool { return b.ID == head.Owner.Broker })
	if owner < 0 || head.Owner == (groupstore.Owner{}) {
		return route.Pick(routes.Coordinators(), name)
	}
	return keepers[owner]
}

func (c *Coordinator) mine(name string, head groupstore.Head) bool {
	return c.place(name, head).ID == c.self.Broker
}

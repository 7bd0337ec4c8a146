package group

// Which broker coordinates a group. See journal/few-coordinators.md.
//
// A busy coordinator costs the store and the catalog the same, however many groups it has.
// So only a few brokers coordinate, and commits cost a cluster of any size a fixed amount.

import (
	"cmp"
	"slices"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// maxCoordinators is how many brokers have groups. It divides evenly among up to four zones.
const maxCoordinators = 12

// coordinators are the brokers that have groups under one routing.
type coordinators struct {
	routes  *route.Table
	brokers []route.Broker
}

// chooseCoordinators takes from each zone in turn the broker with the lowest id. Clusters
// grow and shrink at their highest ids, so that moves no group. The brokers are in order of id.
func chooseCoordinators(brokers []route.Broker) []route.Broker {
	rank := make(map[int32]int, len(brokers)) // within its zone
	inZone := map[string]int{}
	for _, b := range brokers {
		rank[b.ID] = inZone[b.Zone]
		inZone[b.Zone]++
	}
	ranked := slices.Clone(brokers)
	slices.SortStableFunc(ranked, func(a, b route.Broker) int { return cmp.Compare(rank[a.ID], rank[b.ID]) })
	return ranked[:min(len(ranked), maxCoordinators)]
}

func (c *Coordinator) currentCoordinators() *coordinators {
	routes := c.cfg.Router.Current()
	chosen := c.coordinators.Load()
	if chosen == nil || chosen.routes != routes {
		chosen = &coordinators{routes: routes, brokers: chooseCoordinators(routes.Brokers)}
		c.coordinators.Store(chosen)
	}
	return chosen
}

// place says who should coordinate a group: the broker that last wrote for it, for as long as that is
// a coordinator. A broker reads the routing afresh before it takes a group, so two cannot keep taking it from each other.
func (c *Coordinator) place(name string, head groupstore.Head) route.Broker {
	chosen := c.currentCoordinators()
	keepers := chosen.brokers
	if head.Seeks.Running {
		keepers = chosen.routes.WithLingering(chosen.routes.Brokers, SeekLimit) // only a failure cuts the run short
	}
	owner := slices.IndexFunc(keepers, func(b route.Broker) bool { return b.ID == head.Owner.Broker })
	if owner < 0 || head.Owner == (groupstore.Owner{}) {
		return route.Pick(chosen.brokers, name)
	}
	return keepers[owner]
}

func (c *Coordinator) mine(name string, head groupstore.Head) bool {
	return c.place(name, head).ID == c.self.Broker
}

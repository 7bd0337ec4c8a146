package harness

import (
	"fmt"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/holetest"
)

// HoleMaker returns a maker of holes in a topic of a cluster that is not secured.
// Take a new one for each hole, or the sweep may overtake it.
func (c *Cluster) HoleMaker(topic string) *holetest.Maker {
	c.t.Helper()
	cat, err := catalog.Dial(catalog.EtcdConfig{Endpoints: c.Info().Catalog})
	c.must(err)
	c.t.Cleanup(cat.Close)
	member, err := cluster.Join(c.context(), cat, c.Store())
	c.must(err)
	maker, err := holetest.Open(c.context(), member, cat, c.Store(), topic)
	c.must(err)
	return maker
}

// ForgetSegments waits until the sweep has deleted every segment, and restarts the
// named brokers. They can then serve only what the tables have.
func (c *Cluster) ForgetSegments(brokers ...string) {
	c.t.Helper()
	store := c.Store()
	Eventually(c.t, func() error {
		for object, err := range store.List(c.context(), segment.Folder) {
			if err != nil {
				return err
			}
			if !chain.IsFence(object) {
				return fmt.Errorf("%s is not swept yet", object.Name)
			}
		}
		return nil
	})
	c.Restart(brokers...)
}

package restore

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/nodestats"
	"github.com/tarnhq/tarn/internal/state/topic"
)

func (w *world) setDrained(role nodestats.Role, name string, drained bool) {
	w.Must(health.SetDrained(w.ctx, w.Cluster, string(role), name, drained))
}

func (w *world) checkDrained(want ...string) error {
	var got []string
	for _, role := range []nodestats.Role{nodestats.Broker, nodestats.Compactor} {
		drained := must(health.ReadDrained(w.ctx, w.Catalog, string(role)))
		got = append(got, slices.Sorted(maps.Keys(drained))...)
	}
	if !slices.Equal(got, want) {
		return fmt.Errorf("drained are %q, and should be %q", got, want)
	}
	return nil
}

func TestDrainsOutliveTheCatalog(t *testing.T) {
	for name, store := range map[string]func(*world){
		"in the catalog log": (*world).record,
		"in a backup":        (*world).backUp,
		"many log objects later": func(w *world) {
			for range 4 {
				w.Produce(w.a)
				w.record()
			}
		},
		"beside a damaged value": func(w *world) {
			w.Create("c", 1)
			w.recordWithout(topic.Key("c").Start)
		},
		"through two restores": func(w *world) {
			w.record()
			w.restore()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.setDrained(nodestats.Broker, "repaired", true)
			w.record()
			w.setDrained(nodestats.Broker, "repaired", false)
			w.setDrained(nodestats.Broker, "broker-1", true)
			w.setDrained(nodestats.Compactor, "compactor-1", true)
			store(w)
			w.restoreDespiteDamage()
			w.Must(w.checkDrained("broker-1", "compactor-1"))
		})
	}
}

func TestAnUndrainOutlivesTheCatalog(t *testing.T) {
	w := newWorld(t)
	w.setDrained(nodestats.Broker, "broker-1", true)
	w.record()
	w.backUp()
	w.setDrained(nodestats.Broker, "broker-1", false)
	w.record()
	w.restore()
	w.Must(w.checkDrained())
}

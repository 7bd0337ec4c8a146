package fold

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// slowSchemas takes long over every topic but "orders".
type slowSchemas struct{ noSchemas }

func (slowSchemas) Evolve(name string, l tablefile.Layout, _ []*shred.Sighted) (tablefile.Layout, error) {
	if name != "orders" {
		time.Sleep(maxLayoutTime / 2)
	}
	return l, nil
}

func TestSlowLayoutsTakeTurnsAndHoldUpNoOtherTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGrowth(t)
		n := g.node()
		g.job(n, "{}") // gives "orders" its layout
		var topics []*topic.Topic
		for i := range 9 {
			slow, err := n.Topics.Create(t.Context(), topic.Spec{Name: fmt.Sprint("slow", i), Partitions: 1})
			g.must(err)
			topics = append(topics, slow)
		}
		topics = append(topics, g.topic)
		folder := New(Config{Catalog: n.Catalog, Store: g.store, Cluster: n.Cluster, Topics: n.Topics, Schemas: slowSchemas{}, Logger: n.Logger})
		b := folder.newBand(0, new(Progress))

		rounds := map[topic.ID]int{}
		for range 6 {
			var tables []*table
			for _, each := range topics {
				state, err := index.ReadTable(t.Context(), g.catalog, each.ID)
				g.must(err)
				tables = append(tables, &table{Topic: each, state: state, sources: make([]Source, 1)})
			}
			jobs, err := b.jobs(t.Context(), tables)
			g.must(err)
			for _, job := range jobs {
				rounds[job.Topic]++
			}
		}
		for _, each := range topics {
			want := 2
			if each == g.topic {
				want = 6
			}
			if rounds[each.ID] != want {
				t.Errorf("%s was in %d rounds, want %d", each.Name, rounds[each.ID], want)
			}
		}
	})
}

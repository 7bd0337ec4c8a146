package grouplag

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestAmongManyGroupsATopicsOwnAreFoundAndTheRestLeftAlone(t *testing.T) {
	simulate(t, 2, func(w *world) {
		orders, other := w.Create("orders", 1), w.Create("other", 1)
		const own = "group-987"
		for i := range 1000 {
			if name := fmt.Sprint("group-", i); name == own {
				w.commit(name, orders, 0)
			} else {
				w.commit(name, other, 0)
			}
		}
		time.Sleep(maxRest + twoRounds)

		before := w.ranges.Load()
		all := must(w.brokers[0].List(w.Context(), everything))
		if read := w.ranges.Load() - before; read > 10 || len(all) != 1000 {
			w.Errorf("a list of %d groups reads %d ranges", len(all), read)
		}
		readers := slices.DeleteFunc(all, func(g Summary) bool { return !g.Reads("orders") })
		if len(readers) != 1 || readers[0].Name != own {
			w.Errorf("the topic's groups are %+v", readers)
		}
	})
}

package console

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
)

func TestAmongManyGroupsATopicsOwnAreFoundAndTheRestLeftAlone(t *testing.T) {
	var cache groupCache
	id, heads := topic.ID{1}, map[string]groupstore.Head{}
	for i := range 1000 {
		heads[fmt.Sprint("group-", i)] = groupstore.Head{Next: 1}
	}
	const own = "group-987"
	look := func() ([]string, bool) {
		names, complete := cache.choose(heads, id)
		if len(names) > maxOtherGroups+1 {
			t.Fatalf("one look reads %d groups", len(names))
		}
		for _, name := range names {
			cache.remember(name, knownGroup{heads[name], time.Now(), map[topic.ID]bool{id: name == own}})
		}
		for name, head := range heads {
			heads[name] = groupstore.Head{Next: head.Next + 1} // all keep committing
		}
		return names, complete
	}
	for n := 1; n <= 10; n++ {
		if _, complete := look(); complete != (n == 10) {
			t.Fatalf("after %d looks, complete is %v", n, complete)
		}
	}
	if names, _ := look(); !slices.Equal(names, []string{own}) {
		t.Errorf("then it reads %v", names)
	}
}

func TestLagCountsThePartitionsInWhichAGroupHasNotCommitted(t *testing.T) {
	ends := index.Offsets{1000, 1000, 1000, 1000, 0}
	for name, test := range map[string]struct {
		starts      index.Offsets
		committed   map[int32]int64
		lag         int64
		uncommitted int32
	}{
		"one of four":           {nil, map[int32]int64{0: 1000}, 3000, 3},
		"none":                  {nil, nil, 4000, 4},
		"all":                   {nil, map[int32]int64{0: 1000, 1: 990, 2: 1000, 3: 2000}, 10, 0},
		"after events are gone": {index.Offsets{500, 900, 1000, 1000, 0}, map[int32]int64{0: 600}, 500, 1},
	} {
		g := groupLag{committed: test.committed}
		g.measure(test.starts, ends)
		if g.Lag != test.lag || g.Uncommitted != test.uncommitted {
			t.Errorf("%s: the lag is %d, with %d partitions uncommitted", name, g.Lag, g.Uncommitted)
		}
	}
}

package console

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/groupstore"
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

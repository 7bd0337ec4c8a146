package route

import (
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
)

func TestReplaysGoToHealthySparesAwayFromWriters(t *testing.T) {
	f := newFleet(t, 64_000, "a", "b", "c")
	f.run(600_000, 30*time.Second)
	slow, _ := f.table.InZone("b").Replayer(0)
	f.view.shares = map[int32]int{slow.ID: 50}
	f.route()

	used := map[int32]bool{}
	for id := range lane.ID(1000) {
		b, ok := f.table.InZone("b").Replayer(id)
		if !ok || b.Zone != "b" || b.ID == slow.ID || f.table.Writes(b.ID) || f.table.BesideAWriter(b) {
			t.Fatalf("lane %d is replayed by %+v (%v)", id, b, ok)
		}
		used[b.ID] = true
	}
	if len(used) < 20 {
		t.Errorf("only %d spares replay", len(used))
	}
}

func TestSparesOnOneMachineShareANetworkUnlessItIsLoopback(t *testing.T) {
	topics := bigTopics(t).Topics.Current()
	twoWriters := plan{Owners: map[string][]int32{anyZone: slices.Repeat([]int32{0, 1}, 500)}}
	for host, shared := range map[string]bool{"10.0.0.1": true, "127.0.0.1": false, "::1": false} {
		members := brokers(3)
		for i := range members {
			members[i].Host = host
		}
		table := newTable(&view{members: members, capacity: 64_000, plan: twoWriters}, members, topics)
		if b, ok := table.Replayer(0); !ok || table.BesideAWriter(b) != shared {
			t.Errorf("on %s the replayer is %+v (%v), and beside a writer: %v", host, b, ok, !shared)
		}
	}
}

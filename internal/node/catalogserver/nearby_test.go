package catalogserver

import (
	"syscall"
	"testing"

	store "github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestReadsAndWatchesLeaveAPausedMemberOfTheirZone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	_, followers := c.roles()
	dial := func() *store.Etcd {
		client := must(store.Dial(store.EtcdConfig{
			Endpoints: []string{c.members[0].Config.Listen, c.members[1].Config.Listen, c.members[2].Config.Listen},
			Nearby:    followers[0].Config.Listen,
		}))
		t.Cleanup(client.Close)
		return client
	}
	reader, watcher := dial(), dial()
	before := c.put("k", nil)
	seen, broke := make(chan store.Revision, 10), make(chan error, 10)
	watch := func(after store.Revision) {
		broke <- watcher.Watch(t.Context(), store.Range{Start: "k", Nearby: true}, after, func(changes []store.Change) { seen <- changes[0].Revision })
	}
	go watch(before - 1)
	c.await("the first change", func() bool { return len(seen) > 0 || len(broke) > 0 })

	c.signal(syscall.SIGSTOP, followers[0])
	defer c.signal(syscall.SIGCONT, followers[0])
	after := c.put("k", nil)
	if got := must(store.Get(t.Context(), reader, "k")).Revision; got < after {
		t.Errorf("read revision %d, want %d", got, after)
	}
	c.await("the watch to break", func() bool { return len(broke) > 0 })
	for len(seen) > 0 {
		<-seen
	}
	go watch(after - 1)
	c.await("the next watch to have the change", func() bool { return len(seen) > 0 })
}

package catalogserver

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	store "github.com/tarnhq/tarn/internal/storage/catalog"

	"github.com/tarnhq/tarn/test/tier"
)

func TestAPausedFollowerFailsNoCall(t *testing.T) {
	c := startCluster(t, 3)
	_, followers := c.roles()
	// A client that dialled before the leader's port was open uses a follower until
	// it may dial again, and a commit that it has sent there is not sent twice.
	c.Close()
	c.Etcd = must(store.Dial(store.EtcdConfig{Endpoints: []string{c.members[0].Config.Listen, c.members[1].Config.Listen, c.members[2].Config.Listen}}))
	c.put("k", nil)
	c.signal(syscall.SIGSTOP, followers[0])
	for range 300 {
		if _, err := c.Commit(t.Context(), store.Txn{Then: []store.Op{store.Put("k", nil)}}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestCallsAndWatchesLeaveAPausedLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader, _ := c.roles()
	before := c.put("k", nil)
	watching, broke := make(chan struct{}, 10), make(chan error, 1)
	go func() {
		broke <- c.Watch(t.Context(), store.Key("k"), before-1, func([]store.Change) { watching <- struct{}{} })
	}()
	<-watching

	c.signal(syscall.SIGSTOP, leader)
	c.wantKept("k", before)
	// Only one try can apply. One that reached the paused leader could otherwise land when it wakes.
	var after store.Revision
	c.await("a commit", func() bool {
		result, err := c.Commit(t.Context(), store.Txn{If: []store.Cond{store.Unchanged("k", before)}, Then: []store.Op{store.Put("k", nil)}})
		after = result.Revision
		if errors.Is(err, store.ErrConflict) { // an earlier try did
			after = c.get("k").Revision
			return after > before
		}
		return err == nil
	})
	c.await("the watch to break", func() bool { return len(broke) > 0 })

	// The old leader wakes up believing that it still leads.
	direct := must(store.Dial(store.EtcdConfig{Endpoints: []string{leader.Config.Listen}}))
	defer direct.Close()
	c.signal(syscall.SIGCONT, leader)
	if _, err := direct.Commit(t.Context(), store.Txn{If: []store.Cond{store.Unchanged("k", before)}}); err == nil {
		t.Error("a condition held against a stale state")
	}
	if got := must(store.Get(t.Context(), direct, "k")).Revision; got != after {
		t.Errorf("read revision %d, want %d", got, after)
	}
}

func TestAClientThatIsCutOffFromTheLeaderUsesAFollower(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	_, followers := c.roles()
	silent := must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	c.Close()
	c.Etcd = must(store.Dial(store.EtcdConfig{Endpoints: []string{silent.Addr().String(), followers[0].Config.Listen, followers[1].Config.Listen}}))
	c.wantKept("k", c.put("k", nil))
}

func TestAMemberStopsWhenAskedInAnyState(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	rev := c.put("k", nil)
	leader, followers := c.roles()
	c.stop(leader)
	c.wantKept("k", rev)
	c.stop(followers[0])
	c.stop(followers[1]) // without a quorum

	c.start(leader)
	c.awaitSays("waiting for", leader)
	c.stop(leader)

	c.start(c.members...)
	c.await("a start", func() bool { return leader.report().Running })
	c.signal(syscall.SIGSTOP, followers...)
	c.stop(leader) // most likely before its first election
}

func TestHistoryIsKeptForAWhileAndThenCompacted(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 1)
	// The second compaction is asked for only if the first is seen to end.
	for range 2 {
		old := c.put("k", nil)
		replaced := time.Now()
		c.put("k", nil)
		c.await("compaction", func() bool {
			_, err := c.Read(t.Context(), old, store.Key("k"))
			return errors.Is(err, store.ErrCompacted)
		})
		if kept := time.Since(replaced); kept < keepHistory {
			t.Errorf("history was kept for only %v", kept)
		}
	}
}

func TestAFullCatalogTakesWritesAgainOnceThereIsRoom(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := newCluster(t, 3)
	for _, p := range c.members {
		p.Config.QuotaBytes = 8 << 20
	}
	c.start(c.members...)
	rev := c.put("x", nil)
	n := 0
	c.await("the alarm", func() bool {
		n++
		_, _ = c.Commit(t.Context(), store.Txn{Then: []store.Op{store.Put(fmt.Sprint("big/", n), make([]byte, 256<<10))}})
		return len(c.members[0].status().GetErrors()) > 0
	})
	if _, err := c.Commit(t.Context(), store.Txn{Then: []store.Op{store.Put("y", nil)}}); !errors.Is(err, store.ErrUnknown) {
		t.Errorf("a write to a full catalog: got %v, want ErrUnknown", err)
	}

	// A member must be able to recover meanwhile, too.
	c.kill(c.members[1])
	c.start(c.members[1])
	c.awaitReady(c.members...)

	c.commit(store.Txn{Then: []store.Op{store.Delete(store.Prefix("big/"))}})
	c.put("y", make([]byte, 256<<10))
	c.wantKept("x", rev)
}

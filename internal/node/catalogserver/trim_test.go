package catalogserver

import (
	"fmt"
	"net/http"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarnhq/tarn/test/tier"
)

func serveLiveBytes(w http.ResponseWriter, _ *http.Request) {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	fmt.Fprint(w, stats.HeapAlloc)
}

func (p *process) liveBytes() int { return must(strconv.Atoi(get("http://" + p.Admin + "/live"))) }

// As a lane's checkpoint is, while no compactor runs.
func TestAKeyThatIsRewrittenDoesNotFillTheMembersMemory(t *testing.T) {
	const valueBytes, writes = 128 << 10, 500
	c := newCluster(t, 3)
	for _, p := range c.members {
		p.Config.CatchUpBytes = 4 << 20
	}
	c.start(c.members...)
	c.awaitReady(c.members...)
	before := map[*process]int{}
	for _, p := range c.members {
		before[p] = p.liveBytes()
	}

	// This one comes to need entries that the others no longer hold.
	_, followers := c.roles()
	absent := followers[0]
	c.kill(absent)
	for range writes {
		c.put("checkpoint", make([]byte, valueBytes))
	}
	for _, p := range c.members {
		if p != absent {
			c.await(p.Config.Name+" to let go of the old values", func() bool { return p.liveBytes()-before[p] < writes*valueBytes/2 })
		}
	}
	c.start(absent)
	c.wantSameData()

	_, followers = c.roles()
	c.signal(syscall.SIGSTOP, followers[0])
	for range writes / 2 {
		c.put("checkpoint", make([]byte, valueBytes))
	}
	c.signal(syscall.SIGCONT, followers[0])
	c.wantSameData()
}

// A follower that is paused never finishes taking it.
func TestALeaderThatSendsItsDatabaseHoldsMoreEntriesButNotAll(t *testing.T) {
	const entryBytes, entries, usuallyKept = 10, 100, 5
	l := recentLog{storage: raft.NewMemoryStorage(), sending: new(atomic.Int64)}
	for index := range uint64(entries) {
		check(l.storage.Append([]*raftpb.Entry{{Index: new(index + 1), Data: make([]byte, entryBytes)}}))
	}
	must(l.storage.CreateSnapshot(entries, &raftpb.ConfState{}, nil))

	l.sending.Store(1)
	if l.trim(usuallyKept * entryBytes); len(l.coveredAfter(0)) != usuallyKept*sendingSlack {
		t.Errorf("%d entries are kept", len(l.coveredAfter(0)))
	}
}

func TestAMemberThatStartsDoesNotReadEveryLargeEntry(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const valueBytes, writes = 16 << 10, 300
	c := newCluster(t, 1)
	p := c.members[0]
	p.Config.CatchUpBytes = valueBytes
	c.start(p)
	c.awaitReady(p)
	for range writes {
		c.put("checkpoint", make([]byte, valueBytes))
	}
	c.await("a snapshot that covers most of them", func() bool {
		c.put("pulse", nil)
		log, err := readLog(p.disk().member())
		return err == nil && log.base.Index > writes/2
	})
	written := c.put("last", nil)
	c.kill(p)
	c.start(p)
	c.awaitReady(p)
	c.wantKept("last", written)
}

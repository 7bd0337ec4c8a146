package catalogserver

import (
	"fmt"
	"net/http"
	"runtime"
	"strconv"
	"syscall"
	"testing"

	"github.com/tarnhq/tarn/internal/node/etcddisk"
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
		log, err := etcddisk.ReadLog(p.disk().member())
		return err == nil && log.Base.Index > writes/2
	})
	written := c.put("last", nil)
	c.kill(p)
	c.start(p)
	c.awaitReady(p)
	c.wantKept("last", written)
}

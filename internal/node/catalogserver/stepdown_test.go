package catalogserver

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/tier"
)

// A narrowPath stands before each member's peer port. Nothing large passes from the sick member.
type narrowPath struct{ sick atomic.Pointer[process] }

func (n *narrowPath) serve(t *testing.T, p *process) {
	listener := must(net.Listen("tcp", p.Config.Members[p.Config.Name]))
	t.Cleanup(func() { listener.Close() })
	p.Config.PeerListen = freeAddress()
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			callee, err := net.Dial("tcp", p.Config.PeerListen)
			if err != nil {
				caller.Close()
				continue
			}
			go n.pass(caller, callee, func(sick *process, _ []byte) bool { return sick == p })
			go n.pass(callee, caller, func(sick *process, first []byte) bool {
				return bytes.Contains(first, []byte("http://"+sick.Config.Members[sick.Config.Name])) // in X-PeerURLs
			})
		}
	}()
}

// pass copies until either side closes, as both do when the members are killed.
func (n *narrowPath) pass(to, from net.Conn, isFrom func(sick *process, first []byte) bool) {
	const mtu = 1500
	defer to.Close()
	var first []byte
	for buffer := make([]byte, 64<<10); ; {
		size, err := from.Read(buffer)
		if first == nil {
			first = bytes.Clone(buffer[:size])
		}
		if sick := n.sick.Load(); sick != nil && size > mtu && isFrom(sick, first) {
			_, _ = io.Copy(io.Discard, from) // as with TCP, nothing gets past the lost packet
			return
		}
		if _, failed := to.Write(buffer[:size]); failed != nil || err != nil {
			return
		}
	}
}

func TestALeaderThatLosesLargePacketsGivesUpTheLead(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c, path := newCluster(t, 3), new(narrowPath)
	for _, p := range c.members {
		path.serve(t, p)
	}
	c.start(c.members...)
	c.awaitReady(c.members...)
	before := c.put("before", nil)

	leader, _ := c.roles()
	path.sick.Store(leader)
	began := time.Now()
	during := c.put("during", make([]byte, 32<<10))
	if waited := time.Since(began); waited > 30*time.Second {
		t.Errorf("nothing was written for %v, which outlasts a client's request", waited)
	}
	path.sick.Store(nil)
	c.wantKept("before", before)
	if got := c.get("during").Revision; got < during {
		t.Errorf("a write of revision %d now has revision %d", during, got)
	}
}

func TestALeaderStaysWhileItCommitsOrIsNeeded(t *testing.T) {
	var watch commitWatch
	for i := range 10 * stuckChecks {
		if watch.isStuck(uint64(1+i/stuckChecks), true) {
			t.Fatalf("a slow leader is stuck at check %d", i)
		}
	}
	reaches := func(name string, in time.Duration) reading { return reading{Trips: map[string]time.Duration{name: in}} }
	for name, others := range map[string]readings{
		"down":   {"a": {}, "b": reaches("a", 0)},
		"paused": {"a": {}, "b": reaches("c", probeTimeout), "c": reaches("b", 0)},
	} {
		if others.canDoWithout("a", 3) {
			t.Errorf("the leader would give up while a follower is %s", name)
		}
	}
}

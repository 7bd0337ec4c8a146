package catalogserver

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tarnhq/tarn/internal/node/etcddisk"
	tarn "github.com/tarnhq/tarn/internal/state/cluster"
	store "github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// A lag is a cluster in which a and b have committed a write that c lacks. a
// and b are down, and c runs.
type lag struct {
	*cluster
	a, b, c  *process
	rollBack func() // b's disk, from before the write
	revision store.Revision
}

func newLag(t *testing.T) lag {
	l := lag{cluster: startCluster(t, 3)}
	l.put("early", nil)
	l.b = l.members[1]
	l.kill(l.b)
	l.rollBack = l.backUp(l.b)
	l.start(l.b)
	l.awaitReady(l.members...)
	l.a, l.c = l.members[0], l.members[2]
	if leader, _ := l.roles(); leader == l.c {
		l.a, l.c = l.c, l.a
	}

	// More is written than the sockets to the paused member can hold.
	l.signal(syscall.SIGSTOP, l.c)
	for range 24 {
		l.put("padding", make([]byte, store.MaxBytes-100))
	}
	l.revision = l.put("x", nil)
	l.kill(l.a, l.b)
	l.signal(syscall.SIGCONT, l.c)

	var behind report
	l.await("c to lose its leader", func() bool {
		behind = l.c.report()
		return behind.Running && !behind.Led
	})
	for _, entry := range must(etcddisk.ReadLog(filepath.Join(l.a.Config.Dir, "member"))).Entries {
		if strings.Contains(string(entry.Data), store.DefaultPrefix+"x") && entry.GetIndex() <= behind.Last.Index {
			t.Fatal("the set-up failed: c has the write")
		}
	}
	return l
}

func (l lag) wantWaitingForA(waiting ...*process) {
	l.Helper()
	l.awaitSays("waiting for "+l.a.Config.Name+":", waiting...)
	// Each try lasts longer than an election would take.
	for range 2 {
		if _, err := l.Commit(l.Context(), store.Txn{Then: []store.Op{store.Put("y", nil)}}); err == nil {
			l.Error("committed without the only member that has x")
		}
	}
	if l.b.report().Running {
		l.Error("b started without hearing from a")
	}
}

// This shows that the scenario has teeth. Stock etcd restarts in just this way, which is why nodes refuse it.
func TestWithoutRecoveryAnOldDiskLosesAnAcknowledgedWrite(t *testing.T) {
	tier.Slow(t)
	l := newLag(t)
	l.rollBack()
	l.b.Unguarded = true
	l.start(l.b)
	if l.get("early").Revision == 0 {
		t.Fatal("expected b and c to elect a leader that has the early write")
	}
	if l.get("x").Revision != 0 {
		t.Error("expected that leader to lack x")
	}
}

func TestAWriteSurvivesWhenOneOfItsTwoDisksIsLost(t *testing.T) {
	tier.Slow(t)
	for name, lose := range map[string]func(lag){
		"wiped":       func(l lag) { l.b.wipe() },
		"rolled back": func(l lag) { l.rollBack() },
		"damaged": func(l lag) {
			files := must(filepath.Glob(filepath.Join(l.b.Config.Dir, "member", "wal", "*.wal")))
			f := must(os.OpenFile(files[0], os.O_WRONLY, 0))
			must(f.WriteAt([]byte("some bits have flipped"), 40))
			check(f.Close())
		},
	} {
		for _, restartAll := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, all restarted=%v", name, restartAll), func(t *testing.T) {
				t.Parallel()
				l := newLag(t)
				lose(l)
				waiting := []*process{l.b}
				if restartAll {
					l.kill(l.c)
					waiting = append(waiting, l.c)
				}
				l.start(waiting...)
				l.wantWaitingForA(waiting...)

				l.start(l.a)
				l.awaitReady(l.members...)
				l.wantKept("x", l.revision)
				l.wantSameData()
			})
		}
	}
}

func TestAnOperatorCanGiveUpOnAMissingMember(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	l := newLag(t)
	l.b.wipe()
	l.start(l.b)
	l.awaitSays("waiting for", l.b)
	get("http://" + l.b.Admin + "/override")
	l.wantWaitingForA(l.b)

	get("http://" + l.b.Admin + "/override?accept=data-loss")
	after := l.put("after", nil)
	if seal := l.get(tarn.SealKey); string(seal.Value) != tarn.SealLost || seal.Revision >= after {
		t.Errorf("a write at revision %d came before the seal %+v", after, seal)
	}
	if l.get("early").Revision == 0 {
		t.Error("lost more than had to be lost")
	}

	// The longer log of the member that was left out must not win later.
	l.kill(l.members...)
	l.start(l.members...)
	l.wantKept("after", after)
	l.wantSameData()
}

func TestADestroyedMemberIsReplacedWhileTheOthersServe(t *testing.T) {
	tier.Slow(t)
	for _, n := range []int{3, 5} {
		t.Run(fmt.Sprint(n, " members"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, n)
			rev := c.put("x", nil)
			// In the end no disk is left that saw the write arrive.
			for _, p := range c.members {
				c.kill(p)
				p.wipe()
				missed := c.put("missed", nil)
				c.start(p)
				c.await("a start", func() bool { return p.report().Running })
				if got := must(etcddisk.ReadLog(filepath.Join(p.Config.Dir, "member"))).Base.Index; got < uint64(missed) {
					t.Errorf("%s could vote with entry %d, before it had revision %d", p.Config.Name, got, missed)
				}
				c.awaitReady(p)
			}
			c.wantKept("x", rev)
			c.wantSameData()
		})
	}
}

func TestTwoWipedMembersDoNotFoundANewCatalog(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 3)
	rev := c.put("x", nil)
	c.awaitReady(c.members...)
	c.kill(c.members...)
	wiped, last := c.members[:2], c.members[2]
	for _, p := range wiped {
		p.wipe()
	}
	c.start(wiped...)
	c.awaitSays("waiting for c", wiped...)
	c.start(last)
	c.awaitSays("the disks of a, b are empty", c.members...)

	get("http://" + wiped[0].Admin + "/override?accept=data-loss")
	c.wantKept("x", rev)
	if c.get(tarn.SealKey).Revision == 0 {
		t.Error("the catalog is not sealed")
	}
	c.wantSameData()
}

func TestTheDiskOfAnotherCatalogIsNeitherUsedNorOverwritten(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 3)
	c.kill(c.members...)
	b := c.members[1]
	rollBack := c.backUp(b)
	for _, p := range c.members {
		p.wipe()
	}
	c.start(c.members...)
	c.awaitReady(c.members...)
	c.kill(b)
	rollBack()
	c.start(b)
	c.awaitSays("Move the wrong one away", b)
}

func TestAStoppedCatalogCanMoveToOtherAddresses(t *testing.T) {
	for _, n := range []int{1, 3} {
		t.Run(fmt.Sprint(n, " members"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, n)
			rev := c.put("x", nil)
			c.kill(c.members...)
			for _, p := range c.members {
				p.Config.Members[p.Config.Name] = freeAddress()
			}
			c.start(c.members...)
			c.wantKept("x", rev)
			c.wantSameData()
		})
	}
}

func TestAnInstallThatWasCutShortLeavesTheOldDisk(t *testing.T) {
	d := disk{dir: t.TempDir(), name: "a"}
	must(d.open())()
	check(d.advance("one"))
	check(os.Mkdir(d.incoming(), 0o700))
	check(os.Rename(d.member(), d.replaced()))
	must(d.open())()
	if self := must(d.identity()); self.Cluster != "one" {
		t.Errorf("found %+v", self)
	}
}

func TestAMemberGivesNoSecondVoteInATermThatItForgot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.kill(c.members...)
	dir := filepath.Join(c.members[0].Config.Dir, "member")
	before := must(etcddisk.ReadLog(dir))
	check(etcddisk.ForgoVote(dir, 40))
	after := must(etcddisk.ReadLog(dir))
	if after.State.GetTerm() != 40 || after.State.GetVote() != after.IDs.GetNodeID() || after.Last() != before.Last() {
		t.Errorf("state %v with log to %v, from %v with log to %v", after.State, after.Last(), before.State, before.Last())
	}
}

// Three members cannot serve then, and no safe rule would let them: see
// journal/bugs/a4-one-paused-one-restarted.md.
func TestOneMemberRestartsWhileAnotherIsPaused(t *testing.T) {
	tier.Slow(t)
	for _, n := range []int{3, 5} {
		t.Run(fmt.Sprint(n, " members"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, n)
			rev := c.put("x", nil)
			paused, restarted := c.members[0], c.members[1]
			c.signal(syscall.SIGSTOP, paused)
			c.await("the pause", func() bool { return paused.report().Name == "" })
			c.kill(restarted)
			c.start(restarted)

			var state string
			waits := func() bool { return strings.HasPrefix(state, "waiting for a: the other members have no quorum") }
			c.await("a start, or a wait that cannot end", func() bool {
				state = restarted.state()
				return state == "<nil>" || n == 3 && waits()
			})
			if n == 3 {
				var verdict error
				if waits() {
					verdict = errors.New(state)
				}
				knownbug.Shows(t, verdict)
			}

			c.signal(syscall.SIGCONT, paused)
			c.awaitReady(c.members...)
			c.wantKept("x", rev)
		})
	}
}

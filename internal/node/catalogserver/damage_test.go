package catalogserver

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/node/etcddisk"
	store "github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/tier"
)

const (
	preciousKey   = "precious-key"
	preciousValue = "precious-value" // in no envelope
)

func (p *process) disk() disk       { return disk{dir: p.Config.Dir, name: p.Config.Name} }
func (p *process) database() string { return etcddisk.DatabasePath(p.disk().member()) }

func (p *process) holds(text string) bool {
	data, _ := os.ReadFile(p.database()) // it is away while a copy is installed
	return bytes.Contains(data, []byte(text))
}

func (p *process) foundDamage() bool {
	_, err := os.Stat(p.disk().damageNote())
	return err == nil
}

// overwrite changes a file in place wherever it has old, and says whether it had.
func overwrite(path string, old, wrong []byte) (found bool) {
	data := must(os.ReadFile(path))
	file := must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	for at := 0; bytes.Contains(data[at:], old); at += len(old) {
		at += bytes.Index(data[at:], old)
		must(file.WriteAt(wrong, int64(at)))
		found = true
	}
	return found
}

// A rot changes a few bytes of the precious key's record, given its revision.
type rot func(store.Revision) (old, wrong []byte)

var rots = map[string]rot{
	"value": func(store.Revision) (old, wrong []byte) { return []byte(preciousValue), []byte("precious-valve") },
	"key":   func(store.Revision) (old, wrong []byte) { return []byte(preciousKey), []byte("precious-kex") },
	"revision": func(rev store.Revision) (old, wrong []byte) {
		upTo := func(modified store.Revision) []byte {
			data := protowire.AppendVarint(append([]byte(preciousKey), 0x10), uint64(rev))
			return protowire.AppendVarint(append(data, 0x18), uint64(modified))
		}
		return upTo(rev), upTo(rev ^ 1)
	},
}

// putPrecious returns once the precious key is in every member's file.
func (c *cluster) putPrecious() store.Revision {
	c.Helper()
	// bbolt reads a tiny bucket from a copy in memory, which damage does not reach.
	c.put("padding", make([]byte, 2000))
	// The rots expect one write, and a commit that times out is sent again.
	once := store.Part{
		If:   []store.Cond{store.Unchanged(preciousKey, 0)},
		Then: []store.Op{store.Put(preciousKey, []byte(preciousValue))},
	}
	c.commit(store.Txn{Parts: []store.Part{once}})
	rev := c.get(preciousKey).Revision
	for _, p := range c.members {
		c.await("the key to reach a disk", func() bool { return p.holds(preciousValue) })
	}
	return rev
}

func (c *cluster) wantPrecious(rev store.Revision) {
	c.Helper()
	if got := c.get(preciousKey); got.Key != preciousKey || string(got.Value) != preciousValue || got.Revision != rev {
		c.Errorf("read %s = %s at revision %d, which was written at %d", got.Key, got.Value, got.Revision, rev)
	}
}

// damage changes a running member's database. The pause keeps a commit from
// carrying the good bytes to another page meanwhile.
func (c *cluster) damage(p *process, old, wrong []byte) {
	c.Helper()
	c.await("the bytes to be on the disk", func() bool { return p.holds(string(old)) })
	c.signal(syscall.SIGSTOP, p)
	overwrite(p.database(), old, wrong)
	c.signal(syscall.SIGCONT, p)
}

// awaitExit waits for a member to stop by itself.
func (c *cluster) awaitExit(p *process) {
	c.Helper()
	process := p.cmd.Process
	defer time.AfterFunc(testTimeout, func() { _ = process.Kill() }).Stop()
	if _ = p.cmd.Wait(); !p.cmd.ProcessState.Exited() {
		c.Errorf("member %s went on with a damaged disk", p.Config.Name)
	}
	p.cmd = nil
}

// restart is one step of a rolling restart. The member may have stopped by itself.
func (c *cluster) restart(p *process) {
	c.Helper()
	_ = p.cmd.Process.Kill()
	_ = p.cmd.Wait()
	c.start(p)
	c.awaitReady(p)
}

func (c *cluster) wantNowhere(wrong []byte, members ...*process) {
	c.Helper()
	for _, p := range members {
		if p.holds(string(wrong)) {
			c.Errorf("member %s has the damage", p.Config.Name)
		}
	}
}

// withoutGuards restarts the members as those of a release that keeps no digest.
func (c *cluster) withoutGuards() {
	c.kill(c.members...)
	for _, p := range c.members {
		p.Unguarded = true
	}
	c.start(c.members...)
	c.awaitReady(c.members...)
	for _, p := range c.members {
		p.Unguarded = false
	}
}

func (c *cluster) logged(text string) bool {
	return strings.Contains(string(must(os.ReadFile(c.logs.Name()))), text)
}

func TestALeaderNeverAnswersFromADamagedRecord(t *testing.T) {
	for name, rot := range rots {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			rev := c.putPrecious()
			leader, _ := c.roles()
			old, wrong := rot(rev)
			c.damage(leader, old, wrong)

			c.wantPrecious(rev)
			c.awaitExit(leader)
			c.start(leader)
			c.awaitReady(c.members...)
			c.wantNowhere(wrong, c.members...)
			if !leader.foundDamage() {
				t.Error("nobody is told")
			}
		})
	}
}

// Without a guard the leader alone applies this write, and acknowledges it.
func TestALeaderAcknowledgesNoWriteThatOnlyItsDamageAllows(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 3)
	rev := c.putPrecious()
	leader, _ := c.roles()
	old, wrong := rots["revision"](rev)
	c.damage(leader, old, wrong)

	txn := store.Txn{If: []store.Cond{store.Unchanged(preciousKey, rev^1)}, Then: []store.Op{store.Put("x", nil)}}
	if _, err := c.Commit(t.Context(), txn); err == nil {
		t.Error("the write was acknowledged")
	}
	c.restart(leader)
	c.wantSameData()
}

func TestDamageThatNobodyReadsIsFound(t *testing.T) {
	tier.Slow(t)
	for name, file := range map[string]func(*process) string{
		"database": (*process).database,
		"log": func(p *process) string {
			return must(filepath.Glob(filepath.Join(etcddisk.WALDir(p.disk().member()), "*.wal")))[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			rev := c.putPrecious()
			c.put("afterwards", nil) // damage in the last record looks like a torn write
			_, followers := c.roles()
			c.await("the disk to be quiet", func() bool { return followers[0].holds("afterwards") })
			old, wrong := rots["value"](rev)
			overwrite(file(followers[0]), old, wrong)

			c.awaitExit(followers[0])
			c.start(followers[0])
			c.wantSameData()
		})
	}
}

func TestARollingRestartNeverSpreadsDamage(t *testing.T) {
	tier.Slow(t)
	for _, release := range []string{"this release", "an upgrade", "an upgrade onto an empty disk"} {
		for name, rot := range rots {
			if release == "an upgrade onto an empty disk" && name != "revision" {
				continue // with nothing to tell the two others apart, the member waits
			}
			t.Run(release+", "+name, func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 3)
				if release != "this release" {
					c.withoutGuards()
				}
				rev := c.putPrecious()
				old, wrong := rot(rev)
				a, b := c.members[0], c.members[1]
				c.damage(a, old, wrong)

				// a stops once it finds its damage, and the others cannot start without it.
				awaitReady := func(p *process) {
					c.await(p.Config.Name+" to be ready", func() bool {
						if strings.Contains(a.state(), "connection refused") {
							c.restart(a)
						}
						return p.state() == "<nil>"
					})
				}

				// The donor is drawn at random, so a gets several chances.
				for _, p := range []*process{b, b, b, b, c.members[2]} {
					c.kill(p)
					if p == b && release == "an upgrade onto an empty disk" {
						p.wipe()
					}
					c.start(p)
					awaitReady(p)
					c.wantNowhere(wrong, p)
				}
				c.restart(a)
				c.wantNowhere(wrong, c.members...)
				c.wantPrecious(rev)
			})
		}
	}
}

func TestTheFreshestDiskIsNotCopiedIfItIsDamaged(t *testing.T) {
	for name, spoil := range map[string]func(path string){
		"value":     func(path string) { overwrite(path, []byte(preciousValue), []byte("precious-valve")) },
		"member":    func(path string) { overwrite(path, []byte(`"name":"b"`), []byte(`"name":"f"`)) },
		"version":   func(path string) { overwrite(path, []byte("clusterVersion3.7"), []byte("clusterVersion3.5")) },
		"truncated": func(path string) { check(os.Truncate(path, 3*int64(os.Getpagesize()))) },
		"emptied":   func(path string) { check(os.Truncate(path, 0)) },
		"zeroed": func(path string) {
			data, page := must(os.ReadFile(path)), os.Getpagesize()
			clear(data[2*page:]) // all but the two meta pages
			check(os.WriteFile(path, data, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "value" {
				tier.Slow(t)
			}
			t.Parallel()
			c := startCluster(t, 3)
			rev := c.putPrecious()
			a := c.members[0]
			c.await("the version", func() bool { return a.holds("clusterVersion3.7") })
			c.kill(c.members[2])
			last := c.put("last", nil)
			c.kill(c.members...)
			spoil(a.database())

			c.start(c.members...)
			c.awaitReady(c.members...)
			c.wantPrecious(rev)
			c.wantKept("last", last)
			c.wantNowhere([]byte("precious-valve"), c.members...)
			if !a.foundDamage() || c.members[1].foundDamage() {
				t.Error("the wrong disk is blamed")
			}
		})
	}
}

func TestALoneMemberWithADamagedDiskWaitsAndDoesNotCrash(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	old, wrong := rots["key"](c.putPrecious())
	c.kill(c.members...)
	overwrite(c.members[0].database(), old, wrong)
	c.start(c.members...)
	c.awaitSays("is damaged", c.members...)
}

func TestALoneMemberWhoseLogIsGoneKeepsItsDatabase(t *testing.T) {
	for name, lose := range map[string]func(member string){
		"removed": func(member string) { check(os.RemoveAll(etcddisk.WALDir(member))) },
		"emptied": func(member string) {
			ids := must(etcddisk.ReadLog(member)).IDs
			check(os.RemoveAll(etcddisk.WALDir(member)))
			check(etcddisk.CreateLog(member, etcddisk.RaftLog{IDs: ids, State: &raftpb.HardState{}}, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			lone := c.members[0]
			c.putPrecious()
			c.stop(lone)
			lose(lone.disk().member())

			c.start(lone)
			c.await("a decision", func() bool {
				state := lone.state()
				return state == "<nil>" || strings.Contains(state, "no member has a readable log")
			})
			if lone.report().Running || !lone.holds(preciousValue) {
				t.Error("a new catalog has replaced the only database")
			}
		})
	}
}

// etcd creates its database before its log.
func TestAFoundingThatWasCutShortIsNoDamage(t *testing.T) {
	d := disk{dir: t.TempDir(), name: "a"}
	check(os.MkdirAll(filepath.Dir(etcddisk.DatabasePath(d.member())), 0o700))
	check(os.WriteFile(etcddisk.DatabasePath(d.member()), nil, 0o600))
	if fault := d.examine().fault; fault != nil {
		t.Errorf("an empty file: %v", fault)
	}
	check(backend.NewDefaultBackend(zap.NewNop(), etcddisk.DatabasePath(d.member())).Close())
	if fault := d.examine().fault; fault != nil {
		t.Errorf("a new database: %v", fault)
	}
	check(etcddisk.WithDatabase(d.member(), func(etcddisk.Database) error { return nil }))
	if fault := d.examine().fault; fault != nil {
		t.Errorf("a database with empty buckets: %v", fault)
	}
}

// outrun makes a paused member need a snapshot.
func (c *cluster) outrun() {
	var left atomic.Int64
	left.Store(2*catchUpEntries + 10_000)
	var writers sync.WaitGroup
	for i := range 64 {
		writers.Go(func() {
			for left.Load() > 0 && c.Context().Err() == nil {
				// The values fill the sockets to the paused member.
				if _, err := c.Commit(c.Context(), store.Txn{Then: []store.Op{store.Put(fmt.Sprint("filler/", i), make([]byte, 1000))}}); err == nil {
					left.Add(-1)
				}
			}
		})
	}
	writers.Wait()
}

func TestAMemberIsGuardedAgainAfterASnapshot(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 3)
	rev := c.putPrecious()
	_, followers := c.roles()
	slow := followers[0]
	before := must(os.Stat(slow.database()))
	c.signal(syscall.SIGSTOP, slow)
	c.outrun()
	c.signal(syscall.SIGCONT, slow)
	c.awaitReady(slow)
	if os.SameFile(before, must(os.Stat(slow.database()))) {
		t.Fatal("the set-up failed: there was no snapshot")
	}

	c.await("a digest of a later write", func() bool {
		later := c.put("later", nil)
		time.Sleep(200 * time.Millisecond)
		found, err := etcddisk.VerifyFile(slow.database())
		return err == nil && found.Verified && found.Revision >= int64(later)
	})
	if slow.foundDamage() {
		t.Fatal("a good disk was blamed")
	}
	old, wrong := rots["value"](rev)
	c.damage(slow, old, wrong)
	c.awaitExit(slow)
}

func TestADamagedSnapshotIsRefused(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 3)
	c.withoutGuards()
	rev := c.putPrecious()
	_, followers := c.roles()
	slow := followers[0]
	c.restart(slow)
	c.signal(syscall.SIGSTOP, slow)
	c.outrun()
	old, wrong := rots["value"](rev)
	leader, _ := c.roles()
	c.damage(leader, old, wrong)
	c.signal(syscall.SIGCONT, slow)

	c.awaitReady(slow)
	c.wantNowhere(wrong, slow)
	if !c.logged("refused a damaged database") {
		t.Error("nobody is told")
	}
}

// The member's own checks pass, since it made its digest from what it found.
func TestAMemberThatTheOthersContradictIsReplaced(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 3)
	c.withoutGuards()
	rev := c.putPrecious()
	c.kill(c.members...)
	old, wrong := rots["value"](rev)
	odd := c.members[0]
	overwrite(odd.database(), old, wrong)
	for _, p := range c.members {
		p.Config.TrustOldDisk = true // none has a bookmark
	}
	c.start(c.members...)

	// Only a catalog that is written to is compacted, and so hashed.
	ctx, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() {
		for backoff.Sleep(ctx, 100*time.Millisecond) == nil {
			_, _ = c.Commit(ctx, store.Txn{Then: []store.Op{store.Put("tick", nil)}})
		}
	})
	c.awaitExit(odd)
	c.kill(c.members...)
	c.start(c.members...)
	c.awaitReady(c.members...)
	c.wantNowhere(wrong, c.members...)
}

// A false alarm on two members would stop the catalog for good.
func TestASoundDiskIsNeverBlamedWheneverItsMemberIsKilled(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 3)
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	writers.Go(func() {
		for n := 0; ctx.Err() == nil; n++ {
			lease, end := context.WithTimeout(ctx, 20*time.Millisecond)
			c.Announce(lease, fmt.Sprint("alive/", n%5), nil, 2*time.Second)
			end()
			ops := []store.Op{store.Put(fmt.Sprint("k/", n%100), make([]byte, n%5000)), store.Delete(store.Key(fmt.Sprint("k/", (n+50)%100)))}
			_, _ = c.Commit(ctx, store.Txn{Then: ops})
		}
	})
	for range 5 * *churnRounds {
		for _, victims := range [][]*process{{c.members[rand.IntN(3)]}, c.members, c.members} {
			c.kill(victims...)
			c.start(victims...)
			time.Sleep(rand.N(200 * time.Millisecond)) // spreads the kills over the moments of a start
		}
		c.awaitReady(c.members...)
	}
	if c.logged("damaged") {
		t.Error("a disk was blamed")
	}
}

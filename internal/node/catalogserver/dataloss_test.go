package catalogserver

import (
	"fmt"
	"os"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/tarnhq/tarn/internal/node/etcddisk"
	tarn "github.com/tarnhq/tarn/internal/state/cluster"
	store "github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/tier"
)

func (c *cluster) wantSealed() {
	c.Helper()
	if seal := c.get(tarn.SealKey); string(seal.Value) != tarn.SealLost {
		c.Errorf("the catalog is not sealed: %+v", seal)
	}
}

// The test takes the steps of b's process, and goes no further than the install.
func TestAnOverriddenMemberThatDiesAsItInstallsItsCopyComesBackSealed(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 3)
	c.put("x", nil)
	c.awaitReady(c.members...)
	a, b, lost := c.members[0], c.members[1], c.members[1:]
	c.kill(lost...)
	for _, p := range lost {
		p.wipe()
	}
	c.await("a to lose its leader", func() bool {
		r := a.report()
		return r.Running && !r.Led
	})

	m := must(New(b.Config))
	m.override.Store(true)
	unlock := must(m.disk.open())
	c.await("a copy", func() bool {
		next := must(m.nextStep(t.Context()))
		if !next.lossy {
			return false
		}
		_, err := m.fetchCopy(t.Context(), next)
		return err == nil
	})
	check(m.disk.install())
	unlock()

	// Only one disk looks lost now, so no override is needed.
	c.start(lost...)
	c.wantSealed()
}

func TestAFullCatalogIsSealedByAnOverride(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := newCluster(t, 3)
	for _, p := range c.members {
		p.Config.QuotaBytes = 2 << 20
	}
	c.start(c.members...)
	n := 0
	c.await("the alarm", func() bool {
		n++
		_, _ = c.Commit(t.Context(), store.Txn{Then: []store.Op{store.Put(fmt.Sprint("big/", n), make([]byte, 256<<10))}})
		return len(c.members[0].status().GetErrors()) > 0
	})
	c.kill(c.members...)

	reachable := c.members[:2]
	c.start(reachable...)
	c.awaitSays("waiting for c", reachable...)
	get("http://" + reachable[0].Admin + "/override?accept=data-loss")
	c.wantSealed()
}

func TestASealThatAPowerCutHasTornIsWrittenAgain(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 1)
	lone := c.members[0]
	c.put("x", nil)
	c.stop(lone)
	member := lone.disk().member()
	before := len(must(etcddisk.ReadLog(member)).Entries)

	// A copy is sealed, and the log gets only the first of its new entries.
	whole := t.TempDir()
	check(os.CopyFS(whole, os.DirFS(member)))
	check(must(New(lone.Config)).recordDataLoss(whole))
	sealed := must(etcddisk.ReadLog(whole))
	w, _, err := etcddisk.OpenLog(member, wal.Open)
	check(err)
	check(w.Save(sealed.State, sealed.Entries[before:before+1]))
	check(w.Close())

	c.start(lone)
	c.wantSealed()
}

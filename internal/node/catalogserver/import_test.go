package catalogserver

import (
	"fmt"
	"testing"

	tarn "github.com/tarnhq/tarn/internal/state/cluster"
	store "github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/tier"
)

// test/outside has the imports from stock etcd.
func TestAnImportedCatalogRestartsAndNeverImportsAgain(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	old := startCluster(t, 1)
	imported := old.put(tarn.IdentityKey, []byte("any"))
	c := newCluster(t, 3)
	for _, p := range c.members {
		p.Config.Import = &Import{Endpoints: []string{old.members[0].Config.Listen}, Prefix: store.DefaultPrefix}
	}
	c.start(c.members...)
	later := c.put("later", nil)
	c.awaitReady(c.members...)

	c.kill(c.members...)
	c.members[0].wipe() // the one that has imported
	c.start(c.members...)
	c.wantKept(tarn.IdentityKey, imported)
	c.wantKept("later", later)
	c.wantSameData()
	if seal := old.get(tarn.SealKey); string(seal.Value) != tarn.SealLost {
		t.Errorf("the old catalog has the seal %q", seal.Value)
	}
}

func TestNoMemberFoundsAnEmptyCatalogBesideAnImport(t *testing.T) {
	names := []string{"a", "b", "c"}
	all := map[string]report{}
	for _, name := range names {
		all[name] = report{Name: name, Cluster: importedPrefix + "x", Stage: stageFounded}
	}
	for name, want := range map[string]action{"a": actImport, "b": actWait, "c": actWait} {
		if got := decide(names, all[name], all); got.action != want {
			t.Errorf("%s decides on %+v", name, got)
		}
	}
}

func TestTheFlagForAnImportIsNeverIgnoredInSilence(t *testing.T) {
	for _, try := range []struct {
		flag    *Import
		next    step
		refused bool
	}{
		{&Import{}, step{action: actAdvance, cluster: "x"}, true},
		{&Import{}, step{action: actKeep, cluster: "x"}, true},
		{nil, step{action: actImport, cluster: importedPrefix + "x"}, true},
		{&Import{}, step{action: actAdvance}, false},
		{&Import{}, step{action: actKeep, cluster: importedPrefix + "x"}, false},
		{nil, step{action: actCopy, cluster: importedPrefix + "x"}, false},
	} {
		m := &Member{cfg: Config{Import: try.flag}}
		if err := m.checkImport(try.next); (err != nil) != try.refused {
			t.Error(fmt.Sprintf("%+v:", try), err)
		}
	}
}

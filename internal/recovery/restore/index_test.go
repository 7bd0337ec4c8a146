package restore

import (
	"maps"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/tier"
)

// A repair needs a catalog, so a restore must not wait for one.
func TestADamagedPageOrStartsAreLeftToARepairAfterTheRestore(t *testing.T) {
	const filesForAPage = 26
	for _, suffix := range []string{".page", ".starts"} {
		w := newWorld(t)
		for range filesForAPage {
			w.Produce(w.a)
			w.fold(w.a)
		}
		reader := index.NewReader(w.Store, 1<<20)
		deleter := expire.Deleter{Catalog: w.Catalog, Cluster: w.Cluster, Topics: w.Topics, Index: reader}
		before := w.consume()
		if suffix == ".starts" {
			must(deleter.DeleteRecords(w.ctx, w.a.ID, map[int32]record.Offset{0: 1}))
			delete(before.events, place{w.a.Name, 0, 0})
		}
		w.record()
		var damaged string
		w.Must(reader.Objects(w.ctx, w.Table(w.a).Root, func(object string) {
			if strings.HasSuffix(object, suffix) {
				damaged = object
			}
		}))
		w.replace(damaged, flip)

		if account := w.restoreDespiteDamage(); !strings.Contains(account, "tarn repair") {
			t.Errorf("%s is damaged, but the account says:\n%s", damaged, account)
		}
		must(repair.Run(w.ctx, repair.Config{Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket}))
		if after := w.consume(); !maps.Equal(after.events, before.events) {
			t.Errorf("%s: %d events became %d", suffix, len(before.events), len(after.events))
		}
	}
}

func TestALostHeadIsLeftToARepairAfterTheRestore(t *testing.T) {
	tier.Slow(t)
	for _, unfolded := range []int{0, 2} {
		w := newWorld(t)
		wide := w.Create("wide", 400)
		for range 6 { // enough for a head that is too large for the root
			w.Produce(wide)
			w.fold(wide)
		}
		for range unfolded {
			w.Produce(wide)
		}
		// Only a backup is left, as in a cluster that has long been idle.
		for _, logObject := range w.logObjects() {
			w.Must(w.Store.Delete(w.ctx, logObject))
		}
		w.backUp()
		before := w.consume()
		w.Must(w.Store.Delete(w.ctx, w.Table(wide).Root.Objects()[0]))

		if account := w.restoreDespiteDamage(); !strings.Contains(account, "tarn repair") {
			t.Errorf("the account says:\n%s", account)
		}
		must(repair.Run(w.ctx, repair.Config{Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket}))
		if after := w.consume(); len(after.lost(t, before.events)) > 0 {
			t.Errorf("with %d rounds unfolded, %d events became %d", unfolded, len(before.events), len(after.events))
		}
	}
}

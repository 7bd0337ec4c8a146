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

package restore

import (
	"testing"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestARestoreFromBeforeAnotherSkipsThatOnesSchemaIDs(t *testing.T) {
	w := newWorld(t)
	w.Produce(w.a)
	file := must(cataloglog.Take(w.ctx, w.Catalog))

	var next []schema.ID
	for range 2 {
		w.Must(w.Store.Delete(w.ctx, w.logObjects()...))
		cat := catalog.NewMemory()
		cfg := w.config(cat)
		cfg.Backups = []*cataloglog.LogObject{file}
		w.Must(Accept(w.ctx, cat, w.Store, token(must(Run(w.ctx, cfg)))))
		_, first, _, err := schema.SkipIDs(must(cat.Read(w.ctx, catalog.Latest, schema.Keys)).Ranges[0], 1, 0)
		w.Must(err)
		next = append(next, first)
	}
	if next[1] < next[0]+1_000_000 {
		t.Errorf("the restores go on from ids %v", next)
	}
}

func TestARestoreFromBeforeAnImportSkipsItsSchemaIDs(t *testing.T) {
	const imported = 7_654_321
	w := newWorld(t)
	file := must(cataloglog.Take(w.ctx, w.Catalog))
	// This moves the ids on as an import does.
	reserve, _, last, err := schema.SkipIDs(must(w.Catalog.Read(w.ctx, catalog.Latest, schema.Keys)).Ranges[0], 0, imported)
	w.Must(err)
	must(w.Catalog.Commit(w.ctx, catalog.Txn{Then: []catalog.Op{reserve}}))
	w.record()

	w.restoreFromFile(file)
	_, next, _, err := schema.SkipIDs(must(w.Catalog.Read(w.ctx, catalog.Latest, schema.Keys)).Ranges[0], 1, 0)
	if err != nil || next < last+100_000 {
		t.Errorf("ids were given out from %d on, and now are from %d on (%v)", last+1, next, err)
	}
}

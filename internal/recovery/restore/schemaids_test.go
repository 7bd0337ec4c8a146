package restore

import (
	"testing"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestARestoreFromBeforeAnotherSkipsThatOnesSchemaIDs(t *testing.T) {
	w := newWorld(t)
	w.Produce(w.a)
	file := must(backup.Take(w.ctx, w.Catalog))

	var next []schema.ID
	for range 2 {
		w.Must(w.Store.Delete(w.ctx, w.images()...))
		cat := catalog.NewMemory()
		cfg := w.config(cat)
		cfg.Backups = []*backup.Image{file}
		w.Must(Accept(w.ctx, cat, w.Store, token(must(Run(w.ctx, cfg)))))
		_, first, _, err := schema.SkipIDs(must(cat.Read(w.ctx, catalog.Latest, schema.Keys)).Ranges[0], 1)
		w.Must(err)
		next = append(next, first)
	}
	if next[1] < next[0]+1_000_000 {
		t.Errorf("the restores go on from ids %v", next)
	}
}

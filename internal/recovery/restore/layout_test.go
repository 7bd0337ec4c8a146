package restore

import (
	"reflect"
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
)

func TestARestoreFromAFileKeepsANameWhereItHadMovedThoughColumnsCameLater(t *testing.T) {
	w := newWorld(t)
	w.addProperties(1, `"zip":{"type":"integer"}`)
	w.addProperties(2, `"zip":{"type":"string"}`)
	file := must(cataloglog.Take(w.ctx, w.Catalog))
	w.addProperties(3, `"zip":{"type":"string"},"tip":{"type":"integer"}`)
	w.Value = `{"zip":"N1","tip":3}`
	w.fileThatTheSweepOvertakes()
	before, _ := w.Table(w.a).Layout.Shown(shred.Naming{})
	w.restoreFromFile(file)
	if after, _ := w.Table(w.a).Layout.Shown(shred.Naming{}); !reflect.DeepEqual(after, before) {
		t.Errorf("engines saw %v, and see %v", before, after)
	}
}

// addProperties gives the table of w.a a JSON Schema.
func (w *world) addProperties(id int, properties string) {
	table := w.Table(w.a)
	old := table.Layout
	old.Extra = true
	s := shred.Schema{ID: id, Type: shred.JSON, Text: `{"properties":{` + properties + `}}`}
	must(w.Cluster.Commit(w.ctx, cluster.NoObjects, table.SetLayout(evolve.Relate(old, must(evolve.Evolve(old, []shred.Schema{s})), nil))))
}

package restore

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
)

func TestARestoreFromAFileGivesNoFieldTheColumnOfAnother(t *testing.T) {
	w := newWorld(t)
	w.addProperties(1, `"zip":{"type":"integer"}`)
	file := must(cataloglog.Take(w.ctx, w.Catalog))
	w.addProperties(2, `"zip":{"type":"integer"},"zip_string":{"type":"string"}`)
	w.Value = `{"zip":2,"zip_string":"other"}`
	w.fileThatTheSweepOvertakes()
	other := w.Table(w.a).Layout.Typed[1]
	w.restoreFromFile(file)
	w.addProperties(3, `"zip":{"type":"string"}`)
	shown, _ := w.Table(w.a).Layout.Shown(shred.Naming{})
	names := map[int]string{}
	for _, c := range shown {
		names[c.ID] = c.Name
	}
	if names[other.ID] != "zip_string" {
		t.Errorf("the column of zip_string is shown as %q", names[other.ID])
	}
}

package repair_test

import (
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Backfill and merging can give a table's oldest rows its newest columns.
func TestADerivedLayoutHasTheColumnsOfAnOldFileThatWasWrittenLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.grow(40)
		s.Pass(1)
		table := s.Table(s.orders)
		layout := must(shred.Evolve(table.Layout, []shred.Schema{{ID: 1, Type: shred.JSON, Text: `{"properties":{"tip":{"type":"integer"}}}`}}))
		s.write(table.SetLayout(layout).Then...)
		s.merge(0, 2)

		s.write(catalog.Put(index.LayoutKey(s.orders.ID), []byte("?")))
		s.repair()
		if typed := s.Table(s.orders).Layout.Typed; len(typed) != 1 || typed[0].Name != "tip" {
			t.Errorf("the derived columns are %+v", typed)
		}
	})
}

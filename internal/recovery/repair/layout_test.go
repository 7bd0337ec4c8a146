package repair_test

import (
	"fmt"
	"maps"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/level"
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
		layout := must(evolve.Evolve(table.Layout, []shred.Schema{{ID: 1, Type: shred.JSON, Text: `{"properties":{"tip":{"type":"integer"}}}`}}))
		s.write(table.SetLayout(layout).Then...)
		s.merge(0, 2)

		s.write(catalog.Put(index.LayoutKey(s.orders.ID), []byte("?")))
		s.repair()
		if typed := s.Table(s.orders).Layout.Typed; len(typed) != 1 || typed[0].Name != "tip" {
			t.Errorf("the derived columns are %+v", typed)
		}
	})
}

// Files do not tell whether city is text and city_json is JSON, or both are fields of their own.
func TestALostLayoutGetsItsPlansBackFromABackupUnlessAFileIsNewer(t *testing.T) {
	city := func(id int, types string) shred.Schema {
		return shred.Schema{ID: id, Type: shred.JSON, Text: `{"properties":{"city":{"type":` + types + `}}}`}
	}
	text, either, number := city(1, `"string"`), city(2, `["string","integer"]`), city(3, `"number"`)
	for _, fileIsNewer := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			s.grow(3)
			register := func(schemas ...shred.Schema) {
				table := s.Table(s.orders)
				s.write(table.SetLayout(must(evolve.Evolve(table.Layout, schemas))).Then...)
			}
			register(text, either)
			s.merge(0, 2)
			s.backUp()
			register(number)
			if fileIsNewer {
				s.merge(0, 2)
			}
			lost := s.Table(s.orders).Layout

			s.write(catalog.Put(index.LayoutKey(s.orders.ID), []byte("?")))
			s.repair()
			repaired := s.Table(s.orders).Layout
			if repaired.Version <= lost.Version {
				t.Errorf("the layout has version %d, after %d", repaired.Version, lost.Version)
			}
			if fileIsNewer {
				if len(repaired.Typed) != 3 {
					t.Errorf("the columns are %+v", repaired.Typed)
				}
				return
			}
			// The first schema is from another subject, so compactors do not bring it up again.
			again := must(evolve.Evolve(repaired, []shred.Schema{either}))
			if got, want := again.Plans[len(again.Plans)-1].Root.Fields[0].Column, lost.Typed[1].ID; got != want {
				t.Errorf("JSON text goes into column %d, and went into %d", got, want)
			}
		})
	}
}

// cityAfterARepair loses the layout of a table whose city has had two types, each for some files.
// It reports if the second type, which alone is in the topic's subject, then fills another column.
func cityAfterARepair(t *testing.T, types [2]string, files [2]int) (verdict error) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.FileLevel = level.Oldest // whose footers do not tell
		s.Value = `{"city":"Oslo"}`
		var schema shred.Schema
		for i := range types {
			schema = shred.Schema{ID: i + 1, Type: shred.JSON, Text: `{"properties":{"city":{"type":` + types[i] + `}}}`}
			table := s.Table(s.orders)
			next := table.Layout
			next.Extra = true
			s.write(table.SetLayout(must(evolve.Evolve(next, []shred.Schema{schema}))).Then...)
			s.grow(files[i])
		}
		want := s.Table(s.orders).Layout.Typed[1].ID

		s.write(catalog.Put(index.LayoutKey(s.orders.ID), []byte("?")))
		s.repair()
		again := must(evolve.Evolve(s.Table(s.orders).Layout, []shred.Schema{schema}))
		if got := again.Plans[0].Root.Fields[0].Column; got != want {
			verdict = fmt.Errorf("%s goes into column %d, and went into %d", types[1], got, want)
		}
	})
	return verdict
}

const textType, mixedType = `"string"`, `["string","integer"]`

func TestADerivedLayoutTellsTextFromJSONTextByItsRows(t *testing.T) {
	for name, verdict := range map[string]error{
		"text first":                  cityAfterARepair(t, [2]string{textType, mixedType}, [2]int{1, 1}),
		"text first, with no rows":    cityAfterARepair(t, [2]string{textType, mixedType}, [2]int{0, 1}),
		"JSON text first":             cityAfterARepair(t, [2]string{mixedType, textType}, [2]int{1, 1}),
		"JSON text first, long since": cityAfterARepair(t, [2]string{mixedType, textType}, [2]int{1, 33}),
	} {
		if verdict != nil {
			t.Errorf("%s: %v", name, verdict)
		}
	}
}

// The first column has only "Oslo" with its quotes, which a text may be too. But the second has the same without them.
func TestADerivedLayoutTellsJSONTextWhoseVersionHasNoRowsLeft(t *testing.T) {
	if err := cityAfterARepair(t, [2]string{mixedType, textType}, [2]int{0, 1}); err != nil {
		t.Error(err)
	}
}

func TestADerivedLayoutTellsJSONTextThatIsInNoneOfItsSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.FileLevel = level.Oldest // whose footers do not tell
		want := s.giveTwoCities()
		s.Value = `{}`
		s.grow(33)
		s.Value = `{"city":"Oslo"}`
		s.Pass(1) // only names of different generations sort by age
		s.grow(1)
		s.Pass(1)
		s.Value = `{}`
		s.grow(33)

		s.write(catalog.Put(index.LayoutKey(s.orders.ID), []byte("?")))
		s.repair()
		if got := s.Table(s.orders).Layout.IsJSON; !maps.Equal(got, want) {
			t.Errorf("the repair found %v; want %v", got, want)
		}
	})
}

// No row tells, so it takes the files' footers.
func TestADerivedLayoutTellsJSONTextThoughTheFieldIsNullInEveryRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		want := s.giveTwoCities()
		s.Value = `{}`
		s.grow(2)
		s.write(catalog.Put(index.LayoutKey(s.orders.ID), []byte("?")))
		s.repair()
		if got := s.Table(s.orders).Layout.IsJSON; !maps.Equal(got, want) {
			t.Errorf("the repair found %v; want %v", got, want)
		}
	})
}

// giveTwoCities gives orders a column of JSON text and one of text, and returns the layout's IsJSON.
func (s *scene) giveTwoCities() map[int]bool {
	table := s.Table(s.orders)
	next := table.Layout
	next.Extra = true
	next = must(evolve.Evolve(next, []shred.Schema{
		{ID: 1, Type: shred.JSON, Text: `{"properties":{"city":{"type":` + mixedType + `}}}`},
		{ID: 2, Type: shred.JSON, Text: `{"properties":{"city":{"type":` + textType + `}}}`},
	}))
	s.write(table.SetLayout(next).Then...)
	return map[int]bool{next.Typed[0].ID: true, next.Typed[1].ID: false}
}

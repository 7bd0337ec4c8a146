package txn

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/golden"
)

// history returns pages that follow one, or with nil begin a ledger. Each adds an id that has one of the names.
func history(after *page, names ...string) (pages []*page) {
	last := mark{}
	if after != nil {
		last = after.Mark
	}
	for _, name := range names {
		pg := &page{Mark: mark{last.Position + 1, uint64(name[0])}, Follows: last.Random}
		pg.Changes = []change{{Owner: record.ProducerID(name[0]), Name: name}}
		pg.put()
		pages = append(pages, pg)
		last = pg.Mark
	}
	return pages
}

func TestExtendAppendsTheNotedPagesOfTheRightHistory(t *testing.T) {
	const era = cluster.Era(5)
	own := history(nil, "a", "b", "c", "d")
	lost := history(own[0], "x", "y")
	for name, c := range map[string]struct {
		has     []*page
		records []LedgerRecord
		want    string
		err     error
	}{
		"records that overlap":        {own[:1], []LedgerRecord{{Era: era, pages: own[2:]}, {Era: era, pages: own[:3]}}, "d, confirmed to 4", nil},
		"only a confirmation is lost": {own, []LedgerRecord{{Era: era, pages: own[:3]}}, "d, confirmed to 3", nil},
		"an earlier era":              {own[:1], []LedgerRecord{{Era: era - 1, pages: lost}}, "a, confirmed to 0", nil},
		"a later era wins":            {own[:1], []LedgerRecord{{Era: era, pages: lost}, {Era: era + 1, pages: own[1:2]}}, "b, confirmed to 2", nil},
		"a history that was given up": {own[:2], []LedgerRecord{{Era: era, pages: lost}}, "b, confirmed to 0", nil},
		"a record is missing":         {own[:1], []LedgerRecord{{Era: era, pages: own[1:2]}, {Era: era, pages: own[3:]}}, "b, confirmed to 2", ErrLacksPages},
	} {
		cat := catalog.NewMemory()
		commit := func(step catalog.Txn) error {
			_, err := cat.Commit(t.Context(), step)
			return err
		}
		for _, pg := range c.has {
			must(0, commit(catalog.Txn{Then: []catalog.Op{pg.put()}}))
		}
		var recorded Recorded
		for _, rec := range c.records {
			must(0, recorded.Add(rec.Encode(), era))
		}

		_, err := recorded.Extend(t.Context(), cat, commit)
		s := must(Read(t.Context(), cat))
		var newest string
		for p := range s.All() {
			if p.ChangedAt == s.changed {
				newest = p.Name
			}
		}
		if got := fmt.Sprintf("%s, confirmed to %d", newest, s.confirmed); got != c.want || !errors.Is(err, c.err) {
			t.Errorf("%s: the ledger ends with %s and %v, want %s", name, got, err, c.want)
		}
		if wrote, _ := recorded.Extend(t.Context(), cat, commit); wrote {
			t.Errorf("%s: a second roll-forward changes the ledger", name)
		}
	}
}

func TestASnapshotKeepsThePagesThatHaveYetToBeRecorded(t *testing.T) {
	cat, s := catalog.NewMemory(), newState()
	for range 2 * keptPages {
		pg := newDraft(s, nil, 0).page
		pg.Confirmed = min(pg.Mark.Position, 10)
		must(cat.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{pg.put()}}))
		must(0, s.apply(&pg, 1))
	}
	for _, step := range s.snapshot().steps(0) {
		must(cat.Commit(t.Context(), step))
	}
	rec := must(Read(t.Context(), cat)).record(0)
	if first := rec.pages[0].Mark.Position; first != 11 || rec.last() != s.head.Position {
		t.Errorf("a node that loads the ledger would record pages %d to %d", first, rec.last())
	}
}

func TestAStoredLedgerRecordIsStillRead(t *testing.T) {
	var recorded Recorded
	must(0, recorded.Add(golden.File(t, "note.golden", LedgerRecord{Era: 7, pages: history(nil, "a", "b")}.Encode()), 7))
	if pages := must(recorded.byPosition()); len(pages) != 2 || pages[2][0].Changes[0].Name != "b" {
		t.Errorf("it is read as %v", pages)
	}
}

func FuzzLedgerRecord(f *testing.F) {
	f.Add(LedgerRecord{Era: 7, pages: history(nil, "a", "b")}.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var recorded Recorded
		if recorded.Add(encoded, 0) != nil {
			return
		}
		cat := catalog.NewMemory()
		_, _ = recorded.Extend(t.Context(), cat, func(step catalog.Txn) error {
			_, err := cat.Commit(t.Context(), step)
			return err
		})
		must(Read(t.Context(), cat))
	})
}

package shred

import "github.com/tarnhq/tarn/internal/format/column"

// A JSON or Protobuf value may have fields that the schema which it names lacks: its producer
// has pinned an old id, or a relay keeps what it does not know. Backfill puts those into the
// columns that other versions have for them, and a new row must show the same.
//
// So a row with leftovers is shredded a second time, under plans that have borrowed the other
// versions' fields. Using those for every row would be simpler. But every Shredder would then pay
// for their memory, and a borrowed field that is malformed would cost a row its own fields.

// A borrower holds what a Shredder needs for that. It is built when a row first asks for it.
type borrower struct {
	layout   Layout
	gains    map[int]bool // by id, the schemas that have something to borrow
	shredder *Shredder    // of the widened layout, if any has
}

// newBorrower returns nil before level.Fills, where an older release may fold a row
// that `live` has shown, and would take its borrowed cells away.
func newBorrower(l Layout) *borrower {
	if l.Related == 0 || l.isWidened {
		return nil
	}
	return &borrower{layout: l}
}

func (b *borrower) build(tree *column.Tree, vectors []column.Vector) {
	wide := b.layout.widened()
	b.gains = map[int]bool{}
	for i, p := range b.layout.Plans {
		if wide.Plans[i].Root.size() > p.Root.size() {
			b.gains[p.SchemaID] = true
		}
	}
	if len(b.gains) == 0 {
		return
	}
	var err error
	if b.shredder, err = NewShredder(wide, tree, vectors); err != nil {
		clear(b.gains) // the leftovers stay in _kafka_extra
	}
}

// shredBorrowing replaces own, the row that s has just added, unless the borrowed fields do not fit.
func (s *Shredder) shredBorrowing(own Row, schemaID int, value, header []byte) Row {
	b := s.borrower
	if b.gains == nil {
		b.build(s.tree, s.vectors)
	}
	if !b.gains[schemaID] {
		return own
	}
	s.undoRow()
	b.shredder.SkipAudit = s.SkipAudit
	row, _ := b.shredder.shredOnce(value, header)
	row.Entries += own.Entries
	if b.shredder.misfits <= s.misfits && !b.shredder.broken {
		return row
	}

	s.undoRow()
	survey := s.survey
	s.survey = nil // it has heard of this row
	own, _ = s.shredOnce(value, header)
	s.survey = survey
	own.Entries += row.Entries
	return own
}

// undoRow takes the last row out of the typed columns and _kafka_extra.
func (s *Shredder) undoRow() {
	for i := range s.typed {
		s.typed[i].Undo(0)
	}
	s.extra.column.vector.Undo(0)
}

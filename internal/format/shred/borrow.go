package shred

import "github.com/tarnhq/tarn/internal/format/column"

// A JSON or Protobuf value may have fields that the schema which it names lacks: its producer
// has pinned an old id, or a relay keeps what it does not know. Backfill puts those into the
// columns that other versions have for them, and a new row must show the same.
//
// So a row with leftovers is shredded a second time, under plans that have borrowed the other
// versions' fields. Using those for every row would be simpler. But every Shredder would then pay
// for their memory, and a borrowed field that is malformed would cost a row its own fields.

// maxDeclinedFields bounds the borrowed fields that one row may do without, since each costs it another walk.
const maxDeclinedFields = 4

// A borrower holds what a Shredder needs for that. It is built when a row first asks for it.
type borrower struct {
	layout   Layout
	gains    map[int]bool // by id, the schemas that have something to borrow
	shredder *Shredder    // of the widened layout, if any has
}

// newBorrower returns nil for a layout that Relate has not seen, or that has borrowed already.
// One with inferred or drifted columns may be waiting for Relate's second look: see Outgrow.
func newBorrower(l Layout) *borrower {
	if l.Related <= 0 && l.Inferred == nil && l.Doubts() == 0 || l.isWidened {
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
	row := b.shredder.shredDeclining(value, header)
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

// shredDeclining is shredOnce, but takes a borrowed Protobuf field that does not fit for an unknown one.
// So that field stays in _kafka_extra, and does not keep the others from their columns.
func (s *Shredder) shredDeclining(value, header []byte) Row {
	row, _ := s.shredOnce(value, header)
	survey := s.survey
	s.survey = nil // it has heard of this row
	var declined []*field
	for s.culprit != nil && !row.OverBound && len(declined) < maxDeclinedFields {
		declined = append(declined, s.culprit)
		s.culprit.parent.setNumbered(s.culprit.Number, nil)
		s.culprit.declined = true
		s.undoRow()
		spent := row.Entries
		row, _ = s.shredOnce(value, header)
		row.Entries += spent
	}
	for _, f := range declined {
		f.parent.setNumbered(f.Number, f)
		f.declined = false
	}
	s.survey = survey
	return row
}

// borrowedAncestor returns the borrowed Protobuf field that f is or lies in, or nil. f may be nil.
func (f *field) borrowedAncestor() *field {
	for f != nil && !(f.Borrowed && f.Number != 0) {
		f = f.parent
	}
	return f
}

// setNumbered changes what numbered finds for the number of one of f's children.
func (f *field) setNumbered(number int32, child *field) {
	f.byNumber[number] = child
	if uint(number) < uint(len(f.byTag)) {
		f.byTag[number] = child
	}
}

// undoRow takes the last row out of the typed columns and _kafka_extra.
func (s *Shredder) undoRow() {
	for i := range s.typed {
		s.typed[i].Undo(0)
	}
	s.extra.column.vector.Undo(0)
}

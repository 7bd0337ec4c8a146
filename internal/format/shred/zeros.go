package shred

import (
	"bytes"
	"fmt"
	"slices"
)

// An old Protobuf row borrows each later field as its newest version has it. That field's absence may mean something
// else than the zero which the row was once given: it has become optional, say. A row that does not have the field
// need not borrow it, and then gets the zero from its plan's Fills, which never change.

// maxSparingShredders bounds the sets of such fields that one file's rows may do without, since each costs a Shredder.
const maxSparingShredders = 16

// hasOtherZero reports whether two versions of a Protobuf field may show its absence differently.
func (f *Field) hasOtherZero(other *Field) bool {
	isSame := f.Column == other.Column && f.Implicit == other.Implicit && f.Wire == other.Wire && f.Enum == other.Enum
	return f.Number == other.Number && (!isSame || !bytes.Equal(f.Default, other.Default))
}

// ShredKeepingZeros is ShredAmong without those fields, for a Shredder of a layout that is ForOldRows.
func (s *Shredder) ShredKeepingZeros(value, header []byte, versions []int) Row {
	before := s.instance
	row := s.ShredAmong(value, header, versions)
	if s.followed == nil {
		return row
	}
	sparing := s.withoutBorrowing(s.followed.root.absentSince(before))
	if sparing == nil {
		return row
	}
	s.undoRow()
	spent := row.Entries
	sparing.SkipAudit = s.SkipAudit
	row = sparing.ShredAmong(value, header, versions)
	row.Entries += spent
	return row
}

// absentSince returns the columns of the fields under f whose zero has changed, and that no later instance has had.
func (f *field) absentSince(instance uint64) (ids []int) {
	for _, child := range f.children {
		if child.zeroChanged && child.seen <= instance {
			ids = append(ids, child.Column)
		}
		ids = append(ids, child.absentSince(instance)...)
	}
	return ids
}

// withoutBorrowing returns a Shredder like s whose plans do not borrow some columns' fields, or nil.
func (s *Shredder) withoutBorrowing(ids []int) *Shredder {
	key := fmt.Sprint(ids)
	if known, ok := s.sparing[key]; ok || len(ids) == 0 || len(s.sparing) >= maxSparingShredders {
		return known
	}
	l := *s.layoutForNewRows
	l.unborrowed = ids
	sparing, err := NewShredder(l.widened(), s.tree, s.vectors)
	if err == nil { // otherwise the row keeps its cells, and gets an error
		sparing.keys = s.keys
	}
	if s.sparing == nil {
		s.sparing = map[string]*Shredder{}
	}
	s.sparing[key] = sparing
	return sparing
}

// giveBack removes the borrowed fields of some columns from under f.
func (f *Field) giveBack(ids []int) {
	f.Fields = slices.DeleteFunc(f.Fields, func(child *Field) bool { return child.borrowed && slices.Contains(ids, child.Column) })
	for _, child := range f.Fields {
		child.giveBack(ids)
	}
}

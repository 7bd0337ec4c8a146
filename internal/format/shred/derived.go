package shred

import (
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Table files have a layout's columns, but not its plans, Claims or Gains. So where a table's layout is
// lost, and its files are newer than any copy, nothing tells whether their further columns are complete.

// Derived returns the layout that such a table is to have under the given version. files has the version and
// the columns of its newest file, which must have grown from known. That may be the zero Layout.
func Derived(known, files Layout, version int) Layout {
	l, lastID := files, 0
	if known.readsValues() && known.Edition >= plansEdition {
		l, lastID = known, column.LastID(known.Typed)
		l.Typed = files.Typed
		l.Enums = files.Enums
		l.IsJSON = files.IsJSON
		l.Leftovers = Leftovers{Since: version}
	}
	l.Version = version
	// Rows from before the newest file may have any of the further columns among their leftovers.
	l.addGain(files.Version, addedColumns(l.Typed, lastID))
	// Which column of a retyped field has all its values shows only once every row has been read again.
	if retyped := retypedColumns(l.Typed, lastID); len(retyped) > 0 {
		l.Refills = append(slices.Clip(l.Refills), Refill{Version: version, Complete: slices.Min(retyped) - 1})
		l.addGain(version, retyped)
	}
	return l
}

// retypedColumns returns each column beyond lastID whose name may have been made up from another's, and that other.
func retypedColumns(columns []column.Column, lastID int) (ids []int) {
	for i, c := range columns {
		ids = append(ids, retypedColumns(c.Children, lastID)...)
		for _, first := range columns[:i] {
			suffix, follows := strings.CutPrefix(c.Name, first.Name)
			if c.ID > lastID && follows && (strings.HasPrefix(suffix, "_"+string(c.Kind)) || strings.HasPrefix(suffix, "_json")) {
				ids = append(ids, first.ID, c.ID)
			}
		}
	}
	return ids
}

// fillsOtherName reports whether any field under f is bound to a column of another name.
func (f *Field) fillsOtherName(columns []column.Column) bool {
	return slices.ContainsFunc(f.Fields, func(child *Field) bool {
		i := slices.IndexFunc(columns, func(c column.Column) bool { return c.ID == child.Column })
		return i >= 0 && (columns[i].Name != child.Name || child.fillsOtherName(columns[i].Children))
	})
}

func sameType(a, b column.Column) bool {
	return a.Type() == b.Type() && slices.EqualFunc(a.Children, b.Children, sameType)
}

// isOrphan reports whether only a layout that is lost could tell what a column is for.
func (l Layout) isOrphan(id int) bool {
	return l.Made[id] == "" && !slices.Contains(l.Retired, id) && !l.boundColumns()[id]
}

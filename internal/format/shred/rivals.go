package shred

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A field that goes from an int to a string has two columns, and neither has the other's values: they
// are rivals. The oldest version's has the field's name. A new table may never meet that version, and a
// query of the name would then find only nulls. So such a table waits for its first events, and their
// version's column takes the name. As in doubles.go, only names and places change, and before any query has seen them.
//
// A table with a JSON Schema does not wait: its values need not name their schema.

// HasRivals reports whether NameRivals could change l, given the right events.
func (l Layout) HasRivals() bool {
	return l.isAlwaysNamed() && hasRivals(l.Typed, newHistory(l, nil))
}

// isAlwaysNamed reports whether every value that l types names its schema.
func (l Layout) isAlwaysNamed() bool {
	return l.Inferred == nil && !slices.ContainsFunc(l.Plans, func(p Plan) bool { return p.Type == JSON })
}

func hasRivals(columns []column.Column, h *history) bool {
	for i := range columns {
		isRival := func(j int) bool { return areRivals(&columns[i], &columns[j]) }
		if slices.ContainsFunc(h.secondColumns(columns, i), isRival) || hasRivals(columns[i].Children, h) {
			return true
		}
	}
	return false
}

func areRivals(a, b *column.Column) bool { return !converts(a, b) }

// secondColumns returns the indexes of the other columns of the field whose name columns[i] has.
func (h *history) secondColumns(columns []column.Column, i int) (others []int) {
	isOfField := func(c column.Column) bool {
		m := h.meanings[c.ID]
		return !m.branch && len(m.fields) == 1 && m.fields[0] == columns[i].Name
	}
	if !isOfField(columns[i]) {
		return nil
	}
	for j := i + 1; j < len(columns); j++ {
		if isOfField(columns[j]) {
			others = append(others, j)
		}
	}
	return others
}

// NameRivals returns l with each field's name on a column that the named schemas fill,
// if old has no columns. named are the ids of those that the table's first events have.
func NameRivals(old, l Layout, named []int) Layout {
	if len(old.Typed) > 0 || len(named) == 0 || !l.isAlwaysNamed() {
		return l
	}
	l.Typed = column.Clone(l.Typed)
	n := rivalNamer{binder: newBinder(&l, newHistory(l, nil)), filled: origins{}}
	for _, p := range l.Plans {
		if slices.Contains(named, p.SchemaID) {
			n.filled.addOwn(p.Root)
		}
	}
	n.visit(l.Typed, "")
	return l
}

// A rivalNamer holds the state of one NameRivals.
type rivalNamer struct {
	*binder
	filled origins // the columns of the named schemas
}

func (n *rivalNamer) isFilled(c *column.Column) bool {
	_, filled := n.filled[c.ID]
	return filled
}

// visit trades names among the columns of one parent, and under them.
func (n *rivalNamer) visit(columns []column.Column, path string) {
	for i := range columns {
		if j := n.heirOf(columns, i); j >= 0 {
			n.trade(&columns[i], &columns[j], path)
		}
		n.visit(columns[i].Children, join(path, columns[i].Name))
	}
}

// heirOf returns the index of the column that should have the name of columns[i], or -1.
func (n *rivalNamer) heirOf(columns []column.Column, i int) int {
	if n.isFilled(&columns[i]) {
		return -1
	}
	heirs := slices.DeleteFunc(n.history.secondColumns(columns, i), func(j int) bool { return !n.isFilled(&columns[j]) })
	hasCopies := slices.ContainsFunc(heirs, func(j int) bool { return !areRivals(&columns[i], &columns[j]) })
	if len(heirs) == 0 || hasCopies {
		return -1
	}
	return heirs[0]
}

// trade swaps two columns' places too, since a name that is made up comes after the field's own: see columnFor.
func (n *rivalNamer) trade(unused, heir *column.Column, parent string) {
	madeUp := heir.Name // as stops_list, which suits both
	if unused.Kind != heir.Kind {
		madeUp = unused.Name + "_" + string(unused.Kind)
		if n.paths[join(parent, madeUp)] || len(madeUp) > maxNameBytes {
			return
		}
	}
	heir.Name = unused.Name
	unused.Name = madeUp
	*unused, *heir = *heir, *unused
	n.notePaths([]column.Column{*unused, *heir}, parent)
}

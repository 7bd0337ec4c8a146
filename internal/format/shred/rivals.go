package shred

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A field that goes from an int to a string has two columns, and neither has the other's values: they
// are rivals. The oldest version's has the field's name. A new table may never meet that version, and a
// query of the name would then find only nulls. So such a table waits for its first events, and their
// version's column takes the name. As in doubles.go, only names and places change, and before any query has seen them.

// HasRivals reports whether NameRivals could change l, given the right events.
func (l Layout) HasRivals() bool { return !l.hasBareJSON() && newRivalNamer(&l).hasRivals(l.Typed) }

// hasBareJSON reports whether l types JSON values that are not objects. A Survey does not notice plain ones.
func (l Layout) hasBareJSON() bool {
	return slices.ContainsFunc(l.Plans, func(p Plan) bool { return p.Root.Wire == wireBare })
}

func (n *rivalNamer) hasRivals(columns []column.Column) bool {
	for i := range columns {
		isRival := func(j int) bool { return n.areRivals(&columns[i], &columns[j]) }
		if slices.ContainsFunc(n.history.secondColumns(columns, i), isRival) || n.hasRivals(columns[i].Children) {
			return true
		}
	}
	return false
}

func (n *rivalNamer) areRivals(a, b *column.Column) bool {
	return !converts(a, b) && !(n.hasJSON && n.mayEcho(a, b))
}

// mayEcho reports whether one JSON value can be in both columns: see echo.go.
func (n *rivalNamer) mayEcho(a, b *column.Column) bool {
	switch {
	case n.history.meanings[a.ID].text == textOfJSON, n.history.meanings[b.ID].text == textOfJSON:
		return true
	case a.Kind == column.List && b.Kind == column.List:
		return n.mayEcho(&a.Children[0], &b.Children[0])
	}
	return jsonTypeOf(a.Kind) == jsonTypeOf(b.Kind)
}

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
func NameRivals(old, l Layout, named []int) Layout { return nameRivals(old, l, named, nil) }

// NameRivalsOfPlainJSON is NameRivals for first events that name no schema. They are read by the
// latest, but may follow an older one, so a name moves only where the survey has seen that they fit.
func NameRivalsOfPlainJSON(old, l Layout, survey *Survey) Layout {
	return nameRivals(old, l, []int{l.PlainJSON}, &survey.root)
}

func nameRivals(old, l Layout, named []int, seen *sighting) Layout {
	if len(old.Typed) > 0 || len(named) == 0 || l.hasBareJSON() {
		return l
	}
	l.Typed = column.Clone(l.Typed)
	n := newRivalNamer(&l)
	for _, p := range l.Plans {
		if slices.Contains(named, p.SchemaID) {
			n.filled.addOwn(p.Root)
		}
	}
	n.surveyed = seen != nil
	n.visit(l.Typed, "", seen)
	return l
}

// A rivalNamer holds the state of one NameRivals.
type rivalNamer struct {
	*binder
	hasJSON  bool    // some plan is a JSON Schema's
	filled   origins // the columns of the named schemas
	surveyed bool    // a trade needs a sighting's support
}

func newRivalNamer(l *Layout) *rivalNamer {
	hasJSON := slices.ContainsFunc(l.Plans, func(p Plan) bool { return p.Type == JSON })
	return &rivalNamer{binder: newBinder(l, newHistory(*l, nil)), hasJSON: hasJSON, filled: origins{}}
}

func (n *rivalNamer) isFilled(c *column.Column) bool {
	_, filled := n.filled[c.ID]
	return filled
}

// visit trades names among the columns of one parent, and under them. parent is its sighting, if it has one.
func (n *rivalNamer) visit(columns []column.Column, path string, parent *sighting) {
	for i := range columns {
		var seen *sighting
		if parent != nil {
			seen = parent.byName[columns[i].Name]
		}
		if j := n.heirOf(columns, i); j >= 0 && (!n.surveyed || seen.fitsOnly(&columns[j], &columns[i])) {
			n.trade(&columns[i], &columns[j], path)
		}
		n.visit(columns[i].Children, join(path, columns[i].Name), seen)
	}
}

// fitsOnly reports whether values were seen that suit one column, and none that suit another.
func (s *sighting) fitsOnly(one, other *column.Column) bool {
	return s != nil && s.votes[jsonTypeOf(one.Kind)] > 0 && s.votes[jsonTypeOf(other.Kind)] == 0
}

// heirOf returns the index of the column that should have the name of columns[i], or -1.
func (n *rivalNamer) heirOf(columns []column.Column, i int) int {
	if n.isFilled(&columns[i]) {
		return -1
	}
	heirs := slices.DeleteFunc(n.history.secondColumns(columns, i), func(j int) bool { return !n.isFilled(&columns[j]) })
	hasCopies := slices.ContainsFunc(heirs, func(j int) bool { return !n.areRivals(&columns[i], &columns[j]) })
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

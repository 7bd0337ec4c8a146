package shred

import (
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
)

// MayBeNamedAfter reports whether c has a name that would be made up for another type of first.
func MayBeNamedAfter(c, first column.Column) bool {
	suffix, follows := strings.CutPrefix(c.Name, first.Name)
	return follows && (strings.HasPrefix(suffix, "_"+string(c.Kind)) || strings.HasPrefix(suffix, "_json"))
}

// MayBeMadeUp is MayBeNamedAfter for any of c's siblings.
func MayBeMadeUp(c column.Column, siblings []column.Column) bool {
	return slices.ContainsFunc(siblings, func(first column.Column) bool { return MayBeNamedAfter(c, first) })
}

// MayBeNoMember reports whether c could also be a retyped field's, a union, or a whole value. Only rows can tell.
func MayBeNoMember(c column.Column, siblings []column.Column) bool {
	return MayBeMadeUp(c, siblings) || Innermost(c).Kind == column.Struct || c.Name == BareName
}

// HasOrphans reports whether l has any Orphans. Until the topic's schemas are tied
// to those, nothing says whether older rows lack a default or a renamed field there.
func (l Layout) HasOrphans() bool { return len(l.Orphans()) > 0 }

// Orphans returns the outermost columns of which only a lost layout could tell what they are for.
func (l Layout) Orphans() (ids []int) {
	bound := l.BoundColumns()
	var visit func(columns []column.Column)
	visit = func(columns []column.Column) {
		for _, c := range columns {
			switch {
			case l.Made[c.ID] != "" || slices.Contains(l.Retired, c.ID) || c.Name == KeyColumn && len(l.Keys) > 0:
			case bound[c.ID]:
				visit(c.Children)
			default:
				ids = append(ids, c.ID)
			}
		}
	}
	visit(l.Typed)
	return ids
}

// BoundColumns returns those that some plan fills.
func (l Layout) BoundColumns() map[int]bool {
	bound := map[int]bool{}
	note := func(f *Field) { bound[f.Column] = true }
	for _, p := range l.Plans {
		p.Root.Each(note)
	}
	if l.Inferred != nil {
		l.Inferred.Each(note)
	}
	delete(bound, 0)
	return bound
}

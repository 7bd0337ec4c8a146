package shred

import (
	"maps"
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
	if known.readsValues() && known.Edition >= namesEdition {
		l, lastID = known, column.LastID(known.Typed)
		l.Typed = files.Typed
		l.Enums = files.Enums
		l.IsJSON = files.IsJSON
		l.Leftovers = Leftovers{Since: version}
		l.Made = maps.Collect(maps.All(files.Made))
		maps.DeleteFunc(l.Made, func(id int, _ string) bool { return id <= lastID })
		maps.Copy(l.Made, known.Made)
	}
	if l.Inferred != nil && len(l.Plans) == 0 {
		l.Inferred = l.Inferred.clone()
		l.bindOrphans(l.Inferred, l.Typed)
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
			if c.ID > lastID && mayBeNamedAfter(c, first) {
				ids = append(ids, first.ID, c.ID)
			}
		}
	}
	return ids
}

func mayBeNamedAfter(c, first column.Column) bool {
	suffix, follows := strings.CutPrefix(c.Name, first.Name)
	return follows && (strings.HasPrefix(suffix, "_"+string(c.Kind)) || strings.HasPrefix(suffix, "_json"))
}

func mayBeMadeUp(c column.Column, siblings []column.Column) bool {
	return slices.ContainsFunc(siblings, func(first column.Column) bool { return mayBeNamedAfter(c, first) })
}

// mayBeNoMember reports whether c could also be a retyped field's, a union, or a whole value. Only rows can tell.
func mayBeNoMember(c column.Column, siblings []column.Column) bool {
	return mayBeMadeUp(c, siblings) || innermost(c).Kind == column.Struct || c.Name == bareName
}

// bindMembers has plain JSON fill those of l's Members that no JSON Schema fills. Inference may
// have made them, and may have ended since, so that nothing else would.
func (l *Layout) bindMembers() {
	unfilled := setOf(l.Members)
	l.Members = nil
	for _, p := range l.Plans {
		if p.Type == JSON {
			p.Root.each(func(f *Field) { delete(unfilled, f.Column) })
		}
	}
	if len(unfilled) == 0 || l.Inferred != nil {
		return
	}
	root := &Field{Kind: column.Struct}
	columns, drifted := l.withoutSecondColumns(l.Typed, unfilled)
	l.bindOrphans(root, columns)
	if root.keepOnly(unfilled) {
		l.Inferred = root
		l.Drifted = slices.Concat(l.Drifted, drifted)
	}
}

// withoutSecondColumns leaves out the columns that some members got when their types changed.
// It also returns the members for which that was no schema's doing.
func (l Layout) withoutSecondColumns(columns []column.Column, members map[int]bool) (kept []column.Column, drifted []int) {
	for _, c := range columns {
		first := slices.IndexFunc(columns, func(first column.Column) bool {
			return members[first.ID] && !first.Nested() && c.Name == first.Name+"_"+string(column.String)
		})
		if first >= 0 && c.Kind == column.String && l.isOrphan(c.ID) {
			drifted = append(drifted, columns[first].ID)
			continue
		}
		if !members[c.ID] && mayBeMadeUp(c, columns) && l.boundColumns()[c.ID] {
			continue
		}
		var within []int
		c.Children, within = l.withoutSecondColumns(c.Children, members)
		kept = append(kept, c)
		drifted = append(drifted, within...)
	}
	return kept, drifted
}

// keepOnly removes the members under f that lead to none of some columns. It reports whether f leads to any.
func (f *Field) keepOnly(ids map[int]bool) bool {
	if ids[f.Column] {
		return true
	}
	needed := slices.DeleteFunc(slices.Clone(f.Fields), func(child *Field) bool { return !child.keepOnly(ids) })
	if f.Kind == column.Struct {
		f.Fields = needed
	}
	return len(needed) > 0
}

// HasOrphans reports whether l has any Orphans. Until the topic's schemas are tied
// to those, nothing says whether older rows lack a default or a renamed field there.
func (l Layout) HasOrphans() bool { return len(l.Orphans()) > 0 }

// Orphans returns the outermost columns of which only a lost layout could tell what they are for.
func (l Layout) Orphans() (ids []int) {
	bound := l.boundColumns()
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

// bindOrphans gives an inferred field a member for each column under it that a lost layout had one for, and
// reports whether there were any. Left to inference, one event would guess the type again, or none would.
func (l Layout) bindOrphans(f *Field, columns []column.Column) (bound bool) {
	fields, names := map[int]*Field{}, map[string]bool{}
	for _, child := range f.Fields {
		fields[child.Column] = child
		names[column.FoldCase(child.Name)] = true
	}
	for _, c := range columns {
		if child := fields[c.ID]; child != nil {
			bound = l.bindOrphans(child, c.Children) || bound
			continue
		}
		if names[column.FoldCase(c.Name)] || !isColumnName(c.Name, f.Column == 0) || !l.isSoleColumnOfMember(c, columns) {
			continue
		}
		if member := l.inferredFieldFor(c); member != nil {
			f.Fields = append(f.Fields, member)
			bound = true
		}
	}
	return bound
}

// isSoleColumnOfMember reports whether a column that no plan fills is of the member of its name, and no sibling may be too.
func (l Layout) isSoleColumnOfMember(c column.Column, siblings []column.Column) bool {
	isMember := l.Made[c.ID] == c.Name || l.Made[c.ID] == "" && !mayBeNoMember(c, siblings)
	mayBeSecond := func(s column.Column) bool { return mayBeNamedAfter(s, c) && l.Made[s.ID] != s.Name }
	return isMember && !slices.Contains(l.Retired, c.ID) && !slices.ContainsFunc(siblings, mayBeSecond)
}

// inferredFieldFor returns the field that inference would have made c for, or nil if it makes no such column.
func (l Layout) inferredFieldFor(c column.Column) *Field {
	f := &Field{Name: c.Name, Column: c.ID, Kind: c.Kind, Nullable: !c.Required}
	var possible bool
	switch c.Kind {
	case column.String, column.Boolean, column.Long, column.Double:
		possible = !l.IsJSON[c.ID]
	case column.Struct:
		possible = l.bindOrphans(f, c.Children)
	case column.List, column.Map:
		for _, child := range c.Children {
			f.Fields = append(f.Fields, l.inferredFieldFor(child))
		}
		possible = !slices.Contains(f.Fields, nil) && (c.Kind == column.List || c.Children[0].Kind == column.String)
	}
	if !possible {
		return nil
	}
	return f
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

package evolve

import (
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// Table files have a layout's columns, but not its plans, NameBindings or Gains. So where a table's layout is
// lost, and its files are newer than any copy, nothing tells whether their further columns are complete.

// Derived returns the layout that such a table is to have under the given version. files has the version and
// the columns of its newest file, which must have grown from known. That may be the zero Layout.
func Derived(known, files shred.Layout, version int) shred.Layout {
	l, lastID := files, 0
	if known.ReadsValues() && known.Edition >= shred.NamesEdition {
		l, lastID = known, column.LastID(known.Typed)
		l.Typed = files.Typed
		l.Enums = files.Enums
		l.IsJSON = files.IsJSON
		l.Leftovers = shred.Leftovers{Since: version}
		l.Made = maps.Collect(maps.All(files.Made))
		maps.DeleteFunc(l.Made, func(id int, _ string) bool { return id <= lastID })
		maps.Copy(l.Made, known.Made)
	}
	if l.Inferred != nil && len(l.Plans) == 0 {
		l.Inferred = l.Inferred.Clone()
		BindOrphans(l, l.Inferred, l.Typed)
	}
	l.Version = version
	// Rows from before the newest file may have any of the further columns among their leftovers.
	l.AddGain(files.Version, addedColumns(l.Typed, lastID))
	// Which column of a retyped field has all its values shows only once every row has been read again.
	if retyped := retypedColumns(l.Typed, lastID); len(retyped) > 0 {
		l.Refills = append(slices.Clip(l.Refills), shred.Refill{Version: version, Complete: slices.Min(retyped) - 1})
		l.AddGain(version, retyped)
	}
	return l
}

// retypedColumns returns each column beyond lastID whose name may have been made up from another's, and that other.
func retypedColumns(columns []column.Column, lastID int) (ids []int) {
	for i, c := range columns {
		ids = append(ids, retypedColumns(c.Children, lastID)...)
		for _, first := range columns[:i] {
			if c.ID > lastID && shred.MayBeNamedAfter(c, first) {
				ids = append(ids, first.ID, c.ID)
			}
		}
	}
	return ids
}

// bindMembers has plain JSON fill those of l's Members that no JSON Schema fills. Inference may
// have made them, and may have ended since, so that nothing else would.
func bindMembers(l *shred.Layout) {
	unfilled := shred.SetOf(l.Members)
	l.Members = nil
	for _, p := range l.Plans {
		if p.Type == shred.JSON {
			p.Root.Each(func(f *shred.Field) { delete(unfilled, f.Column) })
		}
	}
	if len(unfilled) == 0 || l.Inferred != nil || l.LostCarried() || l.HasCarried() {
		return
	}
	root := &shred.Field{Kind: column.Struct}
	columns, drifted := withoutSecondColumns(*l, l.Typed, unfilled)
	BindOrphans(*l, root, columns)
	if keepOnly(root, unfilled) {
		l.Inferred = root
		l.Drifted = slices.Concat(l.Drifted, drifted)
	}
}

// withoutSecondColumns leaves out the columns that some members got when their types changed.
// It also returns the members for which that was no schema's doing.
func withoutSecondColumns(l shred.Layout, columns []column.Column, members map[int]bool) (kept []column.Column, drifted []int) {
	for _, c := range columns {
		first := slices.IndexFunc(columns, func(first column.Column) bool {
			return members[first.ID] && !first.Nested() && c.Name == first.Name+"_"+string(column.String)
		})
		if first >= 0 && c.Kind == column.String && isOrphan(l, c.ID) {
			drifted = append(drifted, columns[first].ID)
			continue
		}
		if !members[c.ID] && shred.MayBeMadeUp(c, columns) && l.BoundColumns()[c.ID] {
			continue
		}
		var within []int
		c.Children, within = withoutSecondColumns(l, c.Children, members)
		kept = append(kept, c)
		drifted = append(drifted, within...)
	}
	return kept, drifted
}

// keepOnly removes the members under f that lead to none of some columns. It reports whether f leads to any.
func keepOnly(f *shred.Field, ids map[int]bool) bool {
	if ids[f.Column] {
		return true
	}
	needed := slices.DeleteFunc(slices.Clone(f.Fields), func(child *shred.Field) bool { return !keepOnly(child, ids) })
	if f.Kind == column.Struct {
		f.Fields = needed
	}
	return len(needed) > 0
}

// BindOrphans gives an inferred field a member for each column under it that a lost layout had one for, and
// reports whether there were any. Left to inference, one event would guess the type again, or none would.
func BindOrphans(l shred.Layout, f *shred.Field, columns []column.Column) (bound bool) {
	fields, names := map[int]*shred.Field{}, map[string]bool{}
	for _, child := range f.Fields {
		fields[child.Column] = child
		names[column.FoldCase(child.Name)] = true
	}
	for _, c := range columns {
		if child := fields[c.ID]; child != nil {
			bound = BindOrphans(l, child, c.Children) || bound
			continue
		}
		if names[column.FoldCase(c.Name)] || !shred.IsColumnName(c.Name, f.Column == 0) || !isSoleColumnOfMember(l, c, columns) {
			continue
		}
		if member := inferredFieldFor(l, c); member != nil {
			f.Fields = append(f.Fields, member)
			bound = true
		}
	}
	return bound
}

// isSoleColumnOfMember reports whether a column that no plan fills is of the member of its name, and no sibling may be too.
func isSoleColumnOfMember(l shred.Layout, c column.Column, siblings []column.Column) bool {
	isMember := l.Made[c.ID] == c.Name || l.Made[c.ID] == "" && !shred.MayBeNoMember(c, siblings)
	mayBeSecond := func(s column.Column) bool { return shred.MayBeNamedAfter(s, c) && l.Made[s.ID] != s.Name }
	return isMember && !slices.Contains(l.Retired, c.ID) && !slices.ContainsFunc(siblings, mayBeSecond)
}

// inferredFieldFor returns the field that inference would have made c for, or nil if it makes no such column.
func inferredFieldFor(l shred.Layout, c column.Column) *shred.Field {
	f := &shred.Field{Name: c.Name, Column: c.ID, Kind: c.Kind, Nullable: !c.Required}
	var possible bool
	switch c.Kind {
	case column.String, column.Boolean, column.Long, column.Double:
		possible = !l.IsJSON[c.ID]
	case column.Struct:
		possible = BindOrphans(l, f, c.Children)
	case column.List, column.Map:
		for _, child := range c.Children {
			f.Fields = append(f.Fields, inferredFieldFor(l, child))
		}
		possible = !slices.Contains(f.Fields, nil) && (c.Kind == column.List || c.Children[0].Kind == column.String)
	}
	if !possible {
		return nil
	}
	return f
}

// FillsOtherName reports whether any field under f is bound to a column of another name.
func FillsOtherName(f *shred.Field, columns []column.Column) bool {
	return slices.ContainsFunc(f.Fields, func(child *shred.Field) bool {
		i := slices.IndexFunc(columns, func(c column.Column) bool { return c.ID == child.Column })
		return i >= 0 && (columns[i].Name != child.Name || FillsOtherName(child, columns[i].Children))
	})
}

func sameType(a, b column.Column) bool {
	return a.Type() == b.Type() && slices.EqualFunc(a.Children, b.Children, sameType)
}

// isOrphan reports whether only a layout that is lost could tell what a column is for.
func isOrphan(l shred.Layout, id int) bool {
	return l.Made[id] == "" && !slices.Contains(l.Retired, id) && !l.BoundColumns()[id]
}

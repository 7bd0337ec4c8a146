package shred

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A union's branches are named after their Avro types. But one such name, as "array" or
// "long", can stand for several types of column, and must then move as a field's name does.

// branchGroups has a group for each name of a branch that is no record.
type branchGroups struct {
	all      []*group
	byMember map[jsonMember]*group // by the name as it is spelled, since an enum may be called "String"
	spelled  map[jsonMember]int    // how many of those there are for a name in one case
}

func (b *branchGroups) add(union int, branch binding) {
	f := branch.field
	if f.Column == 0 || f.Kind == column.Struct || f.Wire == wireNull || f.Wire == wireEmpty {
		return
	}
	if b.byMember == nil {
		b.byMember, b.spelled = map[jsonMember]*group{}, map[jsonMember]int{}
	}
	member := jsonMember{union, f.Name}
	if b.byMember[member] == nil {
		b.byMember[member] = &group{member: member}
		b.all = append(b.all, b.byMember[member])
		b.spelled[jsonMember{union, column.FoldCase(f.Name)}]++
	}
	b.byMember[member].add(branch)
}

// noteBranches records, for each version of a branch, all its versions, under any name of their union.
func (r *relater) noteBranches(branches [][]occurrence) {
	for _, versions := range branches {
		var all []binding
		for _, o := range versions {
			if !o.lent {
				all = append(all, binding{o.plan, o.stored})
			}
		}
		for _, b := range all {
			r.cousins[b.field] = all
		}
	}
}

// retyped returns the groups that have had several types, unless a field or another branch shares the name.
func (c *claimer) retyped(b *branchGroups, fields map[jsonMember]*group) (groups []*group) {
	for _, g := range b.all {
		isRetyped := len(g.columns) > 1
		own := c.tree.Node(g.columns[0])
		for _, cousin := range c.cousins[g.sources[0].field] {
			if n := c.tree.Node(cousin.field.Column); n.Parent != own.Parent && cousin.field.Name == g.member.name {
				g.sources = append(g.sources, cousin)
				isRetyped = isRetyped || !converts(own.Column, n.Column) || narrows(own.Column, n.Column)
			}
		}
		slices.SortStableFunc(g.sources, func(x, y binding) int { return x.plan - y.plan })
		inSQL := jsonMember{g.member.parent, column.FoldCase(g.member.name)}
		if isRetyped && b.spelled[inSQL] == 1 && fields[inSQL] == nil {
			groups = append(groups, g)
		}
	}
	return groups
}

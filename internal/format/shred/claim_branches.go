package shred

import "github.com/tarnhq/tarn/internal/format/column"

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

// retyped returns the groups that have had several columns, unless a field or another branch shares the name.
func (b *branchGroups) retyped(fields map[jsonMember]*group) (groups []*group) {
	for _, g := range b.all {
		inSQL := jsonMember{g.member.parent, column.FoldCase(g.member.name)}
		if len(g.columns) > 1 && b.spelled[inSQL] == 1 && fields[inSQL] == nil {
			groups = append(groups, g)
		}
	}
	return groups
}

package shred

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// An Avro schema that is a union has the one column "value", with a struct for each record. If the topic has
// also had a record as its whole value, or plain JSON, the same fields have columns at the top, and those have
// their names. So each branch's fields are copied up there, by Fills with a Branch.

// liftBranches adds those Fills, once the layout has its Claims.
func (c *claimer) liftBranches() {
	for plan, p := range c.layout.Plans {
		if !c.isUnion[plan] {
			continue
		}
		whole := p.Root.Fields[0]
		for _, branch := range whole.Fields {
			if record := typedNode(c.tree, branch.Column); record != nil && branch.Kind == column.Struct {
				l := lift{claimer: c, plan: plan, branch: record.ID, whole: whole.Column}
				l.members(c.tree.Root, record)
			}
		}
	}
}

func (f *Field) isChoice() bool { return f.Wire == wireUnion || f.Wire == wireOptional }

// A lift is that of one branch, in one plan's rows.
type lift struct {
	*claimer
	plan          int
	branch, whole int // the columns of the record and of the union
}

// members pairs those of two structs by their fields' names.
func (l lift) members(to, from *column.Node) {
	for _, member := range from.Children {
		source, target := l.holderOf(from, member.Name), l.holderOf(to, member.Name)
		if _, filled := l.origins[l.plan][member.ID]; !filled && source == member || target == nil || target.ID == l.whole {
			continue
		}
		if source == nil || !l.holds(target, source) {
			l.lacking = append(l.lacking, target.ID)
			continue
		}
		l.column(target, source)
	}
}

// holderOf returns the column that is to have a name in a struct, or nil.
func (l lift) holderOf(parent *column.Node, name string) *column.Node {
	for _, c := range l.layout.Claims {
		if c.Parent == parent.ID && sameInSQL(c.Name, name) {
			return typedNode(l.tree, c.Column)
		}
	}
	for _, n := range parent.Children {
		if sameInSQL(n.Name, name) {
			return typedNode(l.tree, n.ID)
		}
	}
	return nil
}

func (l lift) holds(to, from *column.Node) bool {
	l.history.recall()
	sameUnit := l.history.meanings[innermost(*to.Column).ID].unit == l.history.meanings[innermost(*from.Column).ID].unit
	sameNesting := (innermost(*to.Column).Kind == column.Struct) == (innermost(*from.Column).Kind == column.Struct)
	return sameUnit && sameNesting && converts(to.Column, from.Column) && !narrows(to.Column, from.Column)
}

func (l lift) column(to, from *column.Node) {
	isThis := func(f Fill) bool {
		return f.Column == to.ID && f.Branch == l.branch && slices.Contains(f.Plans, l.plan)
	}
	if !slices.ContainsFunc(l.layout.Fills, isThis) {
		l.added = append(l.added, Fill{Column: to.ID, From: from.ID, Branch: l.branch, Plans: []int{l.plan}})
	}
	// A list's or map's own Fill gives only its instances and its keys.
	switch last := len(to.Children) - 1; {
	case to.Kind == column.Struct:
		l.members(to, from)
	case last >= 0:
		l.column(to.Children[last], from.Children[last])
	}
}

// liftsSoundly checks what copying relies on, because a Layout is read from storage.
func (f *fill) liftsSoundly() bool {
	if f.declared != nil {
		return f.branch.Rep == 0 && f.to.Parent.Kind == column.Struct
	}
	isWithin := f.from != nil && f.branch.Lo <= f.from.Lo && f.from.Hi <= f.branch.Hi
	return isWithin && !f.Cast && f.branch.Rep == 0 && f.to.Rep == f.from.Rep && f.to.Def+f.branch.Def == f.from.Def && converts(f.to.Column, f.from.Column)
}

// hasBranch reports whether the row that was just walked is of some branch of its union.
func (s *Shredder) hasBranch(branch *column.Node) bool {
	v := &s.vectors[branch.Lo]
	return v.Def[lastRow(v).Entry] >= branch.Def
}

package shred

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// This is lift.go the other way round. A reader whose schema is a union takes a bare record for the branch
// of its name. So the rows of such a record are copied down into that branch, by Fills with Lowers.

// lowerRecords adds those Fills, once the layout has its Claims.
func (c *claimer) lowerRecords() {
	unions := slices.DeleteFunc(slices.Clone(c.avroRoots), func(root occurrence) bool { return !c.isUnion[root.plan] })
	if len(unions) == 0 {
		return
	}
	for _, record := range c.avroRoots {
		if record.parsed.declared == nil {
			continue
		}
		l := c.newLowering(record.plan, func(f Fill) bool { return f.Lowers })
		for _, union := range unions {
			l.into(union, record)
		}
		l.withholdMisleading(unions[len(unions)-1], record)
	}
}

// A lowering is that of one plan's rows.
type lowering struct {
	lift
	filled  map[int]int // the From of each column that has its Fill
	isOlder bool        // than the version that reads them, so that its defaults apply
}

// into fills the branch that one version of the union has for a record, if it has any.
func (l lowering) into(union, record occurrence) {
	whole := union.members()[0]
	branch, found := l.branchFor(whole, record)
	to := typedNode(l.tree, branch.stored.Column)
	// The record may have a field of its own in the union's column.
	if _, isOwn := l.origins[l.plan][whole.stored.Column]; isOwn || !found || to == nil || to.Kind != column.Struct {
		return
	}
	l.branch = to.ID
	l.isOlder = record.rank < union.rank
	l.add(Fill{Column: to.ID, DefaultOf: union.plan})
	l.fields(branch, to, l.tree.Root)

	// liftBranches goes by names alone. The aliases and defaults of a later record reach the union's rows too.
	if !l.isOlder {
		up := l.newLowering(union.plan, func(f Fill) bool { return f.Branch == to.ID })
		up.branch = to.ID
		up.whole = whole.stored.Column
		up.isOlder = true
		up.fields(record, l.tree.Root, to)
	}
}

// withholdMisleading takes their names from the columns in which a record's rows
// differ from what the newest union's readers get, and which no Fill can put right.
func (l lowering) withholdMisleading(union, record occurrence) {
	whole := union.members()[0]
	branch, found := l.branchFor(whole, record)
	if _, isLowered := l.filled[branch.stored.Column]; !found || !isLowered {
		return
	}

	// An optional that has gained a branch is shown as text. That is rendered from a row's own union, and these have none.
	if holder := l.holderOf(l.tree.Root, whole.stored.Name); holder != nil && !holder.Nested() {
		_, hasUnions := l.origins[union.plan][holder.ID]
		_, hasRecords := l.origins[l.plan][holder.ID]
		if hasUnions && !hasRecords {
			l.lacking = append(l.lacking, holder.ID)
		}
	}

	// An earlier version may have had only a namesake of the record, and the cells that it gave stay.
	if whole.stored.Wire != wireUnion {
		return
	}
	for _, other := range whole.members() {
		if _, isFilled := l.filled[other.stored.Column]; isFilled && other.stored.Column != branch.stored.Column {
			l.lacking = append(l.lacking, other.stored.Column)
		}
	}
}

// newLowering takes those of a plan's Fills for done that pass a test.
func (c *claimer) newLowering(plan int, counts func(Fill) bool) lowering {
	l := lowering{lift: lift{claimer: c, plan: plan}, filled: map[int]int{}}
	for _, fills := range [][]Fill{c.layout.Fills, c.added} {
		for _, f := range fills {
			if counts(f) && slices.Contains(f.Plans, plan) {
				l.filled[f.Column] = f.From
			}
		}
	}
	return l
}

// members returns those of a struct, a union, a list or a map.
func (o occurrence) members() (members []occurrence) {
	stored := o.stored.value().Fields
	for i, f := range stored {
		member := occurrence{stored: f, plan: o.plan}
		if o.parsed != nil && len(o.parsed.value().Fields) == len(stored) {
			member.parsed = o.parsed.value().Fields[i]
		}
		members = append(members, member)
	}
	return members
}

// branchFor goes by full names and aliases first, since two branches may share a short name.
func (l lowering) branchFor(whole, record occurrence) (_ occurrence, found bool) {
	branches := []occurrence{whole} // an optional has no column but its branch's
	if whole.stored.Wire == wireUnion {
		branches = whole.members()
	}
	for _, s := range []Schema{{Elsewhere: true}, l.schemas[l.layout.Plans[l.plan].SchemaID]} {
		names := recordNames(record.parsed, s)
		isRecords := func(name string) bool { return slices.Contains(names, name) }
		for _, b := range branches {
			if b.parsed != nil && slices.ContainsFunc(recordNames(b.parsed.value(), s), isRecords) {
				return b, true
			}
			if isRecords("version of " + b.stored.value().Name) {
				return b, true
			}
		}
	}
	return whole, false
}

func (l lowering) add(f Fill) {
	from, isFilled := l.filled[f.Column]
	if isFilled {
		if from == 0 && f.From != 0 { // an alias has come after the default, and cells cannot change
			l.lacking = append(l.lacking, f.Column)
		}
		return
	}
	l.filled[f.Column] = f.From
	f.Branch = l.branch
	f.Lowers = !l.isUnion[l.plan]
	f.Plans = []int{l.plan}
	l.added = append(l.added, f)
}

// fields gives each field of a record in the branch what the rows have for it, or else its default.
func (l lowering) fields(record occurrence, to, from *column.Node) {
	for _, field := range record.members() {
		target, source := l.holderOf(to, field.stored.Name), l.sourceOf(field, from)
		switch {
		case target == nil, target.ID == l.whole:
		case source == nil:
			l.defaultOf(field, target)
		case l.holds(target, source):
			l.copy(field, target, source)
		case l.filled[target.ID] == 0:
			l.lacking = append(l.lacking, target.ID)
		}
	}
}

// sourceOf returns the column of a struct in which the rows have a field, by its name or an alias, or nil.
func (l lowering) sourceOf(field occurrence, from *column.Node) *column.Node {
	own := l.layout.Plans[l.plan].Root
	if from.Parent != nil {
		own = fieldOf(own, from.ID) // there is none if Fills make the struct
	}
	// The rows' own field comes first. Its copy under a former name may lack members, or be too narrow.
	if own != nil {
		for _, name := range avroNames(field) {
			if member := own.value().member(name); member != nil && (name != field.stored.Name || !l.hasLostName(member, from)) {
				return typedNode(l.tree, member.Column)
			}
		}
	}
	for _, name := range avroNames(field) {
		if n := l.holderOf(from, name); n != nil {
			if _, isFilled := l.origins[l.plan][n.ID]; isFilled {
				return n
			}
		}
	}
	return nil
}

// hasLostName reports whether the name of one of the rows' own fields has passed to another.
func (l lowering) hasLostName(member *Field, parent *column.Node) bool {
	holder, known := l.holderOf(parent, member.Name), l.origins[l.plan]
	return holder != nil && known[holder.ID] != known[member.Column]
}

func (l lowering) copy(field occurrence, to, from *column.Node) {
	l.add(Fill{Column: to.ID, From: from.ID})
	members := field.members()
	// A list's or map's own Fill gives only its instances and its keys.
	switch last := len(to.Children) - 1; {
	case to.Kind == column.Struct:
		l.fields(field, to, from)
	case last >= 0 && len(members) > 0:
		l.copy(members[len(members)-1], to.Children[last], from.Children[last])
	}
}

func (l lowering) defaultOf(field occurrence, to *column.Node) {
	if _, isFilled := l.filled[to.ID]; isFilled || !l.isOlder || !field.hasDefault() {
		return
	}
	d := field.parsed.declared
	if field.stored.Column != to.ID || !l.encodeDefault(d) {
		l.lacking = append(l.lacking, to.ID)
		return
	}
	l.chargeDefault(d.value)
	l.add(Fill{Column: to.ID, Default: d.value, DefaultOf: field.plan})
}

// lowersSoundly checks what filling relies on, because a Layout is read from storage.
func (f *fill) lowersSoundly() bool {
	isWithin := f.branch.Lo <= f.to.Lo && f.to.Hi <= f.branch.Hi
	switch {
	case !isWithin || f.Cast || f.branch.Rep != 0 || f.branch.Kind != column.Struct:
		return false
	case f.from == nil:
		return f.to == f.branch || f.declared != nil && f.to.Parent.Kind == column.Struct
	}
	return f.to.Rep == f.from.Rep && f.from.Def+f.branch.Def == f.to.Def && converts(f.to.Column, f.from.Column)
}

// openBranch makes the row that was just walked one of a branch, with nulls in it.
func (s *Shredder) openBranch(branch *column.Node) {
	for n := branch; n.Parent != nil; n = n.Parent {
		for leaf := n.Lo; leaf < n.Hi; leaf++ {
			if v := &s.vectors[leaf]; v.Def[lastRow(v).Entry] < n.Def {
				v.Undo(0)
				v.AddLevels(0, n.Def)
			}
		}
	}
}

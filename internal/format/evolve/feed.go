package evolve

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// This file describes how each plan fills the column that has a name: by Fills, or for JSON by Echoes.
// Whatever they cannot describe makes that column Lacking, so that it does not get the name.

// feedName has all versions fill the holder of g's name. The field's other columns get what
// they can hold, since a streaming read that began under an earlier schema still goes by those.
func (r *relater) feedName(g *group, binding shred.NameBinding) {
	donors := slices.DeleteFunc(slices.Clone(g.donors), func(s donor) bool { return s.stored.Column == 0 })
	if holder := shred.TypedNode(r.tree, binding.Column); holder != nil {
		for i, s := range donors {
			if s.in.language == shred.JSON && !s.lent {
				donors[i].echo = r.echoInto(holder, s)
			}
			r.noteRetold(holder, s)
		}
		for _, d := range g.defaults {
			if r.defaultInto(holder, d) {
				donors = append(donors, d)
			}
		}
		slices.SortStableFunc(donors, byDonorRank)
		r.feed(holder, donors, true)
	}

	for _, id := range g.columns {
		if id == binding.Column {
			continue
		}
		natives := donorsIn(id, g.natives)
		isCopy := func(s donor) bool { return s.stored.Column != id && s.unit() == natives[len(natives)-1].unit() }
		fed := slices.Clone(natives)
		for _, s := range donors {
			if s.in.language != shred.JSON && isCopy(s) {
				fed = append(fed, s)
			}
		}
		slices.SortStableFunc(fed, byDonorRank)
		r.feed(r.tree.Node(id), fed, false)
	}
	r.feedFormerHolders(g, binding, donors)
}

// feedFormerHolders does the same for the columns that were made to take g's name, and have lost it.
func (r *relater) feedFormerHolders(g *group, binding shred.NameBinding, donors []donor) {
	for _, n := range g.parent.Children {
		if !r.wasMadeFor(g, n.ID) || n.ID == binding.Column || slices.Contains(g.columns, n.ID) {
			continue
		}
		var copies []donor
		for _, s := range donors {
			switch {
			case s.in.language == shred.JSON && s.in.isNative && !s.lent:
				r.echoInto(n, s)
			case s.in.language != shred.JSON && s.unit() == "":
				copies = append(copies, s)
			}
		}
		r.feed(n, copies, false)
	}
}

// noteRetold looks out for a holder that copies a new Protobuf column, which older rows may have among their leftovers.
func (r *relater) noteRetold(holder *column.Node, s donor) {
	from := r.tree.Node(s.stored.Column)
	if from.ID == holder.ID || s.in.language != shred.Protobuf || shred.Innermost(*holder.Column).Kind == column.Struct {
		return
	}
	if max(from.ID, column.LastID(from.Column.Children)) > column.LastID(r.old.Typed) {
		r.retold = append(r.retold, holder.ID)
	}
}

// feed gives a column the values of some donors, which are given by rank. Unless it is a holder, it may go without any.
func (r *relater) feed(to *column.Node, donors []donor, isHolder bool) {
	var fed []donor
	for _, s := range donors {
		isEchoed := r.languageOf(s.plan) == shred.JSON && !s.lent
		switch {
		case isHolder && to.Kind == column.Struct && isBareValue(s, donors[len(donors)-1]):
			fed = append(fed, r.wrapInto(to, s, donors[len(donors)-1])...)
		case s.stored.Column == to.ID, isEchoed, r.copyInto(to, s, donors, isHolder):
			fed = append(fed, s)
		case isHolder && formOf(s.stored.Value()) != formNull:
			r.lacking = append(r.lacking, to.ID)
		}
	}
	r.descend(to, fed, isHolder)
}

// descend is feed for what lies under a column.
func (r *relater) descend(to *column.Node, donors []donor, isHolder bool) {
	var parents []occurrence
	var elements []donor
	for _, s := range donors {
		switch f := s.stored.Value(); {
		case to.Kind == column.Struct && (f.Kind == column.Struct || f.Wire == shred.WireEmpty):
			parents = append(parents, s.occurrence)
		case to.Kind == f.Kind && s.isRepeated():
			s.occurrence = s.element()
			elements = append(elements, s)
		}
	}
	if len(elements) > 0 {
		r.feed(to.Children[len(to.Children)-1], elements, isHolder)
	}
	if len(parents) > 0 {
		parents = append(parents, r.lowered[to.ID]...)
		slices.SortStableFunc(parents, byRank)
		r.relateStruct(to, parents)
	}
}

// copyInto adds the Fill that gives one plan's rows a donor's values in another column, and reports whether there can be one.
func (r *relater) copyInto(to *column.Node, s donor, all []donor, isHolder bool) bool {
	from := r.tree.Node(s.stored.Column)
	f := shred.Fill{Column: to.ID, From: from.ID, Plans: []int{s.plan}, Branch: s.branch, Lowers: s.lowers, Wraps: s.wraps}
	isCopy := shred.Converts(to.Column, from.Column)
	if formOf(s.stored.Value()) == formNull || s.plan == shred.InferredPlan || !isHolder && !isCopy {
		return false
	}
	if isHolder {
		newest := all[len(all)-1].stored.Value()
		if shred.IsTime(to.Kind) && !shred.IsTime(from.Kind) {
			f.Factor = newest.Wire.Factor()
		}
		// Avro's readers round an integer for a float. Nothing else may.
		isPromotion := r.languageOf(s.plan) == shred.Avro && s.family == all[len(all)-1].family && shred.IsFloating(newest.Kind)
		f.Exact = from.Kind == column.Long && shred.IsFloating(to.Kind) && !isPromotion
		if !from.Nested() {
			f.Symbols = s.symbols
		}
		if shred.HoldsIntegers(to.Column) && shred.HoldsIntegers(from.Column) {
			f.ReadAs = s.readAs
		}
		if s.absent != nil && !r.describeDefault(&f, to, s.absent) {
			return false
		}
		if s.gainsPresence {
			f.Unset = r.speller.Spell(s.stored, r.layout.Plans[s.plan], nil)
		}
		f.Cast = !isCopy || f.Exact || f.Symbols != nil || f.ReadAs != ""
	}

	// A Shredder leaves out a Fill that fails these checks.
	if !f.IsSound(r.tree) || !s.isShifted() && !r.origins[s.plan].AdmitCast(to, from) {
		return false
	}
	r.added = append(r.added, f)
	return true
}

// describeDefault has a copy give a Protobuf field's default where it finds a null, and reports whether it can.
func (r *relater) describeDefault(f *shred.Fill, to *column.Node, declared *member) bool {
	own := shred.TypedNode(r.tree, declared.stored.Column)
	if own == nil || to.Nested() {
		return false
	}
	f.OrDefault = true
	if declared.stored.MovedTo(own, to) != nil {
		f.DefaultOf = declared.plan
		f.DeclaredIn = own.ID
		return true
	}
	f.Text = r.speller.Spell(declared.stored, r.layout.Plans[declared.plan], nil)
	return takesText(to, f.Text)
}

// defaultInto gives one plan's rows a default. It reports true if that is in its field's own column, and so is a donor like any other.
func (r *relater) defaultInto(holder *column.Node, d donor) (isDonor bool) {
	own := shred.TypedNode(r.tree, d.stored.Column)
	value, hasRoom := r.defaultOf(d.occurrence)
	if own == nil || !hasRoom {
		r.lacking = append(r.lacking, holder.ID)
		return false
	}
	f := shred.Fill{Column: holder.ID, Plans: []int{d.plan}, Default: value, DefaultOf: d.defaultOf, Branch: d.branch, Lowers: d.lowers, Wraps: d.wraps}
	admits := func(to *column.Node, declared *shred.Field) bool {
		if d.plan == shred.InferredPlan || d.isShifted() {
			return to.ID == holder.ID
		}
		return to.Parent.ID == holder.Parent.ID && r.origins[d.plan].AdmitDefault(to, to.Parent, declared)
	}

	moved := d.stored.MovedTo(own, holder)
	switch {
	case admits(own, d.stored):
		f.Column = own.ID
		// JSON can copy nothing, and an empty list or map has nothing in it to copy.
		isEmpty := d.isRepeated() && len(value) == 1
		isDonor = d.plan != shred.InferredPlan || !isEmpty
	case moved != nil && admits(holder, moved):
		f.DeclaredIn = own.ID
	default:
		f = shred.Fill{Column: holder.ID, Plans: f.Plans, Branch: f.Branch, Lowers: f.Lowers, Wraps: f.Wraps}
		f.Text = r.speller.Spell(d.stored, r.layout.Plans[d.defaultOf], value)
		if !takesText(holder, f.Text) || !admits(holder, shred.JSONFieldFor(holder)) {
			r.lacking = append(r.lacking, holder.ID)
			return false
		}
	}
	r.added = append(r.added, f)
	return isDonor
}

// takesText reports whether a column can be filled from the JSON of a default. Members would not find their columns by name.
func takesText(n *column.Node, text string) bool {
	switch shred.Innermost(*n.Column).Kind {
	case column.Boolean, column.Long, column.Double, column.String, column.Date, column.TimestampTZ:
		return text != ""
	}
	return n.Kind == column.List && text == "[]" || n.Kind == column.Map && text == "{}"
}

// echoInto makes a JSON member fill a column, unless it does. It returns the field that does so, if no plan has that.
func (r *relater) echoInto(to *column.Node, s donor) *shred.Field {
	f := shred.JSONFieldFor(to)
	f.Name = s.stored.Name
	if !s.in.isNative {
		return r.echoWithin(s.in.echo, f)
	}

	member := shred.JSONMember{Parent: shred.StructID(s.in.stored), Name: f.Name}
	if i := slices.IndexFunc(r.members.Columns[member], func(f *shred.Field) bool { return f.Column == to.ID }); i >= 0 {
		if known := r.members.Columns[member][i]; !known.Borrowed {
			return known
		}
		return nil
	}
	r.members.Columns[member] = append(r.members.Columns[member], f)
	r.layout.Echoes = append(r.layout.Echoes, shred.Echo{Parent: member.Parent, Field: f})
	return f
}

// echoWithin is echoInto for a member of an object that is an echo itself. That begins with a field for each column, by its name in the files.
func (r *relater) echoWithin(object, f *shred.Field) *shred.Field {
	if object == nil {
		r.lacking = append(r.lacking, f.Column)
		return nil
	}
	if i := slices.IndexFunc(object.Fields, func(other *shred.Field) bool { return other.Name == f.Name && other.IsChosen }); i >= 0 {
		if object.Fields[i].Column != f.Column {
			r.lacking = append(r.lacking, f.Column)
			return nil
		}
		return object.Fields[i]
	}
	f.IsChosen = true
	object.Fields = slices.DeleteFunc(object.Fields, func(other *shred.Field) bool { return other.Name == f.Name || other.Column == f.Column })
	object.Fields = append(object.Fields, f)
	return f
}

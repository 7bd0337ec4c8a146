package evolve

import (
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// An Avro schema that is a union has the one column "value", with a struct for each record. A bare record has its
// fields at the top. A reader with either schema reads the rows of the other, so each is a version of both structs.
//
// A field that becomes a union is much the same: its older values are shown in the branch that its readers take them for.

// wholeUnion returns the union that a plan's whole value is, if it is one.
func (r *relater) wholeUnion(root occurrence) (whole occurrence, ok bool) {
	if root.branch != 0 || root.parsed == nil || root.parsed.Declared != nil || len(root.stored.Fields) != 1 {
		return whole, false
	}
	whole = root.members()[0]
	return whole, whole.stored.Wire == shred.WireUnion || whole.stored.Wire == shred.WireOptional
}

// records returns the branches of a union that are structs. An optional has no column but its branch's.
func (whole occurrence) records() []occurrence {
	branches := []occurrence{whole}
	if whole.stored.Wire == shred.WireUnion {
		branches = whole.members()
	}
	return slices.DeleteFunc(branches, func(b occurrence) bool {
		return b.stored.Column == 0 || b.parsed == nil || b.stored.Value().Kind != column.Struct
	})
}

// branchesOf returns the records of those whole values that are unions, as versions of the root.
func (r *relater) branchesOf(roots []occurrence) (branches []occurrence) {
	for _, root := range roots {
		whole, isUnion := r.wholeUnion(root)
		if !isUnion {
			continue
		}
		for _, record := range whole.records() {
			record.branch = record.stored.Column
			branches = append(branches, record)
		}
	}
	return branches
}

// branchNames is recordNames for a record of a union.
func (o occurrence) branchNames(s shred.Schema) []string {
	f := o.parsed.Value()
	if f.FullName == "" { // an outline has no more of an optional's record
		return []string{"version of " + o.stored.Value().Name}
	}
	s.Elsewhere = s.Elsewhere || f.Namesake // its short name is another's too
	return recordNames(&shred.Field{Declared: &shred.Declaration{Names: append([]string{f.FullName}, f.Declared.Names[1:]...)}}, s)
}

// lowerRecords shows each bare record in the branch that the newest union with one has for it.
func (r *relater) lowerRecords(roots []occurrence) {
	var unions []occurrence
	for _, root := range slices.Backward(roots) {
		if whole, isUnion := r.wholeUnion(root); isUnion {
			unions = append(unions, whole)
		}
	}
	for _, record := range roots {
		if record.branch != 0 || record.parsed == nil || record.parsed.Declared == nil {
			continue
		}
		for _, whole := range unions {
			if branch, found := r.branchOfRecord(whole, record); found {
				r.lower(record, whole, branch)
				break
			}
		}
	}
}

// branchOfRecord goes by full names and aliases first, since two branches may share a short name.
func (r *relater) branchOfRecord(whole, record occurrence) (_ occurrence, found bool) {
	for _, s := range []shred.Schema{{Elsewhere: true}, r.schemaOf(record.plan)} {
		names := recordNames(record.parsed, s)
		for _, b := range whole.records() {
			if slices.ContainsFunc(b.branchNames(s), func(name string) bool { return slices.Contains(names, name) }) {
				return b, true
			}
		}
	}
	return whole, false
}

func (r *relater) lower(record, whole, branch occurrence) {
	// The record may have a field of its own in the union's column.
	if _, isOwn := r.origins[record.plan][whole.stored.Column]; isOwn {
		return
	}
	record.family = whole.family
	record.branch = branch.stored.Column
	record.lowers = true
	r.lowered[record.branch] = append(r.lowered[record.branch], record)
	r.added = append(r.added, shred.Fill{Column: record.branch, Plans: []int{record.plan}, Branch: record.branch, Lowers: true})
}

// withholdUnlowered follows all NameBindings. A union that is shown as text is rendered from a row's own union, and a bare record has none.
func (r *relater) withholdUnlowered() {
	for _, c := range r.layout.NameBindings {
		holder := shred.TypedNode(r.tree, c.Column)
		if len(r.lowered) > 0 && c.Parent == 0 && c.Name == shred.BareName && holder != nil && !holder.Nested() && !r.allFill(holder.ID) {
			r.lacking = append(r.lacking, holder.ID)
		}
	}
}

// allFill reports whether all lowered records have a value of their own for a column.
func (r *relater) allFill(id int) bool {
	for _, records := range r.lowered {
		for _, record := range records {
			if _, isFilled := r.origins[record.plan][id]; !isFilled {
				return false
			}
		}
	}
	return true
}

// isBareValue reports whether a donor is no union, though the newest version of its field is one.
func isBareValue(s, newest donor) bool {
	f := s.stored.Value()
	return newest.stored.Value().Wire == shred.WireUnion && f.Wire != shred.WireUnion && formOf(f) != formNull
}

// wrapInto shows a bare value in the column of a union. It returns the versions of that struct which its rows have by that.
func (r *relater) wrapInto(to *column.Node, s, newest donor) (versions []donor) {
	from := r.tree.Node(s.stored.Column)
	if r.languageOf(s.plan) == shred.JSON {
		return r.wrapJSONInto(to, s, newest)
	}
	branch, found := branchForValue(newest.occurrence, s.occurrence)
	if !found {
		r.noteUnbranched(to)
		return nil
	}
	if from.ID == to.ID { // an optional record has the same struct, and its members stay there
		versions = append(versions, s)
	} else {
		// The zero keeps it among the Fills that go by their levels alone.
		wraps := append(slices.Clip(s.wraps), 0)
		r.added = append(r.added, shred.Fill{Column: to.ID, From: from.ID, Plans: []int{s.plan}, Branch: s.branch, Lowers: s.lowers, Wraps: wraps})
	}

	// The rows now have a union with only that branch, which is the value's own column.
	asUnion := func(value, named *shred.Field) *shred.Field {
		only := *value.Value()
		only.Name = named.Name
		only.Column = value.Column
		only.StandsFor = branch.stored.Column
		only.FullName = named.FullName
		only.Declared = named.Declared
		return &shred.Field{Kind: column.Struct, Wire: shred.WireUnion, Column: value.Column, Fields: []*shred.Field{&only}}
	}
	s.stored = asUnion(s.stored, branch.stored)
	if s.parsed != nil && branch.parsed != nil {
		s.parsed = asUnion(s.parsed, branch.parsed)
	} else {
		s.parsed = nil
	}
	s.wraps = append(slices.Clip(s.wraps), int(from.Def))
	return append(versions, s)
}

// branchEntered returns the branch of a union that the record of a name's readers has become, or nil.
// The two share a struct, but the union's rows have the member only in that branch.
func branchEntered(readers []*member, versions []*version) (branch *member) {
	for _, f := range readers {
		// Another type of event may still have the bare record.
		isSuccessor := func(v *version) bool {
			return v.isUnion && v.isNative && v.rank > f.rank && (v.family == f.family || v.language != f.in.language)
		}
		wrapped := slices.IndexFunc(versions, func(v *version) bool { return v.isUnion && !v.isNative && v.plan == f.plan })
		if f.in.isUnion || wrapped < 0 || !slices.ContainsFunc(versions, isSuccessor) {
			return nil
		}
		branch = versions[wrapped].members[0]
	}
	return branch
}

func (r *relater) noteUnbranched(union *column.Node) {
	r.lacking = append(r.lacking, union.ID)
	r.unbranched[shred.MemberOf(union)] = true
}

// wrapJSONInto is wrapInto for JSON, whose rows get their branches from an echo.
func (r *relater) wrapJSONInto(to *column.Node, s, newest donor) (versions []donor) {
	value := s.stored.Value()
	union := &shred.Field{Kind: column.Struct, Wire: shred.WireUnion, Column: value.Column}
	hasOwnType := false
	for t := range shred.JSONTypes {
		branch := branchForJSON(newest.occurrence, t)
		if branch == nil {
			continue
		}
		// A value of another type than the member's own is shown too, if the union has a place for it.
		taken := shred.Field{Kind: branch.Kind, Column: branch.Column}
		if t == shred.JSONTypeOf(value.Kind) {
			hasOwnType = true
			taken = *value
		} else if !shred.IsJSONScalar(branch.Kind) {
			continue
		}
		taken.Name = branch.Name
		taken.StandsFor = branch.Column
		union.Fields = append(union.Fields, &taken)
	}
	if !hasOwnType || formOf(value) != formPlain || s.echo == nil || s.lent || value.Column == to.ID {
		r.noteUnbranched(to)
		return nil
	}
	s.echo.Wire = shred.WireUnion
	s.echo.Fields = slices.DeleteFunc(s.echo.Fields, func(f *shred.Field) bool { return !f.IsChosen })
	s.stored = union
	s.wraps = append(slices.Clip(s.wraps), 0)
	return []donor{s}
}

// branchForJSON returns the one branch of a union that JSON would spell as some type, or nil.
func branchForJSON(union occurrence, t shred.JSONType) (found *shred.Field) {
	for _, b := range union.members() {
		isSpelled := shred.IsJSONScalar(b.stored.Kind) || shred.IsNumber(b.stored.Kind) || b.stored.ColumnType().Nested()
		kind := b.stored.Kind
		if shred.IsNumber(kind) {
			kind = column.Double
		}
		if b.stored.Column == 0 || b.stored.Wire == shred.WireEmpty || !isSpelled || shred.JSONTypeOf(kind) != t {
			continue
		}
		if found != nil {
			return nil
		}
		found = b.stored
	}
	return found
}

// branchForValue returns the branch that a union's readers take a value for: that of its own type, or else the first that it is promoted to.
func branchForValue(union, value occurrence) (_ occurrence, found bool) {
	f := value.stored.Value()
	typeName := ""
	if value.parsed != nil {
		typeName = value.parsed.Value().TypeName
	}
	isRecord := func(f *shred.Field) bool { return f.Kind == column.Struct || f.Wire == shred.WireEmpty }
	isOwn := func(b occurrence) bool {
		sameClass := isRecord(f) == isRecord(b.stored) && (f.Wire == shred.WireEnum) == (b.stored.Wire == shred.WireEnum)
		if typeName != "" && b.parsed != nil && b.parsed.Declared != nil {
			return sameClass && (b.fullName() == typeName || slices.Contains(b.parsed.Declared.Names, typeName))
		}
		return sameClass && (isRecord(f) || f.Kind == b.stored.Kind && f.Size == b.stored.Size) && b.unit() == value.unit()
	}
	hasMoved := func(b occurrence) bool { // to another namespace
		return typeName != "" && b.fullName() != "" && typeName[strings.LastIndexByte(typeName, '.')+1:] == b.stored.Name
	}
	isPromoted := func(b occurrence) bool { return promotes(f, b.stored) && b.unit() == value.unit() }

	branches := slices.DeleteFunc(union.members(), func(b occurrence) bool { return b.stored.Column == 0 })
	for _, takes := range []func(occurrence) bool{isOwn, hasMoved, isPromoted} {
		if i := slices.IndexFunc(branches, takes); i >= 0 {
			return branches[i], true
		}
	}
	return value, false
}

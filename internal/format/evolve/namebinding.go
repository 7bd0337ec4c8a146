package evolve

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// Each version of a field fills a column of its own type, so that a shape can render it. This file
// finds for each name the one column that can have the values of all versions, and adds it if there is
// none. See shred/names.go for what engines then see.

// A group is all that one name stands for in one struct.
type group struct {
	parent  *column.Node
	name    string    // as it was first spelled
	natives []*member // that are bound under the name, to a column of the struct
	columns []int     // of those, the newest last

	donors    []donor   // for each version that has a value, the oldest first
	defaults  []donor   // for each that gets a default
	ambiguous []*member // that may be the field, or may not
	renamedTo string
}

// A donor is where the rows of one version have a name's value, or the field whose default they get.
type donor struct {
	occurrence
	in *version // of the struct, in those rows
	// symbols has what the reader gets for those symbols of an enum that it calls otherwise.
	symbols map[string]string
	// IsInteger says that it is an enum or a boolean, and that the reader takes it for its number.
	isInteger bool
	// readAs is the reader's type, if it is a Protobuf integer that lacks some of this one's values.
	readAs shred.Integer
	// absent is the reader's field, if that has a default where this one is absent and null.
	absent *member
	// gainsPresence says that it shows its zero when it is absent, and that the reader's field is null then.
	gainsPresence bool
	// defaultOf is the plan that declares it, if it is lent.
	defaultOf int
}

// relateStruct names the members of a struct, and has all its versions fill them. Those are given by rank.
func (r *relater) relateStruct(target *column.Node, parents []occurrence) {
	versions := r.newVersions(target, parents)
	var groups []*group
	byKey := map[string]*group{}
	var unnamed []*member
	for _, m := range nativesOf(versions) {
		if m.key == "" {
			unnamed = append(unnamed, m)
			continue
		}
		g := byKey[m.key]
		if g == nil {
			g = &group{parent: target, name: m.name}
			byKey[m.key] = g
			groups = append(groups, g)
		}
		g.natives = append(g.natives, m)
		g.columns = append(slices.DeleteFunc(g.columns, func(id int) bool { return id == m.stored.Column }), m.stored.Column)
	}
	for _, g := range groups {
		r.resolve(g, versions)
		r.nameColumn(g)
	}
	for _, alike := range groupBy(unnamed, func(m *member) []string { return []string{fmt.Sprint(m.stored.Column)} }) {
		id := alike[0].stored.Column
		r.descend(r.tree.Node(id), donorsIn(id, alike), false)
	}
}

// nativesOf returns the members that plans bind to the columns of a struct, in the order of those plans.
func nativesOf(versions []*version) (natives []*member) {
	for _, v := range versions {
		for _, m := range v.members {
			if v.isNative && m.stored.Column != 0 {
				natives = append(natives, m)
			}
		}
	}
	slices.SortStableFunc(natives, func(a, b *member) int { return a.plan - b.plan })
	return natives
}

// donorsIn returns those of some members that are bound to a column, by rank.
func donorsIn(id int, members []*member) (donors []donor) {
	for _, m := range members {
		if m.stored.Column == id {
			donors = append(donors, donor{occurrence: m.occurrence, in: m.in})
		}
	}
	slices.SortStableFunc(donors, byDonorRank)
	return donors
}

func byDonorRank(a, b donor) int { return byRank(a.occurrence, b.occurrence) }

// nameColumn has all versions fill the column that is to have g's name. It adds a NameBinding to the layout, unless that goes without saying.
func (r *relater) nameColumn(g *group) {
	binding := r.bindName(g)
	lackingBefore := len(r.lacking)
	r.feedName(g, binding)
	if slices.Contains(r.membersOf(r.lacking[lackingBefore:]), binding.Column) {
		binding.Parts = shred.SortedSet(append(g.parts(), binding.Column))
	}
	if r.unbranched[binding.Column] {
		binding.Ambiguity = shred.AmbiguousBranch
	}

	n := shred.TypedNode(r.tree, binding.Column)
	isElsewhere := func(s donor) bool { return s.stored.Column != binding.Column }
	isPlain := n != nil && n.Name == binding.Name && len(g.columns) == 1 && !slices.ContainsFunc(g.donors, isElsewhere)
	if !isPlain || binding.IsWithheld() {
		r.layout.NameBindings = append(r.layout.NameBindings, binding)
	}
}

// bindName decides which column that is.
func (r *relater) bindName(g *group) shred.NameBinding {
	before := r.bindingBefore(g)
	next := shred.NameBinding{Parent: g.parent.ID, Name: before.Name, RenamedTo: g.renamedTo}
	isSpare := slices.ContainsFunc(g.donors, func(s donor) bool { return s.stored.Column == 0 })
	switch {
	case g.renamedTo != "" || isSpare:
	case len(g.ambiguous) > 0:
		next.Ambiguity = shred.AmbiguousField
	case r.isUnbound(g):
		next.Ambiguity = shred.AmbiguousJSON
	default:
		next.Column = r.holderFor(g, before.Column)
	}
	if before.Ambiguity == shred.AmbiguousJSON && next.Column != 0 { // those rows still have the member among their leftovers
		r.retold = append(r.retold, next.Column)
	}
	// A column without the name drops the JSON that does not fit it, and gives the row no error.
	isEchoed := func(s donor) bool { return s.in.language == shred.JSON && s.stored.Column != next.Column }
	if next.Column != 0 && next.Column != before.Column && slices.ContainsFunc(g.donors, isEchoed) {
		r.promoted = append(r.promoted, next.Column)
	}
	contestedSince := r.contestedSince(g)
	if contestedSince == r.layout.Version { // older rows may have the other spelling's values
		r.promoted = append(r.promoted, g.columns...)
		r.promoted = append(r.promoted, cmp.Or(next.Column, g.columns[0]))
	}

	switch {
	case next.Column != 0 && contestedSince > 0 && !slices.ContainsFunc(g.natives, isDeclaredJSON):
		next.Ambiguity = shred.AmbiguousCase
		next.Parts = []int{next.Column}
	case next.Column != 0 && r.isTextForOtherType(g, next.Column):
		next.Ambiguity = shred.AmbiguousType
		next.Parts = []int{next.Column}
	case next.Column == 0 && next.RenamedTo == "":
		next.Parts = g.parts()
	case next.Column == 0 || before.IsWithheld():
	case next.Column == before.Column:
		next.Was, next.Since = before.Was, before.Since
	case r.mayKeep(g, before.Column, next.Column):
		next.Was, next.Since = before.Column, r.layout.Version
	}
	return next
}

// isUnbound reports whether some JSON has g's name as a member, and no plan for JSON reads that.
func (r *relater) isUnbound(g *group) bool {
	wasSeen := slices.ContainsFunc(g.columns, func(id int) bool { return slices.Contains(r.layout.Unbound, id) })
	return wasSeen && !slices.ContainsFunc(g.natives, func(m *member) bool { return m.in.language == shred.JSON })
}

// contestedSince returns the version since which one of g's columns is Contested, or 0.
func (r *relater) contestedSince(g *group) (version int) {
	for _, id := range g.columns {
		version = max(version, r.layout.Contested[id])
	}
	return version
}

func isDeclaredJSON(m *member) bool {
	return m.in.language == shred.JSON && m.plan != shred.InferredPlan && !m.stored.Adopted
}

// parts returns the columns that have any of g's values.
func (g *group) parts() []int {
	ids := slices.Clone(g.columns)
	for _, s := range g.donors {
		ids = append(ids, s.stored.Column)
	}
	for _, m := range g.ambiguous {
		ids = append(ids, m.stored.Column)
	}
	return shred.SortedSet(ids)
}

// bindingBefore returns the NameBinding that g's name has had, be it without saying.
func (r *relater) bindingBefore(g *group) shred.NameBinding {
	if binding, known := r.bound[shred.JSONMember{Parent: g.parent.ID, Name: column.FoldCase(g.name)}]; known {
		return binding
	}
	for _, id := range g.columns {
		if n := r.tree.Node(id); shred.SameInSQL(n.Name, g.name) {
			return shred.NameBinding{Name: n.Name, Column: id}
		}
	}
	return shred.NameBinding{Name: g.name}
}

// isTextForOtherType reports whether a column of text would take the name of a field that its newest schema gives
// another type. No decoder makes text of that, and a query that expects numbers would get "9" for the largest of 9 and 100.
// One that expects times would find "2025-01-01T09:00" to be after "2025-01-01 12:00".
func (r *relater) isTextForOtherType(g *group, holder int) bool {
	for i, s := range g.donors {
		isNewest := i == len(g.donors)-1 || s.plan != shred.InferredPlan && r.layout.Plans[s.plan].IsInUseBesideOthers()
		if isNewest && r.isTextFor(s, g, holder) {
			return true
		}
	}
	return false
}

// isTextFor is isTextForOtherType for one of g's newest donors.
func (r *relater) isTextFor(newest donor, g *group, holder int) bool {
	n, depth := r.tree.Node(holder), 0
	for ; n.Kind == column.List || n.Kind == column.Map; depth++ {
		n = n.Children[len(n.Children)-1]
	}
	if n.Kind != column.String {
		return false
	}
	inText := func(s donor) *shred.Field { // the part of it that would be text
		for range depth {
			if s.isRepeated() {
				s.occurrence = s.element()
			}
		}
		return s.stored.Value()
	}
	f := inText(newest)
	// Protobuf's decoders take the last element of a list for a single field, and never its JSON.
	isListOfIt := func(s donor) bool { return s.family == newest.family && inText(s).Kind == column.List }
	if r.languageOf(newest.plan) == shred.Protobuf && f.Kind == column.String && slices.ContainsFunc(g.donors, isListOfIt) {
		return true
	}
	if f.Kind == column.String || f.Allows == column.String {
		return false
	}
	if isGuess := newest.plan == shred.InferredPlan || f.Adopted; isGuess {
		return r.rounded[f.Column] && !shred.IsIDName(g.name)
	}
	if shred.IsTime(f.Kind) {
		return true
	}

	// Nobody adds up ids, so one moves to text if it began as plain JSON.
	isID := isAnyNumber(f.Kind) && shred.IsIDName(g.name)
	if isID && g.donors[0].plan == shred.InferredPlan {
		return false
	}

	anyFloating, anyOther := false, false
	for _, s := range g.donors {
		other := inText(s)
		isAlike := other.Kind == f.Kind && (other.Wire == shred.WireUnion) == (f.Wire == shred.WireUnion) || isAnyNumber(other.Kind) && isAnyNumber(f.Kind)
		switch {
		case formOf(other) == formNull:
		case isAlike:
			anyFloating = anyFloating || shred.IsFloating(other.Kind)
		case r.reads(newest.in, s.in):
			return true
		default:
			anyOther = true
		}
	}
	// Many JSON Schemas call an id a number, for want of another word, so that one moves to text if a double would round it.
	isRoundedID := isID && anyFloating && depth == 0 && newest.in.language == shred.JSON && f.Kind == column.Double && f.Allows != column.Long
	// Another type of event may give the name any type.
	return !anyOther && !isRoundedID
}

func isAnyNumber(k column.Kind) bool { return shred.IsNumber(k) || k == column.Decimal }

// mayKeep reports whether a column that is to lose g's name has had all its values so far, and
// whether the statistics of later files will tell when that ends.
func (r *relater) mayKeep(g *group, was, next int) bool {
	from := shred.TypedNode(r.tree, was)
	if from == nil || from.Nested() || from.Rep > 0 || was > column.LastID(r.old.Typed) || !g.hasOnlyItsField(was) || r.tree.Node(next).Nested() {
		return false
	}
	// An older Protobuf row may have the new version's field among its leftovers, and no error that says so.
	hasProtobuf := slices.ContainsFunc(g.donors, func(s donor) bool { return r.languageOf(s.plan) == shred.Protobuf })
	return !hasProtobuf && len(g.defaults) == 0 && !r.old.IsOutdated() && !r.drifted[was]
}

// holderFor returns the column that can have all of g's values, or 0. It prefers the present one, and then the newest.
func (r *relater) holderFor(g *group, present int) int {
	m := r.mixOf(g, present)
	wanted, possible := m.common()
	if !possible {
		return 0
	}
	candidates := slices.Clone(g.columns)
	if present != 0 {
		candidates = append(candidates, present)
	}
	for _, id := range slices.Backward(candidates) {
		if m.allFit(r.sortOfColumn(g, id), wanted.hasText()) && g.hasOnlyItsField(id) {
			return id
		}
	}
	return r.addColumn(g, wanted)
}

// mixOf returns the types of g's values.
func (r *relater) mixOf(g *group, present int) mix {
	m := mix{allAvro: true}
	wantsIntegers := false
	if len(g.donors) > 0 {
		newest := g.donors[len(g.donors)-1].leaf().stored.Value()
		wantsIntegers = shred.IsInteger(newest.Kind) || newest.Allows == column.Long
	}
	var outgrown []int // the doubles that were made for the name, and would round some integer
	for _, n := range g.parent.Children {
		if leaf := shred.Innermost(*n.Column); wantsIntegers && r.wasMadeFor(g, n.ID) && leaf.Kind == column.Double && r.drifted[leaf.ID] {
			outgrown = append(outgrown, n.ID)
		}
	}
	if slices.ContainsFunc(g.donors, func(s donor) bool { return s.stored.Column != g.columns[0] }) {
		r.history.recall() // for the units
	}
	var fromJSON []*sort
	for _, s := range g.donors {
		language := r.languageOf(s.plan)
		m.allAvro = m.allAvro && language == shred.Avro
		m.anyJSON = m.anyJSON || language == shred.JSON
		if next := r.sortOf(s.stored, r.tree.Node(s.stored.Column)); next.form != formNull || len(g.donors) == 1 {
			if leaf := next.leaf(); leaf.form == formFractions {
				leaf.Kind = column.Double
				leaf.form = formPlain
			}
			// A double that JSON has outgrown may have had only integers. If not, the long is outgrown in turn.
			if leaf := next.leaf(); wantsIntegers && language == shred.JSON && (leaf.form == formDrifted || len(outgrown) > 0) && leaf.Kind == column.Double {
				leaf.Kind = column.Long
				leaf.form = formPlain
			}
			if s.isInteger {
				next.leaf().Kind = column.Int
			}
			m.sorts = append(m.sorts, next)
			if language == shred.JSON {
				fromJSON = append(fromJSON, next)
			}
		}
	}
	if last := len(fromJSON) - 1; last > 0 && fromJSON[last] == m.sorts[len(m.sorts)-1] {
		for _, older := range fromJSON[:last] {
			older.leaveToObject(fromJSON[last])
		}
		m.sorts = slices.DeleteFunc(m.sorts, func(s *sort) bool { return s.form == formNull })
	}
	// A column that was made for drifting values can meet others that it has no place for.
	isWorthALong := wantsIntegers && r.hasOnlyRounded(g)
	if present != 0 && !slices.Contains(g.columns, present) && !slices.Contains(outgrown, present) && len(r.drifted) > 0 && !isWorthALong {
		m.sorts = append(m.sorts, r.sortOf(nil, r.tree.Node(present)))
	}
	return m
}

// hasOnlyRounded reports whether g was inferred as a double that would round an integer, and no long has been tried for it.
func (r *relater) hasOnlyRounded(g *group) bool {
	isRounded := func(id int) bool {
		leaf := shred.Innermost(*r.tree.Node(id).Column)
		return r.rounded[leaf.ID] && leaf.Kind == column.Double
	}
	isItsLong := func(n *column.Node) bool {
		return r.wasMadeFor(g, n.ID) && shred.Innermost(*n.Column).Kind == column.Long
	}
	return slices.ContainsFunc(g.columns, isRounded) && !slices.ContainsFunc(g.parent.Children, isItsLong)
}

// wasMadeFor reports whether an earlier Relate has added a column to take g's name.
func (r *relater) wasMadeFor(g *group, id int) bool {
	name := r.old.Made[id]
	return name != "" && shred.SameInSQL(name, g.name)
}

// sortOfColumn returns what a column holds by the newest of g's donors that has values in it.
func (r *relater) sortOfColumn(g *group, id int) *sort {
	n := r.tree.Node(id)
	found := r.sortOf(nil, n)
	for _, s := range g.donors {
		if s.stored.Column != id {
			continue
		}
		if next := r.sortOf(s.stored, n); next.form != formNull {
			found = next
		}
	}
	return found
}

// sortOf takes a nil field for a column that no plan binds.
func (r *relater) sortOf(f *shred.Field, n *column.Node) *sort {
	s := &sort{Column: column.Column{Kind: n.Kind, Precision: n.Precision, Scale: n.Scale}, unit: r.history.meanings[n.ID].Unit}
	var element *shred.Field
	if f != nil {
		f = f.Value()
		s.form = formOf(f)
		s.wire = f.Wire
		if len(f.Fields) > 0 {
			element = f.Fields[len(f.Fields)-1]
		}
	}
	switch {
	case r.drifted[n.ID] && r.numbers[n.ID]:
		s.form = formFractions
	case r.drifted[n.ID]:
		s.form = formDrifted
	case n.Kind == column.Map:
		s.key = *n.Children[0].Column
		s.element = r.sortOf(element, n.Children[1])
	case n.Kind == column.List:
		s.element = r.sortOf(element, n.Children[0])
	}
	return s
}

// hasOnlyItsField reports whether each plan that is bound to a column puts into it what g's name is to show.
func (g *group) hasOnlyItsField(id int) bool {
	isShown := map[*shred.Field]bool{}
	for _, s := range g.donors {
		if !s.lent {
			isShown[s.stored] = s.symbols == nil && s.readAs == "" && s.absent == nil && !s.gainsPresence
		}
	}
	return !slices.ContainsFunc(g.natives, func(m *member) bool { return m.stored.Column == id && !isShown[m.stored] })
}

// addColumn returns the id of a new column beside g's, or 0 if there can be none.
func (r *relater) addColumn(g *group, of *sort) int {
	lastID := column.LastID(r.layout.Typed)
	added, ok := of.column(&lastID)
	if !ok || lastID > column.MaxID {
		return 0
	}

	var path string
	for n := r.tree.Node(g.parent.ID); n != nil && n.Parent != nil; n = n.Parent {
		path = shred.JoinPath(n.Name, path)
	}
	siblings := childrenOf(&r.layout.Typed, g.parent.ID)
	wanted := g.name + "_" + string(added.Kind)
	added.Name = wanted
	// A layout that was lost may have made the same column. Its rows must go on filling that one.
	i := slices.IndexFunc(*siblings, func(s column.Column) bool {
		isNumbered := strings.TrimRight(s.Name, "0123456789") == wanted+"_"
		return (s.Name == wanted || isNumbered) && sameType(s, added) && isOrphan(r.layout, s.ID)
	})
	if i >= 0 {
		added = (*siblings)[i]
	} else {
		for n := 2; r.paths[column.FoldCase(path+added.Name)] || r.isTaken(*siblings, added.Name); n++ {
			added.Name = fmt.Sprint(wanted, "_", n)
		}
		*siblings = append(*siblings, added)
		shred.NotePaths(r.paths, []column.Column{added}, strings.TrimSuffix(path, "."))
		tree, err := column.NewTree(r.layout.Columns())
		if err != nil {
			r.err = err
			return 0
		}
		r.tree = tree
	}
	made := map[int]string{added.ID: g.name}
	maps.Copy(made, r.layout.Made)
	r.layout.Made = made
	return added.ID
}

func (r *relater) isTaken(siblings []column.Column, name string) bool {
	return slices.ContainsFunc(siblings, func(sibling column.Column) bool { return shred.SameInSQL(sibling.Name, name) })
}

// childrenOf returns the columns right under the one with the given id, or columns itself for 0.
func childrenOf(columns *[]column.Column, id int) *[]column.Column {
	if id == 0 {
		return columns
	}
	for i := range *columns {
		c := &(*columns)[i]
		if c.ID == id {
			return &c.Children
		}
		if found := childrenOf(&c.Children, id); found != nil {
			return found
		}
	}
	return nil
}

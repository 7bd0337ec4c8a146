package shred

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Each version of a field fills a column of its own type, so that a shape can render it. This file
// finds for each name the one column that can have the values of all versions, adds it if there is
// none, and has the other versions fill it too. See names.go for what engines then see.

// An Echo makes a JSON member fill a column that no plan for JSON has: see echo.go.
type Echo struct {
	Parent int    `json:"parent,omitempty"` // as structID gives it
	Field  *Field `json:"field"`
}

// inferredPlan stands for Layout.Inferred among the indexes of plans.
const inferredPlan = -1

// A binding is one plan's version of a field.
type binding struct {
	plan  int
	field *Field
}

// A bearer is the field that last had some name, among the versions of one record or message.
type bearer struct {
	sources   []binding // under any of its names
	defaults  []binding // in the plans that lack it: the field whose default they get
	displaced []displacedDefault
	plans     map[int]bool // all those that have its parent
	passed    bool         // another field has had the name
}

// A group is all that one name has stood for in one struct.
type group struct {
	member    jsonMember // the name is spelled as it first was
	sources   []binding
	defaults  []binding
	displaced []displacedDefault
	columns   []int // that were bound under the name, the newest last
	spare     bool  // some version has the field in no column
	// contested are the plans in whose rows a column of the name may have another field.
	contested map[int]bool
}

func (g *group) parentID() int { return max(g.member.parent, 0) }

// A claimer holds the state of one pass over a layout's names.
type claimer struct {
	*relater
	old     Layout
	lastID  int
	paths   map[string]bool
	history *history
	drifted map[int]bool
	numbers map[int]bool // see onlyNumbers
	// gaining are the columns that rows under old's plans are to gain.
	gaining []int
}

// claimNames sets the Claims of r's layout, with the columns, Fills and Echoes that they need.
// It returns the columns that rows which were written under old can gain by that.
func (r *relater) claimNames(old Layout) (gaining []int, _ error) {
	l := &r.layout
	l.Typed = column.Clone(l.Typed) // r.tree points into the original
	c := &claimer{relater: r, old: old, lastID: column.LastID(l.Typed), paths: map[string]bool{}, drifted: setOf(l.Drifted)}
	c.numbers = l.onlyNumbers()
	c.history = newHistory(*l, slices.Collect(maps.Values(r.schemas)))
	notePaths(c.paths, l.Typed, "")

	var claims []Claim
	var claimed []*group
	for _, g := range c.groups() {
		if claim, needed := c.claim(g); needed {
			claims = append(claims, claim)
			claimed = append(claimed, g)
		}
	}
	tree, err := column.NewTree(l.Columns())
	if err != nil {
		return nil, err
	}
	r.tree = tree
	members := newJSONMembers(*l)
	for i, claim := range claims {
		if claim.Column != 0 {
			c.feed(tree.Node(claim.Column), claimed[i], members)
		}
	}
	l.Claims = claims
	c.liftBranches()
	c.lowerRecords()
	return c.gaining, nil
}

// groups returns one for each name of each struct, in the order of their first use.
func (c *claimer) groups() (groups []*group) {
	byMember := map[jsonMember]*group{}
	var branches branchGroups
	var visit func(plan int, parent *Field)
	visit = func(plan int, parent *Field) {
		parent = parent.value()
		for _, f := range parent.Fields {
			visit(plan, f)
			if parent.Wire == wireUnion {
				branches.add(structID(parent), binding{plan, f})
			}
			if parent.Kind != column.Struct || parent.Wire == wireUnion {
				continue
			}
			key := jsonMember{structID(parent), column.FoldCase(f.Name)}
			if byMember[key] == nil && f.Column != 0 {
				byMember[key] = &group{member: jsonMember{key.parent, f.Name}}
				groups = append(groups, byMember[key])
			}
			byMember[key].add(binding{plan, f})
		}
	}
	if c.layout.Inferred != nil {
		visit(inferredPlan, c.layout.Inferred)
	}
	for i, p := range c.layout.Plans {
		visit(i, p.Root)
	}
	for key, g := range byMember {
		for _, b := range c.bearers[key] {
			g.follow(b)
		}
	}
	c.followRenamesInJSON(groups, byMember)
	c.followAliasesInJSON(groups, byMember)
	// A whole value and a member that is called "value" are different things, and keep their columns' names.
	if whole, member := byMember[jsonMember{wholeValue, bareName}], byMember[jsonMember{0, bareName}]; whole != nil && member != nil {
		groups = slices.DeleteFunc(groups, func(g *group) bool { return g == whole || g == member })
	}
	return append(groups, c.retyped(&branches, byMember)...)
}

// add takes a nil group, of a name that has had no column.
func (g *group) add(s binding) {
	switch {
	case g == nil:
	case s.field.Column == 0:
		g.spare = g.spare || s.field.Name == g.member.name
	default:
		g.sources = append(g.sources, s)
		g.columns = append(slices.DeleteFunc(g.columns, func(id int) bool { return id == s.field.Column }), s.field.Column)
	}
}

// follow makes the name mean b's field in the plans of its record, whatever they call that.
func (g *group) follow(b bearer) {
	g.sources = slices.DeleteFunc(g.sources, func(s binding) bool { return b.plans[s.plan] })
	g.sources = append(g.sources, b.sources...)
	g.defaults = append(g.defaults, b.defaults...)
	g.displaced = append(g.displaced, b.displaced...)
	slices.SortStableFunc(g.sources, func(x, y binding) int { return x.plan - y.plan })
	if !b.passed {
		return
	}
	if g.contested == nil {
		g.contested = map[int]bool{}
	}
	maps.Copy(g.contested, b.plans)
}

// noteBearers records, for each name among one struct's fields, the field that had it last.
func (r *relater) noteBearers(fields [][]occurrence, displaced [][]displacedDefault, parents []occurrence) {
	switch parent := parents[0].stored.value(); {
	case parent.Wire == wireUnion:
		r.noteBranches(fields)
		return
	case parent.Kind != column.Struct && parent.Wire != wireEmpty:
		return
	}
	plans := map[int]bool{}
	for _, parent := range parents {
		plans[parent.plan] = true
	}
	type holding struct {
		tenure
		passed bool
	}
	last := map[jsonMember]holding{}
	sources, defaults := make([][]binding, len(fields)), make([][]binding, len(fields))
	for i, field := range fields {
		for _, o := range field {
			if o.lent {
				defaults[i] = append(defaults[i], binding{o.plan, o.stored})
				continue
			}
			sources[i] = append(sources[i], binding{o.plan, o.stored})
			if o.parsed != nil && o.parsed.declared.isField() {
				r.aliases[o.stored] = o.parsed.declared.names[1:]
			}
			key := jsonMember{parents[o.within].stored.Column, column.FoldCase(o.stored.Name)}
			h, known := last[key]
			h.passed = h.passed || known && h.field != i
			if !known || o.rank >= h.rank {
				h.tenure = tenure{i, o.rank}
			}
			last[key] = h
		}
	}
	for key, h := range last {
		r.bearers[key] = append(r.bearers[key], bearer{sources[h.field], defaults[h.field], displaced[h.field], plans, h.passed})
	}
}

// claim decides which column is to have g's name. It reports false if that goes without saying.
func (c *claimer) claim(g *group) (_ Claim, needed bool) {
	if len(g.sources) == 0 {
		return Claim{}, false
	}
	before := c.claimBefore(g)
	next := Claim{Parent: g.parentID(), Name: before.Name}
	if !g.spare {
		next.Column = c.holderFor(g, before.Column)
	}
	switch {
	case next.Column == before.Column:
		next = before
	case next.Column != 0 && c.mayKeep(g, before.Column, next.Column):
		next.Was, next.Since = before.Column, c.layout.Version
	}
	n := c.tree.Node(next.Column)
	isPlain := n != nil && n.Name == next.Name && len(g.columns) == 1 && g.columns[0] == n.ID && c.fillItThemselves(g, n.ID)
	return next, !isPlain
}

// fillItThemselves reports whether all of g's sources are bound to one column.
func (c *claimer) fillItThemselves(g *group, id int) bool {
	return !slices.ContainsFunc(g.sources, func(s binding) bool { return s.field.Column != id })
}

// claimBefore returns the Claim that g's name has had, be it without saying.
func (c *claimer) claimBefore(g *group) Claim {
	for _, claim := range c.layout.Claims {
		if claim.Parent == g.parentID() && sameInSQL(claim.Name, g.member.name) {
			return claim
		}
	}
	for _, id := range g.columns {
		if n := c.tree.Node(id); sameInSQL(n.Name, g.member.name) {
			return Claim{Parent: g.parentID(), Name: n.Name, Column: id}
		}
	}
	return Claim{Parent: g.parentID(), Name: g.member.name}
}

// mayKeep reports whether a column that is to lose g's name has had all its values so far, and
// whether the statistics of later files will tell when that ends.
func (c *claimer) mayKeep(g *group, was, next int) bool {
	from := c.tree.Node(was)
	if from == nil || from.Nested() || from.Rep > 0 || was > column.LastID(c.old.Typed) || !c.hasOnlyItsField(g, was) {
		return false
	}
	if to := c.tree.Node(next); to != nil && to.Nested() {
		return false
	}
	// An older Protobuf row may have the new version's field among its leftovers, and no error that says so.
	hasProtobuf := slices.ContainsFunc(g.sources, func(s binding) bool { return c.languageOf(s.plan) == Protobuf })
	return !hasProtobuf && !c.old.isOutdated() && g.contested == nil && !c.drifted[was] && !c.hasFormerUnit(g, was)
}

// holderFor returns the column that can have all of g's values, or 0. It prefers the present one, and then the newest.
func (c *claimer) holderFor(g *group, present int) int {
	m := c.mixOf(g, present)
	wanted, possible := m.common()
	if !possible {
		return 0
	}
	candidates := slices.Clone(g.columns)
	if present != 0 {
		candidates = append(candidates, present)
	}
	for _, id := range slices.Backward(candidates) {
		if m.allFit(c.sortOfColumn(g, id), wanted.hasText()) && c.hasOnlyItsField(g, id) && !c.hasFormerUnit(g, id) {
			return id
		}
	}
	return c.addColumn(g, wanted)
}

// mixOf returns the types of g's values.
func (c *claimer) mixOf(g *group, present int) mix {
	m := mix{allAvro: true}
	if !c.fillItThemselves(g, g.columns[0]) {
		c.history.recall() // for the units
	}
	for _, s := range g.sources {
		language := c.languageOf(s.plan)
		m.allAvro = m.allAvro && language == Avro
		m.anyJSON = m.anyJSON || language == JSON
		if next := c.sortOf(s.field, c.tree.Node(s.field.Column)); next.form != formNull || len(g.sources) == 1 {
			if leaf := next.leaf(); leaf.form == formFractions {
				leaf.Kind = column.Double
				leaf.form = formPlain
			}
			m.sorts = append(m.sorts, next)
		}
	}
	// A column that was made for drifting values can meet others that it has no place for.
	if present != 0 && !slices.Contains(g.columns, present) && len(c.drifted) > 0 {
		m.sorts = append(m.sorts, c.sortOf(nil, c.tree.Node(present)))
	}
	return m
}

func (c *claimer) languageOf(plan int) Type {
	if plan == inferredPlan {
		return JSON
	}
	return c.layout.Plans[plan].Type
}

// sortOfColumn returns what a column holds by the newest of g's sources that has values in it.
func (c *claimer) sortOfColumn(g *group, id int) *sort {
	n := c.tree.Node(id)
	found := c.sortOf(nil, n)
	for _, s := range g.sources {
		if s.field.Column != id {
			continue
		}
		if next := c.sortOf(s.field, n); next.form != formNull {
			found = next
		}
	}
	return found
}

// sortOf takes a nil field for a column that no plan binds.
func (c *claimer) sortOf(f *Field, n *column.Node) *sort {
	s := &sort{Column: column.Column{Kind: n.Kind, Precision: n.Precision, Scale: n.Scale}, unit: c.history.meanings[n.ID].unit}
	var element *Field
	if f != nil {
		f = f.value()
		s.form = formOf(f)
		s.wire = f.Wire
		if len(f.Fields) > 0 {
			element = f.Fields[len(f.Fields)-1]
		}
	}
	switch {
	case c.drifted[n.ID] && c.numbers[n.ID]:
		s.form = formFractions
	case c.drifted[n.ID]:
		s.form = formDrifted
	case n.Kind == column.Map:
		s.key = *n.Children[0].Column
		s.element = c.sortOf(element, n.Children[1])
	case n.Kind == column.List:
		s.element = c.sortOf(element, n.Children[0])
	}
	return s
}

// hasOnlyItsField reports whether no plan puts another field of the same name into a column, nor
// a default where its rows have turned out to have a value. An alias may come after the rename that it is for.
func (c *claimer) hasOnlyItsField(g *group, id int) bool {
	plans := maps.Collect(maps.All(g.contested))
	for _, s := range g.sources {
		if c.languageOf(s.plan) == Avro && s.field.Column != id {
			plans[s.plan] = true
		}
	}
	for plan := range plans {
		origin, filled := c.origins[plan][id]
		isSource := slices.ContainsFunc(slices.Concat(g.sources, g.defaults), func(s binding) bool {
			return s.plan == plan && c.origins[plan][s.field.Column] == origin
		})
		if filled && !isSource {
			return false
		}
	}
	return true
}

// addColumn returns the id of a new column beside g's, or 0 if there can be none.
func (c *claimer) addColumn(g *group, of *sort) int {
	lastID := c.lastID
	added, ok := of.column(&lastID)
	if !ok || lastID > column.MaxID {
		return 0
	}

	var path string
	for n := c.tree.Node(g.parentID()); n != nil && n.Parent != nil; n = n.Parent {
		path = join(n.Name, path)
	}
	siblings := childrenOf(&c.layout.Typed, g.parentID())
	wanted := g.member.name + "_" + string(added.Kind)
	added.Name = wanted
	// A layout that was lost may have made the same column. Its rows must go on filling that one.
	i := slices.IndexFunc(*siblings, func(s column.Column) bool {
		return s.Name == wanted && sameType(s, added) && c.layout.isOrphan(s.ID)
	})
	if i >= 0 {
		added = (*siblings)[i]
	} else {
		for n := 2; c.paths[column.FoldCase(path+added.Name)] || c.isTaken(*siblings, added.Name); n++ {
			added.Name = fmt.Sprint(wanted, "_", n)
		}
		*siblings = append(*siblings, added)
		c.lastID = lastID
	}
	made := map[int]string{added.ID: g.member.name}
	maps.Copy(made, c.layout.Made)
	c.layout.Made = made
	return added.ID
}

func (c *claimer) isTaken(siblings []column.Column, name string) bool {
	return slices.ContainsFunc(siblings, func(sibling column.Column) bool { return sameInSQL(sibling.Name, name) })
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

// factorOf returns the Factor that reads g's plain numbers as its first version with a time would. See doubtedUnits for the later ones.
func (c *claimer) factorOf(g *group) int64 {
	for _, s := range g.sources {
		if leaf := c.sortOf(s.field, c.tree.Node(s.field.Column)).leaf(); isTime(leaf.Kind) && leaf.form != formNull {
			return leaf.wire.factor()
		}
	}
	return 1
}

// hasFormerUnit reports whether a column has plain numbers that were read in another unit. Its cells cannot change.
func (c *claimer) hasFormerUnit(g *group, id int) bool {
	leaf := innermost(*c.tree.Node(id).Column)
	return isTime(leaf.Kind) && slices.ContainsFunc(c.layout.Fills, func(f Fill) bool {
		return f.Column == leaf.ID && f.Factor != 0 && f.Factor != c.factorOf(g)
	})
}

// feed has every plan that has a value for g put it into the holder of g's name.
func (c *claimer) feed(holder *column.Node, g *group, members *jsonMembers) {
	factor := c.factorOf(g)
	for _, s := range g.sources {
		from := c.tree.Node(s.field.Column)
		hasGrown := max(from.ID, column.LastID(from.Column.Children)) > column.LastID(c.old.Typed)
		if hasGrown && from != holder && c.languageOf(s.plan) == Protobuf && innermost(*holder.Column).Kind != column.Struct {
			c.retold = append(c.retold, holder.ID)
		}
	}
	sourceOf := map[int]int{} // a column, by plan
	for _, s := range g.sources {
		if c.languageOf(s.plan) == JSON {
			c.echoInto(holder, jsonMember{g.member.parent, s.field.Name}, members)
		} else if s.field.value().Wire != wireNull {
			sourceOf[s.plan] = s.field.Column
		}
	}
	for _, d := range g.defaults {
		if _, isFilled := c.origins[d.plan][d.field.Column]; isFilled && sourceOf[d.plan] == 0 {
			sourceOf[d.plan] = d.field.Column
		}
	}
	for _, plan := range slices.Sorted(maps.Keys(sourceOf)) {
		c.castInto(holder, c.tree.Node(sourceOf[plan]), plan, factor)
	}
	for _, d := range g.displaced {
		c.defaultInto(holder, d)
	}
}

// defaultInto gives one plan's rows a default in the holder of its field's name, unless they have something there.
func (c *claimer) defaultInto(holder *column.Node, d displacedDefault) {
	if !c.origins[d.plan].lacks(holder, d.record) {
		return
	}
	own := c.tree.Node(d.field.stored.Column)
	d.field.stored = d.field.stored.movedTo(own, holder)
	if d.field.stored == nil {
		c.lacking = append(c.lacking, holder.ID)
		return
	}
	var f Fill
	c.addDefault(&f, d.field, d.plan, d.record)
	if f.Plans != nil {
		f.DeclaredIn = own.ID
		c.added = append(c.added, f)
	}
}

// castInto adds the Fills that give one plan's rows the values of from in to, unless they have them.
func (c *claimer) castInto(to, from *column.Node, plan int, factor int64) {
	if to.Kind == column.Struct && from.Nested() { // Relate has filled its members
		return
	}
	if c.origins[plan].admitCast(to, from) {
		f := Fill{Column: to.ID, From: from.ID, Plans: []int{plan}, Cast: true}
		if isTime(to.Kind) && !isTime(from.Kind) {
			f.Factor = factor
		}
		c.added = append(c.added, f)
	}
	if to.Kind == from.Kind && (to.Kind == column.List || to.Kind == column.Map) {
		last := len(to.Children) - 1
		c.castInto(to.Children[last], from.Children[last], plan, factor)
	}
}

// echoInto makes a JSON member fill a column, unless it does.
func (c *claimer) echoInto(to *column.Node, member jsonMember, members *jsonMembers) {
	if slices.ContainsFunc(members.columns[member], func(f *Field) bool { return f.Column == to.ID }) {
		return
	}
	f := jsonFieldFor(to)
	f.Name = member.name
	members.columns[member] = append(members.columns[member], f)
	c.layout.Echoes = append(slices.Clip(c.layout.Echoes), Echo{member.parent, f})
	if len(c.old.Typed) > 0 {
		c.gaining = append(c.gaining, to.ID)
	}
}

func jsonFieldFor(n *column.Node) *Field {
	f := &Field{Name: n.Name, Column: n.ID, Kind: n.Kind, Nullable: true}
	for _, child := range n.Children {
		f.Fields = append(f.Fields, jsonFieldFor(child))
	}
	return f
}

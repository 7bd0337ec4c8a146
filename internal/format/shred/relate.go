package shred

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/twmb/avro"

	"github.com/tarnhq/tarn/internal/format/avroschema"
	"github.com/tarnhq/tarn/internal/format/column"
)

// Relate finds the columns that are one field in different versions of a schema, and the
// defaults of fields that earlier versions lack. See fill.go for what a Shredder does with them.
//
// Invariant: within an Edition, a plan keeps every Fill that it has. So a cell that `live` has shown is the
// same when its row is folded, whatever has been registered or deleted since.
//
// It then decides which column is to have each field's name: see claim.go.

const (
	// A default is added to every row, so it must be small beside a page of them. Those of a table
	// that are over smallDefaultBytes share largeDefaultBytes, and so leave room for its other Fills.
	smallDefaultBytes     = 4 << 10
	largeDefaultBytes     = 32 << 10
	entriesPerDefaultByte = 4
	// maxRelatedBytes bounds the text that one Relate parses of earlier schemas, and again of the types of defaults.
	maxRelatedBytes = 16 << 20
)

// A Refill is a change after which rows without leftovers can gain too.
type Refill struct {
	Version int `json:"version"` // of the Layout that it came with
	// Complete is the field id up to which it changed nothing for them.
	Complete int `json:"complete"`
	// Replaces says that it came with an Edition, so that cells may change too.
	Replaces bool `json:"replaces,omitempty"`
	// KeepsNames says that it changes no typed column of rows without leftovers, so no name waits for those.
	KeepsNames bool `json:"keeps_names,omitempty"`
}

// Refilled returns the Version of l's last Refill, or 0.
func (l Layout) Refilled() int {
	if len(l.Refills) == 0 {
		return 0
	}
	return l.Refills[len(l.Refills)-1].Version
}

// CompleteSince returns the field id up to which no Refill has changed anything since the given one.
func (l Layout) CompleteSince(refilled int) int {
	complete := column.MaxID
	for _, r := range l.Refills {
		if r.Version > refilled {
			complete = min(complete, r.Complete)
		}
	}
	return complete
}

// SettledSince returns the last version before the first Refill after the given one that names wait for.
func (l Layout) SettledSince(refilled int) int {
	for _, r := range l.Refills {
		if r.Version > refilled && !r.KeepsNames {
			return r.Version - 1
		}
	}
	return l.Version
}

// ReplacesSince reports whether any Refill since the given one Replaces.
func (l Layout) ReplacesSince(refilled int) bool {
	return slices.ContainsFunc(l.Refills, func(r Refill) bool { return r.Replaces && r.Version > refilled })
}

// Unrelated reports whether Relate has anything to look at in l.
func (l Layout) Unrelated() bool { return l.Extra && (l.Related < len(l.Plans) || l.isOutdated()) }

// Relate returns l with the Fills and Claims that its plans call for. l is old, the table's stored layout, or
// has been evolved from it. schemas are, by id, those of its plans, and the other versions of
// the Protobuf ones: one without a plan may tell that a number was dropped.
// The Fills are not packed, even if l's were.
func Relate(old, l Layout, schemas map[int]Schema) Layout {
	if !l.Unrelated() {
		return l
	}
	related, err := relate(old, l, schemas)
	if err != nil { // it is malformed, which NewShredder reports
		return l
	}
	return related
}

func relate(old, l Layout, schemas map[int]Schema) (_ Layout, err error) {
	if old, err = old.unpacked(); err != nil {
		return l, err
	}
	if l, err = l.unpacked(); err != nil {
		return l, err
	}
	l.Version = old.Version + 1
	var changed []int
	firstNew := l.Related
	if old.isOutdated() {
		l, changed = replan(l, len(old.Plans), schemas)
		firstNew = 0
	}
	l.bindMembers()
	changed = append(changed, l.reinstate()...)
	l.noteAllowed(firstNew, schemas)
	if l.Edition < plansEdition { // a later one is for Reviewed to raise
		l.Edition = Edition
	}
	tree, err := column.NewTree(l.Columns())
	if err != nil {
		return l, err
	}

	r := newRelater(l, tree, schemas)
	for _, family := range r.families() {
		r.relate(family)
	}
	r.layout.Outlines = r.packedOutlines()
	echoed, err := r.claimNames(old)
	if err != nil {
		return l, err
	}
	r.noteGains(old, slices.Concat(changed, echoed))
	r.layout.Fills = joinFills(r.layout.Fills, r.added)
	if !maps.Equal(r.layout.doubtedUnits(), old.doubtedUnits()) || r.layout.namesMoreNumbers(old) {
		r.layout.reread(l.Version)
	}
	r.layout.Related = len(l.Plans)
	return r.layout, nil
}

// noteGains adds the Refill and the Gain that rows under old need. changed are columns
// that any such row may gain, beside those that new Fills and echoes give it.
func (r *relater) noteGains(old Layout, changed []int) {
	l := &r.layout
	filled := r.newlyFilled(old)
	refilled := slices.Concat(changed, filled, newEchoes(old, *l))
	if len(refilled) > 0 || old.isOutdated() {
		complete := slices.Min(append(refilled, column.LastID(l.Typed)+1)) - 1
		// A repair's layout has lost the plans that some rows were written under, and those must keep their cells.
		replaces := old.isOutdated() && !old.isDerived()
		l.Refills = append(slices.Clip(l.Refills), Refill{Version: l.Version, Complete: complete, Replaces: replaces, KeepsNames: replaces && len(refilled) == 0})
	}
	if old.isOutdated() && old.Refilled() > 0 { // the earlier release may not have finished that
		l.addGain(old.Refilled(), r.membersOf(l.filledColumns(old)))
	}
	l.addGain(l.Version, r.membersOf(slices.Concat(refilled, r.describedLate(old), l.withNewSymbols(old), old.mayHaveDrifted())))
	l.awaitOlderRows(old)

	// A column stays Lacking until it gets Fills, since the schema that tells of its default may not be read again.
	isFilled := setOf(r.membersOf(filled))
	still := slices.DeleteFunc(slices.Clone(l.Lacking), func(id int) bool { return isFilled[id] })
	l.Lacking = sortedSet(append(still, r.membersOf(r.lacking)...))
}

// mayHaveDrifted returns the inferred columns of an earlier Edition. That left a value of another
// type in _kafka_extra and gave its row no error, so any row with leftovers may hide one.
func (l Layout) mayHaveDrifted() (ids []int) {
	if !l.isOutdated() || l.Inferred == nil {
		return nil
	}
	for _, f := range l.Inferred.Fields {
		ids = append(ids, f.Column)
	}
	return ids
}

// filledColumns returns those of old's columns that Fills fill, or that have a Claim in l.
func (l Layout) filledColumns(old Layout) (ids []int) {
	for _, f := range old.Fills {
		ids = append(ids, f.Column)
	}
	for _, c := range l.Claims {
		ids = append(ids, c.Column)
	}
	// A Refill changed nothing for the columns up to its Complete, such as one that has been renamed since.
	complete := old.CompleteSince(0)
	return slices.DeleteFunc(ids, func(id int) bool { return id <= complete })
}

// isDerived reports whether a repair has made l from table files, which have columns and no plans.
func (l Layout) isDerived() bool {
	return len(l.Plans)+len(l.Keys)+len(l.Retired) == 0 && l.Inferred == nil && len(l.Typed) > 0
}

// newlyFilled returns the columns that get a Fill for a plan under which rows can have been written.
func (r *relater) newlyFilled(old Layout) (ids []int) {
	had := map[[2]int]bool{}
	for _, f := range old.Fills {
		for _, p := range f.Plans {
			had[[2]int{f.Column, p}] = true
		}
	}
	for _, f := range r.added {
		isNew := func(p int) bool { return p < len(old.Plans) && !had[[2]int{f.Column, p}] }
		if old.isDerived() || slices.ContainsFunc(f.Plans, isNew) {
			ids = append(ids, f.Column)
		}
	}
	return ids
}

// describedLate returns the new columns whose values rows under older schemas may have among their
// leftovers, which no Survey notes. An Avro value has none that a later version could describe.
func (r *relater) describedLate(old Layout) (ids []int) {
	isAvro := func(p Plan) bool { return p.Type == Avro }
	added := r.layout.Plans[len(old.Plans):]
	hadJSON := slices.ContainsFunc(old.Plans, func(p Plan) bool { return p.Type == JSON })
	if len(old.Plans) > 0 && !hadJSON && !slices.ContainsFunc(added, func(p Plan) bool { return !isAvro(p) }) {
		return nil
	}
	return append(addedColumns(r.layout.Typed, column.LastID(old.Typed)), r.retold...)
}

// addedColumns returns the outermost of the columns whose ids are above lastID.
func addedColumns(columns []column.Column, lastID int) (ids []int) {
	for _, c := range columns {
		if c.ID > lastID {
			ids = append(ids, c.ID)
		} else {
			ids = append(ids, addedColumns(c.Children, lastID)...)
		}
	}
	return ids
}

// membersOf returns memberOf for some columns, but for those that lie in another of them.
func (r *relater) membersOf(ids []int) (members []int) {
	listed := setOf(ids)
	for _, id := range ids {
		n := typedNode(r.tree, id)
		if n == nil {
			continue
		}
		for above := n.Parent; above != nil; above = above.Parent {
			if listed[above.ID] {
				n = above
			}
		}
		members = append(members, memberOf(n))
	}
	return members
}

// WithoutNewFills returns l, which Relate has made of old, for a table that has no room for its Fills.
// The columns that those were for are Lacking.
func (l Layout) WithoutNewFills(old Layout) Layout {
	l, _ = l.unpacked()
	before, _ := old.unpacked()
	tree, err := column.NewTree(l.Columns())
	if err != nil {
		return old
	}
	// A plan that was made again may not suit its former Fills. A Shredder then leaves those out.
	r := relater{tree: tree, added: l.Fills}
	before.Plans = l.Plans
	l.Lacking = sortedSet(slices.Concat(l.Lacking, r.membersOf(r.newlyFilled(before))))
	l.Fills, l.PackedFills = old.Fills, old.PackedFills
	return l
}

// joinFills returns old with added. A plan joins a Fill that is there already, unless that would put it before
// one which the plan has. Otherwise each version would describe all the earlier renames again, and soon leave no room.
func joinFills(old, added []Fill) []Fill {
	type effect struct {
		column, from, defaultOf, declaredIn, branch int
		value                                       string
		cast                                        bool
	}
	effectOf := func(f Fill) effect {
		return effect{f.Column, f.From, f.DefaultOf, f.DeclaredIn, f.Branch, string(f.Default), f.Cast}
	}
	var fills []Fill
	latest := map[effect]int{} // the index of the last Fill that has it
	next := map[int]int{}      // by plan, the index that follows its last Fill
	add := func(f Fill) {
		latest[effectOf(f)] = len(fills)
		f.Plans = slices.Clone(f.Plans)
		fills = append(fills, f)
		for _, p := range f.Plans {
			next[p] = len(fills)
		}
	}
	for _, f := range old {
		add(f)
	}
	for _, f := range added {
		i, known := latest[effectOf(f)]
		if !known || slices.ContainsFunc(f.Plans, func(p int) bool { return next[p] > i }) {
			add(f)
			continue
		}
		fills[i].Plans = append(fills[i].Plans, f.Plans...)
		for _, p := range f.Plans {
			next[p] = i + 1
		}
	}
	return fills
}

// newEchoes returns the columns that are not yet known to share a JSON member with
// another. Their rows need no Fill, but old ones must be shredded again: see echo.go.
func newEchoes(old, l Layout) (ids []int) {
	if len(old.Typed) == 0 {
		return nil
	}
	// Before a table's first Refill, the rows of the first release may lack their echoes.
	known := &jsonMembers{}
	if old.Related > 0 || old.Edition > 0 {
		known = newJSONMembers(old)
	}
	hadWholeObjects := slices.ContainsFunc(old.Plans, Plan.keepsObjectsWhole)
	for member, columns := range newJSONMembers(l).columns {
		for _, f := range columns {
			isKnown := slices.ContainsFunc(known.columns[member], func(k *Field) bool { return k.Column == f.Column })
			if (len(columns) > 1 || hadWholeObjects) && !isKnown {
				ids = append(ids, f.Column)
			}
		}
	}
	return ids
}

// keepsObjectsWhole reports whether p puts a whole JSON object into one column. Its rows then have members, and no leftovers.
func (p Plan) keepsObjectsWhole() bool {
	takesObjects := func(f *Field) bool { return f.Wire == wireText || f.Kind == column.Map }
	return p.Root.Wire == wireBare && slices.ContainsFunc(p.Root.Fields, takesObjects)
}

// A declaration is what an Avro schema says of a field or a named type for the sake of other versions.
type declaration struct {
	names     []string // its own, and its aliases
	defaulted bool
	// field is nil for a type. For an outline it parses the schema, and gives nil if it may not.
	field func() *avro.SchemaField

	encoded bool
	value   []byte // of the default, once it is encoded; nil if it gives no cell
}

// An occurrence is one version of a field.
type occurrence struct {
	stored, parsed *Field // parsed is nil unless it is Avro, and its schema could be read again
	plan           int    // whose rows have it
	lent           bool   // it is another plan's, and part of a default
	rank           int    // its schema's place among the versions, the oldest first
	// within is the index of its parent among that one's versions.
	within int
	// message is the name of a Protobuf plan's, and path has the field numbers that lead here from it.
	message string
	path    []int32
}

// A relater holds the state of one Relate.
type relater struct {
	layout  Layout
	tree    *column.Tree
	schemas map[int]Schema          // by id
	origins []origins               // by plan
	added   []Fill                  // each after those that it depends on
	retold  []int                   // the columns that copy a new one, which rows with leftovers may gain
	lacking []int                   // the columns of defaults that cannot be described
	bearers map[jsonMember][]bearer // by a name in one case
	aliases map[*Field][]string     // of the plans' Avro fields
	cousins map[*Field][]binding    // see noteBranches
	isUnion map[int]bool            // by plan, whether its whole value is one

	avroRoots []occurrence // the oldest first

	// What is left of each bound.
	bytesLeft int // of schemas
	typesLeft int // of the types of defaults
	largeLeft int // of large defaults

	protobufSchemas []Schema // see protobufHistory

	outlines     map[int]outline // by plan
	outlineBytes int             // of those that are new
	avroBytes    int             // the text of the plans that have been looked at
}

func newRelater(l Layout, tree *column.Tree, schemas map[int]Schema) *relater {
	r := &relater{layout: l, tree: tree, schemas: schemas, bytesLeft: maxRelatedBytes, typesLeft: maxRelatedBytes, largeLeft: largeDefaultBytes}
	r.bearers = map[jsonMember][]bearer{}
	r.aliases = map[*Field][]string{}
	r.cousins = map[*Field][]binding{}
	r.isUnion = map[int]bool{}
	r.protobufSchemas = protobufHistory(schemas)
	if len(l.Outlines) == 0 || unpack(l.Outlines, &r.outlines) != nil || r.outlines == nil {
		r.outlines = map[int]outline{} // the schemas tell the same
	}
	for _, p := range l.Plans {
		r.origins = append(r.origins, originsOf(p.Root))
	}
	for _, f := range l.Fills {
		r.chargeDefault(f.Default)
		if f.Lowers { // no other Fill builds on it
			continue
		}
		declared := origins{}
		if f.DeclaredIn != 0 {
			declared.addColumn(tree.Node(f.Column))
		} else if f.From == 0 {
			declared.addOwn(fieldOf(l.Plans[f.DefaultOf].Root, f.Column))
		}
		for _, p := range f.Plans {
			r.origins[p][f.Column] = r.origins[p][f.From]
			maps.Copy(r.origins[p], declared)
		}
	}
	return r
}

// fieldOf returns the outermost field under parent that fills a column, or nil.
func fieldOf(parent *Field, id int) *Field {
	for _, f := range parent.Fields {
		if f.Column == id {
			return f
		}
		if found := fieldOf(f, id); found != nil {
			return found
		}
	}
	return nil
}

// families returns the roots of each record's or message's versions, the oldest first.
// The types of a topic share columns by name, but one's aliases and defaults say nothing of another.
func (r *relater) families() [][]occurrence {
	var roots []occurrence
	names := map[int][]string{} // by plan
	for i, p := range slices.Backward(r.layout.Plans) {
		root, s := occurrence{stored: p.Root, plan: i}, r.schemas[p.SchemaID]
		switch {
		case p.Type == Avro:
			root.parsed = r.declarationsOf(i, s)
			names[i] = recordNames(root.parsed, s)
			r.isUnion[i] = slices.Contains(names[i], noRecord) && slices.ContainsFunc(p.Root.Fields, (*Field).isChoice)
		case p.Type == Protobuf && p.Message != nil:
			root.message = r.messageName(p, s)
			if root.message != "" {
				names[i] = []string{"message " + root.message}
			}
		}
		if len(names[i]) > 0 {
			roots = append(roots, root)
		}
	}
	slices.SortFunc(roots, func(a, b occurrence) int {
		x, y := r.schemas[r.layout.Plans[a.plan].SchemaID], r.schemas[r.layout.Plans[b.plan].SchemaID]
		return cmp.Or(byVersion(x, y), cmp.Compare(a.plan, b.plan))
	})
	// A deleted version counts as the oldest, since it may have been a mistake. One from another subject may well be the newest.
	var deleted, others []occurrence
	for _, root := range roots {
		if s := r.schemas[r.layout.Plans[root.plan].SchemaID]; s.Version == 0 && !s.Elsewhere {
			deleted = append(deleted, root)
		} else {
			others = append(others, root)
		}
	}
	roots = append(deleted, r.asRegistered(others)...)
	for i := range roots {
		roots[i].rank = i
		if roots[i].parsed != nil {
			r.avroRoots = append(r.avroRoots, roots[i])
		}
	}
	return groupBy(roots, func(root occurrence) []string { return names[root.plan] })
}

// mayParse takes a schema out of the budget.
func (r *relater) mayParse(s Schema) bool {
	r.bytesLeft -= s.textBytes()
	return r.bytesLeft >= 0 && s.isParsable()
}

func (s Schema) isParsable() bool { return s.ID != 0 && (s.TooDear == nil || !s.TooDear()) }

// textBytes counts s with its references.
func (s Schema) textBytes() int {
	size := len(s.Text)
	for _, reference := range s.References {
		size += len(reference.Text)
	}
	return size
}

// noRecord is the family of the Avro schemas that are anything else.
const noRecord = "no record"

func recordNames(root *Field, s Schema) (names []string) {
	switch {
	case root == nil:
		return nil
	case root.declared == nil:
		return []string{noRecord}
	}
	for _, name := range root.declared.names {
		names = append(names, "record "+name)
		// Avro lets a record move to another namespace. Outside one subject, that is another record.
		if !s.Elsewhere {
			names = append(names, "version of "+name[strings.LastIndexByte(name, '.')+1:])
		}
	}
	return names
}

// messageName returns "" if it cannot be told.
func (r *relater) messageName(p Plan, s Schema) string {
	if p.Name == "" && r.mayParse(s) { // it was planned at format level 1
		s.Messages = [][]int{p.Message}
		plans, _ := parseProtobuf(&Layout{Extra: true}, s) // without plans it stays unnamed
		for _, again := range plans {
			if slices.Equal(again.Message, p.Message) {
				p.Name = again.Name
			}
		}
	}
	return p.Name
}

// groupBy joins the items that share a key, directly or through others. It keeps their order.
func groupBy[T any](items []T, keysOf func(T) []string) (groups [][]T) {
	leaders := make([]int, len(items))
	leaderOf := func(i int) int {
		for leaders[i] != i {
			leaders[i] = leaders[leaders[i]]
			i = leaders[i]
		}
		return i
	}
	first := map[string]int{}
	for i, item := range items {
		leaders[i] = i
		for _, key := range keysOf(item) {
			if other, ok := first[key]; ok {
				leaders[leaderOf(i)] = leaderOf(other)
			} else {
				first[key] = i
			}
		}
	}
	places := map[int]int{}
	for i, item := range items {
		place, ok := places[leaderOf(i)]
		if !ok {
			place = len(groups)
			places[leaderOf(i)] = place
			groups = append(groups, nil)
		}
		groups[place] = append(groups[place], item)
	}
	return groups
}

// relate adds the Fills under the versions of one struct, union, list or map, the oldest first.
func (r *relater) relate(parents []occurrence) {
	var members []occurrence
	for i, parent := range parents {
		stored := parent.stored.value().Fields
		for j, f := range stored {
			member := occurrence{stored: f, plan: parent.plan, lent: parent.lent, rank: parent.rank, within: i}
			if parent.parsed != nil && len(parent.parsed.value().Fields) == len(stored) {
				member.parsed = parent.parsed.value().Fields[j]
			}
			member.message = parent.message
			member.path = parent.path
			if f.Number != 0 { // a list's element has none
				member.path = append(slices.Clip(parent.path), f.Number)
			}
			members = append(members, member)
		}
	}
	fields := r.fieldsOf(members, parents)
	owners := newOwners(fields)
	displaced := make([][]displacedDefault, len(fields))
	for i, field := range fields {
		owns := func(id, parent int) bool { return owners.of(id, parents[parent].rank) == i }
		var lent []occurrence
		lent, displaced[i] = r.addDefaults(field, parents, owns)
		field = append(field, lent...)
		slices.SortStableFunc(field, func(a, b occurrence) int { return cmp.Compare(a.rank, b.rank) })
		field = slices.DeleteFunc(field, func(o occurrence) bool { return typedNode(r.tree, o.stored.Column) == nil })
		fields[i] = slices.Clone(field)
		r.addCopies(field, owns)

		nested := slices.DeleteFunc(field, func(o occurrence) bool { return nestingOf(o.stored) == "" })
		for _, alike := range groupBy(nested, func(o occurrence) []string { return []string{nestingOf(o.stored)} }) {
			r.relate(alike)
		}
	}
	r.noteBearers(fields, displaced, parents)
}

// nestingOf is the same for fields whose members can be related, and empty for one that can have none.
func nestingOf(f *Field) string {
	switch f = f.value(); {
	case f.Wire == wireEmpty:
		return fmt.Sprint(column.Struct, wireNatural)
	case len(f.Fields) == 0:
		return ""
	}
	return fmt.Sprint(f.Kind, f.Wire)
}

// addDefaults gives each parent that lacks a field the first default that a later version has for it, and
// a later one in a column that may not hold that. A field that has been dropped stays null in newer rows.
// It returns the field as those parents now have it, and the defaults that it found no place for.
func (r *relater) addDefaults(field, parents []occurrence, owns ownership) (added []occurrence, displaced []displacedDefault) {
	has := map[int]bool{}
	lent := map[int][]occurrence{} // by parent, which may be a default itself
	var declaring []occurrence
	for _, o := range field {
		hasColumn := typedNode(r.tree, o.stored.Column) != nil
		if o.lent && hasColumn {
			lent[o.within] = append(lent[o.within], o)
			continue
		}
		has[o.within] = true
		if hasColumn && o.hasDefault() {
			declaring = append(declaring, o)
		}
	}
	fills := make([]Fill, len(declaring))
	for i, parent := range parents {
		known, record := r.origins[parent.plan], cmp.Or(r.tree.Node(parent.stored.Column), r.tree.Root)
		for j, o := range declaring {
			to := r.tree.Node(o.stored.Column)
			if has[i] || o.rank <= parent.rank || r.takesEarlierDefault(o, lent[i]) {
				continue
			}
			if !owns(to.ID, i) { // what is in it there is no default of this field
				displaced = append(displaced, displacedDefault{o, parent.plan, record})
				continue
			}
			if known.lacks(to, record) {
				r.addDefault(&fills[j], o, parent.plan, record)
			}
			o.plan, o.within = parent.plan, i
			o.lent = true
			lent[i] = append(lent[i], o)
			added = append(added, o)
		}
	}
	r.added = append(r.added, slices.DeleteFunc(fills, func(f Fill) bool { return f.Plans == nil })...)
	return added, displaced
}

// A displacedDefault is one that a plan's rows are to get, though its column has another field there.
// It goes only into the column that takes the field's name.
type displacedDefault struct {
	field  occurrence
	plan   int
	record *column.Node // as for addDefault
}

// hasDefault reports whether a reader gives o a value where an event lacks it. In Protobuf that is its zero.
func (o occurrence) hasDefault() bool {
	isRepeated := o.stored.Kind == column.List || o.stored.Kind == column.Map
	isProtobuf := o.stored.Number != 0
	return isProtobuf && (o.stored.Implicit || isRepeated) || o.parsed != nil && o.parsed.declared.hasDefault()
}

// addDefault makes f give o's default to one more plan, in which o's parent has the instances of record.
func (r *relater) addDefault(f *Fill, o occurrence, plan int, record *column.Node) {
	to := r.tree.Node(o.stored.Column)
	// All uses of a record share a declaration, but each has a Fill, which holds the default again.
	isNew := f.Plans == nil
	value := f.Default
	if isNew && o.parsed != nil {
		d := o.parsed.declared
		if !r.encodeDefault(d) || !r.hasRoomFor(d.value) {
			r.lacking = append(r.lacking, to.ID)
			return
		}
		value = d.value
	}
	if !r.origins[plan].admitDefault(to, record, o.stored) {
		return
	}
	if isNew {
		r.chargeDefault(value)
	}
	*f = Fill{Column: to.ID, Plans: append(f.Plans, plan), Default: value, DefaultOf: o.plan}
}

// takesEarlierDefault reports whether o's column is sure to get a value from the defaults that a parent has been lent.
// addCopies may pick any that converts, so each of those must fit.
func (r *relater) takesEarlierDefault(o occurrence, lent []occurrence) bool {
	to := r.tree.Node(o.stored.Column)
	copies, fits := false, true
	for _, earlier := range lent {
		from := r.tree.Node(earlier.stored.Column)
		if from.ID == to.ID {
			return true
		}
		if earlier.unit() == o.unit() && converts(to.Column, from.Column) {
			copies = true
			fits = fits && !narrows(to.Column, from.Column)
		}
	}
	return copies && fits
}

func (d *declaration) isField() bool { return d != nil && d.field != nil }

func (d *declaration) hasDefault() bool { return d != nil && d.defaulted }

// encodeDefault sets d.value, and reports whether there is one.
func (r *relater) encodeDefault(d *declaration) bool {
	if d.encoded || r.typesLeft < 0 {
		return d.value != nil
	}
	d.encoded = true
	field := d.field()
	if field == nil {
		return false
	}
	// The library writes a field's default where a record lacks the field.
	alone := avro.SchemaNode{Type: "record", Name: "_TarnDefault", Fields: []avro.SchemaField{*field}}
	schema, err := alone.Schema(avroschema.LaxNames())
	if err != nil {
		return false
	}
	r.typesLeft -= len(schema.String())
	value, err := schema.AppendEncode([]byte{}, map[string]any{})
	if err == nil && r.hasRoomFor(value) {
		d.value = value
	}
	return d.value != nil
}

func (r *relater) hasRoomFor(value []byte) bool {
	return len(value) <= max(smallDefaultBytes, r.largeLeft)
}

func (r *relater) chargeDefault(value []byte) {
	if len(value) > smallDefaultBytes {
		r.largeLeft -= len(value)
	}
}

// addCopies gives each version of a field all the columns of the others.
func (r *relater) addCopies(field []occurrence, owns ownership) {
	units := map[int][]string{} // of each column
	for _, o := range field {
		if id := o.stored.Column; !slices.Contains(units[id], o.unit()) {
			units[id] = append(units[id], o.unit())
		}
	}
	for _, id := range slices.Sorted(maps.Keys(units)) {
		plans := map[int][]int{} // by the column that they copy
		for _, o := range field {
			from := o.stored.Column
			// A name that was given up may have gone to another field since.
			if owns(id, o.within) && slices.Contains(units[id], o.unit()) && r.origins[o.plan].admitCopy(r.tree.Node(id), r.tree.Node(from)) {
				plans[from] = append(plans[from], o.plan)
			}
		}
		for _, from := range slices.Sorted(maps.Keys(plans)) {
			r.added = append(r.added, Fill{Column: id, From: from, Plans: plans[from]})
		}
	}
}

// An ownership reports whether one of a field's columns is that field's in the rows of a parent, which is given by its index.
type ownership func(id, parent int) bool

// unit tells apart versions that are no copies of each other, though their columns convert.
func (o occurrence) unit() string {
	f := o.stored.value()
	for f.Kind == column.List || f.Kind == column.Map {
		f = f.Fields[len(f.Fields)-1].value()
	}
	switch {
	case f.Kind == column.Boolean && f.Wire != wireEmpty:
		return "truth"
	case f.Wire == wireUnion:
		return "choice"
	case o.parsed == nil:
		return ""
	}
	return o.parsed.value().unit
}

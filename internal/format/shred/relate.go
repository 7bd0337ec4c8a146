package shred

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/twmb/avro"

	"github.com/tarnhq/tarn/internal/format/avroschema"
	"github.com/tarnhq/tarn/internal/format/column"
)

// Relate decides what each name shows in the rows of each plan: see resolve.go. It then picks the column that is
// to have the name (claim.go), and describes how each plan fills that (feed.go).
//
// Invariant: a row's cells follow from its bytes and the layout alone. Relate builds on none of its earlier
// answers. Where they differ from the new ones, names wait until the rows have been shredded again: see changes.go.
//
// Never changing a cell spares some backfills. But then each wrong guess is for good, and needs a case of
// its own to be worked around. See journal/names-follow-the-decoder.md.

// relateAgain is the Related of a layout that Relate must see, though it may have no plan.
const relateAgain = -1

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
	firstNew := max(l.Related, 0)
	if old.isOutdated() {
		l, changed = replan(l, len(old.Plans), schemas)
		firstNew = 0
	}
	l.bindMembers()
	changed = append(changed, l.reinstate()...)
	l.noteAllowed(firstNew, schemas)
	l.Edition = Edition
	tree, err := column.NewTree(l.Columns())
	if err != nil {
		return l, err
	}

	r := newRelater(old, l, tree, schemas)
	r.relateRoots()
	if r.err != nil {
		return l, r.err
	}
	r.layout.Outlines = r.packedOutlines()
	r.layout.Fills = joinFills(r.added)
	r.layout.Lacking = sortedSet(r.membersOf(r.lacking))
	changed = slices.Concat(changed, r.layout.changedFills(old, len(old.Plans)), r.layout.changedEchoes(old), widenedCopies(old, r.tree))
	r.noteGains(old, changed)
	if !maps.Equal(r.layout.doubtedUnits(), old.doubtedUnits()) || r.layout.namesMoreNumbers(old) {
		r.layout.reread(l.Version)
	}
	r.layout.Related = len(l.Plans)
	return r.layout, nil
}

// noteGains adds the Refill and the Gain that rows under old need. changed are the columns in which any such row may differ.
func (r *relater) noteGains(old Layout, changed []int) {
	l := &r.layout
	if len(changed) > 0 || old.isOutdated() {
		complete := slices.Min(append(changed, column.LastID(l.Typed)+1)) - 1
		l.Refills = append(slices.Clip(l.Refills), Refill{Version: l.Version, Complete: complete, KeepsNames: len(changed) == 0 && !old.isDerived()})
	}
	if old.predatesNames() && old.Refilled() > 0 { // the earlier release may not have finished that
		l.addGain(old.Refilled(), r.membersOf(l.filledColumns(old)))
	}
	l.addGain(l.Version, r.membersOf(slices.Concat(changed, r.describedLate(old), l.withNewSymbols(old), old.mayHaveDrifted())))
	l.awaitOlderRows(old)
}

// WithNewest returns l for a subject whose newest version has the given id. Deleting one, or
// registering it again, gives the table another reader and no new plan. The result must go to Relate.
func (l Layout) WithNewest(id int) Layout {
	if id != 0 && id != l.Newest && l.Knows(id) && l.Extra {
		l.Newest = id
		l.Related = min(l.Related, len(l.Plans)-1)
	}
	return l
}

// reread has all rows shredded again, for what they show beside their typed cells.
func (l *Layout) reread(version int) {
	if l.Refilled() < version {
		l.Refills = append(slices.Clip(l.Refills), Refill{Version: version, Complete: column.LastID(l.Typed), KeepsNames: true})
	}
}

// mayHaveDrifted returns the inferred columns of an earlier Edition. That left a value of another
// type in _kafka_extra and gave its row no error, so any row with leftovers may hide one.
func (l Layout) mayHaveDrifted() (ids []int) {
	if !l.predatesNames() || l.Inferred == nil {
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
	r := relater{tree: tree}
	before.Plans = l.Plans
	l.Lacking = sortedSet(slices.Concat(l.Lacking, r.membersOf(l.changedFills(before, len(l.Plans)))))
	l.Fills, l.PackedFills = old.Fills, old.PackedFills
	return l
}

// joinFills makes one of the Fills that differ only in their plans, unless that would put one before another that it builds on.
func joinFills(added []Fill) (fills []Fill) {
	latest := map[string]int{} // by what a Fill does, the index of the last that does it
	next := map[int]int{}      // by plan, the index that follows its last Fill
	for _, f := range added {
		plan := f.Plans[0]
		key := f.key()
		i, known := latest[key]
		if known && next[plan] <= i {
			fills[i].Plans = append(fills[i].Plans, plan)
		} else {
			i = len(fills)
			latest[key] = i
			fills = append(fills, f)
		}
		next[plan] = i + 1
	}
	return fills
}

// keepsObjectsWhole reports whether p puts a whole JSON object into one column. Its rows then have members, and no leftovers.
func (p Plan) keepsObjectsWhole() bool {
	takesObjects := func(f *Field) bool { return f.Wire == wireText || f.Kind == column.Map }
	return p.Root.Wire == wireBare && slices.ContainsFunc(p.Root.Fields, takesObjects)
}

// A declaration is what an Avro schema says of a field or a named type for the sake of other versions.
type declaration struct {
	names          []string // its own, and its aliases
	defaulted      bool
	defaultsToNull bool // then it is not defaulted, since that gives no cell
	// field is nil for a type. For an outline it parses the schema, and gives nil if it may not.
	field func() *avro.SchemaField

	encoded bool
	value   []byte // of the default, once it is encoded; nil if it gives no cell
}

// An occurrence is one version of a field, or of a whole value.
type occurrence struct {
	stored, parsed *Field // parsed is nil unless it is Avro, and its schema could be read again
	plan           int    // whose rows have it
	rank           int    // its schema's place among the versions, the oldest first
	family         int    // the same for all versions of one record or message
	lent           bool   // it is another plan's, and part of a default

	// These are for its Fills, if it is a bare record that is shown as a union's branch, or the reverse.
	branch int
	lowers bool
	wraps  []int // likewise, if it lies in a value that is shown as a branch of a union
	// echo takes its values, if it is JSON and is shown in a column that no plan for JSON has.
	echo *Field

	// message is the name of a Protobuf plan's, and path has the field numbers that lead here from it.
	message string
	path    []int32
}

// isShifted reports whether o lies at another depth than the columns that show it.
func (o occurrence) isShifted() bool { return o.branch != 0 || o.wraps != nil }

// members returns those of a struct, a union, a list or a map.
func (o occurrence) members() (members []occurrence) {
	stored := o.stored.value().Fields
	for i, f := range stored {
		member := o
		member.stored = f
		member.parsed = nil
		member.echo = nil
		if o.parsed != nil && len(o.parsed.value().Fields) == len(stored) {
			member.parsed = o.parsed.value().Fields[i]
		}
		if f.Number != 0 { // a list's element has none
			member.path = append(slices.Clip(o.path), f.Number)
		}
		members = append(members, member)
	}
	return members
}

// A relater holds the state of one Relate.
type relater struct {
	old, layout Layout
	tree        *column.Tree   // of layout, as it grows
	schemas     map[int]Schema // by id
	history     *history
	err         error

	claimed map[jsonMember]Claim // the Claims so far, by their names in one case
	paths   map[string]bool      // as in a binder
	drifted map[int]bool
	numbers map[int]bool // see onlyNumbers

	origins []origins // by plan
	members *jsonMembers
	speller *speller
	added   []Fill // each for one plan, and after those that it depends on
	retold  []int  // the columns that copy a new one, which rows with leftovers may gain
	lacking []int  // the columns that some plan should fill, and cannot

	unbranched map[int]bool // the members with a union that has no branch for some version's value

	lastJSON int                   // the rank of the newest plan for JSON
	families map[Type]map[int]bool // those of each language
	lowered  map[int][]occurrence  // by the column of a branch, the bare records that are shown in it

	// What is left of each bound.
	bytesLeft int          // of schemas
	typesLeft int          // of the types of defaults
	largeLeft int          // of large defaults
	charged   map[int]bool // the columns whose defaults have been taken from that

	protobufSchemas []Schema // see protobufHistory

	outlines     map[int]outline // by plan
	outlineBytes int             // of those that are new
	avroBytes    int             // the text of the plans that have been looked at
	hasMuchText  bool            // that of all is over outlinedFromBytes
}

func newRelater(old, l Layout, tree *column.Tree, schemas map[int]Schema) *relater {
	r := &relater{
		old: old, tree: tree, schemas: schemas, history: newHistory(l, slices.Collect(maps.Values(schemas))),
		claimed: map[jsonMember]Claim{}, paths: map[string]bool{}, drifted: setOf(l.Drifted), numbers: l.onlyNumbers(),
		unbranched: map[int]bool{}, lastJSON: inferredPlan, families: map[Type]map[int]bool{}, lowered: map[int][]occurrence{},
		bytesLeft: maxRelatedBytes, typesLeft: maxRelatedBytes, largeLeft: largeDefaultBytes, charged: map[int]bool{},
		protobufSchemas: protobufHistory(schemas),
	}
	for _, c := range l.Claims {
		r.claimed[jsonMember{c.Parent, column.FoldCase(c.Name)}] = c
	}
	notePaths(r.paths, l.Typed, "")
	if len(l.Outlines) == 0 || unpack(l.Outlines, &r.outlines) != nil || r.outlines == nil {
		r.outlines = map[int]outline{} // the schemas tell the same
	}
	avroBytes := 0
	for _, p := range l.Plans {
		r.origins = append(r.origins, originsOf(p.Root))
		if p.Type == Avro {
			avroBytes += schemas[p.SchemaID].textBytes()
		}
	}
	r.hasMuchText = avroBytes > outlinedFromBytes

	l.Typed = column.Clone(l.Typed) // tree points into the original
	l.Claims = nil
	l.Echoes = nil
	r.layout = l
	r.members = newJSONMembers(l)
	r.speller = newSpeller(l)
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

// relateRoots relates the whole values of all plans.
func (r *relater) relateRoots() {
	roots := r.rankedRoots()
	parents := slices.Concat(roots, r.branchesOf(roots))
	slices.SortStableFunc(parents, byRank)

	// The types of a topic share columns by name, but one's aliases and defaults say nothing of another.
	indexes := make([]int, len(parents))
	for i := range indexes {
		indexes[i] = i
	}
	for family, versions := range groupBy(indexes, func(i int) []string { return r.typeNames(parents[i]) }) {
		for _, i := range versions {
			parents[i].family = family
			r.noteFamily(parents[i])
		}
	}
	r.lowerRecords(parents)
	r.relateStruct(r.tree.Root, parents)
	r.withholdUnlowered()
}

func byRank(a, b occurrence) int { return cmp.Compare(a.rank, b.rank) }

func (r *relater) noteFamily(root occurrence) {
	language := r.languageOf(root.plan)
	if r.families[language] == nil {
		r.families[language] = map[int]bool{}
	}
	r.families[language][root.family] = true
	if language == JSON {
		r.lastJSON = max(r.lastJSON, root.rank)
	}
}

// rankedRoots returns those of all plans, the oldest first.
func (r *relater) rankedRoots() (roots []occurrence) {
	for i, p := range slices.Backward(r.layout.Plans) { // the newest have the first call on each budget
		root := occurrence{stored: p.Root, plan: i}
		switch {
		case p.Type == Avro:
			root.parsed = r.declarationsOf(i, r.schemaOf(i))
		case p.Type == Protobuf && p.Message != nil:
			root.message = r.messageName(p, r.schemaOf(i))
		}
		roots = append(roots, root)
	}
	slices.SortFunc(roots, func(a, b occurrence) int {
		return cmp.Or(byVersion(r.schemaOf(a.plan), r.schemaOf(b.plan)), cmp.Compare(a.plan, b.plan))
	})
	// A deleted version counts as the oldest, since it may have been a mistake. One from another subject may well be the newest.
	var deleted, others []occurrence
	for _, root := range roots {
		if s := r.schemaOf(root.plan); s.Version == 0 && !s.Elsewhere {
			deleted = append(deleted, root)
		} else {
			others = append(others, root)
		}
	}
	roots = append(deleted, r.asRegistered(others)...)
	for i := range roots {
		roots[i].rank = i
	}
	if r.layout.Inferred != nil {
		roots = slices.Insert(roots, 0, occurrence{stored: r.layout.Inferred, plan: inferredPlan, rank: inferredPlan})
	}
	return roots
}

// schemaOf returns the zero Schema if a plan has none, or the registry has lost it.
func (r *relater) schemaOf(plan int) Schema {
	if plan == inferredPlan {
		return Schema{}
	}
	return r.schemas[r.layout.Plans[plan].SchemaID]
}

func (r *relater) languageOf(plan int) Type {
	if plan == inferredPlan {
		return JSON
	}
	return r.layout.Plans[plan].Type
}

// typeNames returns what a whole value, or a record of its union, has in common with its other versions.
func (r *relater) typeNames(root occurrence) []string {
	switch {
	case r.languageOf(root.plan) == JSON:
		return []string{"JSON"}
	case root.message != "":
		return []string{"message " + root.message}
	case root.branch != 0:
		return root.branchNames(r.schemaOf(root.plan))
	}
	return recordNames(root.parsed, r.schemaOf(root.plan))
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

// hasDefault reports whether a reader gives o a value where an event lacks it. In Protobuf that is its zero.
func (o occurrence) hasDefault() bool {
	isRepeated := o.stored.Kind == column.List || o.stored.Kind == column.Map
	isProtobuf := o.stored.Number != 0
	return isProtobuf && (o.stored.Implicit || isRepeated) || o.parsed != nil && o.parsed.declared.hasDefault()
}

// isReadWithout reports whether a decoder reads rows that lack o.
func (o occurrence) isReadWithout() bool {
	return o.hasDefault() || o.parsed != nil && o.parsed.declared != nil && o.parsed.declared.defaultsToNull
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

// defaultOf returns the encoding of a member's default, which is nil for Protobuf. It reports false if there is no room for it.
func (r *relater) defaultOf(o occurrence) (value []byte, ok bool) {
	if o.parsed == nil {
		return nil, true
	}
	d := o.parsed.declared
	if !r.encodeDefault(d) {
		return nil, false
	}
	// All uses of a record share a declaration, but each has a Fill, which holds the default again.
	if len(d.value) > smallDefaultBytes && !r.charged[o.stored.Column] {
		if !r.hasRoomFor(d.value) {
			return nil, false
		}
		r.charged[o.stored.Column] = true
		r.largeLeft -= len(d.value)
	}
	return d.value, true
}

// unit tells apart versions that are no copies of each other, though their columns convert.
func (o occurrence) unit() string {
	o = o.leaf()
	switch f := o.stored.value(); {
	case f.Kind == column.Boolean && f.Wire != wireEmpty:
		return "truth"
	case f.Wire == wireUnion:
		return "choice"
	case o.parsed == nil:
		return ""
	}
	return o.parsed.value().unit
}

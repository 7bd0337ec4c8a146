package evolve

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/twmb/avro"

	"github.com/tarnhq/tarn/internal/format/avroschema"
	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// Relate decides what each name shows in the rows of each plan: see resolve.go. It then picks the column that is
// to have the name (namebinding.go), and describes how each plan fills that (feed.go).
//
// Invariant: a row's cells follow from its bytes and the layout alone. Relate builds on none of its earlier
// answers. Where they differ from the new ones, names wait until the rows have been shredded again: see changes.go.
//
// Never changing a cell spares some backfills. But then each wrong guess is for good, and needs a case of
// its own to be worked around. See journal/names-follow-the-decoder.md.

const (
	// A table's defaults of over SmallDefaultBytes share largeDefaultBytes, and so leave room for its other Fills.
	largeDefaultBytes = 32 << 10
	// maxRelatedBytes bounds the text that one Relate parses of earlier schemas, and again of the types of defaults.
	maxRelatedBytes = 16 << 20
)

// Relate returns l with the Fills and NameBindings that its plans call for. l is old, the table's stored layout, or
// has been evolved from it. schemas are, by id, those of its plans, and the other versions of
// the Protobuf ones: one without a plan may tell that a number was dropped.
// The Fills are not packed, even if l's were.
func Relate(old, l shred.Layout, schemas map[int]shred.Schema) shred.Layout {
	if !l.Unrelated() {
		return l
	}
	related, err := relate(old, l, schemas)
	if err != nil { // it is malformed, which NewShredder reports
		return l
	}
	return related
}

// RelateInferred is Relate for a layout without schemas, to which inference has added.
func RelateInferred(old, l shred.Layout) (shred.Layout, error) { return relate(old, l, nil) }

func relate(old, l shred.Layout, schemas map[int]shred.Schema) (_ shred.Layout, err error) {
	if old, err = old.Unpacked(); err != nil {
		return l, err
	}
	if l, err = l.Unpacked(); err != nil {
		return l, err
	}
	l.Version = old.Version + 1
	var changed []int
	firstNew := max(l.Related, 0)
	if old.IsOutdated() {
		l, changed = replan(l, len(old.Plans), schemas)
		firstNew = 0
	}
	bindMembers(&l)
	changed = append(changed, reinstate(&l)...)
	noteAllowed(&l, firstNew, schemas)
	l.Edition = shred.Edition
	l.Contested = maps.Clone(l.Contested)
	for id, since := range l.Contested {
		l.Contested[id] = cmp.Or(since, l.Version)
	}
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
	r.layout.Lacking = shred.SortedSet(r.membersOf(r.lacking))
	changed = slices.Concat(changed, changedFills(r.layout, old, len(old.Plans)), changedEchoes(r.layout, old), widenedCopies(old, r.tree), widenedFloats(old, r.tree), r.promoted)
	r.noteGains(old, changed)
	if !maps.Equal(r.layout.AmbiguousUnits(), old.AmbiguousUnits()) || r.layout.NamesMoreNumbers(old) {
		reread(&r.layout, l.Version)
	}
	r.layout.Related = len(l.Plans)
	return r.layout, nil
}

// noteGains adds the Refill and the Gain that rows under old need. changed are the columns in which any such row may differ.
func (r *relater) noteGains(old shred.Layout, changed []int) {
	l := &r.layout
	if len(changed) > 0 || old.IsOutdated() {
		complete := slices.Min(append(changed, column.LastID(l.Typed)+1)) - 1
		l.Refills = append(slices.Clip(l.Refills), shred.Refill{Version: l.Version, Complete: complete, KeepsNames: len(changed) == 0 && !isDerived(old)})
	}
	if old.PredatesNames() && old.Refilled() > 0 { // the earlier release may not have finished that
		l.AddGain(old.Refilled(), r.membersOf(filledColumns(*l, old)))
	}
	l.AddGain(l.Version, r.membersOf(slices.Concat(changed, r.describedLate(old), l.WithNewSymbols(old), mayHaveDrifted(old), old.MayLackSpellings())))
	l.AwaitOlderRows(old)
}

// reread has all rows shredded again, for what they show beside their typed cells.
func reread(l *shred.Layout, version int) {
	if l.Refilled() < version {
		l.Refills = append(slices.Clip(l.Refills), shred.Refill{Version: version, Complete: column.LastID(l.Typed), KeepsNames: true})
	}
}

// mayHaveDrifted returns the inferred columns of an earlier Edition. That left a value of another
// type in _kafka_extra and gave its row no error, so any row with leftovers may hide one.
func mayHaveDrifted(l shred.Layout) (ids []int) {
	if !l.PredatesNames() || l.Inferred == nil {
		return nil
	}
	for _, f := range l.Inferred.Fields {
		ids = append(ids, f.Column)
	}
	return ids
}

// filledColumns returns those of old's columns that Fills fill, or that have a NameBinding in l.
func filledColumns(l shred.Layout, old shred.Layout) (ids []int) {
	for _, f := range old.Fills {
		ids = append(ids, f.Column)
	}
	for _, c := range l.NameBindings {
		ids = append(ids, c.Column)
	}
	// A Refill changed nothing for the columns up to its Complete, such as one that has been renamed since.
	complete := old.CompleteSince(0)
	return slices.DeleteFunc(ids, func(id int) bool { return id <= complete })
}

// isDerived reports whether a repair has made l from table files, which have columns and no plans.
func isDerived(l shred.Layout) bool {
	return len(l.Plans)+len(l.Keys)+len(l.Retired) == 0 && l.Inferred == nil && len(l.Typed) > 0
}

// describedLate returns the new columns whose values rows under older schemas may have among their
// leftovers, which no Survey notes. An Avro value has none that a later version could describe.
func (r *relater) describedLate(old shred.Layout) (ids []int) {
	isAvro := func(p shred.Plan) bool { return p.Type == shred.Avro }
	added := r.layout.Plans[len(old.Plans):]
	hadJSON := slices.ContainsFunc(old.Plans, func(p shred.Plan) bool { return p.Type == shred.JSON })
	if len(old.Plans) > 0 && !hadJSON && !slices.ContainsFunc(added, func(p shred.Plan) bool { return !isAvro(p) }) {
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

// membersOf returns MemberOf for some columns, but for those that lie in another of them.
func (r *relater) membersOf(ids []int) (members []int) {
	listed := shred.SetOf(ids)
	for _, id := range ids {
		n := shred.TypedNode(r.tree, id)
		if n == nil {
			continue
		}
		for above := n.Parent; above != nil; above = above.Parent {
			if listed[above.ID] {
				n = above
			}
		}
		members = append(members, shred.MemberOf(n))
	}
	return members
}

// WithoutNewFills returns l, which Relate has made of old, for a table that has no room for its Fills.
// The columns that those were for are Lacking.
func WithoutNewFills(l shred.Layout, old shred.Layout) shred.Layout {
	l, _ = l.Unpacked()
	before, _ := old.Unpacked()
	tree, err := column.NewTree(l.Columns())
	if err != nil {
		return old
	}
	// A plan that was made again may not suit its former Fills. A Shredder then leaves those out.
	r := relater{tree: tree}
	before.Plans = l.Plans
	l.Lacking = shred.SortedSet(slices.Concat(l.Lacking, r.membersOf(changedFills(l, before, len(l.Plans)))))
	l.Fills, l.PackedFills = old.Fills, old.PackedFills
	return l
}

// joinFills makes one of the Fills that differ only in their plans, unless that would put one before another that it builds on.
func joinFills(added []shred.Fill) (fills []shred.Fill) {
	latest := map[string]int{} // by what a Fill does, the index of the last that does it
	next := map[int]int{}      // by plan, the index that follows its last Fill
	for _, f := range added {
		plan := f.Plans[0]
		key := fillKey(f)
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
func keepsObjectsWhole(p shred.Plan) bool {
	takesObjects := func(f *shred.Field) bool { return f.Wire == shred.WireText || f.Kind == column.Map }
	return p.Root.Wire == shred.WireBare && slices.ContainsFunc(p.Root.Fields, takesObjects)
}

// An occurrence is one version of a field, or of a whole value.
type occurrence struct {
	stored, parsed *shred.Field // parsed is nil unless it is Avro, and its schema could be read again
	plan           int          // whose rows have it
	rank           int          // its schema's place among the versions, the oldest first
	family         int          // the same for all versions of one record or message
	lent           bool         // it is another plan's, and part of a default

	// These are for its Fills, if it is a bare record that is shown as a union's branch, or the reverse.
	branch int
	lowers bool
	wraps  []int // likewise, if it lies in a value that is shown as a branch of a union
	// echo takes its values, if it is JSON and is shown in a column that no plan for JSON has.
	echo *shred.Field

	// message is the name of a Protobuf plan's, and path has the field numbers that lead here from it.
	message string
	path    []int32
}

// isShifted reports whether o lies at another depth than the columns that show it.
func (o occurrence) isShifted() bool { return o.branch != 0 || o.wraps != nil }

// members returns those of a struct, a union, a list or a map.
func (o occurrence) members() (members []occurrence) {
	stored := o.stored.Value().Fields
	for i, f := range stored {
		member := o
		member.stored = f
		member.parsed = nil
		member.echo = nil
		if o.parsed != nil && len(o.parsed.Value().Fields) == len(stored) {
			member.parsed = o.parsed.Value().Fields[i]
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
	old, layout shred.Layout
	tree        *column.Tree         // of layout, as it grows
	schemas     map[int]shred.Schema // by id
	history     *history
	err         error

	bound   map[shred.JSONMember]shred.NameBinding // the NameBindings so far, by their names in one case
	paths   map[string]bool                        // as in a binder
	drifted map[int]bool
	numbers map[int]bool // see onlyNumbers
	rounded map[int]bool // the layout's Inexact

	origins  []shred.Origins // by plan
	members  *shred.JSONMembers
	speller  *shred.Speller
	added    []shred.Fill // each for one plan, and after those that it depends on
	retold   []int        // the columns that copy a new one, which rows with leftovers may gain
	promoted []int        // the columns that take a name, and have had JSON only as echoes
	lacking  []int        // the columns that some plan should fill, and cannot

	unbranched map[int]bool // the members with a union that has no branch for some version's value

	lastJSON int                         // the rank of the newest plan for JSON
	families map[shred.Type]map[int]bool // those of each language
	lowered  map[int][]occurrence        // by the column of a branch, the bare records that are shown in it

	// What is left of each bound.
	bytesLeft int          // of schemas
	typesLeft int          // of the types of defaults
	largeLeft int          // of large defaults
	charged   map[int]bool // the columns whose defaults have been taken from that

	protobufSchemas []shred.Schema // see protobufHistory

	outlines     map[int]outline // by plan
	outlineBytes int             // of those that are new
	avroBytes    int             // the text of the plans that have been looked at
	hasMuchText  bool            // that of all is over outlinedFromBytes
}

func newRelater(old, l shred.Layout, tree *column.Tree, schemas map[int]shred.Schema) *relater {
	r := &relater{
		old: old, tree: tree, schemas: schemas, history: newHistory(l, slices.Collect(maps.Values(schemas))),
		bound: map[shred.JSONMember]shred.NameBinding{}, paths: map[string]bool{}, drifted: shred.SetOf(l.Drifted), numbers: onlyNumbers(l), rounded: shred.SetOf(l.Inexact),
		unbranched: map[int]bool{}, lastJSON: shred.InferredPlan, families: map[shred.Type]map[int]bool{}, lowered: map[int][]occurrence{},
		bytesLeft: maxRelatedBytes, typesLeft: maxRelatedBytes, largeLeft: largeDefaultBytes, charged: map[int]bool{},
		protobufSchemas: protobufHistory(schemas),
	}
	for _, c := range l.NameBindings {
		r.bound[shred.JSONMember{Parent: c.Parent, Name: column.FoldCase(c.Name)}] = c
	}
	shred.NotePaths(r.paths, l.Typed, "")
	if len(l.Outlines) == 0 || shred.Unpack(l.Outlines, &r.outlines) != nil || r.outlines == nil {
		r.outlines = map[int]outline{} // the schemas tell the same
	}
	avroBytes := 0
	for _, p := range l.Plans {
		r.origins = append(r.origins, shred.OriginsOf(p.Root))
		if p.Type == shred.Avro {
			avroBytes += textBytes(schemas[p.SchemaID])
		}
	}
	r.hasMuchText = avroBytes > outlinedFromBytes

	l.Typed = column.Clone(l.Typed) // tree points into the original
	l.NameBindings = nil
	l.Echoes = nil
	r.layout = l
	r.members = shred.NewJSONMembers(l)
	r.speller = shred.NewSpeller(l)
	return r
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
	if language == shred.JSON {
		r.lastJSON = max(r.lastJSON, root.rank)
	}
}

// rankedRoots returns those of all plans, the oldest first.
func (r *relater) rankedRoots() (roots []occurrence) {
	for i, p := range slices.Backward(r.layout.Plans) { // the newest have the first call on each budget
		root := occurrence{stored: p.Root, plan: i}
		switch {
		case p.Type == shred.Avro:
			root.parsed = r.declarationsOf(i, r.schemaOf(i))
		case p.Type == shred.Protobuf && p.Message != nil:
			root.message = r.messageName(p, r.schemaOf(i))
		}
		roots = append(roots, root)
	}
	slices.SortFunc(roots, func(a, b occurrence) int {
		bySighting := r.layout.Plans[a.plan].Seen.Compare(r.layout.Plans[b.plan].Seen)
		return cmp.Or(byVersion(r.schemaOf(a.plan), r.schemaOf(b.plan)), bySighting, cmp.Compare(a.plan, b.plan))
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
		roots = slices.Insert(roots, 0, occurrence{stored: r.layout.Inferred, plan: shred.InferredPlan, rank: shred.InferredPlan})
	}
	return roots
}

// schemaOf returns the zero Schema if a plan has none, or the registry has lost it.
func (r *relater) schemaOf(plan int) shred.Schema {
	if plan == shred.InferredPlan {
		return shred.Schema{}
	}
	return r.schemas[r.layout.Plans[plan].SchemaID]
}

func (r *relater) languageOf(plan int) shred.Type {
	if plan == shred.InferredPlan {
		return shred.JSON
	}
	return r.layout.Plans[plan].Type
}

// typeNames returns what a whole value, or a record of its union, has in common with its other versions.
func (r *relater) typeNames(root occurrence) []string {
	switch {
	case r.languageOf(root.plan) == shred.JSON, r.languageOf(root.plan) == shred.Connect:
		return []string{string(r.languageOf(root.plan))}
	case root.message != "":
		return []string{"message " + root.message}
	case root.branch != 0:
		return root.branchNames(r.schemaOf(root.plan))
	}
	return recordNames(root.parsed, r.schemaOf(root.plan))
}

// mayParse takes a schema out of the budget.
func (r *relater) mayParse(s shred.Schema) bool {
	r.bytesLeft -= textBytes(s)
	return r.bytesLeft >= 0 && isParsable(s)
}

func isParsable(s shred.Schema) bool { return s.ID != 0 && (s.TooDear == nil || !s.TooDear()) }

// textBytes counts s with its references.
func textBytes(s shred.Schema) int {
	size := len(s.Text)
	for _, reference := range s.References {
		size += len(reference.Text)
	}
	return size
}

// noRecord is the family of the Avro schemas that are anything else.
const noRecord = "no record"

func recordNames(root *shred.Field, s shred.Schema) (names []string) {
	switch {
	case root == nil:
		return nil
	case root.Declared == nil:
		return []string{noRecord}
	}
	for _, name := range root.Declared.Names {
		names = append(names, "record "+name)
		// Avro lets a record move to another namespace. Outside one subject, that is another record.
		if !s.Elsewhere {
			names = append(names, "version of "+name[strings.LastIndexByte(name, '.')+1:])
		}
	}
	return names
}

// messageName returns "" if it cannot be told.
func (r *relater) messageName(p shred.Plan, s shred.Schema) string {
	if p.Name == "" && r.mayParse(s) { // it was planned at format level 1
		s.Messages = [][]int{p.Message}
		plans, _ := parseProtobuf(&shred.Layout{Extra: true}, s) // without plans it stays unnamed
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

// HasDefault reports whether a reader gives o a value where an event lacks it. In Protobuf that is its zero.
func (o occurrence) hasDefault() bool {
	isRepeated := o.stored.Kind == column.List || o.stored.Kind == column.Map
	isProtobuf := o.stored.Number != 0
	return isProtobuf && (o.stored.Implicit || isRepeated) || o.parsed != nil && o.parsed.Declared.HasDefault()
}

// isReadWithout reports whether a decoder reads rows that lack o.
func (o occurrence) isReadWithout() bool {
	return o.hasDefault() || o.parsed != nil && o.parsed.Declared != nil && o.parsed.Declared.DefaultsToNull
}

// encodeDefault sets d.value, and reports whether there is one.
func (r *relater) encodeDefault(d *shred.Declaration) bool {
	if d.Encoded || r.typesLeft < 0 {
		return d.Value != nil
	}
	d.Encoded = true
	field := d.Field()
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
		d.Value = value
	}
	return d.Value != nil
}

func (r *relater) hasRoomFor(value []byte) bool {
	return len(value) <= max(shred.SmallDefaultBytes, r.largeLeft)
}

// defaultOf returns the encoding of a member's default, which is nil for Protobuf. It reports false if there is no room for it.
func (r *relater) defaultOf(o occurrence) (value []byte, ok bool) {
	if o.parsed == nil {
		return nil, true
	}
	d := o.parsed.Declared
	if !r.encodeDefault(d) {
		return nil, false
	}
	// All uses of a record share a declaration, but each has a Fill, which holds the default again.
	if len(d.Value) > shred.SmallDefaultBytes && !r.charged[o.stored.Column] {
		if !r.hasRoomFor(d.Value) {
			return nil, false
		}
		r.charged[o.stored.Column] = true
		r.largeLeft -= len(d.Value)
	}
	return d.Value, true
}

// unit tells apart versions that are no copies of each other, though their columns convert.
func (o occurrence) unit() string {
	o = o.leaf()
	switch f := o.stored.Value(); {
	case f.Kind == column.Boolean && f.Wire != shred.WireEmpty:
		return "truth"
	case f.Wire == shred.WireUnion:
		return "choice"
	case o.parsed == nil:
		return f.StoredUnit
	}
	return o.parsed.Value().Unit
}

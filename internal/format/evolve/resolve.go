package evolve

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// A name shows what the format's own decoder gives, with the row's schema as the writer. The reader is the newest
// version of the same record or message that has the name. So a removed field keeps its values, and is null in later rows.
//
// Where that decoder fails, or there is none because the topic has changed its format, the versions in between
// decide, by the aliases and defaults that they declare. Where they leave two answers, the name is withheld.
// So is a name that a later version has replaced by another.

// A version is one plan's form of a struct or a union.
type version struct {
	occurrence
	language shred.Type
	isUnion  bool
	isNative bool // its plan binds it to the column that is being named
	members  []*member

	byName   map[string]*member
	byKey    map[string]*member
	byNumber map[int32]*member
	takers   map[string][]*member // by each of their aliases and former names
	passed   map[*member]bool     // see passesOn
}

// A member is a field or a branch of one version.
type member struct {
	occurrence
	in *version
	// name is what queries call it, and key is that in one case. It has none if no NameBinding can be made for it.
	name, key string

	aliases     []string
	formerNames []string // that it had, or had aliases for, in the versions before
	inherited   *member  // the last of those to give it a default
	lineage     int      // Protobuf: the same for all versions of one field
	unproven    int      // Protobuf: counts the new names of its number so far that may have been new fields
}

// A reading is what a reader's member finds in the rows of a version. The zero reading is a null.
type reading struct {
	from      *member // the writer's member
	defaultOf *member
	ambiguous []*member // the writer's members that it may be
}

func (r *relater) newVersions(target *column.Node, parents []occurrence) (versions []*version) {
	for _, parent := range parents {
		versions = append(versions, r.newVersion(target, parent))
	}
	r.nameMembers(versions)
	r.noteLineages(versions)
	for i, v := range versions {
		if !v.lent {
			r.inherit(v, versions[:i])
		}
	}
	return versions
}

func (r *relater) newVersion(target *column.Node, o occurrence) *version {
	v := &version{
		occurrence: o, language: r.languageOf(o.plan), isUnion: o.stored.Value().Wire == shred.WireUnion,
		isNative: !o.lent && !o.isShifted() && o.stored.Column == target.ID,
		byName:   map[string]*member{}, byKey: map[string]*member{}, byNumber: map[int32]*member{}, takers: map[string][]*member{},
		passed: map[*member]bool{},
	}
	for _, field := range o.members() {
		if v.isUnion && field.stored.Wire == shred.WireNull {
			continue
		}
		m := &member{occurrence: field, in: v, name: field.stored.Name}
		if field.parsed != nil && field.parsed.Declared != nil {
			m.aliases = field.parsed.Declared.Names[1:]
		}
		v.members = append(v.members, m)
		v.byName[m.name] = m
		v.byNumber[field.stored.Number] = m
		for _, alias := range m.aliases {
			v.takers[alias] = append(v.takers[alias], m)
		}
	}
	return v
}

// nameMembers gives the members of a struct's versions their keys.
func (r *relater) nameMembers(versions []*version) {
	var hasRecords, hasWhole, hasValue bool
	spellings := map[string]bool{} // of the members that have a column
	shared := map[string]bool{}    // the names that two branches of one union have had
	for _, v := range versions {
		hasRecords = hasRecords || !v.isUnion
		hasWhole = hasWhole || v.stored.Wire == shred.WireBare
		stems := map[string]bool{}
		for _, m := range v.members {
			hasValue = hasValue || v.stored.Wire != shred.WireBare && shred.SameInSQL(m.name, shred.BareName)
			spellings[m.name] = spellings[m.name] || m.stored.Column != 0
			if v.isUnion {
				shared[stemOf(m.name)] = shared[stemOf(m.name)] || stems[stemOf(m.name)]
				stems[stemOf(m.name)] = true
			}
		}
	}
	for _, v := range versions {
		for _, m := range v.members {
			n := shred.TypedNode(r.tree, cmp.Or(m.stored.StandsFor, m.stored.Column))
			switch {
			case n == nil && !spellings[m.name]:
				continue
			case shred.SameInSQL(m.name, shred.BareName) && (hasWhole && hasValue || v.isLifted()):
				continue // a whole value and a member that is called so are different things
			case n != nil && v.isUnion && (hasRecords || shared[stemOf(m.name)]):
				m.name = n.Name // its own does not tell it from another
			}
			m.key = column.FoldCase(m.name)
			if v.byKey[m.key] == nil || n != nil {
				v.byKey[m.key] = m
			}
		}
	}
}

// stemOf returns a branch's name without what was added to tell it from a namesake.
func stemOf(name string) string { return column.FoldCase(strings.TrimRight(name, "_")) }

// isLifted reports whether v is a record of a union, among the whole values.
func (v *version) isLifted() bool { return v.branch != 0 && !v.lowers && v.stored.Column == v.branch }

// noteLineages sets the lineage of each Protobuf member.
func (r *relater) noteLineages(versions []*version) {
	families := map[int][]*version{}
	var order []int
	for _, v := range versions {
		if v.language != shred.Protobuf || v.lent {
			continue
		}
		if families[v.family] == nil {
			order = append(order, v.family)
		}
		families[v.family] = append(families[v.family], v)
	}
	for _, family := range order {
		for lineage, members := range r.protobufFields(families[family]) {
			for _, m := range members {
				m.lineage = lineage
			}
		}
	}
}

// inherit tells v's members what they have been in the versions before.
func (r *relater) inherit(v *version, earlier []*version) {
	// All are looked up first, so that the order of the members decides nothing.
	before := make([]*member, len(v.members))
	for i, m := range v.members {
		for _, previous := range slices.Backward(earlier) {
			if previous.lent || !r.reads(v, previous) {
				continue
			}
			if before[i] = r.read(m, previous).from; before[i] != nil {
				break
			}
		}
	}
	for i, m := range v.members {
		was := before[i]
		if was == nil {
			continue
		}
		for _, name := range slices.Concat([]string{was.ownName()}, was.aliases, was.formerNames) {
			if name != m.ownName() && !slices.Contains(v.takers[name], m) {
				m.formerNames = append(m.formerNames, name)
				v.takers[name] = append(v.takers[name], m)
			}
		}
		if was.family != v.family || v.language != shred.Avro {
			continue
		}
		m.inherited = was.inherited
		if was.isReadWithout() {
			m.inherited = was
		}
	}
}

// ownName is what an alias for m would be.
func (m *member) ownName() string {
	if m.in.isUnion {
		return m.fullName()
	}
	return m.stored.Name
}

// reads reports whether one version's aliases, numbers and defaults say anything of the rows of another.
func (r *relater) reads(reader, writer *version) bool {
	switch {
	case reader.isUnion != writer.isUnion, (reader.stored.Wire == shred.WireBare) != (writer.stored.Wire == shred.WireBare):
		return false
	case reader.family == writer.family:
		return true
	case writer.plan == shred.InferredPlan:
		return true
	}
	// Two formats follow each other within one subject. In several, they are different kinds of event.
	isUnknown := writer.language == shred.Avro && writer.parsed == nil
	return (reader.language != writer.language || isUnknown) && !r.schemaOf(reader.plan).Elsewhere && !r.schemaOf(writer.plan).Elsewhere
}

// read returns what a member finds in the rows of a version that its own reads.
func (r *relater) read(f *member, writer *version) reading {
	switch {
	case writer.isUnion:
		return readBranch(f, writer)
	case f.in.language == shred.Protobuf && f.family == writer.family:
		return readByNumber(f, writer)
	}
	return r.readByName(f, writer)
}

func readByNumber(f *member, writer *version) reading {
	m := writer.byNumber[f.stored.Number]
	switch {
	case m != nil && m.stored.Implicit && (f.stored.Implicit || m.stored.Default != nil) && !bytes.Equal(m.stored.Default, f.stored.Default):
		return reading{ambiguous: []*member{m}} // no cell tells whether it was absent, and so has the other default, or none
	case m != nil && m.lineage == f.lineage && m.unproven != f.unproven && m.stored.Name != f.stored.Name:
		return reading{ambiguous: []*member{m}}
	case m != nil && (m.lineage == f.lineage || m.stored.Name == f.stored.Name || writer.lent):
		return reading{from: m}
	case m != nil && encodingOf(m.stored) == encodingOf(f.stored):
		return reading{ambiguous: []*member{m}} // a decoder would show one field as another
	case f.hasDefault():
		return reading{defaultOf: f}
	}
	return reading{}
}

func (r *relater) readByName(f *member, writer *version) reading {
	if f.family != writer.family {
		return r.readOtherFormat(f, writer)
	}
	if got, found := readByAlias(f, writer); found {
		return got
	}

	// A default comes before a name that only an earlier version has an alias for, as it does in Avro's decoders.
	switch {
	case f.hasDefault():
		return reading{defaultOf: f}
	case f.isReadWithout():
		return reading{}
	}

	for _, name := range f.formerNames {
		if m := writer.byName[name]; m != nil {
			return reading{from: m}
		}
	}

	// The writer may be a later version that was deleted, or that the reader was registered again after.
	if takers := writer.takers[f.stored.Name]; len(takers) > 0 && r.schemaIDOf(writer.plan) > r.schemaIDOf(f.plan) {
		return reading{from: takers[0]}
	}
	if f.inherited != nil && f.inherited.rank > writer.rank && f.inherited.hasDefault() {
		return reading{defaultOf: f.inherited}
	}
	return reading{}
}

func (r *relater) schemaIDOf(plan int) int {
	if plan == shred.InferredPlan {
		return 0
	}
	return r.layout.Plans[plan].SchemaID
}

// readOtherFormat is readByName for rows that no decoder reads.
func (r *relater) readOtherFormat(f *member, writer *version) reading {
	own := f.namesakeIn(writer)
	others := writer.membersNamed(slices.Concat(f.aliases, f.formerNames), own)
	// The rows may have a field that still goes by such a name.
	isInUse := f.in.hasNamesake
	isRival := func(m *member) bool {
		return !isInUse(m) && (writer.language == shred.JSON || slices.Contains(f.aliases, m.stored.Name))
	}
	switch {
	case own != nil && slices.ContainsFunc(others, isRival):
		return reading{ambiguous: append(others, own)} // each event may have either, or both
	case own != nil:
		return reading{from: own}
	case len(others) > 1 || len(others) == 1 && isInUse(others[0]):
		return reading{ambiguous: others}
	case len(others) == 1:
		return reading{from: others[0]}
	case r.givesOtherFormats(f):
		return reading{defaultOf: f}
	}
	return reading{}
}

// givesOtherFormats reports whether rows of another format get f's default. It must be declared, which Protobuf's
// zeros are not, and by the only type of its format: nothing else tells which type those rows would be.
func (r *relater) givesOtherFormats(f *member) bool {
	isDeclared := f.hasDefault() && (f.in.language == shred.Avro || f.stored.Default != nil)
	return isDeclared && f.branch == 0 && len(r.families[f.in.language]) == 1
}

func readBranch(f *member, writer *version) reading {
	var taken []*member
	for _, m := range writer.members {
		if f.in.branchFor(m) == f {
			taken = append(taken, m)
		}
	}
	switch len(taken) {
	case 0:
		return reading{}
	case 1:
		return reading{from: taken[0]}
	}
	return reading{ambiguous: taken} // a column can copy only one
}

// branchFor returns the branch of a union that its readers take a writer's branch for, or nil.
func (v *version) branchFor(m *member) *member {
	if name := m.fullName(); name != "" {
		for _, f := range v.members {
			if f.fullName() == name || slices.Contains(f.aliases, name) {
				return f
			}
		}
	}
	if f := v.byKey[m.key]; f != nil {
		return f
	}
	if takers := v.takers[m.fullName()]; m.fullName() != "" && len(takers) > 0 {
		return takers[0]
	}
	for _, f := range v.members {
		if promotes(m.stored, f.stored) && m.unit() == f.unit() {
			return f
		}
	}
	return nil
}

func (o occurrence) fullName() string {
	if o.parsed == nil {
		return ""
	}
	return o.parsed.Value().FullName
}

// promotions has Avro's numbers, each of which is read as any later one.
var promotions = []column.Kind{column.Int, column.Long, column.Float, column.Double}

func promotes(from, to *shred.Field) bool {
	isText := func(f *shred.Field) bool { return f.Wire == shred.WireBytes && f.Kind != column.Decimal }
	i := slices.Index(promotions, from.Kind)
	return i >= 0 && i < slices.Index(promotions, to.Kind) || isText(from) && isText(to)
}

// resolve finds what g's name shows in the rows of each version.
func (r *relater) resolve(g *group, versions []*version) {
	// Each family has one reader of the name. They are listed the newest first.
	key := column.FoldCase(g.name)
	var readers []*member
	byFamily := map[int]*member{}
	for _, v := range slices.Backward(versions) {
		if f := v.byKey[key]; f != nil && !v.lent && (byFamily[v.family] == nil || !r.reads(byFamily[v.family].in, v)) {
			readers = append(readers, f)
			byFamily[v.family] = f
		}
	}

	renamed, isLongGone := r.followRenames(g, readers, versions)
	if isLongGone {
		return
	}
	if branch := branchEntered(readers, versions); branch != nil {
		g.renamedTo = branch.name + "." + g.name
	}
	for _, writer := range versions {
		got, reader := r.readAmong(readers, writer, key)
		if reader == nil {
			got.from = renamed[writer]
		}
		// Once the topic has another format, no decoder reads these rows, and they keep their own values, nulls and zeros.
		isSucceeded := reader != nil && readers[0].family != writer.family && r.reads(readers[0].in, writer)
		r.addReading(g, writer, got, reader, isSucceeded)
	}
	r.addJSONDefault(g, readers, versions)
	g.withholdTwoJSONNames()
}

// maxFormerNames bounds the names of a field whose columns are still filled, since the Fills grow with the square of that.
const maxFormerNames = 4

// followRenames sets g's renamedTo, and returns what its field has become in each later version.
// isLongGone says that it has had more than maxFormerNames names since.
func (r *relater) followRenames(g *group, readers []*member, versions []*version) (renamed map[*version]*member, isLongGone bool) {
	renamed = map[*version]*member{}
	successors := map[*member]*member{} // by reader
	names := map[string]bool{}
	for _, later := range versions {
		m := r.successorIn(later, readers, successors)
		if m == nil {
			continue
		}
		renamed[later] = m
		names[m.key] = true
		// Another type of event may still go by the name.
		if len(successors) < len(readers) {
			continue
		}
		g.renamedTo = successors[readers[0]].name
		if len(names) > maxFormerNames {
			return nil, true
		}
	}
	return renamed, false
}

// readAmong returns what the rows of a version show under a name, and the reader that says so. That is nil if none is as new as they.
func (r *relater) readAmong(readers []*member, writer *version, key string) (got reading, reader *member) {
	var own, other *member
	for _, f := range slices.Backward(readers) {
		switch {
		case f.rank < writer.rank || !r.reads(f.in, writer):
		case f.family == writer.family:
			own = f
		default:
			other = f
		}
	}
	if m := writer.byKey[key]; own != nil && own.rank == writer.rank && m != nil {
		got, reader = reading{from: m}, own
	} else if own != nil {
		got, reader = r.read(own, writer), own
	}

	// JSON has no decoder to prefer.
	isNull := got.from == nil && got.defaultOf == nil && got.ambiguous == nil
	// A Protobuf zero is only for that format's readers.
	isZero := got.defaultOf != nil && writer.language == shred.Protobuf && got.defaultOf.stored.Default == nil
	if other != nil && (isNull || isZero && other.rank > own.rank || writer.language == shred.JSON) {
		return r.read(other, writer), other
	}
	return got, reader
}

// successorIn returns the member of a later version that one of a name's readers has become, or nil.
func (r *relater) successorIn(later *version, readers []*member, successors map[*member]*member) (found *member) {
	for _, f := range readers {
		if f.rank >= later.rank || !r.reads(later, f.in) {
			continue
		}
		candidates := later.takers[f.stored.Name]
		switch {
		case later.isUnion:
			candidates = []*member{later.branchFor(f)}
		case later.language == shred.Protobuf && later.family == f.family:
			candidates = []*member{later.byNumber[f.stored.Number]}
		case r.schemaIDOf(f.plan) > r.schemaIDOf(later.plan):
			for _, alias := range f.aliases { // the rename has been taken back
				candidates = append(slices.Clip(candidates), later.byName[alias])
			}
		}
		for _, m := range candidates {
			if m == nil || m.key == "" || m.key == f.key {
				continue
			}
			got := r.read(m, f.in)
			isReused := later.language == shred.Protobuf && later.family == f.family && (m.lineage != f.lineage || m.unproven == f.unproven)
			isAmongSeveral := !isReused && slices.Contains(got.ambiguous, f)
			isTakenBack := slices.Contains(f.aliases, m.stored.Name) && r.schemaIDOf(f.plan) > r.schemaIDOf(later.plan)
			if got.from == f || isAmongSeveral || isTakenBack {
				found = m
				successors[f] = m
			}
		}
	}
	return found
}

func (r *relater) addReading(g *group, writer *version, got reading, reader *member, isSucceeded bool) {
	g.ambiguous = append(g.ambiguous, got.ambiguous...)
	if got.from != nil {
		s := donor{occurrence: got.from.occurrence, in: writer}
		if reader != nil && reader.family == writer.family && !isSucceeded {
			s.isInteger = isReadAsInteger(s.leaf().stored, reader.leaf().stored)
			s.symbols = r.recodedSymbols(s.leaf(), reader.leaf(), s.isInteger)
			s.followPresence(reader)
			if writer.language == shred.Protobuf {
				s.readAs = shred.ReadAs(s.leaf().stored, reader.leaf().stored)
			}
		}
		g.donors = append(g.donors, s)
	}
	if got.defaultOf != nil && writer.language != shred.JSON {
		g.defaults = append(g.defaults, lend(got.defaultOf, writer))
	}
}

// followPresence notes what a Protobuf reader shows where s is absent, if s's own version shows something else.
func (s *donor) followPresence(reader *member) {
	if reader.stored.Implicit && !s.stored.Implicit && !s.isRepeated() && s.stored.Column != 0 {
		s.absent = reader
	}
	s.gainsPresence = s.stored.Implicit && !reader.stored.Implicit && !reader.isRepeated() && !s.lent
}

// lend returns a field as the rows of a version have it that get its default.
func lend(f *member, writer *version) donor {
	s := donor{occurrence: f.occurrence, in: writer, defaultOf: f.plan}
	s.plan = writer.plan
	s.lent = true
	s.branch = writer.branch
	s.lowers = writer.lowers
	s.wraps = nil
	if writer.wraps != nil {
		s.wraps = []int{0} // the default is as deep as its column
	}
	return s
}

// addJSONDefault gives g the default for absent JSON members. Plain JSON does not tell its
// version, so all JSON gets it or none, and only while no JSON Schema is newer than the reader.
func (r *relater) addJSONDefault(g *group, readers []*member, versions []*version) {
	if len(readers) == 0 || readers[0].rank <= r.lastJSON || !r.givesOtherFormats(readers[0]) {
		return
	}
	i := slices.IndexFunc(versions, func(v *version) bool { return v.language == shred.JSON && !v.lent && r.reads(readers[0].in, v) })
	if i >= 0 {
		s := lend(readers[0], versions[i])
		s.plan = shred.InferredPlan
		g.defaults = append(g.defaults, s)
	}
}

// withholdTwoJSONNames withholds a name that JSON has had as two members, since any event may have both.
func (g *group) withholdTwoJSONNames() {
	var first *member
	for _, s := range g.donors {
		m := s.in.byName[s.stored.Name]
		switch {
		case s.in.language != shred.JSON || s.lent:
		case first == nil:
			first = m
		case m.key != first.key:
			g.ambiguous = append(g.ambiguous, first, m)
		}
	}
}

// isReadAsInteger reports whether a Protobuf reader takes an enum or a boolean for its number.
func isReadAsInteger(writer, reader *shred.Field) bool {
	isVarint := shred.IsInteger(reader.Kind) && (reader.Wire == shred.WireVarint || reader.Wire == shred.WireUint32)
	return isVarint && (writer.Wire == shred.WireEnum || writer.Wire == shred.WireVarint && writer.Kind == column.Boolean)
}

// recodedSymbols returns what a reader gets for those symbols of a writer's enum that it lacks, or nil.
// In Avro that is its default. In Protobuf it is the number, or its own symbol for that.
func (r *relater) recodedSymbols(writer, reader occurrence, asNumbers bool) (symbols map[string]string) {
	from, to := writer.stored.Value(), reader.stored.Value()
	if from.Wire != shred.WireEnum || max(from.Enum, to.Enum) >= len(r.layout.Enums) {
		return nil
	}
	if asNumbers {
		symbols = map[string]string{}
		for symbol, number := range r.layout.Enums[from.Enum] {
			symbols[symbol] = strconv.Itoa(int(number))
		}
		return symbols
	}
	if to.Wire != shred.WireEnum || from.Enum == to.Enum {
		return nil
	}
	theirs := r.layout.Enums[to.Enum]
	byNumber := map[int32]string{}
	for symbol, number := range theirs {
		byNumber[number] = symbol
	}
	for symbol, number := range r.layout.Enums[from.Enum] {
		shown := byNumber[number]
		if _, known := theirs[symbol]; r.languageOf(reader.plan) == shred.Avro {
			shown = ""
			if !known && reader.parsed != nil {
				shown = reader.parsed.Value().Fallback
			}
		}
		if shown == "" || shown == symbol {
			continue
		}
		if symbols == nil {
			symbols = map[string]string{}
		}
		symbols[symbol] = shown
	}
	return symbols
}

// leaf returns what a list or a map holds, at any depth, or else o.
func (o occurrence) leaf() occurrence {
	for o.isRepeated() {
		o = o.element()
	}
	return o
}

func (o occurrence) isRepeated() bool {
	kind := o.stored.Value().Kind
	return kind == column.List || kind == column.Map
}

// element returns that of a list, or the value of a map.
func (o occurrence) element() occurrence {
	members := o.members()
	element := members[len(members)-1]
	if o.echo != nil && len(o.echo.Fields) > 0 {
		element.echo = o.echo.Fields[len(o.echo.Fields)-1]
	}
	return element
}

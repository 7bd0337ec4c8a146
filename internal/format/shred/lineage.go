package shred

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Relate must tell which members of a record's or message's versions are one field. Avro goes by
// names and Protobuf by numbers, but either may pass from one field to another over the years.
// A wrong guess puts a value into another field's column for good.

// fieldsOf returns the versions of each field. members are those of parents, in their order.
func (r *relater) fieldsOf(members, parents []occurrence) (fields [][]occurrence) {
	if r.layout.Plans[parents[0].plan].Type == Protobuf {
		return r.protobufFields(members, parents)
	}
	for _, namesakes := range groupBy(members, avroNames) {
		if sharesParent(namesakes) {
			fields = append(fields, untangle(namesakes)...)
		} else {
			fields = append(fields, namesakes)
		}
	}
	if parents[0].stored.value().Wire == wireUnion {
		return joinBranches(fields)
	}
	return fields
}

// joinBranches takes a branch of a union for an earlier one that has been renamed or retyped. Two that
// a version has side by side stay apart, since a reader with that version tells them apart.
func joinBranches(branches [][]occurrence) (joined [][]occurrence) {
	type place struct{ branch, within int }
	isIn := map[place]bool{}
	holders := map[string][]int{} // of each trait, as indexes into joined
	for _, versions := range branches {
		var traits []string
		for _, o := range versions {
			traits = append(traits, branchTraits(o)...)
		}
		slices.Sort(traits)
		traits = slices.Compact(traits)

		branch := len(joined)
		for _, trait := range traits {
			for _, earlier := range holders[trait] {
				isBeside := func(o occurrence) bool { return isIn[place{earlier, o.within}] }
				if earlier < branch && !slices.ContainsFunc(versions, isBeside) {
					branch = earlier
				}
			}
		}
		if branch == len(joined) {
			joined = append(joined, nil)
		}
		joined[branch] = append(joined[branch], versions...)
		for _, o := range versions {
			isIn[place{branch, o.within}] = true
		}
		for _, trait := range traits {
			holders[trait] = append(holders[trait], branch)
		}
	}
	return joined
}

// branchTraits returns what a branch has in common with those that a reader takes for it.
func branchTraits(o occurrence) []string {
	switch f := o.stored; {
	case isNumber(f.Kind):
		return []string{"number " + o.unit()}
	case f.Wire == wireBytes && f.Kind != column.Decimal:
		return []string{"string or bytes"}
	case o.parsed != nil && o.parsed.fullName != "" && o.parsed.declared != nil:
		return append([]string{o.parsed.fullName}, o.parsed.declared.names[1:]...)
	}
	return nil
}

// protobufFields takes a number under a new name for the same field, unless a version
// between the two has dropped it, or it is encoded in another way. Then it has been reused.
func (r *relater) protobufFields(members, parents []occurrence) [][]occurrence {
	usedSince := map[*Field]int{} // the place in the order of registration from which its number has been in every version
	var previous map[int32]*Field
	ordered := r.asRegistered(parents)
	for i, parent := range ordered {
		// Few versions rename anything, and only those need the others' texts.
		between := sync.OnceValue(func() []protoreflect.FieldDescriptors { return r.unplannedBetween(ordered[i-1], parent) })
		current := map[int32]*Field{}
		for _, f := range parent.stored.value().Fields {
			lacksNumber := func(fields protoreflect.FieldDescriptors) bool {
				return fields.ByNumber(protoreflect.FieldNumber(f.Number)) == nil
			}
			before := previous[f.Number]
			if before == nil || before.Name != f.Name && slices.ContainsFunc(between(), lacksNumber) {
				usedSince[f] = i
			} else {
				usedSince[f] = usedSince[before]
			}
			current[f.Number] = f
		}
		previous = current
	}
	return groupBy(members, func(o occurrence) []string {
		f := o.stored
		return []string{fmt.Sprint(f.Number, " named ", f.Name), fmt.Sprint(f.Number, " since ", usedSince[f], " as ", encodingOf(f))}
	})
}

// compileCostBytes is what compiling a schema counts for beside its text, among maxRelatedBytes.
const compileCostBytes = 16 << 10

// unplannedBetween returns the fields that one message has in each version between two that follow each
// other in the table. Those were deleted before the topic was made, or no value has named the message under them.
func (r *relater) unplannedBetween(older, newer occurrence) (versions []protoreflect.FieldDescriptors) {
	after, before := r.schemas[r.layout.Plans[older.plan].SchemaID], r.schemas[r.layout.Plans[newer.plan].SchemaID]
	if (after.Version == 0) != (before.Version == 0) { // they are of different subjects
		return nil
	}
	first, _ := slices.BinarySearchFunc(r.protobufSchemas, after, byVersion)
	end, _ := slices.BinarySearchFunc(r.protobufSchemas, before, byVersion)
	for i := first + 1; i < end && r.bytesLeft >= 0; i++ {
		r.bytesLeft -= compileCostBytes
		if !r.mayParse(r.protobufSchemas[i]) {
			continue
		}
		if m := findMessage(r.protobufSchemas[i], newer.message, newer.path); m != nil {
			versions = append(versions, m.Fields())
		}
	}
	return versions
}

// protobufHistory returns the Protobuf schemas byVersion, each once for every place that it has had.
func protobufHistory(schemas map[int]Schema) (history []Schema) {
	for _, s := range schemas {
		if s.Type != Protobuf {
			continue
		}
		history = append(history, s)
		for _, former := range s.FormerVersions {
			s.Version = former
			history = append(history, s)
		}
	}
	slices.SortFunc(history, byVersion)
	return history
}

func byVersion(a, b Schema) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.age(), b.age()))
}

// age orders the schemas that have no Version.
func (s Schema) age() int { return cmp.Or(s.OrderID, s.ID) }

// findMessage returns the type to which a path of field numbers leads from a message of s, or nil.
func findMessage(s Schema, name string, path []int32) protoreflect.MessageDescriptor {
	messages, _ := compileMessages(s) // one that does not compile tells nothing
	i := slices.IndexFunc(messages, func(m indexedMessage) bool { return string(m.FullName()) == name })
	if i < 0 {
		return nil
	}
	m := messages[i].MessageDescriptor
	for _, number := range path {
		f := m.Fields().ByNumber(protoreflect.FieldNumber(number))
		if f == nil || f.Message() == nil {
			return nil
		}
		m = f.Message()
	}
	return m
}

// asRegistered orders versions, which are given by rank. Only its id tells where one without a Version belongs.
// The others keep the subject's order, since a schema that another subject had first has a lower id.
func (r *relater) asRegistered(versions []occurrence) []occurrence {
	idOf := func(o occurrence) int { return r.layout.Plans[o.plan].SchemaID }
	isGone := func(o occurrence) bool { return r.schemas[idOf(o)].Version == 0 }
	inSubject := slices.DeleteFunc(slices.Clone(versions), isGone)
	ageOf := func(o occurrence) int { return cmp.Or(r.schemas[idOf(o)].age(), idOf(o)) }
	ordered := slices.SortedStableFunc(slices.Values(versions), func(a, b occurrence) int { return cmp.Compare(ageOf(a), ageOf(b)) })
	for i, o := range ordered {
		if !isGone(o) {
			ordered[i], inSubject = inSubject[0], inSubject[1:]
		}
	}
	return ordered
}

// encodingOf is the same for Protobuf fields that can read each other's values.
func encodingOf(f *Field) string {
	switch {
	case f.Kind == column.List:
		return encodingOf(f.Fields[0])
	case f.Kind == column.Map:
		return "map of " + encodingOf(f.Fields[1])
	case isFloating(f.Kind):
		return fmt.Sprint("floating ", f.Wire)
	case f.Wire == wireUint32, f.Wire == wireEnum:
		return fmt.Sprint(wireVarint)
	case f.Wire == wireEmpty:
		return fmt.Sprint(wireNatural)
	}
	return fmt.Sprint(f.Wire)
}

// avroNames returns what a member is known by in other versions, its own name first.
func avroNames(o occurrence) []string {
	switch {
	case o.parsed != nil && o.parsed.fullName != "": // a branch, whose short name others may share
		return []string{"type " + o.parsed.fullName, fmt.Sprint("column ", o.stored.Column)}
	case o.parsed != nil && o.parsed.declared.isField():
		// Names in SQL have no case, so one that changes only in that needs no alias.
		return append(slices.Clip(o.parsed.declared.names), "in SQL "+column.FoldCase(o.stored.Name))
	}
	return []string{o.stored.Name}
}

// sharesParent reports whether any two members are of one version, and so are different fields.
func sharesParent(members []occurrence) bool {
	for i := 1; i < len(members); i++ {
		if members[i].within == members[i-1].within {
			return true
		}
	}
	return false
}

// untangle follows fields that have had each other's names, one version at a time.
func untangle(members []occurrence) [][]occurrence {
	l := lineages{bearers: map[string]int{}}
	for _, version := range groupBy(members, func(o occurrence) []string { return []string{fmt.Sprint(o.within)} }) {
		// A name that a field has given up leads to it only if its latest one is not claimed.
		var rest []occurrence
		for _, o := range version {
			if field, found := l.continuedBy(o, false); found {
				l.add(field, o)
			} else {
				rest = append(rest, o)
			}
		}
		for _, o := range rest {
			field, found := l.continuedBy(o, true)
			if !found {
				field = len(l.fields)
				l.fields = append(l.fields, nil)
			}
			l.add(field, o)
		}
	}
	return l.fields
}

// lineages are the fields that untangle has found so far.
type lineages struct {
	fields  [][]occurrence
	bearers map[string]int // the field that last had each name as its own
}

func (l *lineages) add(field int, o occurrence) {
	l.fields[field] = append(l.fields[field], o)
	l.bearers[avroNames(o)[0]] = field
}

// continuedBy returns the most recent field that goes by one of o's names, and that o's version does not have yet.
func (l *lineages) continuedBy(o occurrence, byFormerName bool) (field int, found bool) {
	newest := -1
	for _, name := range avroNames(o) {
		bearer, known := l.bearers[name]
		if !known {
			continue
		}
		last := l.fields[bearer][len(l.fields[bearer])-1]
		if newest < last.within && last.within < o.within && (byFormerName || avroNames(last)[0] == name) {
			field = bearer
			newest = last.within
		}
	}
	return field, newest >= 0
}

// owners tells whose a column is, among the fields of one parent. Columns go by name, so several may have had it.
type owners struct {
	tenures map[int][]tenure // of each column, in order
	has     map[tenure]bool  // whether a field is in a version
	// defaultedUntil is, for each field, the rank of the last version that gives it a default.
	defaultedUntil []int
}

// A tenure is a field, by its index, in the version of some rank.
type tenure struct{ field, rank int }

func newOwners(fields [][]occurrence) owners {
	all := owners{tenures: map[int][]tenure{}, has: map[tenure]bool{}, defaultedUntil: make([]int, len(fields))}
	for i, field := range fields {
		for _, o := range field {
			all.tenures[o.stored.Column] = append(all.tenures[o.stored.Column], tenure{i, o.rank})
			all.has[tenure{i, o.rank}] = true
			if o.hasDefault() {
				all.defaultedUntil[i] = max(all.defaultedUntil[i], o.rank)
			}
		}
	}
	for id, tenures := range all.tenures {
		slices.SortStableFunc(tenures, func(a, b tenure) int { return cmp.Compare(a.rank, b.rank) })
		all.tenures[id] = slices.CompactFunc(tenures, func(a, b tenure) bool { return a.field == b.field })
	}
	return all
}

// of returns the field whose values a column has in the rows of a version, or -1. That is the one that had it
// last, since queries may have seen those. If the rows have no value of that one, it is the next to take it.
func (all owners) of(id, rank int) (field int) {
	tenures := all.tenures[id]
	later, _ := slices.BinarySearchFunc(tenures, rank+1, func(t tenure, rank int) int { return cmp.Compare(t.rank, rank) })
	for _, t := range tenures[max(later-1, 0):] {
		if all.has[tenure{t.field, rank}] || rank < all.defaultedUntil[t.field] {
			return t.field
		}
	}
	return -1
}

package evolve

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// Protobuf forbids using a field's number again, and its readers cannot tell when that was done all the same.
// The versions in between can. This file finds them, so that two fields are never shown as one.

// protobufFields takes a number under a new name for the same field, unless a version
// between the two has dropped it, or it is encoded in another way. Then it has been reused.
// It sets each member's unproven.
func (r *relater) protobufFields(versions []*version) [][]*member {
	var parents []occurrence
	var members []*member
	for _, v := range versions {
		parents = append(parents, v.occurrence)
		members = append(members, v.members...)
	}
	usedSince := map[*shred.Field]int{} // the place in the order of registration from which its number has been in every version
	unproven := map[*shred.Field]int{}
	var previous map[int32]*shred.Field
	ordered := r.asRegistered(parents)
	for i, parent := range ordered {
		// Few versions rename anything, and only those need the others' texts.
		between := sync.OnceValues(func() ([]protoreflect.FieldDescriptors, bool) { return r.unplannedBetween(ordered[i-1], parent) })
		current := map[int32]*shred.Field{}
		for _, f := range parent.stored.Value().Fields {
			lacksNumber := func(fields protoreflect.FieldDescriptors) bool {
				return fields.ByNumber(protoreflect.FieldNumber(f.Number)) == nil
			}
			before := previous[f.Number]
			usedSince[f] = i
			if before != nil {
				usedSince[f] = usedSince[before]
				unproven[f] = unproven[before]
			}
			if before != nil && before.Name != f.Name {
				switch others, isComplete := between(); {
				case slices.ContainsFunc(others, lacksNumber):
					usedSince[f] = i
				case !isComplete:
					unproven[f]++
				}
			}
			current[f.Number] = f
		}
		previous = current
	}
	for _, m := range members {
		m.unproven = unproven[m.stored]
	}
	return groupBy(members, func(m *member) []string {
		f := m.stored
		return []string{fmt.Sprint(f.Number, " named ", f.Name), fmt.Sprint(f.Number, " since ", usedSince[f], " as ", encodingOf(f))}
	})
}

// compileCostBytes is what compiling a schema counts for beside its text, among maxRelatedBytes.
const compileCostBytes = 16 << 10

// unplannedBetween returns the fields that one message has in each version between two that follow each
// other in the table. Those were deleted before the topic was made, or no value has named the message under them.
// It reports false if there may have been more, which the registry has forgotten or which are too dear to read.
func (r *relater) unplannedBetween(older, newer occurrence) (versions []protoreflect.FieldDescriptors, isComplete bool) {
	after, before := r.schemas[r.layout.Plans[older.plan].SchemaID], r.schemas[r.layout.Plans[newer.plan].SchemaID]
	isComplete = !after.PrecedesForgotten && !before.PrecedesForgotten
	if (after.Version == 0) != (before.Version == 0) { // they are of different subjects
		return nil, isComplete
	}
	first, _ := slices.BinarySearchFunc(r.protobufSchemas, after, byVersion)
	end, _ := slices.BinarySearchFunc(r.protobufSchemas, before, byVersion)
	for i := first + 1; i < end; i++ {
		r.bytesLeft -= compileCostBytes
		if !r.mayParse(r.protobufSchemas[i]) {
			isComplete = false
			continue
		}
		if m := findMessage(r.protobufSchemas[i], newer.message, newer.path); m != nil {
			versions = append(versions, m.Fields())
		}
	}
	return versions, isComplete
}

// protobufHistory returns the Protobuf schemas byVersion, each once for every place that it has had.
func protobufHistory(schemas map[int]shred.Schema) (history []shred.Schema) {
	for _, s := range schemas {
		if s.Type != shred.Protobuf {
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

func byVersion(a, b shred.Schema) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(ageOfSchema(a), ageOfSchema(b)))
}

// ageOfSchema orders the schemas that have no Version.
func ageOfSchema(s shred.Schema) int { return cmp.Or(s.OrderID, s.ID) }

// findMessage returns the type to which a path of field numbers leads from a message of s, or nil.
func findMessage(s shred.Schema, name string, path []int32) protoreflect.MessageDescriptor {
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
	ageOf := func(o occurrence) int { return cmp.Or(ageOfSchema(r.schemas[idOf(o)]), idOf(o)) }
	ordered := slices.SortedStableFunc(slices.Values(versions), func(a, b occurrence) int { return cmp.Compare(ageOf(a), ageOf(b)) })
	for i, o := range ordered {
		if !isGone(o) {
			ordered[i], inSubject = inSubject[0], inSubject[1:]
		}
	}
	return ordered
}

// encodingOf is the same for Protobuf fields that can read each other's values.
func encodingOf(f *shred.Field) string {
	switch {
	case f.Kind == column.List:
		return encodingOf(f.Fields[0])
	case f.Kind == column.Map:
		return "map of " + encodingOf(f.Fields[1])
	case shred.IsFloating(f.Kind):
		return fmt.Sprint("floating ", f.Wire)
	case f.Wire == shred.WireUint32, f.Wire == shred.WireEnum:
		return fmt.Sprint(shred.WireVarint)
	case f.Wire == shred.WireEmpty:
		return fmt.Sprint(shred.WireNatural)
	}
	return fmt.Sprint(f.Wire)
}

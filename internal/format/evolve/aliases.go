package evolve

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/shred"
)

// An Avro field may have one of a writer's fields by its name, and others by its aliases. An alias comes first, as in
// Avro for Java, so one version can pass a name from one field to another. Where that leaves a field two of the
// writer's, Java fails and other decoders go by the order of the fields, so the name is withheld.

// readByAlias returns what a field's name and declared aliases find in a version of its record. It reports false if that is nothing.
func readByAlias(f *member, writer *version) (_ reading, found bool) {
	own, aliased := f.matchesIn(writer)
	if own != nil && !f.in.passesOn(own) && !isTakenByFormerName(own, f) {
		// A field that the reader still has by its name is no rival.
		rivals := slices.DeleteFunc(aliased, f.in.hasNamesake)
		if len(rivals) > 0 {
			return reading{ambiguous: append(rivals, own)}, true
		}
		return reading{from: own}, true
	}
	if len(aliased) == 1 {
		return reading{from: aliased[0]}, true
	}
	return reading{ambiguous: aliased}, len(aliased) > 0
}

// matchesIn returns the writer's member with f's name, and those with its aliases.
func (f *member) matchesIn(writer *version) (own *member, aliased []*member) {
	own = f.namesakeIn(writer)
	aliased = writer.membersNamed(f.aliases, own)
	// Nothing chooses between two aliases, not even that one of them names a newer field.
	if own == nil || len(aliased) != 1 {
		return own, aliased
	}

	// If one of the two has given up the other's name, that other is a newer field. Of two that have swapped, f is its namesake.
	other := aliased[0]
	switch {
	case slices.Contains(writer.takers[other.stored.Name], own):
		return own, nil
	case slices.Contains(writer.takers[own.stored.Name], other):
		return nil, aliased
	}
	return own, aliased
}

// namesakeIn returns the writer's member with f's name, or nil. Names in SQL have no case, so one that changes only in that needs no alias.
func (f *member) namesakeIn(writer *version) *member {
	if own := writer.byName[f.stored.Name]; own != nil {
		return own
	}
	if folded := writer.byKey[f.key]; folded != nil && f.stored.Column != 0 && folded.stored.Column != 0 {
		return folded
	}
	return nil
}

// membersNamed returns v's members with some names, but for one.
func (v *version) membersNamed(names []string, except *member) (members []*member) {
	for _, name := range shred.SortedSet(names) {
		if m := v.byName[name]; m != nil && m != except {
			members = append(members, m)
		}
	}
	return members
}

func (v *version) hasNamesake(m *member) bool { return v.byName[m.stored.Name] != nil }

// passesOn reports whether one of v's aliases takes a writer's member away from its namesake.
func (v *version) passesOn(m *member) bool {
	takers := v.takers[m.stored.Name]
	if len(takers) == 0 {
		return false
	}
	if passes, known := v.passed[m]; known {
		return passes
	}
	v.passed[m] = true // the answer for names that go round in a circle
	v.passed[m] = slices.ContainsFunc(takers, func(taker *member) bool {
		own, aliased := taker.matchesIn(m.in)
		return slices.Equal(aliased, []*member{m}) && (own == nil || v.passesOn(own))
	})
	return v.passed[m]
}

// isTakenByFormerName reports whether a writer's member is not its namesake f, but a field that
// has dropped its alias for it, and that no decoder can read without it.
func isTakenByFormerName(m, f *member) bool {
	return slices.ContainsFunc(f.in.takers[m.stored.Name], func(taker *member) bool {
		if taker == f || taker.isReadWithout() || !slices.Contains(taker.formerNames, m.stored.Name) {
			return false
		}
		own, aliased := taker.matchesIn(m.in)
		return own == nil && len(aliased) == 0
	})
}

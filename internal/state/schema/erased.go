package schema

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/shred"
)

// A Protobuf number under a new name is a renamed field, unless a version between the two has
// dropped it. A table must tell which, even if that version is long gone. So a subject
// keeps the place of each such version. Ids cannot stand in for that: a schema
// that another subject had first keeps its lower one.

// maxErased bounds the places that a subject keeps, since each of its changes writes them all. The oldest go first.
//
// Invariant: a subject that has had this many keeps this many, until it starts afresh. That tells a table that some may be gone.
const maxErased = 1000

// history returns all the versions that s is known to have had, the oldest first.
func (s *Subject) history() []Version {
	return slices.SortedStableFunc(slices.Values(slices.Concat(s.Erased, s.Versions)), byNumber)
}

func byNumber(a, b Version) int { return cmp.Compare(a.Number, b.Number) }

func (s *Set) isProtobuf(id ID) bool { return s.byID[id] != nil && s.byID[id].Type == shred.Protobuf }

// protobufBeside returns the Protobuf schemas of each subject that has had two or more of some.
func (s *Set) protobufBeside(some map[ID]bool) (ids []ID) {
	if len(some) < 2 {
		return nil
	}
	for _, subject := range s.subjects {
		var all []ID
		shared := 0
		for _, v := range subject.history() {
			if s.isProtobuf(v.ID) {
				all = append(all, v.ID)
			}
			if some[v.ID] {
				shared++
			}
		}
		if shared >= 2 {
			ids = append(ids, all...)
		}
	}
	return ids
}

// precedeForgotten returns the ids of those Protobuf schemas after which a version may have come that has left no place.
// Those are older than all that a full subject still has of its erased versions, or have lost their own places.
func (s *Set) precedeForgotten(name string, schemas map[int]shred.Schema) map[int]bool {
	unplaced, precede := map[int]bool{}, map[int]bool{}
	for id, schema := range schemas {
		if schema.Type == shred.Protobuf && schema.Version == 0 {
			unplaced[id] = true
		}
	}
	subjects := []*Subject{s.Subject(name)}
	if len(unplaced) > 0 {
		subjects = s.Subjects()
	}
	for _, subject := range subjects {
		for _, v := range subject.history() {
			schema, isGiven := schemas[int(v.ID)]
			if !isGiven || schema.Version != 0 && subject.Name != name {
				continue
			}
			delete(unplaced, schema.ID)
			if len(subject.Erased) >= maxErased && v.Number < subject.Erased[0].Number {
				precede[schema.ID] = true
			}
		}
	}
	maps.Copy(precede, unplaced)
	return precede
}

// noteErased has e's subject keep the places of the versions that e takes out of it.
func (s *Set) noteErased(e edit) {
	subject := e.subject
	if subject == nil {
		return
	}
	subject.Erased = nil
	if len(subject.Versions) == 0 && (len(subject.Retired) == 0 || subject.isShared()) {
		return // it starts afresh
	}

	remains := map[[2]int]bool{} // by a number and an id
	nextNumber := 1
	for _, v := range subject.Versions {
		remains[[2]int{v.Number, int(v.ID)}] = true
		nextNumber = v.Number + 1
	}
	// A table orders schemas by their last places, and asks which others came between two
	// of those. So from one last place to the next, a schema needs no more than one.
	seen, placed := map[ID]bool{}, map[ID]bool{}
	isFull := len(s.Subject(subject.Name).Erased) >= maxErased
	for _, v := range slices.Backward(s.Subject(subject.Name).history()) {
		if !seen[v.ID] {
			seen[v.ID] = true
			clear(placed)
		}
		switch key := [2]int{v.Number, int(v.ID)}; {
		case remains[key]:
			delete(remains, key) // an erased place before it may have the same number and id
		case (isFull || s.isProtobuf(v.ID) && !placed[v.ID]) && len(subject.Erased) < maxErased:
			// The numbers from nextNumber on will be given out again, to later versions.
			subject.Erased = append(subject.Erased, Version{Number: min(v.Number, nextNumber), ID: v.ID, State: Purged})
		}
		placed[v.ID] = true
	}
	slices.Reverse(subject.Erased)
}

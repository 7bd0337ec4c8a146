package schema

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// Five bytes of a value can name any schema. A producer that got its id from another registry names one
// by accident, and its fields would then appear under another record's names. So a schema types a topic's
// rows only if it is under a subject of that topic, or under one that is named after no topic.

// maxForeign bounds the schemas of other topics that a layout lists. Events that name further ones get no columns either.
const maxForeign = 64

func namesOf(sighted []*shred.Sighted) (names []shred.SchemaName) {
	for _, seen := range sighted {
		names = append(names, seen.Name)
	}
	return names
}

func (s *Set) named(name shred.SchemaName) *Schema {
	return cmp.Or(s.byID[ID(name.ID)], s.ByGUID(name.GUID))
}

// foreign returns the schemas that a table's events have named, and that are not for its topic. One
// leaves the list once it is registered for the topic too, and its rows then catch up.
func (r *Registry) foreign(s *Set, topicName string, old shred.Layout, sighted []*shred.Sighted) (foreign []shred.SchemaName) {
	names := slices.Clone(old.Foreign)
	for _, name := range namesOf(sighted) {
		// What a table has taken stays, whatever happens to its subject.
		if s.named(name) != nil && !old.Knows(int(s.named(name).ID)) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	for i, schema := range r.usable(s, names, topicName) {
		if schema == nil && len(foreign) < maxForeign {
			foreign = append(foreign, names[i])
		}
	}
	return foreign
}

// foreignKeys returns the schemas that a table's keys have named, and that it cannot read them by.
func (s *Set) foreignKeys(old shred.Layout, sighted []*shred.Sighted) []shred.SchemaName {
	names := slices.Clip(old.ForeignKeys)
	for _, seen := range sighted {
		isNew := seen.ByKey && s.named(seen.Name) != nil && !slices.Contains(names, seen.Name)
		if isNew && len(names) < maxForeign {
			names = append(names, seen.Name)
		}
	}
	return names
}

// plannedForOthers returns the schemas of other topics that an earlier release has given a table.
// One that is under no subject any more may have been the table's own, and stays.
func (r *Registry) plannedForOthers(s *Set, topicName string, l shred.Layout) (ids []int) {
	var schemas []*Schema
	for _, id := range l.EarlierSchemas() {
		if s.byID[ID(id)] != nil && l.Extra && !s.Subject(topicName+valueSuffix).hasHad(ID(id)) {
			schemas = append(schemas, s.byID[ID(id)])
		}
	}
	standings := r.standings(s, schemas, topicName)
	for _, schema := range schemas {
		if standing := standings[schema.ID]; (standing == others || standing == ownKey) && len(ids) < maxForeign {
			ids = append(ids, int(schema.ID))
		}
	}
	return ids
}

// usable returns the named schemas, in their order. One is nil if it does not exist, or is not for the topic.
// On a secured cluster, so is a shared one that would show the fields of another topic's by referring to it.
func (r *Registry) usable(s *Set, names []shred.SchemaName, topicName string) []*Schema {
	schemas := make([]*Schema, len(names))
	for i, name := range names {
		schemas[i] = s.named(name)
	}
	standings := r.standings(s, schemas, topicName)
	for i, schema := range schemas {
		if schema == nil || standings[schema.ID] == own {
			continue
		}
		mayUse := standings[schema.ID] == shared
		if r.cfg.Secured {
			s.eachNeeded(schema, func(needed Reference, _ *Schema) { mayUse = mayUse && standings[needed.ID] > others })
		}
		if !mayUse {
			schemas[i] = nil
		}
	}
	return schemas
}

// A standing is what a schema is to one topic's values, by the best of the subjects that have it.
type standing int

const (
	orphan standing = iota // in no subject
	others                 // in other topics' subjects
	ownKey                 // no secret, but not for values
	shared                 // in a subject of no topic
	own
)

// standings returns those of some schemas and of all that they need. It goes through
// the subjects only once, since a few events can name schemas that need thousands.
func (r *Registry) standings(s *Set, schemas []*Schema, topicName string) map[ID]standing {
	standings := map[ID]standing{}
	for _, schema := range schemas {
		if schema != nil {
			standings[schema.ID] = orphan
			s.eachNeeded(schema, func(needed Reference, _ *Schema) { standings[needed.ID] = orphan })
		}
	}
	if len(standings) == 0 {
		return nil
	}
	topics := r.cfg.Topics.Current()
	for _, subject := range s.subjects {
		for _, versions := range [...][]Version{subject.Versions, subject.Erased} {
			for _, v := range versions {
				if best, wanted := standings[v.ID]; wanted {
					standings[v.ID] = max(best, r.standingOf(subject.Name, topicName, topics))
				}
			}
		}
	}
	return standings
}

// standingOf returns what a subject's schemas are to a topic.
func (r *Registry) standingOf(subject, topicName string, topics *topic.Set) standing {
	// Both of the naming strategies that use a topic end with a part that has no hyphen.
	prefix := subject[:max(strings.LastIndexByte(subject, '-'), 0)]
	switch {
	case subject == topicName+keySuffix:
		return ownKey
	case subject == topicName+valueSuffix:
		return own
	case namesATopic(subject):
		return others
	case subject == topicName:
		return own
	case r.cfg.Secured && topics.ByName(subject) != nil:
		// That topic's ACLs guard it. Without those, it is only a record after which a topic is named.
		return others
	case prefix == topicName:
		return own
	case topics.ByName(prefix) != nil:
		return others
	}
	return shared
}

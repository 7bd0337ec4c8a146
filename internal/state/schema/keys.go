package schema

import (
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// IsKeyOf reports whether a schema is, or has been, in the subject of a topic's keys.
func (s *Set) IsKeyOf(topicName string, name shred.SchemaName) bool {
	schema := s.named(name)
	return schema != nil && s.Subject(topicName+keySuffix).hasHad(schema.ID)
}

// ForKeys returns what reads the keys that name a schema, or nil if there is no such schema.
// One that no table could read fits no binary key.
func (s *Set) ForKeys(name shred.SchemaName) *shred.KeySchema {
	schema := s.named(name)
	if schema == nil {
		return nil
	}
	given := s.forTable(schema.ID, schema)
	if s.checkStored(given) == nil {
		if l, err := evolve.WithKey(shred.Layout{Extra: true}, given, 1, schema.GUID, schema.confluentGUID); err == nil {
			return &l.Keys[0]
		}
	}
	return &shred.KeySchema{ID: given.ID}
}

// KeySchemaOf is ForKeys on the current Set, for the keys of one topic. It returns nil for a schema
// that only other topics' values have, since a binary key seems to name one of those by chance.
func (r *Registry) KeySchemaOf(topicName string, name shred.SchemaName) *shred.KeySchema {
	s := r.Current()
	schema := s.named(name)
	if schema == nil || s.onlyOfValues[schema.ID] && !s.Subject(topicName+valueSuffix).hasHad(schema.ID) {
		return nil
	}
	return s.ForKeys(name)
}

func onlyOfValues(subjects map[string]*Subject) map[ID]bool {
	only := map[ID]bool{}
	for name, subject := range subjects {
		note := func(id ID) {
			soFar, isNoted := only[id]
			only[id] = (soFar || !isNoted) && strings.HasSuffix(name, valueSuffix)
		}
		for _, v := range slices.Concat(subject.Erased, subject.Versions) {
			note(v.ID)
		}
		for _, id := range subject.Retired {
			note(id)
		}
	}
	return only
}

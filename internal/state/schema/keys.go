package schema

import (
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

// KeySchemaOf is ForKeys on the current Set.
func (r *Registry) KeySchemaOf(name shred.SchemaName) *shred.KeySchema {
	return r.Current().ForKeys(name)
}

package schema

import (
	"crypto/md5"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/shred"
)

// confluentGUID returns the GUID that Confluent's registry gives a schema that it holds as this very text,
// as after an import from there. Events that were copied over may name it in a header.
//
// It is an MD5 of a spelling, so it never decides which schemas are the same.
func confluentGUID(s *Schema) uuid.UUID {
	b := []byte(s.Text)
	for _, r := range s.References {
		b = append(b, r.Name...)
		b = append(b, r.Subject...)
		b = binary.BigEndian.AppendUint32(b, uint32(r.Version))
	}
	if m := s.Metadata; m != nil {
		b = append(b, 1)
		for _, path := range slices.Sorted(maps.Keys(m.Tags)) {
			b = appendSet(append(b, path...), m.Tags[path])
		}
		for _, name := range slices.Sorted(maps.Keys(m.Properties)) {
			b = append(b, name...)
			b = append(b, m.Properties[name]...)
		}
		b = appendSet(b, m.Sensitive)
	}
	return md5.Sum(b)
}

func appendSet(b []byte, texts []string) []byte {
	for _, text := range slices.Compact(slices.Sorted(slices.Values(texts))) {
		b = append(b, text...)
	}
	return b
}

// aliases returns l's, and those GUIDs of Confluent's by which events have now named its schemas.
func (s *Set) aliases(l shred.Layout, sighted []*shred.Sighted) []shred.SchemaName {
	aliases := slices.Clip(l.Aliases)
	for _, seen := range sighted {
		schema := s.byConfluentGUID[seen.Name.GUID]
		if schema != nil && l.Knows(int(schema.ID)) && l.Lacks(seen.Name) {
			aliases = append(aliases, shred.SchemaName{ID: int(schema.ID), GUID: seen.Name.GUID})
		}
	}
	return aliases
}

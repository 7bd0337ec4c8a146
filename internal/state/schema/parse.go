package schema

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/idl"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// A Draft is a schema as a client sends it.
type Draft struct {
	Type       shred.Type // empty means Avro
	Text       string
	References []Reference

	// Only a subject in Import mode takes these.
	ID      ID
	Version int
}

// A candidate is a Draft that parses. It has no ID yet.
type candidate struct {
	*Schema
	parsed *idl.Schema
}

// resolve parses d. Its references may be deleted as far as upto.
func (s *Set) resolve(d Draft, upto State) (candidate, error) {
	if len(d.Text) == 0 || len(d.Text) > MaxTextBytes || len(d.References) > maxReferences {
		return candidate{}, fmt.Errorf("%w: it must have 1 to %d bytes and at most %d references", shred.ErrInvalid, MaxTextBytes, maxReferences)
	}
	schema := &Schema{Type: cmp.Or(d.Type, shred.Avro), Text: d.Text, References: slices.Clone(d.References)}
	for i := range schema.References {
		r := &schema.References[i]
		v, err := s.Version(r.Subject, r.Version, upto)
		if err != nil {
			return candidate{}, fmt.Errorf("%w: reference %q: %v", shred.ErrInvalid, r.Name, err)
		}
		r.Version, r.ID = v.Number, v.ID
	}
	needs := s.needs(schema)
	if len(needs) > maxReferences {
		return candidate{}, fmt.Errorf("%w: it needs more than %d other schemas", shred.ErrInvalid, maxReferences)
	}
	parsed, err := idl.Parse(schema.Type, schema.Text, needs)
	if err != nil {
		return candidate{}, err
	}
	identity := fmt.Appendf(nil, "%s %x", schema.Type, parsed.Canonical)
	for _, r := range slices.SortedFunc(slices.Values(schema.References), func(a, b Reference) int { return cmp.Compare(a.Name, b.Name) }) {
		identity = fmt.Appendf(identity, " %q %q %d", r.Name, r.Subject, r.Version)
	}
	schema.Text, schema.GUID = parsed.Text, uuid.NewHash(sha256.New(), uuid.Nil, identity, 8)
	return candidate{schema, parsed}, nil
}

// needs returns all that a schema refers to, each after those that it uses.
func (s *Set) needs(schema *Schema) (all []shred.Reference) {
	seen := map[Reference]bool{}
	var visit func(*Schema)
	visit = func(schema *Schema) {
		for _, r := range schema.References {
			if target := s.byID[r.ID]; target != nil && !seen[r] {
				seen[r] = true
				visit(target)
				all = append(all, shred.Reference{Name: r.Name, Text: target.Text})
			}
		}
	}
	visit(schema)
	return all
}

// Parse parses one of the Set's schemas.
func (s *Set) Parse(schema *Schema) (*idl.Schema, error) {
	return idl.Parse(schema.Type, schema.Text, s.needs(schema))
}

// Find returns the newest version of a subject that is the same schema as d.
func (s *Set) Find(subject string, d Draft, upto State) (Version, error) {
	versions, err := s.Versions(subject, upto)
	if err != nil {
		return Version{}, err
	}
	c, err := s.resolve(d, Purged)
	if err != nil {
		return Version{}, err
	}
	if v, ok := s.match(versions, c); ok {
		return v, nil
	}
	return Version{}, fmt.Errorf("%w under %s", ErrNoSchema, subject)
}

func (s *Set) match(versions []Version, c candidate) (Version, bool) {
	for _, v := range slices.Backward(versions) {
		if s.byID[v.ID].GUID == c.GUID {
			return v, true
		}
	}
	return Version{}, false
}

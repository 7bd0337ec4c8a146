package schema

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/idl"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// A Draft is a schema as a client sends it.
type Draft struct {
	Type       shred.Type // empty means Avro
	Text       string
	References []Reference
	Metadata   *Metadata // nil if there is none
	// MayUse, if set, is asked about each subject that the schema needs, directly or not.
	// Messages about a draft quote those, and a table shows their fields.
	MayUse func(subject string) error
	// Synced says that the caller has synced the Registry since the draft came, so that Register need not.
	Synced bool
	// Checked, if set, is called when Register has parsed and compared it, and waits only
	// for the commit. It is told from how much text the parsed form comes that is kept until then.
	Checked func(textBytes int)

	// Only a subject in Import mode takes these.
	ID      ID
	Version int
}

// A candidate is a Draft that parses. It has no ID yet.
type candidate struct {
	*Schema
	parsed *idl.Schema
	// bare is the GUID that it would have without its metadata.
	bare uuid.UUID
	// compared remembers verdicts, which never change.
	compared map[comparison][]string
}

// resolve parses d. Its references may be deleted as far as upto.
func (s *Set) resolve(d Draft, upto State) (candidate, error) {
	if len(d.Text) == 0 || len(d.Text) > MaxTextBytes || len(d.References) > maxReferences {
		return candidate{}, fmt.Errorf("%w: it must have 1 to %d bytes and at most %d references", evolve.ErrInvalid, MaxTextBytes, maxReferences)
	}
	schema := &Schema{Type: cmp.Or(d.Type, shred.Avro), Text: d.Text, References: slices.Clone(d.References)}
	for i := range schema.References {
		r := &schema.References[i]
		v, err := s.Version(r.Subject, r.Version, upto)
		if err != nil {
			return candidate{}, fmt.Errorf("%w: reference %q: %v", evolve.ErrInvalid, r.Name, err)
		}
		r.Version, r.ID = v.Number, v.ID
	}
	var forbidden error
	if d.MayUse != nil {
		s.eachNeeded(schema, func(r Reference, _ *Schema) { forbidden = cmp.Or(forbidden, d.MayUse(r.Subject)) })
	}
	if forbidden != nil {
		return candidate{}, forbidden
	}
	needs := s.needs(schema)
	if err := s.checkNeeds(schema, needs); err != nil {
		return candidate{}, err
	}
	parsed, err := idl.Parse(schema.Type, schema.Text, needs)
	if err != nil {
		return candidate{}, err
	}
	schema.Text = parsed.Text
	schema.Metadata = d.Metadata
	c := candidate{Schema: schema, parsed: parsed, bare: bareGUID(parsed, schema.References), compared: map[comparison][]string{}}
	if len(envelope.JSON(d.Metadata)) > maxMetadataBytes {
		return candidate{}, fmt.Errorf("%w: its metadata has more than %d bytes", evolve.ErrInvalid, maxMetadataBytes)
	}
	schema.GUID = c.guidWith(d.Metadata)
	return c, nil
}

func bareGUID(parsed *idl.Schema, references []Reference) uuid.UUID {
	identity := fmt.Appendf(nil, "%s %x", parsed.Type, parsed.Canonical)
	for _, r := range slices.SortedFunc(slices.Values(references), func(a, b Reference) int { return cmp.Compare(a.Name, b.Name) }) {
		identity = fmt.Appendf(identity, " %q %q %d", r.Name, r.Subject, r.Version)
	}
	return uuid.NewHash(sha256.New(), uuid.Nil, identity, 8)
}

// checkNeeds refuses a schema whose references are too dear to parse.
func (s *Set) checkNeeds(schema *Schema, needs []shred.Reference) error {
	if len(needs) > maxReferences {
		return fmt.Errorf("%w: it needs more than %d other schemas", evolve.ErrInvalid, maxReferences)
	}
	if textBytes(needs) > maxNeededBytes {
		return fmt.Errorf("%w: the schemas that it needs have more than %d bytes", evolve.ErrInvalid, maxNeededBytes)
	}
	if schema.Type != shred.Avro {
		return nil
	}
	// The Avro parser reads a text again for each other that needs it.
	parsedBytes := 0
	s.eachNeeded(schema, func(_ Reference, target *Schema) {
		parsedBytes += len(target.Text) + textBytes(s.needs(target))
	})
	if parsedBytes > maxNeededBytes {
		return fmt.Errorf("%w: the schemas that it needs, each with those that it needs in turn, have more than %d bytes", evolve.ErrInvalid, maxNeededBytes)
	}
	return nil
}

func textBytes(references []shred.Reference) (total int) {
	for _, r := range references {
		total += len(r.Text)
	}
	return total
}

// resolveAgain is resolve for a draft that gave c in an earlier Set. It parses only if
// a reference now leads elsewhere.
func (s *Set) resolveAgain(d Draft, c candidate) (candidate, error) {
	for i, r := range d.References {
		v, err := s.Version(r.Subject, r.Version, Live)
		if err != nil || v.Number != c.References[i].Version || v.ID != c.References[i].ID {
			return s.resolve(d, Live)
		}
	}
	c.Schema = new(*c.Schema) // registering gives it an id
	return c, nil
}

// guidWith returns the GUID that c would have with other metadata.
func (c candidate) guidWith(m *Metadata) uuid.UUID {
	if m == nil {
		return c.bare
	}
	return uuid.NewHash(sha256.New(), c.bare, envelope.JSON(m), 8)
}

// needs returns all that a schema refers to, each after those that it uses.
func (s *Set) needs(schema *Schema) (all []shred.Reference) {
	// The first release took schemas that checkNames refuses. The latest version knows the most fields.
	latest := map[[2]string]Reference{}
	s.eachNeeded(schema, func(r Reference, _ *Schema) {
		if key := [2]string{r.Name, r.Subject}; r.Version > latest[key].Version {
			latest[key] = r
		}
	})
	s.eachNeeded(schema, func(r Reference, target *Schema) {
		if schema.Type == shred.Avro || r == latest[[2]string{r.Name, r.Subject}] {
			all = append(all, shred.Reference{Name: r.Name, Text: target.Text})
		}
	})
	return all
}

// checkNames refuses a schema that needs two different ones under one name. Parsers know only
// one by each name, so some fields would be typed, and compared, by the wrong one.
func (s *Set) checkNames(schema *Schema) (err error) {
	if schema.Type == shred.Avro {
		return nil // it finds types by their own names, and refuses two of one
	}
	first := map[string]Reference{}
	s.eachNeeded(schema, func(r Reference, target *Schema) {
		other, repeated := first[r.Name]
		if !repeated {
			first[r.Name] = r
		} else if s.byID[other.ID].Text != target.Text {
			err = fmt.Errorf("%w: it needs both version %d of %s and version %d of %s as %q; make all its references use the same",
				evolve.ErrInvalid, other.Version, other.Subject, r.Version, r.Subject, r.Name)
		}
	})
	return err
}

func (s *Set) eachNeeded(schema *Schema, found func(Reference, *Schema)) {
	seen := map[Reference]bool{}
	var visit func(*Schema)
	visit = func(schema *Schema) {
		for _, r := range schema.References {
			if target := s.byID[r.ID]; target != nil && !seen[r] {
				seen[r] = true
				visit(target)
				found(r, target)
			}
		}
	}
	visit(schema)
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
	if v, ok := s.matchGUID(versions, c); ok {
		return v, nil
	}
	return Version{}, fmt.Errorf("%w under %s", ErrNoSchema, subject)
}

// matchGUID lets a candidate without metadata stand for a version with any, since a
// serializer knows only the text.
func (s *Set) matchGUID(versions []Version, c candidate) (Version, bool) {
	for _, v := range slices.Backward(versions) {
		stored := s.byID[v.ID]
		if stored.GUID == c.guidWith(cmp.Or(c.Metadata, stored.Metadata)) {
			return v, true
		}
	}
	return Version{}, false
}

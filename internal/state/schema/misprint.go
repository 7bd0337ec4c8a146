package schema

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/idl"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// Earlier releases stored some Protobuf descriptors as another schema, a misprint. Nothing in its text tells
// one from a schema that was meant so, and so any that is not Verified may be one. When the descriptor is
// registered again it becomes a version of its own, and from then on comparisons use it in the misprint's place.
// See journal/bug-a-descriptor-was-stored-as-another-schema.md.

// matchMisprint returns the version that an earlier release may have made of c's descriptor.
func (s *Set) matchMisprint(versions []Version, c candidate) (Version, bool) {
	if c.parsed.Misprint == nil {
		return Version{}, false
	}
	c.bare = bareGUID(c.parsed.Misprint, c.References)
	unverified := slices.DeleteFunc(slices.Clone(versions), func(v Version) bool { return s.byID[v.ID].Verified })
	return s.matchGUID(unverified, c)
}

func (s *Subject) noteMended(misprint, meant ID) {
	mended := map[ID]ID{}
	maps.Copy(mended, s.Mended) // the Set that s was copied from shares it
	mended[misprint] = meant
	s.Mended = mended
}

// parseAsMeant parses a version of a subject with every known misprint mended, among its references too.
// Without that, a schema that imports a mended one could not follow its own earlier version.
func (s *Set) parseAsMeant(subject string, id ID) (*idl.Schema, error) {
	schema := cmp.Or(s.byID[s.Subject(subject).Mended[id]], s.byID[id])
	needs := s.needs(schema)
	s.eachNeeded(schema, func(r Reference, misprint *Schema) {
		meant := s.byID[s.Subject(r.Subject).Mended[r.ID]]
		for i := 0; meant != nil && i < len(needs); i++ {
			if needs[i].Name == r.Name && needs[i].Text == misprint.Text {
				needs[i].Text = meant.Text
			}
		}
	})
	return idl.Parse(schema.Type, schema.Text, needs)
}

// misprints returns those of a layout's schemas that have turned out to be misprints, or import one.
// Only the table's own subject counts, or anybody could give its rows errors.
func (s *Set) misprints(l shred.Layout, subject string) (ids []int) {
	for _, p := range l.Plans {
		schema := s.byID[ID(p.SchemaID)]
		if schema == nil || p.Type != shred.Protobuf {
			continue
		}
		isMisprint := s.Subject(subject).Mended[schema.ID] != 0
		s.eachNeeded(schema, func(r Reference, _ *Schema) { isMisprint = isMisprint || s.Subject(r.Subject).Mended[r.ID] != 0 })
		if isMisprint {
			ids = append(ids, p.SchemaID)
		}
	}
	return ids
}

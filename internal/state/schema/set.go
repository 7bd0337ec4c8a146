package schema

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	prefix        = "schemas/"
	idPrefix      = prefix + "id/"
	subjectPrefix = prefix + "subject/"
	// headKey is compared and rewritten by every change, so it orders them all,
	// and tells cheaply whether there was one.
	headKey = prefix + "head"
)

var (
	schemaFormat  = envelope.Format{Tag: "SC", Version: 1}
	subjectFormat = envelope.Format{Tag: "SU", Version: 1}
	headFormat    = envelope.Format{Tag: "SH", Version: 1}
)

func idKey(id ID) string { return fmt.Sprintf("%s%010d", idPrefix, id) }

// A Set is the whole registry at one moment. It never changes.
type Set struct {
	head     head
	revision catalog.Revision // of head
	lastID   ID
	byID     map[ID]*Schema
	byGUID   map[uuid.UUID]*Schema
	subjects map[string]*Subject
}

// next decodes items. What has not been written since s is shared with it.
func (s *Set) next(items []catalog.Item) (*Set, error) {
	next := &Set{byID: map[ID]*Schema{}, byGUID: map[uuid.UUID]*Schema{}, subjects: map[string]*Subject{}}
	known := make(map[string]*Schema, len(s.byID))
	for id, schema := range s.byID {
		known[idKey(id)] = schema
	}
	for _, item := range items {
		var err error
		if name, ok := strings.CutPrefix(item.Key, subjectPrefix); ok {
			subject := s.subjects[name]
			if subject == nil || item.Revision > s.revision {
				subject = new(Subject)
				err = subjectFormat.Unmarshal(item.Value, subject)
			}
			next.subjects[name] = subject
		} else if item.Key == headKey {
			next.revision, err = item.Revision, headFormat.Unmarshal(item.Value, &next.head)
		} else {
			schema := known[item.Key]
			if schema == nil {
				schema = new(Schema)
				err = schemaFormat.Unmarshal(item.Value, schema)
			}
			// An import can give one schema several ids. The lowest is its usual one.
			next.byID[schema.ID], next.byGUID[schema.GUID] = schema, cmp.Or(next.byGUID[schema.GUID], schema)
			next.lastID = max(next.lastID, schema.ID)
		}
		next.lastID = max(next.lastID, next.head.Skipped)
		if err != nil {
			return nil, fmt.Errorf("catalog key %q: %w", item.Key, err)
		}
	}
	for _, subject := range next.subjects {
		for _, v := range subject.Versions {
			if next.byID[v.ID] == nil {
				return nil, fmt.Errorf("%w: subject %q names schema %d, which is missing", envelope.ErrCorrupt, subject.Name, v.ID)
			}
		}
	}
	return next, nil
}

// ByID returns a schema, or nil.
func (s *Set) ByID(id ID) *Schema { return s.byID[id] }

// ByGUID returns a schema, or nil.
func (s *Set) ByGUID(guid uuid.UUID) *Schema { return s.byGUID[guid] }

// Subject returns an empty Subject for a name that is not in use.
func (s *Set) Subject(name string) *Subject {
	return cmp.Or(s.subjects[name], &Subject{Name: name})
}

// Subjects returns all subjects in order, also those that have only settings.
func (s *Set) Subjects() []*Subject {
	return slices.SortedFunc(maps.Values(s.subjects), func(a, b *Subject) int { return cmp.Compare(a.Name, b.Name) })
}

// Versions returns at least one version of a subject.
func (s *Set) Versions(subject string, upto State) ([]Version, error) {
	versions := s.Subject(subject).Upto(upto)
	if len(versions) == 0 {
		return nil, fmt.Errorf("%w: %s", ErrNoSubject, subject)
	}
	return versions, nil
}

// Version returns the version with a number, or the Latest.
func (s *Set) Version(subject string, number int, upto State) (Version, error) {
	versions, err := s.Versions(subject, upto)
	if err != nil {
		return Version{}, err
	}
	for _, v := range slices.Backward(versions) {
		if v.Number == number || number == Latest {
			return v, nil
		}
	}
	return Version{}, fmt.Errorf("%w: %d of %s", ErrNoVersion, number, subject)
}

// Level returns the compatibility level that holds for a subject.
func (s *Set) Level(subject string) Level {
	return cmp.Or(s.Subject(subject).Level, s.Subject(Global).Level, Backward)
}

// Mode returns the mode that holds for a subject.
func (s *Set) Mode(subject string) Mode {
	return cmp.Or(s.Subject(subject).Mode, s.Subject(Global).Mode, ReadWrite)
}

// ReferencedBy returns the schemas that refer to a version, and are themselves
// a version that is deleted no further than upto. With Purged it returns all.
func (s *Set) ReferencedBy(subject string, number int, upto State) []ID {
	ids := []ID{}
	consider := func(schema *Schema) {
		if slices.ContainsFunc(schema.References, func(r Reference) bool { return r.Subject == subject && r.Version == number }) {
			ids = append(ids, schema.ID)
		}
	}
	if upto == Purged {
		for _, schema := range s.byID {
			consider(schema)
		}
	}
	for _, other := range s.subjects {
		for _, v := range other.Versions {
			if v.State <= upto {
				consider(s.byID[v.ID])
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

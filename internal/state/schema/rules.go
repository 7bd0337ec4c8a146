package schema

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// An edit is what one request does to a Set. The zero edit changes nothing.
type edit struct {
	subject *Subject // replaces the one of its name
	schema  *Schema  // is new
	removed []string // keys that are purged; such an edit has nothing else
	skipTo  ID       // no new schema may get an id up to this

	freedObjects int // in FreedFolder, once it has the schemas that are purged
}

func (e edit) ops() (ops []catalog.Op) {
	if e.subject == nil {
		for _, key := range e.removed {
			ops = append(ops, catalog.Delete(catalog.Key(key)))
		}
		return ops
	}
	key := subjectPrefix + e.subject.Name
	ops = []catalog.Op{catalog.Put(key, e.subject.encode())}
	if e.subject.empty() {
		ops[0] = catalog.Delete(catalog.Key(key))
	}
	if e.schema != nil {
		ops = append(ops, catalog.Put(idKey(e.schema.ID), e.schema.encode()))
	}
	return ops
}

// encode uses the oldest version of the format that has all of s.
func (s *Schema) encode() []byte {
	switch {
	case s.Verified:
		return schemaFormat.Marshal(s)
	case s.Metadata != nil:
		return schemaFormat.At(2).Marshal(s)
	}
	return schemaFormat.At(1).Marshal(s)
}

func (s *Subject) encode() []byte {
	switch {
	case len(s.Mended) > 0:
		return subjectFormat.Marshal(s)
	case len(s.Erased) > 0:
		return subjectFormat.At(2).Marshal(s)
	}
	return subjectFormat.At(1).Marshal(s)
}

// copyOf returns a subject that may be changed.
func (s *Set) copyOf(name string) *Subject {
	subject := *s.Subject(name)
	subject.Versions, subject.Retired = slices.Clone(subject.Versions), slices.Clone(subject.Retired)
	return &subject
}

func checkName(subject string) error {
	if len(subject) > maxSubjectBytes || !utf8.ValidString(subject) || strings.ContainsFunc(subject, unicode.IsControl) {
		return fmt.Errorf("%w: a name is at most %d bytes of UTF-8 without control characters", ErrInvalidSubject, maxSubjectBytes)
	}
	if strings.HasPrefix(subject, ":.") {
		return fmt.Errorf("%w: %s names a context, and Tarn has only the default one", ErrInvalidSubject, subject)
	}
	return nil
}

func (s *Set) checkWritable(subject string) error {
	if s.Mode(subject) == ReadOnly {
		return fmt.Errorf("%w: %s is in read-only mode", ErrNotPermitted, subject)
	}
	return nil
}

// register makes c a version of a subject, unless it is one already.
func (s *Set) register(ctx context.Context, name string, d Draft, c candidate) (Version, edit, error) {
	subject := s.copyOf(name)
	// An import can bring one schema in two spellings, each with an id of its own.
	wanted := slices.DeleteFunc(slices.Clone(subject.Upto(Live)), func(v Version) bool { return d.ID > 0 && v.ID != d.ID })
	if v, ok := s.matchGUID(wanted, c); ok {
		return v, edit{}, nil
	}
	if err := s.checkWritable(name); err != nil {
		return Version{}, edit{}, err
	}
	v := Version{Number: 1, ID: s.lastID + 1}
	if n := len(subject.Versions); n > 0 {
		v.Number = subject.Versions[n-1].Number + 1
	}
	if same := s.byGUID[c.GUID]; same != nil {
		v.ID = same.ID
	}
	var err error
	if s.Mode(name) == Import {
		v, err = s.imported(subject, d, c, v)
	} else {
		err = s.admit(ctx, subject, d, c, v)
	}
	if err == nil && (v.ID <= 0 || v.Number > math.MaxInt32) {
		err = fmt.Errorf("%w: the ids or version numbers are used up", ErrNotPermitted)
	}
	if err != nil {
		return Version{}, edit{}, err
	}
	subject.Versions = append(subject.Versions, v)
	slices.SortFunc(subject.Versions, func(a, b Version) int { return cmp.Compare(a.Number, b.Number) })
	e := edit{subject: subject}
	if s.byID[v.ID] == nil {
		e.schema, c.ID = c.Schema, v.ID
	}
	return v, e, nil
}

func (s *Set) admit(ctx context.Context, subject *Subject, d Draft, c candidate, next Version) error {
	if d.ID > 0 || d.Version > 0 && d.Version != next.Number {
		return fmt.Errorf("%w: %s must be in import mode to be given an id or a version number", ErrNotPermitted, subject.Name)
	}
	level := s.Level(subject.Name)
	reasons, err := s.incompatibilities(ctx, c, subject.Name, subject.Upto(Live), level)
	if len(reasons) > 0 {
		return fmt.Errorf("%w for subject %q at level %s: %s", ErrIncompatible, subject.Name, level, strings.Join(reasons, "; "))
	}
	return err
}

func (s *Set) imported(subject *Subject, d Draft, c candidate, v Version) (Version, error) {
	if d.ID <= 0 {
		return v, fmt.Errorf("%w: %s is in import mode, so the schema needs an id", ErrNotPermitted, subject.Name)
	}
	if other := s.byID[d.ID]; other != nil && other.GUID != c.GUID {
		return v, fmt.Errorf("%w: id %d belongs to another schema", ErrNotPermitted, d.ID)
	}
	if v.ID = d.ID; d.Version > 0 {
		v.Number = d.Version
	}
	if slices.ContainsFunc(subject.Versions, func(other Version) bool { return other.Number == v.Number }) {
		return v, fmt.Errorf("%w: %s has a version %d", ErrNotPermitted, subject.Name, v.Number)
	}
	return v, nil
}

// deleteSubject deletes all versions. owner is the topic whose values the
// subject describes, if there is one.
func (s *Set) deleteSubject(name string, permanent bool, owner topic.ID) ([]int, edit, error) {
	versions, err := s.Versions(name, Deleted)
	live := s.Subject(name).Upto(Live)
	switch {
	case err != nil:
		return nil, edit{}, err
	case permanent && len(live) > 0:
		return nil, edit{}, fmt.Errorf("%w: %s", ErrSubjectNotDeleted, name)
	case !permanent && len(live) == 0:
		return nil, edit{}, fmt.Errorf("%w: %s", ErrSubjectDeleted, name)
	case !permanent:
		versions = live
	}
	numbers := make([]int, len(versions))
	for i, v := range versions {
		numbers[i] = v.Number
	}
	e, err := s.demote(name, numbers, owner)
	return numbers, e, err
}

func (s *Set) deleteVersion(name string, number int, permanent bool, owner topic.ID) (int, edit, error) {
	upto := Deleted
	if number == Latest && !permanent {
		upto = Live
	}
	v, err := s.Version(name, number, upto)
	switch {
	case err != nil:
		return 0, edit{}, err
	case permanent && v.State == Live:
		return 0, edit{}, fmt.Errorf("%w: %d of %s", ErrVersionNotDeleted, v.Number, name)
	case !permanent && v.State == Deleted:
		return 0, edit{}, fmt.Errorf("%w: %d of %s", ErrVersionDeleted, v.Number, name)
	}
	e, err := s.demote(name, []int{v.Number}, owner)
	return v.Number, e, err
}

// demote moves versions on to their next State.
func (s *Set) demote(name string, numbers []int, owner topic.ID) (edit, error) {
	if err := s.checkWritable(name); err != nil {
		return edit{}, err
	}
	subject := s.copyOf(name)
	if subject.Topic != owner {
		subject.Topic, subject.Retired = owner, nil
	}
	hadLive := len(subject.Upto(Live)) > 0
	for i := range subject.Versions {
		v := &subject.Versions[i]
		if !slices.Contains(numbers, v.Number) {
			continue
		}
		if users := s.ReferencedBy(name, v.Number, Live); len(users) > 0 {
			return edit{}, fmt.Errorf("%w: version %d of %s is used by the schemas %v", ErrReferenced, v.Number, name, users)
		}
		if v.State == Live && (owner != (topic.ID{}) || !namesATopic(name)) {
			subject.Retired = append(slices.DeleteFunc(subject.Retired, func(id ID) bool { return id == v.ID }), v.ID)
		}
		v.State++
	}
	subject.Versions = slices.DeleteFunc(subject.Versions, func(v Version) bool {
		return v.State == Purged && len(s.ReferencedBy(name, v.Number, Purged)) == 0
	})
	if hadLive && len(subject.Upto(Live)) == 0 {
		subject.Level, subject.Mode = "", "" // a subject's settings go with it
	}
	return edit{subject: subject}, nil
}

// setLevel returns the level that was set before.
func (s *Set) setLevel(name string, level Level) (Level, edit, error) {
	if level != "" && !slices.Contains(levels, level) {
		return "", edit{}, fmt.Errorf("%w: %q is not one of %v", ErrInvalidLevel, level, levels)
	}
	subject := s.copyOf(name)
	subject.Level = level
	return s.Subject(name).Level, edit{subject: subject}, cmp.Or(checkName(name), s.checkWritable(name))
}

// setMode returns the mode that was set before.
func (s *Set) setMode(name string, mode Mode, force bool) (Mode, edit, error) {
	if !slices.Contains([]Mode{"", ReadWrite, ReadOnly, Import}, mode) {
		return "", edit{}, fmt.Errorf("%w: %q is not %s, %s or %s", ErrInvalidMode, mode, ReadWrite, ReadOnly, Import)
	}
	for _, other := range s.subjects {
		if mode == Import && !force && s.Mode(name) != Import && (name == Global || name == other.Name) && len(other.Upto(Live)) > 0 {
			return "", edit{}, fmt.Errorf("%w: there are schemas already; set force=true to import beside them", ErrNotPermitted)
		}
	}
	subject := s.copyOf(name)
	subject.Mode = mode
	return s.Subject(name).Mode, edit{subject: subject}, checkName(name)
}

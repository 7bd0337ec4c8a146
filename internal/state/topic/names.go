package topic

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// SQL can call a topic by its own name or by its table's, and most engines ignore
// case in both. So these two names, in lower case, are the topic's claims, and a
// name must never be claimed by two topics: a query could get the wrong one's rows.
//
// An earlier release allowed it. A name that two of its topics claim means neither,
// since queries may exist for both. Every table also answers to a long name, which
// holds the start of its topic's id, and so is never shared.

// idDigits is how much of a topic's id goes into its table's long name.
const idDigits = 8

var notTableChar = regexp.MustCompile(`[^a-z0-9_]`)

func (t *Topic) claims() []string { return slices.Compact([]string{t.Table, strings.ToLower(t.Name)}) }

func (t *Topic) longTable() string { return t.Table + "_" + t.ID.String()[:idDigits] }

// claimants returns the topics that SQL could mean by a name, whatever its case.
func (s *Set) claimants(name string) []*Topic {
	name = strings.ToLower(name)
	found := s.byClaim[name]
	if table := len(name) - len("_") - idDigits; table > 0 {
		for _, t := range s.byClaim[name[:table]] {
			if t.longTable() == name && !slices.Contains(found, t) {
				found = append(slices.Clip(found), t)
			}
		}
	}
	return found
}

// ByTable finds a topic by one of its table's names, or by its own. It returns nil
// if there is none, or if the name has Rivals.
func (s *Set) ByTable(name string) *Topic {
	found := s.claimants(name)
	if len(found) != 1 || s.Unreadable(name) != nil {
		return nil
	}
	if t := found[0]; name == t.Table || name == t.Name || name == t.longTable() {
		return t
	}
	return nil
}

// Rivals returns the topics that claim a name, if there are several.
func (s *Set) Rivals(name string) []*Topic {
	if found := s.claimants(name); len(found) > 1 {
		return found
	}
	return nil
}

// TableOf returns the name under which t's table is listed. ByTable finds it.
func (s *Set) TableOf(t *Topic) string {
	if s.Rivals(t.Table) != nil {
		return t.longTable()
	}
	return t.Table
}

// CheckName returns an error unless a new topic may have this name.
func (s *Set) CheckName(name string) error {
	if s.ByName(name) != nil {
		return fmt.Errorf("%w: %s", ErrExists, name)
	}
	// The other topic is not named, since the client may have no right to know of it.
	if len(s.claimants(name)) > 0 {
		return fmt.Errorf("%w %q: in SQL, which ignores case, that name already means the table of another topic", ErrInvalidName, name)
	}
	return nil
}

// mayBeTaken returns an error if a topic that cannot be read may have this table.
func (s *Set) mayBeTaken(table string) error {
	for key, err := range s.unreadable {
		if strings.HasPrefix(table, tableBase(strings.TrimPrefix(key, namePrefix))) {
			return err
		}
	}
	return nil
}

func tableBase(topic string) string {
	return notTableChar.ReplaceAllString(strings.ToLower(topic), "_")
}

// tableName returns a name that every engine can spell and no topic claims.
func (s *Set) tableName(topic string) string {
	base := tableBase(topic)
	name := base
	for n := 2; len(s.claimants(name)) > 0; n++ {
		name = fmt.Sprintf("%s_%d", base, n)
	}
	return name
}

package schema

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// restoreGap is more ids than can be given out in the time that a restore loses.
const restoreGap = 1_000_000

// Keys is the part of the catalog that the registry keeps.
var Keys = catalog.Prefix(prefix)

// SentinelKey is the one of Keys that every change must rewrite, or nodes miss it.
const SentinelKey = headKey

// SkipIDs takes the items of Keys from a backup. Producers and stored events may
// carry ids that are newer than those. It returns the write that keeps any such
// id from being given to another schema, and the range that it rules out.
//
// epochs counts those that have begun since the backup's, this restore's included. Each may have skipped as many.
// reached is the highest Milestone that any of them is known to have passed.
func SkipIDs(items []catalog.Item, epochs int, reached ID) (op catalog.Op, first, last ID, err error) {
	s := new(Set).next(items)
	if err := s.Damage(); err != nil {
		return op, 0, 0, err
	}
	h := s.head
	beyond := max(int64(s.lastID)+int64(epochs)*restoreGap, int64(reached)+restoreGap)
	h.Skipped = ID(min(beyond, math.MaxInt32-1))
	return catalog.Put(headKey, h.encode()), s.lastID + 1, h.Skipped, nil
}

// Milestone returns the highest id that is given out or reserved, rounded down so far that it seldom
// changes but by an import or a restore. It needs the keys of Keys, and only SentinelKey's value.
func Milestone(items []catalog.Item) ID {
	const step = restoreGap / 2
	var last ID
	for _, item := range items {
		var h head
		if item.Key == headKey && headFormat.Unmarshal(item.Value, &h) == nil {
			last = max(last, h.Skipped)
		}
		if id, err := strconv.ParseInt(strings.TrimPrefix(item.Key, idPrefix), 10, 32); err == nil {
			last = max(last, ID(id))
		}
	}
	return last - last%step
}

// Merge is for a restore that has all items of Keys from one time, and only some from a later one.
// It returns the first with as much of the second as fits, in key order. A subject does without
// the versions whose schemas are lost, or need one that is.
func Merge(earlier, later []catalog.Item) []catalog.Item {
	merged := map[string]catalog.Item{}
	for _, item := range earlier {
		merged[item.Key] = item
	}
	known := new(Set).next(earlier).byID
	isLost := func(id ID) bool { return known[id] == nil }

	// A schema is written after all that it refers to, or together with them and under a higher id.
	byAge := func(a, b catalog.Item) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Key, b.Key))
	}
	for _, item := range slices.SortedFunc(slices.Values(later), byAge) {
		schema := new(Schema)
		if schemaFormat.Unmarshal(item.Value, schema) != nil || item.Key != idKey(schema.ID) {
			continue
		}
		switch old := known[schema.ID]; {
		case old != nil && old.GUID != schema.GUID:
			delete(known, schema.ID) // it was purged and imported anew, and an earlier subject may name the old one
		case old == nil && !slices.ContainsFunc(schema.References, func(r Reference) bool { return isLost(r.ID) }):
			known[schema.ID] = schema
			merged[item.Key] = item
		}
	}
	for _, item := range later {
		var subject Subject
		name, isSubject := strings.CutPrefix(item.Key, subjectPrefix)
		if !isSubject || subjectFormat.Unmarshal(item.Value, &subject) != nil || subject.Name != name {
			continue
		}
		kept := slices.DeleteFunc(slices.Clone(subject.Versions), func(v Version) bool { return isLost(v.ID) })
		if len(kept) < len(subject.Versions) {
			subject.Versions = kept
			item.Value = subject.encode()
		}
		merged[item.Key] = item
	}
	return slices.SortedFunc(maps.Values(merged), func(a, b catalog.Item) int { return cmp.Compare(a.Key, b.Key) })
}

// DependsOn reports whether Merge might lose a version of a subject for want of some keys' values.
func (s *Set) DependsOn(subject string, keys []string) bool {
	versions := s.Subject(subject).Versions
	if len(versions) == 0 {
		// It may be left out of s because of those very keys.
		return slices.ContainsFunc(keys, Keys.Contains)
	}
	needs := slices.Contains(keys, subjectPrefix+subject)
	for _, v := range versions {
		needs = needs || slices.Contains(keys, idKey(v.ID))
		s.eachNeeded(s.byID[v.ID], func(r Reference, _ *Schema) { needs = needs || slices.Contains(keys, idKey(r.ID)) })
	}
	return needs
}

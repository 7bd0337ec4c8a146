package topic

import (
	"slices"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Newcomers is for a restore that has to go back to s. It takes whatever items of Keys are
// left from a later time. It returns the topics among them that s lacks, and the items that add
// those to s. One that has a name of s takes that topic's place, which was deleted in between.
//
// Cells are never used twice, so no newcomer shares one with a topic of s.
func (s *Set) Newcomers(later []catalog.Item) (topics []*Topic, items []catalog.Item) {
	after := new(Set).next(later)
	topics = slices.DeleteFunc(slices.Clone(after.all), func(t *Topic) bool { return s.byID[t.ID] != nil })
	if len(topics) == 0 {
		return nil, nil
	}
	free := s.free
	for _, t := range topics {
		for _, span := range t.Spans {
			free = max(free, span.First+Cell(span.Count))
		}
		stored := slices.IndexFunc(later, func(item catalog.Item) bool { return item.Key == namePrefix+t.Name })
		items = append(items, later[stored])
	}
	return topics, append(items, catalog.Item{Key: freeKey, Revision: max(s.changed, after.changed), Value: freeFormat.Marshal(free)})
}

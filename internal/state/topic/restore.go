package topic

import (
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// CarryOver is for a restore that has to go back to s. It takes whatever items of Keys are left from
// a later time. It returns the topics among them, and the items that put those into s. One with a name
// of s and another id takes that topic's place, which was deleted in between.
//
// Cells are never used twice, and a topic never gives one up, so all still fit together.
func (s *Set) CarryOver(later []catalog.Item) (topics []*Topic, items []catalog.Item) {
	after := new(Set).next(later)
	free := s.free
	for _, item := range later {
		t := after.byName[strings.TrimPrefix(item.Key, namePrefix)]
		if t == nil {
			continue
		}
		items = append(items, item)
		for _, span := range t.Spans {
			free = max(free, span.First+Cell(span.Count))
		}
	}
	return after.all, append(items, catalog.Item{Key: freeKey, Revision: max(s.changed, after.changed), Value: freeFormat.Marshal(free)})
}

// Revive is for a restore that finds events of partitions which s lacks. It returns t with so many
// partitions, and the writes that store it. t may be new to s, with no partitions yet.
// The added ones begin at a lane, which must not be below Lanes.
func (s *Set) Revive(t Topic, partitions int32, first lane.ID) (*Topic, []catalog.Op) {
	span, free := allocate(Cell(first)*lane.Slots, partitions-t.Partitions, false)
	if t.Partitions == 0 {
		t.Table = s.tableName(t.Name)
	}
	t.Spans = append(slices.Clip(t.Spans), span)
	t.Partitions = partitions
	return &t, []catalog.Op{put(&t), catalog.Put(freeKey, freeFormat.Marshal(free.roundedUp()))}
}

package topic

// Making one Set from the one before. Its indexes are copied as blocks of memory,
// and only the topics that have changed are decoded and indexed.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// next decodes what it can of items, which are in key order unless s is empty. A topic that has not changed keeps its pointer.
func (s *Set) next(items []catalog.Item) *Set {
	n := s.clone()
	n.free, n.changed, n.deletion, n.unreadable = 0, 0, 0, map[string]error{}

	// s.all is in the items' order, so one walk finds what has gone and what is new.
	var fresh []catalog.Item
	known := s.all
	noLongerKept := maps.Clone(s.kept)
	for _, item := range items {
		name, isTopic := strings.CutPrefix(item.Key, namePrefix)
		same := s.kept[item.Key] != nil && s.revisions[item.Key] == item.Revision
		if same {
			delete(noLongerKept, item.Key)
		}
		for isTopic && len(known) > 0 && known[0].Name <= name {
			same = known[0].Name == name && s.revisions[name] == item.Revision
			if !same {
				n.remove(known[0])
			}
			known = known[1:]
		}
		if !same {
			fresh = append(fresh, item)
		}
	}
	for _, t := range known {
		n.remove(t)
	}
	for _, t := range noLongerKept {
		n.removeKept(t)
	}
	for _, item := range fresh {
		if err := n.take(item); err != nil {
			n.markUnreadable(item.Key, err)
		}
	}
	// A restore that falls back can leave a topic under both of its keys. It then exists.
	for _, t := range n.kept {
		if n.byID[t.ID] != nil {
			n.removeKept(t)
		}
	}

	if n.unreadable[freeKey] != nil {
		// Changes are refused, but every topic's lanes must still be served.
		for id := range n.byLane {
			n.free = max(n.free, Cell(id+1)*lane.Slots)
		}
	}
	return n
}

// take decodes an item into s.
func (s *Set) take(item catalog.Item) error {
	switch item.Key {
	case freeKey:
		s.changed = item.Revision
		return freeFormat.Unmarshal(item.Value, &s.free)
	case deletedKey:
		s.deletion = item.Revision
		return nil
	}
	t, err := decodeTopic(item.Value)
	if err != nil && !strings.HasPrefix(item.Key, namePrefix) && !strings.HasPrefix(item.Key, keptPrefix) {
		return nil // a later release may keep other things here
	} else if err != nil {
		return err
	}
	// A damaged key passes its value's checksum.
	if item.Key != t.key() {
		err := fmt.Errorf("%w: topic %s is under the key %q", envelope.ErrCorrupt, t.Name, item.Key)
		s.markUnreadable(t.key(), err)
		return err
	}
	if t.Deleted != nil {
		s.revisions[item.Key] = item.Revision
		s.addKept(t)
		return nil
	}
	s.revisions[t.Name] = item.Revision
	s.add(t)
	return nil
}

// clone returns a Set that add and remove may change. They never change the slices that its maps share with s.
func (s *Set) clone() *Set {
	n := *s
	n.all = slices.Clone(s.all)
	n.byName, n.byClaim, n.byID, n.byLane = ownMap(s.byName), ownMap(s.byClaim), ownMap(s.byID), ownMap(s.byLane)
	n.revisions = ownMap(s.revisions)
	n.kept, n.keptByLane = ownMap(s.kept), ownMap(s.keptByLane)
	n.topicsUsed.ByUser, n.partitionsUsed.ByUser = maps.Clone(s.topicsUsed.ByUser), maps.Clone(s.partitionsUsed.ByUser)
	return &n
}

func ownMap[K comparable, V any](shared map[K]V) map[K]V {
	if shared == nil {
		return map[K]V{}
	}
	return maps.Clone(shared)
}

func (s *Set) add(t *Topic) {
	place, _ := slices.BinarySearchFunc(s.all, t, byName)
	s.all = slices.Insert(s.all, place, t)
	s.byID[t.ID] = t
	for _, share := range t.Shares() {
		enter(s.byLane, share.Lane, Tenant{t, share}, byTenantName)
	}
	if t.Deleted != nil {
		return // see WithDeleted
	}
	s.byName[t.Name] = t
	for _, name := range t.claims() {
		enter(s.byClaim, name, t, byName)
	}
	s.topicsUsed.Add(t.User, 1)
	s.partitionsUsed.Add(t.User, int64(t.Partitions))
}

func (s *Set) remove(t *Topic) {
	place, _ := slices.BinarySearchFunc(s.all, t, byName)
	s.all = slices.Delete(s.all, place, place+1)
	delete(s.byName, t.Name)
	delete(s.byID, t.ID)
	delete(s.revisions, t.Name)
	for _, name := range t.claims() {
		leave(s.byClaim, name, t)
	}
	for _, share := range t.Shares() {
		leave(s.byLane, share.Lane, Tenant{t, share})
	}
	s.topicsUsed.Add(t.User, -1)
	s.partitionsUsed.Add(t.User, -int64(t.Partitions))
}

func (s *Set) addKept(t *Topic) {
	s.kept[t.key()] = t
	for _, share := range t.Shares() {
		enter(s.keptByLane, share.Lane, Tenant{t, share}, byTenantName)
	}
}

func (s *Set) removeKept(t *Topic) {
	delete(s.kept, t.key())
	delete(s.revisions, t.key())
	for _, share := range t.Shares() {
		leave(s.keptByLane, share.Lane, Tenant{t, share})
	}
}

func byTenantName(a, b Tenant) int { return byName(a.Topic, b.Topic) }

func byName(a, b *Topic) int { return strings.Compare(a.Name, b.Name) }

// enter replaces one of an index's sorted lists with a copy that has v too.
func enter[K comparable, V any](index map[K][]V, key K, v V, order func(a, b V) int) {
	list := append(slices.Clip(index[key]), v)
	slices.SortFunc(list, order)
	index[key] = list
}

// leave undoes enter.
func leave[K, V comparable](index map[K][]V, key K, v V) {
	index[key] = slices.DeleteFunc(slices.Clone(index[key]), func(other V) bool { return other == v })
	if len(index[key]) == 0 {
		delete(index, key)
	}
}

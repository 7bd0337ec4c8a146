package membership

import (
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/state/topic"
)

// Partitions is a set of partitions. Each topic's are sorted, and no topic has
// none. Like all in a Member, it is never edited once it is made.
type Partitions map[topic.ID][]int32

// NewPartitions makes a set of lists in any order, which it takes over.
func NewPartitions(lists map[topic.ID][]int32) Partitions {
	set := Partitions{}
	for id, list := range lists {
		if slices.Sort(list); len(list) > 0 {
			set[id] = slices.Compact(list)
		}
	}
	return set
}

func (p Partitions) equal(q Partitions) bool { return maps.EqualFunc(p, q, slices.Equal) }

// with returns those of p and those of q.
func (p Partitions) with(q Partitions) Partitions {
	if len(q) == 0 {
		return p
	}
	lists := map[topic.ID][]int32{}
	for _, set := range []Partitions{p, q} {
		for id, list := range set {
			lists[id] = append(lists[id], list...)
		}
	}
	return NewPartitions(lists)
}

// without returns those of p that q lacks, or nil if there are none.
func (p Partitions) without(q Partitions) Partitions {
	if !p.meets(q) && len(p) > 0 {
		return p
	}
	var rest Partitions
	for id, list := range p {
		list = slices.DeleteFunc(slices.Clone(list), func(i int32) bool { return q.Has(id, i) })
		if len(list) > 0 {
			if rest == nil {
				rest = Partitions{}
			}
			rest[id] = list
		}
	}
	return rest
}

// meets reports whether p and q have a partition in common.
func (p Partitions) meets(q Partitions) bool {
	for id, list := range q {
		if p[id] != nil && slices.ContainsFunc(list, func(i int32) bool { return p.Has(id, i) }) {
			return true
		}
	}
	return false
}

// Has reports whether a partition is among p.
func (p Partitions) Has(id topic.ID, index int32) bool {
	_, found := slices.BinarySearch(p[id], index)
	return found
}

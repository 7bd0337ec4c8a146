package membership

import (
	"slices"

	"github.com/tarnhq/tarn/internal/state/topic"
)

// The assignors that members of an incremental group may ask for.
const (
	uniformAssignor = "uniform"
	rangeAssignor   = "range"
)

// A demand is a topic with the members who read it, as ascending indexes.
type demand struct {
	topic   *topic.Topic
	readers []int
}

// assignRanges gives each reader of a topic one run of its partitions. Topics
// of the same size and readers are split alike, so that they can be joined.
func assignRanges(demands []demand, members int) []Partitions {
	hands := newHands(demands, members)
	for t, d := range demands {
		next, readers := int32(0), int32(len(d.readers))
		for i, m := range d.readers {
			left := readers - int32(i)
			for range (d.topic.Partitions - next + left - 1) / left {
				hands.give(m, t, next)
				next++
			}
		}
	}
	return hands.sets()
}

// assignUniformly evens out the members' numbers of partitions, and otherwise
// leaves each with what it had. In the end no partition could go to a reader
// that has at least two fewer than its holder.
func assignUniformly(demands []demand, previous []Partitions) []Partitions {
	hands := newHands(demands, len(previous))
	free := make([][]int32, len(demands))
	for t, d := range demands {
		taken := make([]bool, d.topic.Partitions)
		for _, m := range d.readers {
			for _, p := range previous[m][d.topic.ID] {
				if d.topic.Has(p) {
					hands.give(m, t, p)
					taken[p] = true
				}
			}
		}
		for p := range d.topic.Partitions {
			if !taken[p] {
				free[t] = append(free[t], p)
			}
		}
	}
	for t := range demands {
		for _, p := range free[t] {
			hands.give(hands.lightest(t), t, p)
		}
	}
	for hands.level() {
	}
	return hands.sets()
}

// hands is an assignment in the making.
type hands struct {
	demands []demand
	held    []map[int][]int32 // by member, then by index into demands
	load    []int             // by member
}

func newHands(demands []demand, members int) *hands {
	h := &hands{demands: demands, held: make([]map[int][]int32, members), load: make([]int, members)}
	for m := range h.held {
		h.held[m] = map[int][]int32{}
	}
	return h
}

func (h *hands) give(m, t int, partition int32) {
	h.held[m][t] = append(h.held[m][t], partition)
	h.load[m]++
}

// lightest returns the reader of topic t that has the fewest partitions.
func (h *hands) lightest(t int) int {
	return slices.MinFunc(h.demands[t].readers, func(a, b int) int { return h.load[a] - h.load[b] })
}

// level moves partitions away from the busiest members, one at a time, so that
// nobody gives up one that it must then be paid back. It reports whether any moved.
func (h *hands) level() (moved bool) {
	stuck := make([]bool, len(h.load))
	for {
		busiest := -1
		for m, load := range h.load {
			if !stuck[m] && (busiest < 0 || load > h.load[busiest]) {
				busiest = m
			}
		}
		if busiest < 0 || h.load[busiest] < slices.Min(h.load)+2 {
			return moved
		}
		stuck[busiest] = !h.shed(busiest)
		moved = moved || !stuck[busiest]
	}
}

// shed passes on one partition of m's, from the topic that m has most of.
func (h *hands) shed(m int) bool {
	var topics []int
	for t, list := range h.held[m] {
		if len(list) > 0 {
			topics = append(topics, t)
		}
	}
	slices.Sort(topics)
	slices.SortStableFunc(topics, func(a, b int) int { return len(h.held[m][b]) - len(h.held[m][a]) })
	for _, t := range topics {
		if to := h.lightest(t); h.load[to]+2 <= h.load[m] {
			list := h.held[m][t]
			h.give(to, t, list[len(list)-1])
			h.held[m][t] = list[:len(list)-1]
			h.load[m]--
			return true
		}
	}
	return false
}

func (h *hands) sets() []Partitions {
	sets := make([]Partitions, len(h.held))
	for m, held := range h.held {
		lists := map[topic.ID][]int32{}
		for t, list := range held {
			lists[h.demands[t].topic.ID] = list
		}
		sets[m] = NewPartitions(lists)
	}
	return sets
}

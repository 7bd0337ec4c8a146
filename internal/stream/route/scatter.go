package route

import (
	"slices"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// A client hears nothing from a machine that falls silent, and can only be told by another
// broker to which it is sending. So a busy topic never lies on one machine alone, if it has
// more than one lane.

// busyEvents is the events a second from which a topic is worth a second request from each producer.
const busyEvents = 500

// apart reports whether two writers fail separately, as far as any two of the writers do.
func (s *spread) apart(a, b int) bool {
	machine := s.candidates[a].machine()
	if s.candidates[b].machine() != machine {
		return true
	}
	elsewhere := func(w int) bool { return s.candidates[w].machine() != machine }
	return a != b && !slices.ContainsFunc(s.writers, elsewhere)
}

// lightestApart returns the lightest writer that is apart from w, or else w.
func (s *spread) lightestApart(w int) int {
	best := w
	for _, other := range s.writers {
		if s.apart(w, other) && (best == w || s.byLoad(other, best) < 0) {
			best = other
		}
	}
	return best
}

// busyTopics returns the lanes of each busy topic that needs several, in order.
func (s *spread) busyTopics(traffic []int32) (busy [][]int) {
	var topics []*topic.Topic
	lanes := map[*topic.Topic][]int{}
	events := map[*topic.Topic]int{}
	for id := range s.owners {
		for _, tenant := range s.topics.Tenants(s.lanes[id]) {
			t := tenant.Topic
			if !t.Has(lane.Slots) {
				continue
			}
			if lanes[t] == nil {
				topics = append(topics, t)
			}
			lanes[t] = append(lanes[t], id)
			events[t] += int(traffic[id])
		}
	}
	for _, t := range topics {
		if events[t] >= busyEvents {
			busy = append(busy, lanes[t])
		}
	}
	return busy
}

// scatter moves one lane of each busy topic that lies on one machine. It would rather undo a
// move from the former owners than make a new one, so that it does not fight with balance.
func (s *spread) scatter(former []int, traffic []int32) {
	for _, lanes := range s.busyTopics(traffic) {
		home := s.owners[lanes[0]]
		if slices.ContainsFunc(lanes, func(id int) bool { return s.apart(home, s.owners[id]) }) {
			continue
		}
		wasApart := slices.IndexFunc(lanes, func(id int) bool {
			return slices.Contains(s.writers, former[id]) && s.apart(home, former[id])
		})
		if wasApart >= 0 {
			s.give(lanes[wasApart], former[lanes[wasApart]])
		} else {
			s.give(lanes[len(lanes)-1], s.lightestApart(home))
		}
	}
}

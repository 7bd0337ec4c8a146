package membership

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/pattern"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// retargetGapPerMember spaces out new targets, so that hundreds of members who
// arrive together do not cause hundreds of assignments.
const (
	retargetGapPerMember = 10 * time.Millisecond
	maxRetargetGap       = time.Second
)

// outdate notes that the targets no longer fit the group.
func (r *Roster) outdate() {
	r.Generation++
}

// retarget gives the members new targets, if members or topics have changed.
func (r *Roster) retarget(now time.Time, topics *topic.Set) {
	if r.Generation == r.TargetEpoch && topics == r.topics || now.Before(r.gather) {
		return
	}
	// A static member keeps its place in the order when its id changes.
	seats := r.sorted()
	slices.SortStableFunc(seats, func(a, b *seat) int { return cmp.Compare(a.InstanceID, b.InstanceID) })
	// A topic that is new must not count for a member that it is hidden from, even until that one's next heartbeat.
	for _, s := range seats {
		if s.authorized.topics != nil && s.authorize(authorization{s.authorized.rights, topics}) {
			r.outdate()
		}
	}
	demands, sum := withoutHidden(demandsOf(seats, topics), seats), fnv.New64a()
	for _, d := range demands {
		fmt.Fprintln(sum, d.topic.ID, d.topic.Partitions)
	}
	if r.topics = topics; r.Generation == r.TargetEpoch {
		if r.TopicsHash == sum.Sum64() {
			return
		}
		r.outdate()
	}

	previous, votes := make([]Partitions, len(seats)), map[string]int{}
	for i, s := range seats {
		previous[i] = s.Target
		votes[s.Assignor]++
	}
	var targets []Partitions
	if votes[rangeAssignor] > votes[uniformAssignor] {
		r.Protocol, targets = rangeAssignor, assignRanges(demands, len(seats))
	} else {
		r.Protocol, targets = uniformAssignor, assignUniformly(demands, previous)
	}
	for i, s := range seats {
		if !s.Target.equal(targets[i]) {
			s.Target = targets[i]
		}
	}
	r.TargetEpoch, r.TopicsHash = r.Generation, sum.Sum64()
	r.gather = now.Add(min(maxRetargetGap, time.Duration(len(seats)-1)*retargetGapPerMember))
}

// demandsOf lists the topics that any of seats reads, in name order.
func demandsOf(seats []*seat, topics *topic.Set) (demands []demand) {
	patterns := map[string]*pattern.Pattern{}
	for _, s := range seats {
		if s.Pattern != "" && patterns[s.Pattern] == nil {
			patterns[s.Pattern], _ = pattern.Whole(s.Pattern) // it was checked when it came
		}
	}
	var m pattern.Matcher
	matches := map[string]bool{}
	for _, t := range topics.All() {
		for source, p := range patterns {
			matches[source] = p != nil && m.Matches(p, t.Name)
		}
		d := demand{topic: t}
		for i, s := range seats {
			if (has(s.Topics, t.Name) || matches[s.Pattern]) && !s.isBarred(t.Name) {
				d.readers = append(d.readers, i)
			}
		}
		if d.readers != nil {
			demands = append(demands, d)
		}
	}
	return demands
}

// withoutHidden drops the new topics that may be hidden from all of their readers. A new
// coordinator does not know a member's rights until its first heartbeat.
func withoutHidden(demands []demand, seats []*seat) []demand {
	secured := slices.ContainsFunc(seats, func(s *seat) bool { return s.authorized.rights != nil })
	if !secured {
		return demands
	}
	return slices.DeleteFunc(demands, func(d demand) bool {
		return !slices.ContainsFunc(d.readers, func(i int) bool {
			return seats[i].authorized.topics != nil || seats[i].Target[d.topic.ID] != nil
		})
	})
}

func has(sorted []string, name string) bool {
	_, found := slices.BinarySearch(sorted, name)
	return found
}

// An authorization is what a member's Barred follows from, beside its subscription.
type authorization struct {
	rights *access.Rights
	topics *topic.Set
}

// authorize bars a member from the topics that it may not describe, or the partitions
// that it was given would go unread. It reports whether the member has thereby gained
// or lost a topic. One that was hidden all along is no change, or a member could tell
// from its epoch whether a pattern matches it, and so spell out its name.
//
// Only a member's own heartbeat brings its rights. Until the next, it may be the
// target of a topic that is newly denied.
func (s *seat) authorize(v authorization) (changed bool) {
	if v == s.authorized {
		return false
	}
	var barred []string
	listedBytes := 0
	restricted := v.rights != nil && !v.rights.Super()
	if restricted || len(s.Barred) > 0 {
		subscribed, _ := pattern.Whole(s.Pattern) // it was checked when it came; an empty one matches no topic
		var m pattern.Matcher
		for _, t := range v.topics.All() {
			if !has(s.Topics, t.Name) && !m.Matches(subscribed, t.Name) {
				continue
			}
			if !restricted || v.rights.Allows(access.Describe, access.Topic(t.Name)) {
				gained := s.isBarred(t.Name)
				changed = changed || gained
				continue
			}
			lost := s.Target[t.ID] != nil
			changed = changed || lost
			if listedBytes += stringCost + len(t.Name); listedBytes <= maxBarredBytes {
				barred = append(barred, t.Name)
			}
		}
	}
	s.Barred, s.barredBeyond, s.authorized = barred, listedBytes > maxBarredBytes, v
	return changed
}

// isBarred is about a topic of the member's subscription.
func (s *seat) isBarred(name string) bool {
	if s.barredBeyond {
		return !s.authorized.rights.Allows(access.Describe, access.Topic(name))
	}
	return has(s.Barred, name)
}

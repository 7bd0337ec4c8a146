package roster

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"regexp"
	"slices"
	"time"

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
	demands, sum := demandsOf(seats, topics), fnv.New64a()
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
	patterns := map[string]*regexp.Regexp{}
	for _, s := range seats {
		if s.Pattern != "" && patterns[s.Pattern] == nil {
			patterns[s.Pattern], _ = compile(s.Pattern) // it was checked when it came
		}
	}
	matches := map[string]bool{}
	for _, t := range topics.All() {
		for source, pattern := range patterns {
			matches[source] = pattern != nil && pattern.MatchString(t.Name)
		}
		d := demand{topic: t}
		for i, s := range seats {
			if _, named := slices.BinarySearch(s.Topics, t.Name); named || matches[s.Pattern] {
				d.readers = append(d.readers, i)
			}
		}
		if d.readers != nil {
			demands = append(demands, d)
		}
	}
	return demands
}

// compile makes a pattern match whole names only, as Kafka does.
func compile(pattern string) (*regexp.Regexp, error) {
	if _, err := regexp.Compile(pattern); err != nil {
		return nil, err
	}
	return regexp.Compile("^(?:" + pattern + ")$")
}

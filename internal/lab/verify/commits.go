package verify

import (
	"slices"
	"sync"
)

// NoOffset is what a group gets for a partition in which it has committed nothing.
const NoOffset = -1

// Commits is the history of one group's committed offset in one partition.
// The group's members commit one request at a time, and never go backwards.
type Commits struct {
	partition *Partition
	group     string

	mu        sync.Mutex
	confirmed commit
	// open are the commits that were sent and not confirmed. One may land at
	// any time, until a later generation has committed.
	open []commit
}

type commit struct {
	generation int32
	offset     int64
}

// Commits starts the history of a group that has committed nothing here.
func (p *Partition) Commits(group string) *Commits {
	return &Commits{partition: p, group: group, confirmed: commit{offset: NoOffset}}
}

// Sending records a commit before it is sent.
func (c *Commits) Sending(generation int32, offset int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open = append(c.open, commit{generation, offset})
}

// Confirmed records that the coordinator accepted a commit.
func (c *Commits) Confirmed(generation int32, offset int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.Index(c.open, commit{generation, offset}); i >= 0 {
		c.open = slices.Delete(c.open, i, i+1)
	}
	if generation >= c.confirmed.generation {
		c.confirmed = commit{generation, offset}
		c.open = slices.DeleteFunc(c.open, func(o commit) bool { return o.generation < generation })
	}
}

// Possible returns the offsets that the group may be told now.
func (c *Commits) Possible() []int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	offsets := []int64{c.confirmed.offset}
	for _, o := range c.open {
		offsets = append(offsets, o.offset)
	}
	return offsets
}

// Fetched records the coordinator's answer to "what have we committed?".
// possibleBefore is Possible from before the question was sent.
func (c *Commits) Fetched(possibleBefore []int64, offset int64) {
	possibleNow := c.Possible()
	// Commits that began and ended while the question was under way lie between the two.
	between := offset > possibleBefore[0] && offset < possibleNow[0]
	if !between && !slices.Contains(possibleBefore, offset) && !slices.Contains(possibleNow, offset) {
		c.partition.checker.Violate(GroupOffset, "%v: group %s committed %d, but was told %d",
			c.partition, c.group, possibleBefore[0], offset)
	}
}

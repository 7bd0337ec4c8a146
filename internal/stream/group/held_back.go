package group

// Telling operators of a group that its commits hold back. See journal/groups-held-back-by-commits.md.
//
// Two things must meet. The consumer spends most of its time stalled on commits, which one that keeps up
// with a trickle does too. And it is behind, which one that replays at full speed is too.

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/stream/read"
)

const (
	// A consumer that is stalled for stalledPercent of a paceWindow is a suspect.
	paceWindow     = 5 * time.Second
	stalledPercent = 66
	// loopGap is how soon after an answer the next commit of a loop comes, at the latest.
	loopGap = 100 * time.Millisecond
	// A suspect is behind if it takes longer than behindAfter to commit an event that is there already.
	behindAfter = 2 * time.Second
	// heldBackFor is how long the metric names a group after it was last found to be held back.
	heldBackFor = 30 * time.Second
	// heldBackLogGap is how often the log repeats a group's name.
	heldBackLogGap = 10 * time.Minute

	otherProbed = 4   // partitions of a suspect, beside the one that it has just committed in
	maxProbes   = 16  // suspects that are looked at, at a time
	maxHeldBack = 200 // groups that one broker names
)

// A Pace is how one connection's client has been committing. The zero one has seen no commit.
type Pace struct {
	began    time.Time // the current window
	stalled  time.Duration
	answered time.Time // its last commit
}

// InLoop reports whether a commit that arrived at that time closely follows the answer to the last.
func (p *Pace) InLoop(arrived time.Time) bool {
	return !arrived.Before(p.answered) && arrived.Sub(p.answered) < loopGap
}

// NotePace takes in a commit that is being confirmed, and for how long its client could send no other meanwhile.
func (c *Coordinator) NotePace(p *Pace, r Receipt, stalled time.Duration) {
	now := time.Now()
	p.answered = now
	p.stalled += stalled
	window := now.Sub(p.began)
	if window < paceWindow || r.advanced == (Partition{}) {
		return
	}
	if !p.began.IsZero() && p.stalled > window/100*stalledPercent {
		select {
		case c.heldBack.suspects <- suspect{r.group, r.advanced}:
		default: // its next window brings it up again
		}
	}
	p.began = now
	p.stalled = 0
}

// A suspect is a group that may be held back, with a partition that it reads.
type suspect struct {
	group     string
	partition Partition
}

// heldBack is the groups that a broker has found to be held back.
type heldBack struct {
	suspects chan suspect

	mu     sync.Mutex
	groups map[string]finding
}

type finding struct {
	durability   groupstore.Durability
	last, logged time.Time
}

func newHeldBack() *heldBack {
	return &heldBack{suspects: make(chan suspect), groups: map[string]finding{}}
}

// watchHeldBack looks at suspects until ctx ends.
func (c *Coordinator) watchHeldBack(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	places := make(chan struct{}, maxProbes)
	var expiry <-chan time.Time // nil while there is nothing to expire
	for {
		select {
		case s := <-c.heldBack.suspects:
			select {
			case places <- struct{}{}:
				probes.Go(func() {
					defer func() { <-places }()
					if c.isBehind(ctx, s) {
						c.reportHeldBack(s.group)
					}
				})
			default:
			}
			if expiry == nil {
				expiry = time.After(paceWindow)
			}
		case <-expiry:
			expiry = nil
			if probing := len(places) > 0; c.expireHeldBack() || probing {
				expiry = time.After(paceWindow)
			}
		case <-ctx.Done():
			return
		}
	}
}

// isBehind is false if it cannot tell.
func (c *Coordinator) isBehind(ctx context.Context, s suspect) bool {
	ctx, cancel := context.WithTimeout(ctx, behindAfter+catalogTimeout)
	defer cancel()
	t := c.cfg.Topics.Current().ByName(s.partition.Topic)
	if t == nil || !t.Has(s.partition.Index) {
		return false
	}
	// A replay of many partitions soon finishes the one that it is reading, so some others are looked at too.
	partitions := []Partition{s.partition}
	for range min(otherProbed, t.Partitions-1) {
		partitions = append(partitions, Partition{t.Name, rand.Int32N(t.Partitions)})
	}
	ends := make([]read.Seek, len(partitions))
	for i, p := range partitions {
		ends[i] = read.Seek{Topic: t, Partition: p.Index, Timestamp: read.Latest}
	}
	c.cfg.Reader.ListOffsets(ctx, ends)
	if backoff.Sleep(ctx, behindAfter) != nil {
		return false
	}
	committed, _ := c.Fetch(ctx, s.group, partitions) // an error leaves none
	for i, o := range committed {
		if ends[i].Err == nil && o.At >= 0 && o.At < int64(ends[i].Offset) {
			return true
		}
	}
	return false
}

func (c *Coordinator) reportHeldBack(name string) {
	h, now, durability := c.heldBack, time.Now(), c.durabilityOf(name)
	name = strings.ToValidUTF8(name, "\uFFFD") // as a label must be
	h.mu.Lock()
	defer h.mu.Unlock()
	found, known := h.groups[name]
	if !known && len(h.groups) >= maxHeldBack {
		return
	}
	if found.durability != durability {
		c.metrics.heldBack.DeleteLabelValues(name, string(found.durability))
		found = finding{durability: durability}
	}
	found.last = now
	c.metrics.heldBack.WithLabelValues(name, string(durability)).Set(1)
	if now.Sub(found.logged) >= heldBackLogGap {
		found.logged = now
		cure := "commit less often"
		if durability == groupstore.BucketDurability {
			cure = "set the group's commit.durability=catalog, or commit less often"
		}
		c.cfg.Logger.Warn("consumer lag: a group is held back by waiting for its commits; "+cure+" (see docs/use/groups.md)",
			"group", name, groupstore.DurabilitySetting, durability)
	}
	h.groups[name] = found
}

// expireHeldBack stops naming the groups that have recovered, and reports whether any are left.
func (c *Coordinator) expireHeldBack() (left bool) {
	h := c.heldBack
	h.mu.Lock()
	defer h.mu.Unlock()
	for name, found := range h.groups {
		if time.Since(found.last) >= heldBackFor {
			c.metrics.heldBack.DeleteLabelValues(name, string(found.durability))
			delete(h.groups, name)
		}
	}
	return len(h.groups) > 0
}

package commit

// Finding the tables that have something to commit. A watch would send every proposal, whole, to every compactor.

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// pollEvery is how often a Committer looks for loads, and for the files that other compactors fold for its tables.
	pollEvery = 500 * time.Millisecond
	// One poll in thoroughEvery also covers the tables that rest, and those that are folded here but may have a file from an earlier owner.
	thoroughEvery = 4
)

// polled returns the tables whose proposals a poll lists.
func polled(owned []*topic.Topic, tables map[topic.ID]*table, thorough bool) (listed []*table) {
	for _, t := range owned {
		switch tb := tables[t.ID]; {
		case tb == nil:
		case tb.resting.Load():
			if thorough && (tb.folded || index.SpansBands(t)) {
				tb.folded = false
				listed = append(listed, tb)
			}
		case thorough || index.SpansBands(t):
			listed = append(listed, tb)
		}
	}
	return listed
}

// poll returns the tables that should be read, as far as it can tell. It asks even if none is listed, to be ready for a takeover.
func (c *Committer) poll(ctx context.Context, listed []*table) (stirred map[topic.ID]bool) {
	ctx, cancel := context.WithTimeout(ctx, Spacing)
	defer cancel()
	ranges := []catalog.Range{catalog.Prefix(index.WantedPrefix)}
	rests := make([]bool, len(listed))
	for i, tb := range listed {
		ranges = append(ranges, index.ProposalKeys(tb.id))
		rests[i] = tb.resting.Load()
		if rests[i] {
			ranges = append(ranges, catalog.Key(index.RestingKey(tb.id)))
		}
	}
	view, err := c.Catalog.Read(ctx, catalog.Latest, ranges...)
	if err != nil {
		return nil
	}
	c.saw(view.Revision)

	stirred = index.TopicsOf(view.Ranges[0])
	answers := view.Ranges[1:]
	for i, tb := range listed {
		var keys []string
		var newest catalog.Revision
		for _, item := range answers[0] {
			keys = append(keys, item.Key)
			newest = max(newest, item.Revision)
		}
		answers = answers[1:]
		wantsLook := tb.wantsLook(newest)
		if rests[i] {
			// Another compactor may have woken it.
			wantsLook = len(answers[0]) == 0 || mostOfABand(keys) >= maxRestingFiles
			answers = answers[1:]
		}
		if wantsLook {
			stirred[tb.id] = true
		}
	}
	return stirred
}

// A sighting says that a revision was in the catalog by some time.
type sighting struct {
	revision catalog.Revision
	at       time.Time
}

func (c *Committer) saw(revision catalog.Revision) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.polls = append(c.polls, sighting{revision, time.Now()})
	for len(c.polls) > 1 && time.Since(c.polls[1].at) >= Spacing {
		c.polls = c.polls[1:]
	}
}

// leastAge returns for how long a revision is known to have been in the catalog.
func (c *Committer) leastAge(revision catalog.Revision) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.polls {
		if s.revision >= revision {
			return time.Since(s.at)
		}
	}
	return 0
}

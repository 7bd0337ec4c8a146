package console

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// Only a group's whole log tells which topics it reads. So that is remembered,
// and each look reads the topic's own groups and a few of the others.
const (
	maxGroupsShown = 100
	maxOtherGroups = 100
	groupsAtOnce   = 4
	// recheckAfter is how long a busy group of other topics goes without being read.
	recheckAfter = time.Minute
)

type groupCache struct {
	mu     sync.Mutex
	groups map[string]knownGroup // of those that exist
}

type knownGroup struct {
	head   groupstore.Head
	read   time.Time
	topics map[topic.ID]bool
}

// choose returns the groups to read for a topic, and whether that leaves none out.
func (g *groupCache) choose(heads map[string]groupstore.Head, id topic.ID) (names []string, complete bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.groups == nil {
		g.groups = map[string]knownGroup{}
	}
	maps.DeleteFunc(g.groups, func(name string, _ knownGroup) bool { return heads[name] == groupstore.Head{} })
	var own, others []string
	var unread int
	for _, name := range slices.Sorted(maps.Keys(heads)) {
		known, seen := g.groups[name]
		if known.topics[id] {
			own = append(own, name)
		} else if !seen || known.head != heads[name] && (len(heads) <= maxOtherGroups/10 || time.Since(known.read) > recheckAfter) {
			others = append(others, name)
		}
		if !seen {
			unread++
		}
	}
	slices.SortStableFunc(others, func(a, b string) int { return g.groups[a].read.Compare(g.groups[b].read) })
	names = slices.Concat(own[:min(len(own), maxGroupsShown)], others[:min(len(others), maxOtherGroups)])
	return names, len(own) <= maxGroupsShown && unread <= maxOtherGroups
}

func (g *groupCache) remember(name string, known knownGroup) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.groups[name] = known
}

type lags struct {
	Groups   []groupLag `json:"groups"`
	Complete bool       `json:"complete"`
}

// A groupLag counts all events of a partition in which the group has not committed.
// That is too many if its consumers start at the end, which only they know.
type groupLag struct {
	Name           string           `json:"name"`
	Phase          membership.Phase `json:"phase"`
	Members        int              `json:"members"`
	Lag            int64            `json:"lag"`
	WorstLag       int64            `json:"worst_lag"`
	WorstPartition int32            `json:"worst_partition"`
	Uncommitted    int32            `json:"uncommitted"` // partitions with events and no offset

	reads     bool // it has an offset in the topic, or a member that subscribes to it
	committed map[int32]int64
}

func (c *Console) listGroups(r *http.Request, t *topic.Topic) (any, error) {
	all, err := c.lags.get(r.Context(), t.ID, surveyLife(t), func(ctx context.Context) (*lags, error) { return c.measureLags(ctx, t) })
	if err != nil {
		return nil, err
	}
	shown := lags{Groups: []groupLag{}, Complete: all.Complete}
	for _, g := range all.Groups {
		if gate.CallerOf(r).Allows(access.Describe, access.Group(g.Name)) {
			shown.Groups = append(shown.Groups, g)
		}
	}
	return shown, nil
}

func (c *Console) measureLags(ctx context.Context, t *topic.Topic) (*lags, error) {
	heads, err := groupstore.AllHeads(ctx, c.cfg.Catalog)
	if err != nil {
		return nil, err
	}
	names, complete := c.groups.choose(heads, t.ID)
	groups := make([]groupLag, len(names))
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(groupsAtOnce)
	for i, name := range names {
		reads.Go(func() (err error) {
			groups[i], err = c.readGroup(reading, name, t.ID)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	groups = slices.DeleteFunc(groups, func(g groupLag) bool { return !g.reads })
	if len(groups) > 0 {
		// Ends that were read before the offsets would understate the lag.
		s, err := c.survey(ctx, t)
		if err != nil {
			return nil, err
		}
		starts, err := c.index.Starts(ctx, s.root)
		if err != nil {
			return nil, err
		}
		for i := range groups {
			groups[i].measure(starts, s.ends)
		}
	}
	slices.SortFunc(groups, func(a, b groupLag) int { return cmp.Compare(a.Name, b.Name) })
	return &lags{groups, complete}, nil
}

func (c *Console) readGroup(ctx context.Context, name string, id topic.ID) (groupLag, error) {
	l, err := groupstore.Read(ctx, c.cfg.Catalog, name)
	if err != nil {
		return groupLag{}, err
	}
	g := groupLag{Name: name, Phase: l.Head.Summary.Phase, Members: l.Roster.Len(), committed: map[int32]int64{}}
	known := knownGroup{l.Head, time.Now(), map[topic.ID]bool{}}
	for p, offset := range l.Offsets.All() {
		known.topics[p.Topic] = true
		if p.Topic == id && offset.At >= 0 && offset != groupstore.LogStart {
			g.committed[p.Index] = offset.At
		}
	}
	topics := c.cfg.Topics.Current()
	subscribed, _ := l.Roster.Subscribed(topics) // members that are not consumers have only their offsets
	for topicName := range subscribed {
		if t := topics.ByName(topicName); t != nil {
			known.topics[t.ID] = true
		}
	}
	g.reads = known.topics[id]
	c.groups.remember(name, known)
	return g, nil
}

func (g *groupLag) measure(starts, ends index.Offsets) {
	for partition := range int32(len(ends)) {
		at, committed := g.committed[partition]
		if !committed {
			at = int64(starts.At(partition))
		}
		lag := max(int64(ends.At(partition))-at, 0)
		g.Lag += lag
		if !committed && lag > 0 {
			g.Uncommitted++
		}
		if lag > g.WorstLag {
			g.WorstLag = lag
			g.WorstPartition = partition
		}
	}
	g.committed = nil
}

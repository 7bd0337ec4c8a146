package compactor

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// MemberPrefix is followed by the name of each working compactor.
	MemberPrefix = "compactors/"
	// weightPrefix is followed by a band, and holds its bytes a second, in
	// decimal. It is only a hint, so a value that does not parse is left out.
	weightPrefix = "weights/"

	// memberTTL is how long a dead or paused compactor keeps its bands.
	memberTTL = 3 * time.Second

	// absentFor is how long one that has lost its lease can still be judged. If its work
	// clogs its network, it would otherwise come back for more as soon as that had cleared.
	absentFor = 4 * time.Second

	// minWeight is what a band costs by merely being looked after.
	minWeight = 256 << 10
	// A new weight can move bands, so it is published only if it is this many
	// times more or less than the old.
	weightChange = 1.6
)

// A crew is this compactor's view of who does what.
type crew struct {
	name    string
	catalog catalog.Reader
	cluster *cluster.Cluster
	topics  *topic.Registry

	mu        sync.Mutex
	members   []string
	lastSeen  map[string]time.Time // of those that were members before the last change
	standings *health.Standings
	weights   map[index.Band]int64
	paused    map[topic.ID]bool
	set       *topic.Set // that owners is of, or nil if it is out of date
	owners    map[index.Band]string
}

func newCrew(name string, cat catalog.Reader, c *cluster.Cluster, topics *topic.Registry) *crew {
	return &crew{name: name, catalog: cat, cluster: c, topics: topics, standings: new(health.Standings), lastSeen: map[string]time.Time{}}
}

// Run follows the members and the weights until ctx ends.
func (c *crew) Run(ctx context.Context) {
	var wg sync.WaitGroup
	observers := map[string]func([]catalog.Item){MemberPrefix: c.setMembers, weightPrefix: c.setWeights, index.PausePrefix: c.setPaused}
	for prefix, observe := range observers {
		wg.Go(func() {
			catalog.NewMirror(c.catalog, catalog.MirrorConfig{Range: catalog.Prefix(prefix), Hint: true, OnChange: observe}).Run(ctx)
		})
	}
	wg.Wait()
}

func (c *crew) setMembers(items []catalog.Item) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	for _, member := range c.members {
		c.lastSeen[member] = now
	}
	maps.DeleteFunc(c.lastSeen, func(_ string, seen time.Time) bool { return now.Sub(seen) > absentFor })
	c.members, c.set = nil, nil
	for _, item := range items {
		c.members = append(c.members, strings.TrimPrefix(item.Key, MemberPrefix))
	}
}

func (c *crew) setStandings(standings *health.Standings) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.standings = standings
	c.set = nil
}

// nodes is for health.Config.
func (c *crew) nodes() (nodes []health.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, member := range c.members {
		nodes = append(nodes, health.Node{Name: member})
	}
	for name, seen := range c.lastSeen {
		if time.Since(seen) <= absentFor && !slices.Contains(c.members, name) {
			nodes = append(nodes, health.Node{Name: name})
		}
	}
	return nodes
}

// busy is for health.Config.
func (c *crew) busy() map[string]bool {
	owners := map[string]bool{}
	for _, owner := range c.assignment() {
		owners[owner] = true
	}
	return owners
}

func (c *crew) setWeights(items []catalog.Item) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.weights, c.set = map[index.Band]int64{}, nil
	for _, item := range items {
		band, err1 := strconv.ParseUint(strings.TrimPrefix(item.Key, weightPrefix), 16, 32)
		weight, err2 := strconv.ParseInt(string(item.Value), 10, 48)
		if err1 == nil && err2 == nil {
			c.weights[index.Band(band)] = weight
		}
	}
}

func (c *crew) setPaused(items []catalog.Item) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.paused = map[topic.ID]bool{}
	for _, item := range items {
		if id, err := index.TopicOf(item.Key); err == nil {
			c.paused[id] = true
		}
	}
}

// assignment returns each band's owner. The map is shared, and never changes.
func (c *crew) assignment() map[index.Band]string {
	set := c.topics.Current()
	c.mu.Lock()
	defer c.mu.Unlock()
	if set != c.set {
		weights := map[index.Band]int64{}
		for _, id := range set.LanesInUse() {
			weights[index.BandOf(id)] = max(c.weights[index.BandOf(id)], minWeight)
		}
		c.set, c.owners = set, assign(workingShares(c.members, c.standings), weights)
	}
	return c.owners
}

func (c *crew) weight(band index.Band) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.weights[band]
}

// OwnsBand reports whether this compactor should fold and merge a band.
func (c *crew) OwnsBand(band index.Band) bool { return c.assignment()[band] == c.name }

// OwnsTable reports whether this compactor should commit a table. It goes with
// the table's first band, so a small table is committed where it is folded.
func (c *crew) OwnsTable(t *topic.Topic) bool {
	c.mu.Lock()
	paused := c.paused[t.ID]
	c.mu.Unlock()
	first, _ := t.Place(0)
	return !paused && c.OwnsBand(index.BandOf(first))
}

// Owns reports whether this compactor should do the job that key names.
func (c *crew) Owns(key string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	working := slices.Collect(maps.Keys(workingShares(c.members, c.standings)))
	return len(working) > 0 && rank(working, key)[0] == c.name
}

// isEmpty reports whether no compactor is working.
func (c *crew) isEmpty() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.members) == 0
}

// publish tells the others of bands whose rates have changed much.
func (c *crew) publish(ctx context.Context, rates map[index.Band]int64) {
	var txn catalog.Txn
	c.mu.Lock()
	for band, rate := range rates {
		ratio := float64(max(rate, minWeight)) / float64(max(c.weights[band], minWeight))
		if math.Max(ratio, 1/ratio) >= weightChange && len(txn.Then) < catalog.MaxOps {
			txn.Then = append(txn.Then, catalog.Put(fmt.Sprintf("%s%08x", weightPrefix, uint32(band)), strconv.AppendInt(nil, rate, 10)))
		}
	}
	c.mu.Unlock()
	if len(txn.Then) > 0 {
		_, _ = c.cluster.Commit(ctx, cluster.NoObjects, txn) // if it fails, the next measurement tries again
	}
}

package route

import (
	"hash/fnv"
	"sync"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// A Table is one routing. It never changes.
type Table struct {
	Brokers []Broker // by id; never empty

	owners   []int          // for each lane, into Brokers
	eligible func(int) bool // which of Brokers may have lanes
	topics   *topic.Set
	members  *[]Broker
	zones    map[string]func() *Table
}

func newTable(brokers []Broker, topics *topic.Set) *Table {
	t := spread(brokers, topics, anyBroker)
	t.zones = map[string]func() *Table{}
	for _, b := range brokers {
		if b.Zone != "" {
			t.zones[b.Zone] = sync.OnceValue(func() *Table {
				return spread(brokers, topics, func(i int) bool { return brokers[i].Zone == b.Zone })
			})
		}
	}
	return t
}

// InZone returns the routing that keeps every lane in a zone, or t if the zone
// has no broker. Groups are not kept there: all members need the same broker.
func (t *Table) InZone(zone string) *Table {
	if table := t.zones[zone]; table != nil {
		return table()
	}
	return t
}

// spread gives each lane to the eligible broker that ranks highest for it,
// among those that have no more than their share of the lanes before it.
//
// Ranking by a hash moves few lanes when a broker comes or goes, the bound
// keeps a small cluster even, and looking only at earlier lanes means that a
// new topic moves nothing.
func spread(brokers []Broker, topics *topic.Set, eligible func(int) bool) *Table {
	t := &Table{Brokers: brokers, topics: topics, owners: make([]int, topics.Lanes()), eligible: eligible}
	counts := make([]int, len(brokers))
	placed, candidates := 0, 0
	for i := range brokers {
		if eligible(i) {
			candidates++
		}
	}
	for id := range topics.Lanes() {
		if topics.Dead(id) {
			continue
		}
		share := (placed+placed/16)/candidates + 1
		owner := t.highest(uint64(id), func(i int) bool { return eligible(i) && counts[i] < share })
		t.owners[id] = owner
		counts[owner]++
		placed++
	}
	return t
}

func (t *Table) highest(key uint64, eligible func(int) bool) int {
	var best int
	var bestRank uint64
	for i, b := range t.Brokers {
		if rank := mix(mix(key) ^ uint64(b.ID)); rank >= bestRank && eligible(i) {
			best, bestRank = i, rank
		}
	}
	return best
}

func anyBroker(int) bool { return true }

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Lane returns the broker for all of a lane's partitions.
func (t *Table) Lane(id lane.ID) Broker {
	if int(id) >= len(t.owners) {
		return t.Brokers[t.highest(uint64(id), t.eligible)]
	}
	return t.Brokers[t.owners[id]]
}

// Coordinator returns the broker for a consumer group.
func (t *Table) Coordinator(group string) Broker {
	h := fnv.New64a()
	h.Write([]byte(group))
	return t.Brokers[t.highest(h.Sum64(), anyBroker)]
}

package steering

// Showing a client each broker under several ids.
//
// A client that puts one partition in a request, and with idempotence keeps five
// requests in flight on a connection, gets some twenty requests a second from
// an object store. But it opens a connection for each broker id, and any broker
// takes any partition, so more ids at the same address lift the limit.
//
// A producer gets them when a broker has seen it starve (starved.go), or when
// its client id asks. See journal/librdkafka-connections.md.

import (
	"context"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/state/fanout"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/route"
)

const (
	// MaxConnectionsPerBroker is the most ids under which a broker is shown.
	MaxConnectionsPerBroker = 256
	firstAliasID            = 1 << 30
	maxAliasedID            = firstAliasID/MaxConnectionsPerBroker - 1
)

// An aliasing deals partitions out to a broker's ids: run neighbours at a time, to
// count ids in turn. The zero value leaves them all to its own.
type aliasing struct{ run, count int32 }

// granted returns how a grant deals out a topic.
func granted(g fanout.Grant, t *topic.Topic) aliasing {
	if !g.Covers(t.ID) {
		return aliasing{}
	}
	return aliasing{run: g.Run, count: MaxConnectionsPerBroker}
}

// leader returns the id under which a partition's broker takes it.
func (a aliasing) leader(routes *route.Table, t *topic.Topic, partition int32) int32 {
	id, slot := t.Place(partition)
	broker := routes.Lane(id).ID
	if a.count == 0 {
		return broker
	}
	// Counting by lanes puts small topics side by side, as if they were one.
	place := int64(id)*lane.Slots + int64(slot)
	return AliasID(broker, int32(place/int64(a.run)%int64(a.count)))
}

// AliasID returns the ith id of a broker. The first is its own.
func AliasID(broker, i int32) int32 {
	if i == 0 || broker > maxAliasedID {
		return broker
	}
	return firstAliasID + broker*MaxConnectionsPerBroker + i
}

// aliases are those of one client.
type aliases struct {
	asked int32 // the connections to each broker that its id asks for
	grant fanout.Grant
}

// aliasesFor chooses them for a reply to Metadata.
func (c *Conn) aliasesFor(ctx context.Context, m Metadata) aliases {
	quirks := c.client.Profile()
	if quirks.ConfusedByAliases {
		return aliases{}
	}
	if m.From.Connections > 1 {
		return aliases{asked: m.From.Connections}
	}
	// Other clients may have the producer's host and id, and only an idempotent one may see aliases.
	// When a reply lacks an id, the client sends again what was in flight to it, whatever its retries.
	if !quirks.OnePartitionPerRequest || !c.starvation.produced.Load() {
		return aliases{}
	}

	client := m.From.inFanout()
	grant := c.controller.cfg.Fanout.Of(client)
	if grant.Run == 0 {
		return aliases{}
	}
	// It may write to more topics than were seen while it starved.
	var named []*topic.Topic
	if m.Named {
		named = slices.Collect(m.Topics)
	}
	next := extended(grant, named, grant.Run, c.controller.cfg.Topics.Current())
	if grant.Aging() || !equalGrants(next, grant) {
		_ = c.controller.cfg.Fanout.Replace(ctx, client, grant, next) // or the old one serves
	}
	return aliases{grant: c.controller.cfg.Fanout.Of(client)}
}

func (a aliases) of(t *topic.Topic) aliasing {
	if a.asked > 1 {
		return aliasing{run: 1, count: a.asked}
	}
	return granted(a.grant, t)
}

// addTo returns brokers, and then their aliases. The list does not depend on which
// topics were asked about, since such a client closes the connections that one lacks.
func (a aliases) addTo(brokers []route.Broker, routes *route.Table, router Router, topics *topic.Set) []route.Broker {
	ids := map[int32]route.Broker{}
	if a.asked > 1 {
		for at, b := range brokers {
			// One that has lost its lanes may still owe replies under each of its ids.
			leaving := at >= len(routes.Brokers)
			if !routes.Writes(b.ID) && !leaving && !router.WroteLately(b.ID) {
				continue
			}
			for i := int32(1); i < a.asked; i++ {
				ids[AliasID(b.ID, i)] = b
			}
		}
	}
	for _, id := range a.grant.Topics {
		t := topics.ByID(id)
		if t == nil {
			continue
		}
		dealt := a.of(t)
		for partition := range t.Partitions {
			id, _ := t.Place(partition)
			ids[dealt.leader(routes, t, partition)] = routes.Lane(id)
		}
	}

	all := slices.Clip(brokers)
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		if alias := ids[id]; alias.ID != id {
			alias.ID = id
			all = append(all, alias)
		}
	}
	return all
}

// withStandIns adds a stand-in for each id under which the client may have written to a broker
// that has just gone. A grant's ids need none, since only an idempotent producer is shown them.
func (a aliases) withStandIns(brokers []route.Broker, routes *route.Table) []route.Broker {
	all := routes.WithStandIns(brokers)
	for _, gone := range all[len(brokers):] {
		for i := int32(1); i < a.asked && gone.ID <= maxAliasedID; i++ {
			alias := gone
			alias.ID = AliasID(gone.ID, i)
			all = append(all, alias)
		}
	}
	return all
}

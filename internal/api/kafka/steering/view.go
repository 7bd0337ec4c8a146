package steering

// What a reply to Metadata shows. Two clients that ask at the same moment may be shown different things.

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// A Metadata is a request whose topics have been looked up.
type Metadata struct {
	From    Client
	Version int16
	Topics  iter.Seq[*topic.Topic] // those that its reply will have
	Named   bool                   // it names them, and does not ask for all
}

// A View is the cluster as one reply to Metadata shows it.
type View struct {
	// Routes is the routing on which it rests.
	Routes *route.Table

	conn        *Conn
	aliases     aliases
	sole        soleLeader
	withLeaving bool
}

// View chooses what to show. It may wait: for the catalog, for other brokers to prove alive, and for the routing to settle.
func (c *Conn) View(ctx context.Context, m Metadata) View {
	// The request's version may be what tells which client this is, so it is noticed first.
	needsSoleLeader := c.client.NoticeMetadata(m.Version)
	quirks := c.client.Profile()
	v := View{conn: c, withLeaving: quirks.HangsUpOnUnlisted}
	v.aliases = c.aliasesFor(ctx, m)
	if quirks.MetadataMinAge > 0 {
		c.controller.confirmLeaders(ctx, m)
	}
	// The routing is read last, so that it has what those waits have shown.
	v.Routes = c.controller.steadyRoutes(ctx, m.From.Zone)
	if needsSoleLeader {
		v.sole = soleLeader{id: v.Routes.SoleLeader(soleGroup(m.From.ID)).ID, chosen: true}
	}
	return v
}

// Brokers returns those to list. unsequenced says that the connection has carried a batch without a sequence number.
func (v View) Brokers(unsequenced bool) []route.Broker {
	cfg := &v.conn.controller.cfg
	brokers := v.Routes.Brokers
	// A broker that is leaving leads nothing, but may still owe this client replies.
	if v.withLeaving {
		brokers = cfg.Router.WithLeaving(brokers)
	}
	brokers = v.aliases.addTo(brokers, v.Routes, cfg.Router, cfg.Topics.Current())
	// Brokers that have just gone stay listed at a closed port, which keeps such a client to its limit on retries.
	// But until it has written, a producer looks like an admin client, which would wait for every listed broker.
	if v.conn.client.Profile().ResendsAfterHangingUp && unsequenced {
		brokers = v.aliases.withStandIns(brokers, v.Routes)
	}
	return brokers
}

// Leaders says which broker to show as the leader of each of a topic's partitions.
// Equal values give equal answers, so one can be the key of a cache.
type Leaders struct {
	routes  *route.Table
	topic   *topic.Topic
	aliases aliasing
	sole    soleLeader
}

// A soleLeader, if it is chosen, is shown in place of every partition's own.
type soleLeader struct {
	id     int32
	chosen bool
}

// Leaders returns those of a topic.
func (v View) Leaders(t *topic.Topic) Leaders {
	return Leaders{routes: v.Routes, topic: t, aliases: v.aliases.of(t), sole: v.sole}
}

// Of returns the id of a partition's leader.
func (l Leaders) Of(partition int32) int32 {
	if l.sole.chosen {
		return l.sole.id
	}
	return l.aliases.leader(l.routes, l.topic, partition)
}

// confirmLeaders is for a client that would keep a dead leader for seconds. A dead broker's
// lanes go to another, which may have died with it, so it checks again after a change.
func (s *Controller) confirmLeaders(ctx context.Context, m Metadata) {
	const mostChecks = 3
	var confirmed *route.Table
	for range mostChecks {
		routes := s.Routes(m.From.Zone)
		if routes == confirmed {
			return
		}
		s.cfg.Router.Confirm(ctx, leadersOf(m.Topics, routes))
		confirmed = routes
	}
}

func leadersOf(topics iter.Seq[*topic.Topic], routes *route.Table) []route.Broker {
	leaders := map[int32]route.Broker{}
	for t := range topics {
		for _, share := range t.Shares() {
			leader := routes.Lane(share.Lane)
			leaders[leader.ID] = leader
		}
	}
	return slices.Collect(maps.Values(leaders))
}

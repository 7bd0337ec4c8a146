package steering

// Which leaders a producer was shown, for the write path. It keeps batches without sequence numbers in order
// by taking them only through that leader (state/lane/writers.go). So this must agree with View.

import (
	"context"
	"hash/crc32"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// soleGroups is how many audiences of a zone are shown one leader for all partitions. It is the most brokers
// that those clients can use. It is part of the stored format, and at most 127.
const soleGroups = 32

// soleGroup returns that of a client. Its address cannot count, since brokers may see different ones.
func soleGroup(clientID string) uint8 {
	return uint8(crc32.ChecksumIEEE([]byte(clientID)) % soleGroups)
}

// A producerRouting is the leaders that Metadata shows to a producer. It is an ingest.Routing.
type producerRouting struct {
	router   Router
	audience lane.Audience
	zone     string

	// A client may have been shown each lane's own leader, or the sole leader of its group. For some, its requests do not say which.
	byLane, sole bool
	group        uint8
}

// Routing returns the leaders that the sender of a Produce of that version may have been shown. It allocates.
func (c *Conn) Routing(from Client, version int16) ingest.Routing {
	router := c.controller.cfg.Router
	routing := producerRouting{router: router, zone: router.Current().HomeOf(from.Zone)}
	// Clients that are shown different leaders are different audiences, each with its own writer of a lane.
	var audienceGroup uint8
	switch {
	case c.client.HasSoleLeader():
		routing.sole = true
		routing.group = soleGroup(from.ID)
		audienceGroup = 1 + routing.group
	case c.client.MayHaveSoleLeader(version):
		routing.byLane = true
		routing.sole = true
		routing.group = soleGroup(from.ID)
		audienceGroup = 1 + soleGroups + routing.group
	default:
		routing.byLane = true
	}
	routing.audience = lane.AudienceOf(routing.zone, audienceGroup)
	if routing.zone == "" && from.Zone != "" {
		routing.audience = lane.AudienceOf(lane.NoSuchZone, audienceGroup)
	}
	return routing
}

func (p producerRouting) Audience() lane.Audience { return p.audience }

func (p producerRouting) Read(ctx context.Context) (here func(lane.ID) bool, _ error) {
	router := p.router
	if err := router.Sync(ctx); err != nil {
		return nil, err
	}
	self := router.Self().ID
	routes := router.Steady(ctx).InZone(p.zone)
	isSoleLeader := p.sole && routes.SoleLeader(p.group).ID == self
	return func(id lane.ID) bool { return isSoleLeader || p.byLane && routes.Lane(id).ID == self }, nil
}

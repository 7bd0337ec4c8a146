package kafka

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/habit"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// insistFor is how long a connection's batches for a lane that has left are refused
// to keep their order. A client that follows Metadata is gone well within it. One that
// is not, behind a load balancer for instance, would otherwise never be served.
const insistFor = 5 * time.Second

// An orderGuard asks the write path to keep the order of a connection's batches that
// have no sequence number, when their lane moves. See ingest.ErrOvertaken.
type orderGuard struct {
	unsequenced atomic.Bool // there has been such a batch

	mu      sync.Mutex
	refused map[lane.ID]refusals
}

// refusals are when the client was first refused, and when the latest batch to be refused arrived.
type refusals struct{ first, latest time.Time }

// viewpoint returns the routing that the sender of a Produce follows.
func (c *conn) viewpoint(r *request) route.Viewpoint {
	routing := c.server.cfg.Router.From(r.who.zone)
	// Such a client would be refused for a lane that is elsewhere, and come straight back.
	if c.client.Profile().IgnoresMetadata || c.client.MayHaveSoleLeader(r.version) {
		return routing.Astray()
	}
	return routing
}

// protect is for a request that is about to be submitted.
func (g *orderGuard) protect(p *produceCall, routing route.Viewpoint) {
	// Without acks nobody would hear of a refusal, and late is better than lost.
	if p.acks == 0 {
		return
	}
	var follows ingest.Routing
	for i := range p.Batches {
		b := &p.Batches[i]
		if b.Err != nil || b.Producer != record.NoProducer {
			continue
		}
		if follows == nil {
			g.unsequenced.Store(true)
			follows = routing // one allocation for the request, and none for an idempotent one
		}
		if id, _ := b.Topic.Place(b.Partition); !g.insists(id, routing) {
			b.Follows = follows
		}
	}
}

// insists reports whether the client has gone on sending here, whatever it was told.
func (g *orderGuard) insists(id lane.ID, routing route.Viewpoint) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	r, refused := g.refused[id]
	if !refused {
		return false
	}
	// Once the lane has been back, its next move is a new matter.
	if !routing.Left(id, time.Now()) || routing.Departures().Of(id).After(r.first) {
		delete(g.refused, id)
		return false
	}
	return r.latest.Sub(r.first) >= insistFor
}

// review takes note of a batch's outcome, just before the client is told.
func (g *orderGuard) review(b *ingest.Batch, arrived time.Time) {
	if !errors.Is(b.Err, ingest.ErrOvertaken) {
		return
	}
	id, _ := b.Topic.Place(b.Partition)
	g.mu.Lock()
	defer g.mu.Unlock()
	r, known := g.refused[id]
	if !known {
		r.first = time.Now()
	}
	r.latest = arrived
	if g.refused == nil {
		g.refused = map[lane.ID]refusals{}
	}
	g.refused[id] = r
}

// firstWithStorageErrors is the version of Produce by which a client says that it knows KAFKA_STORAGE_ERROR (KIP-112).
const firstWithStorageErrors = 4

// countRetry keeps a client that CountsOnlyStorageErrors to its limit on retries, if b was refused and has no sequence number.
func countRetry(b *ingest.Batch, produceVersion int16, habits *habit.Profile) {
	if !habits.CountsOnlyStorageErrors || produceVersion < firstWithStorageErrors || b.Producer != record.NoProducer {
		return
	}
	if kind := errorKind(b.Err); kind == kerr.NotLeaderForPartition || kind == kerr.LeaderNotAvailable {
		b.Err = refusal{kerr.KafkaStorageError, b.Err.Error()}
	}
}

// needsStandIns reports whether a reply to Metadata must go on listing the brokers that have
// just gone, at a closed port. That keeps a client that ResendsAfterHangingUp to its limit on retries.
func (c *conn) needsStandIns(req *kmsg.MetadataRequest) bool {
	// Until it has written, a producer looks like an admin client, which would wait for every listed broker.
	return c.client.Profile().ResendsAfterHangingUp && len(req.Topics) > 0 && c.order.unsequenced.Load()
}

// noteUnsequenced tells countRetry of a batch that was refused, perhaps before it was parsed.
func noteUnsequenced(b *ingest.Batch, wire []byte) {
	if origin, ok := record.OriginOf(wire); ok && origin.Producer < 0 {
		b.Producer = record.NoProducer
	}
}

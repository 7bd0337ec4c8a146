package steering

// Keeping clients off a broker that is leaving, or has only just come back.
//
// One that stops or is drained answers all that it has read on the connections that it has, and closes those.
// Meanwhile it goes on listening, and stays in Metadata (View.Brokers). Its new connections must not
// come to be owed replies too, so their batches are refused. See journal/leaving-brokers.md.

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/api/kafka/quirk"
	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// MaxListingDelay is longer than a leaving broker usually takes to close a connection.
const MaxListingDelay = 1500 * time.Millisecond

// AwaitDismissals delays a listing of all topics until no leaving broker is closing its connections.
//
// The reply would send a producer to the new broker while it has batches that the old one will never read, and
// that it sends again only after the close, behind later ones. Its own requests for Metadata come after that close.
func (c *Conn) AwaitDismissals(ctx context.Context) {
	if !c.client.Profile().UnsequencedByDefault {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, MaxListingDelay)
	defer cancel()
	for c.controller.cfg.Router.AnyDismissing() && ctx.Err() == nil {
		_ = backoff.Sleep(ctx, MaxListingDelay/50) // the loop ends with ctx
	}
}

// BeginStop has the connections that are opened from now on refuse their batches. Call it before the broker leaves the routing.
func (s *Controller) BeginStop() { s.stopping.Store(new(time.Now())) }

// refuseWhileLeaving refuses the batches of a connection that was opened after this broker began to leave.
func (c *Conn) refuseWhileLeaving(batches []ingest.Batch) {
	stopping := c.controller.stopping.Load()
	afterStop := stopping != nil && c.opened.After(*stopping)
	drained := c.controller.cfg.Router.DrainedSince()
	afterDrain := !drained.IsZero() && c.opened.After(drained)
	if !afterStop && !afterDrain {
		return
	}

	// A drain can last for ever. A client that stays for longer than any needs
	// to ask for metadata cannot leave, behind a load balancer for instance.
	m := &c.produceMoves
	if m.turnedAway.IsZero() {
		m.turnedAway = time.Now()
	}
	insists := time.Since(m.turnedAway) >= quirk.LongestMetadataMinAge || c.client.Profile().IgnoresMetadata
	if insists && !afterStop {
		return
	}
	for i := range batches {
		// With a sequence number a batch can safely be repeated, so it is refused only to let the process end.
		b := &batches[i]
		if b.Err == nil && (afterStop || b.Producer == record.NoProducer) {
			b.Err = ErrMoved
		}
	}
}

// returnKnownAfter is how long the other brokers get to hear that this one is back. AwaySince takes half a second off.
const returnKnownAfter = 1500 * time.Millisecond

// refuseWhileUnlisted is for a broker that has just been away. A client that ResendsAfterHangingUp connects here again, and
// meanwhile asks another broker over a new connection, which may still leave this one out. It would repeat what is in flight here.
func (c *Conn) refuseWhileUnlisted(batches []ingest.Batch) {
	if !c.client.Profile().ResendsAfterHangingUp {
		return
	}
	router := c.controller.cfg.Router
	if !router.AwaySince(time.Now().Add(-returnKnownAfter)) {
		return
	}
	isOther := func(b route.Broker) bool { return b.ID != router.Self().ID }
	if !slices.ContainsFunc(router.Current().Brokers, isOther) {
		return // the client has nobody else to ask
	}
	for i := range batches {
		if b := &batches[i]; b.Err == nil && b.Producer == record.NoProducer {
			b.Err = ErrMoved
		}
	}
}

package broker

import (
	"context"
	"fmt"
	"net"
	"strconv"

	"github.com/tarnhq/tarn/internal/stream/peer"
)

// newPeers returns the links between this broker's writer and sequencer, and those of all others.
func (p *parts) newPeers() *peer.Network {
	return peer.New(peer.Config{
		Cluster: p.member.KafkaID(), Aliases: p.member.KafkaIDs(), Self: p.cfg.Self.ID, Local: p.sequencer.Connect, Dial: p.dialSequencer,
		RoundTrip: p.vitals.RoundTrip, Logger: p.cfg.Logger, Registerer: p.cfg.Registerer,
	})
}

func (p *parts) dialSequencer(ctx context.Context, id int32) (net.Conn, error) {
	b, running := p.router.Find(id)
	if !running || p.cfg.DialPeer == nil {
		return nil, fmt.Errorf("broker %d is not in the routing, or cannot be called", id)
	}
	return p.cfg.DialPeer(ctx, net.JoinHostPort(b.Host, strconv.Itoa(int(b.Port))))
}

package broker

import (
	"errors"
	"net"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
)

// turnAwayFor is how long one look at the catalog is followed by closing the connections that wait at the port.
const turnAwayFor = 100 * time.Millisecond

// awaitUpgrade is cluster.StartConfig.AwaitingUpgrade.
//
// While the earlier release serves, which may be for days, a client that has picked this broker should
// try another. During the pause there is no other, and one that is kept waiting uses up no retries.
func (b *Broker) awaitUpgrade(reason error) {
	if reason == nil {
		b.awaitedUpgrade.Store(nil)
		return
	}
	b.awaitedUpgrade.Store(&reason)
	if port, ok := b.cfg.Kafka.(*net.TCPListener); ok && errors.Is(reason, cluster.ErrUpgradeNotBegun) {
		turnAway(port)
	}
}

// turnAway ignores errors: at worst a client waits until its own timeout.
func turnAway(port *net.TCPListener) {
	if port.SetDeadline(time.Now().Add(turnAwayFor)) != nil {
		return
	}
	for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
		_ = conn.Close()
	}
	_ = port.SetDeadline(time.Time{})
}

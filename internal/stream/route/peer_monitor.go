package route

import (
	"context"
	"errors"
	"io"
	"net"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A lease cannot be shorter than two seconds, but a process that dies closes its
// connections at once. So each broker has peer monitors: others that hold a connection
// to it and send nothing. One whose connection breaks, and whose next is refused,
// takes the broker out of the routing. If that was a mistake, the broker finds its
// key gone and puts it back. Silence proves nothing, and is left to the lease.
const (
	peerMonitors = 2

	dialTimeout          = 2 * time.Second
	takeOutTimeout       = 5 * time.Second
	minRedial, maxRedial = 20 * time.Millisecond, 30 * time.Second
)

// Dial is the Config.Dial for real networks. Its keep-alives find a machine that
// has come back without closing its connections, and wake no process.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 5}}
	return dialer.DialContext(ctx, network, address)
}

// isPeerMonitor reports whether self is one of the brokers that watch peer. Those on
// other machines come first, since a machine's brokers tend to die together.
func isPeerMonitor(self, peer Broker, all []Broker) bool {
	rank := func(b Broker) uint64 {
		r := mix(mix(uint64(peer.ID))^uint64(b.ID)) >> 1
		if b.Host != peer.Host {
			r |= 1 << 63
		}
		return r
	}
	ahead, own := 0, rank(self)
	for _, b := range all {
		if b != peer && rank(b) > own {
			if ahead++; ahead == peerMonitors {
				return false
			}
		}
	}
	return self.ID != peer.ID
}

// A monitoredPeer is one life of a broker: a restart announces it at a new revision.
type monitoredPeer struct {
	Broker
	revision catalog.Revision
}

// monitorPeers watches this broker's share of the others until ctx ends.
func (r *Router) monitorPeers(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	watching := map[monitoredPeer]context.CancelFunc{}
	for ctx.Err() == nil {
		latest, all := r.news.Load(), r.view.Load().members
		for w, stop := range watching {
			if latest.leases[w.Broker] != w.revision || !isPeerMonitor(r.cfg.Self, w.Broker, all) {
				stop()
				delete(watching, w)
			}
		}
		for b, revision := range latest.leases {
			if w := (monitoredPeer{b, revision}); watching[w] == nil && isPeerMonitor(r.cfg.Self, b, all) {
				ctx, stop := context.WithCancel(ctx)
				watching[w] = stop
				wg.Go(func() { r.watch(ctx, w) })
			}
		}
		select {
		case <-latest.old:
		case <-ctx.Done():
		}
	}
}

func (r *Router) watch(ctx context.Context, w monitoredPeer) {
	retry := backoff.Backoff{Min: minRedial, Max: maxRedial}
	// The address is for clients, and may always have been closed to brokers.
	for reached := false; ; {
		began := time.Now()
		err := r.holdConnection(ctx, net.JoinHostPort(w.Host, strconv.Itoa(int(w.Port))))
		if reached && errors.Is(err, syscall.ECONNREFUSED) && ctx.Err() == nil {
			r.takeOut(ctx, w)
		}
		// A port that closes resets the connections that it has not accepted yet.
		reached = err == nil || reached && errors.Is(err, syscall.ECONNRESET)
		if err == nil && time.Since(began) > dialTimeout {
			retry.Reset()
		}
		if retry.Wait(ctx) != nil {
			return
		}
	}
}

// takeOut waits for its outcome even if ctx ends, because news of the deletion
// ends the watch, and can come before the reply.
func (r *Router) takeOut(ctx context.Context, w monitoredPeer) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), takeOutTimeout)
	defer cancel()
	// The other's announcement is what tells a broker that has been out that it was away: see noteLapse.
	// So only one that is listed, and knows it, may remove that.
	own := r.news.Load().leases[r.cfg.Self]
	if own == 0 {
		return
	}
	key := brokerKey(w.ID)
	asKnown := []catalog.Cond{catalog.Unchanged(key, w.revision), catalog.Unchanged(brokerKey(r.cfg.Self.ID), own)}
	if r.commit(ctx, asKnown, catalog.Delete(catalog.Key(key)), catalog.Delete(catalog.Key(stayingKey(w.ID)))) == nil {
		r.cfg.Logger.Info("a broker refuses connections; took it out of the routing", "broker", w.ID)
	}
}

// holdConnection returns nil when a connection that it made has ended.
func (r *Router) holdConnection(ctx context.Context, address string) error {
	dialing, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := r.cfg.Dial(dialing, "tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	_, _ = io.Copy(io.Discard, conn)
	return nil
}

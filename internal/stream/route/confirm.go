package route

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// The clients of a broker that is killed hear of it as soon as its peer monitors do, and
// ask for metadata before those have taken it out. Some then keep the stale answer for
// five seconds. So a broker can first probe the brokers that it is about to name.
const (
	// probeTimeout is how long a probe waits. Silence proves nothing.
	probeTimeout = 100 * time.Millisecond
	// takeOutTime is how long the peer monitors are given after a refusal.
	takeOutTime = 500 * time.Millisecond
	// A probe that was answered stands for probeLife. One that only cost time stands for vainProbeLife.
	probeLife     = 50 * time.Millisecond
	vainProbeLife = 10 * time.Second
	// maxProbes bounds the brokers of one call. If there are more, they are taken on trust.
	maxProbes = 32
)

// A probe is one check that a broker is alive, shared by all who want to know.
type probe struct {
	done    chan struct{}
	expires time.Time // set before done is closed
}

type probes struct {
	mu     sync.Mutex
	latest map[int32]*probe
}

// Confirm gives those of brokers that have just died a moment to leave the routing.
// It takes one round trip if all are alive.
func (r *Router) Confirm(ctx context.Context, brokers []Broker) {
	if r.cfg.Dial == nil || len(brokers) > maxProbes {
		return
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, b := range brokers {
		if b == r.cfg.Self {
			continue
		}
		p, fresh := r.probes.join(b.ID)
		wg.Go(func() {
			if fresh {
				p.expires = time.Now().Add(r.probeBroker(ctx, b))
				close(p.done)
			}
			<-p.done
		})
	}
}

// join returns a broker's probe, and whether the caller must make it.
func (ps *probes) join(broker int32) (_ *probe, fresh bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.latest[broker]; p != nil && !p.expired() {
		return p, false
	}
	if ps.latest == nil {
		ps.latest = map[int32]*probe{}
	}
	p := &probe{done: make(chan struct{})}
	ps.latest[broker] = p
	return p, true
}

func (p *probe) expired() bool {
	select {
	case <-p.done:
		return time.Now().After(p.expires)
	default:
		return false
	}
}

// probeBroker returns for how long the probe should stand.
func (r *Router) probeBroker(ctx context.Context, b Broker) time.Duration {
	err := r.awaitHangUp(ctx, b)
	if err == nil || ctx.Err() != nil {
		return probeLife
	}
	dead := errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET)
	if dead && r.awaitAbsence(ctx, b) {
		return probeLife
	}
	return vainProbeLife // it is slow, or its port is not open to brokers
}

// awaitHangUp connects, says that it has nothing to send, and waits for the broker to close.
// Connecting is not enough: a process that is dying may still have its port.
func (r *Router) awaitHangUp(ctx context.Context, b Broker) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := r.cfg.Dial(ctx, "tcp", net.JoinHostPort(b.Host, strconv.Itoa(int(b.Port))))
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.CloseWrite() // the read finds a reset too
		_, err = io.Copy(io.Discard, conn)
	}
	return err
}

func (r *Router) awaitAbsence(ctx context.Context, b Broker) (absent bool) {
	ctx, cancel := context.WithTimeout(ctx, takeOutTime)
	defer cancel()
	for {
		changed := r.Changed()
		if !slices.Contains(r.view.Load().members, b) {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

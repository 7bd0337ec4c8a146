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
// five seconds. So a broker can first knock at the brokers that it is about to name.
const (
	// knockTime is how long a knock waits. Silence proves nothing.
	knockTime = 100 * time.Millisecond
	// takeOutTime is how long the peer monitors are given after a refusal.
	takeOutTime = 500 * time.Millisecond
	// A knock that was answered stands for knockLife. One that only cost time stands for vainKnockLife.
	knockLife     = 50 * time.Millisecond
	vainKnockLife = 10 * time.Second
	// maxKnocks bounds the brokers of one call. If there are more, they are taken on trust.
	maxKnocks = 32
)

// A knock is one check that a broker is alive, shared by all who want to know.
type knock struct {
	done    chan struct{}
	expires time.Time // set before done is closed
}

type knocks struct {
	mu     sync.Mutex
	latest map[int32]*knock
}

// Confirm gives those of brokers that have just died a moment to leave the routing.
// It takes one round trip if all are alive.
func (r *Router) Confirm(ctx context.Context, brokers []Broker) {
	if r.cfg.Dial == nil || len(brokers) > maxKnocks {
		return
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, b := range brokers {
		if b == r.cfg.Self {
			continue
		}
		k, fresh := r.knocks.join(b.ID)
		wg.Go(func() {
			if fresh {
				k.expires = time.Now().Add(r.knockAt(ctx, b))
				close(k.done)
			}
			<-k.done
		})
	}
}

// join returns a broker's knock, and whether the caller must make it.
func (ks *knocks) join(broker int32) (_ *knock, fresh bool) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	if k := ks.latest[broker]; k != nil && !k.expired() {
		return k, false
	}
	if ks.latest == nil {
		ks.latest = map[int32]*knock{}
	}
	k := &knock{done: make(chan struct{})}
	ks.latest[broker] = k
	return k, true
}

func (k *knock) expired() bool {
	select {
	case <-k.done:
		return time.Now().After(k.expires)
	default:
		return false
	}
}

// knockAt returns for how long the knock should stand.
func (r *Router) knockAt(ctx context.Context, b Broker) time.Duration {
	err := r.awaitHangUp(ctx, b)
	if err == nil || ctx.Err() != nil {
		return knockLife
	}
	dead := errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET)
	if dead && r.awaitAbsence(ctx, b) {
		return knockLife
	}
	return vainKnockLife // it is slow, or its port is not open to brokers
}

// awaitHangUp connects, says that it has nothing to send, and waits for the broker to close.
// Connecting is not enough: a process that is dying may still have its port.
func (r *Router) awaitHangUp(ctx context.Context, b Broker) error {
	ctx, cancel := context.WithTimeout(ctx, knockTime)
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

package broker

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/tarnhq/tarn/internal/api/kafka"
	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/stream/route"
)

const (
	// silentAfter is how long a broker that has left the routing has to answer a ping.
	silentAfter = 600 * time.Millisecond
	// maxPinged is how many of those that leave together are pinged. Every broker does so.
	maxPinged = 3

	// A warning costs each connection one request, on every broker at once. So after
	// warningBurst of them, the writers that leave within warningEvery share one.
	warningBurst = 3
	warningEvery = 20 * time.Second
)

// warnOfSilence tells this broker's clients when a writer has left the routing without
// being able to tell them itself in time. One that stops, is killed or is drained closes its connections.
func (p *parts) warnOfSilence(ctx context.Context) {
	if p.cfg.DialPing == nil {
		return
	}
	silences := make(chan struct{}, 1)
	var warning sync.WaitGroup
	defer warning.Wait()
	warning.Go(func() {
		paceWarnings(ctx, silences, func() {
			_ = backoff.Sleep(ctx, p.router.SteadyFor()) // or they would be shown it again
			p.cfg.Logger.Info("a broker is silent or slow; telling clients to ask for metadata")
			p.kafka.WarnClients()
		})
	})

	seen := p.router.Current()
	silence := false
	for ctx.Err() == nil {
		changed := p.router.Changed()
		routes := p.router.Current()
		gone := slices.DeleteFunc(slices.Clone(seen.Brokers), func(b route.Broker) bool {
			return b == p.cfg.Self || slices.Contains(routes.Brokers, b) || !seen.Writes(b.ID)
		})
		seen = routes
		if len(gone) > 0 {
			// Their lanes may have gone to a neighbour that is about to vanish too, so look
			// again first. A client that has just asked for metadata is slow to ask again.
			silence = silence || slices.ContainsFunc(gone, p.isSlow) || p.anySilent(ctx, gone)
			continue
		}
		if silence {
			wake.Notify(silences)
			silence = false
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// paceWarnings calls warn after each silence, at once or when its turn has come, until ctx ends.
func paceWarnings(ctx context.Context, silences <-chan struct{}, warn func()) {
	turns := rate.NewLimiter(rate.Every(warningEvery), warningBurst)
	for {
		select {
		case <-silences:
		case <-ctx.Done():
			return
		}
		if turns.Wait(ctx) != nil {
			return
		}
		select {
		case <-silences: // it came during the wait, so this warning serves for it too
		default:
		}
		warn()
	}
}

// anySilent pings a few of the brokers, chosen at random. It changes their order.
func (p *parts) anySilent(ctx context.Context, brokers []route.Broker) bool {
	ctx, cancel := context.WithTimeout(ctx, silentAfter)
	defer cancel()
	var silent atomic.Bool
	var pings sync.WaitGroup
	rand.Shuffle(len(brokers), func(i, j int) { brokers[i], brokers[j] = brokers[j], brokers[i] })
	for _, b := range brokers[:min(len(brokers), maxPinged)] {
		pings.Go(func() {
			conn, err := p.cfg.DialPing(ctx, net.JoinHostPort(b.Host, strconv.Itoa(int(b.Port))))
			if err == nil {
				defer func() { _ = conn.Close() }() // nothing is left to send
				err = kafka.Pinger{Conn: conn}.Ping(ctx)
			}
			if isSilence(ctx, err) {
				silent.Store(true)
			}
		})
	}
	pings.Wait()
	return silent.Load()
}

// isSilence tells an unreachable machine from one that refuses or closes connections.
func isSilence(ctx context.Context, err error) bool {
	deadline, _ := ctx.Deadline()
	timedOut := err != nil && !time.Now().Before(deadline)
	return timedOut || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
}

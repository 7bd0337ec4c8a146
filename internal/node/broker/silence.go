package broker

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tarnhq/tarn/internal/stream/route"
)

// silentAfter is how long a broker that has left the routing has to answer a ping.
const silentAfter = 600 * time.Millisecond

// warnOfSilence tells this broker's clients when a writer has left the routing without
// being able to tell them itself in time. One that stops, is killed or is drained closes its connections.
func (p *parts) warnOfSilence(ctx context.Context) {
	if p.cfg.DialPing == nil {
		return
	}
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
			silence = slices.ContainsFunc(gone, p.isSlow) || p.anySilent(ctx, gone) || silence
			continue
		}
		if silence {
			p.cfg.Logger.Info("a broker is silent or slow; telling clients to ask for metadata")
			p.kafka.WarnClients()
			silence = false
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (p *parts) anySilent(ctx context.Context, brokers []route.Broker) bool {
	ctx, cancel := context.WithTimeout(ctx, silentAfter)
	defer cancel()
	var silent atomic.Bool
	var pings sync.WaitGroup
	for _, b := range brokers {
		pings.Go(func() {
			pinger, err := p.dialBroker(ctx, b)
			if err == nil {
				defer pinger.Close()
				err = pinger.Ping(ctx)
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

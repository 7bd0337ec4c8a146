package transaction

// Some clients drop a request when they cannot dial their coordinator, and only look for the next.
// That look-up is the one chance to tell them, so each broker remembers which coordinators have gone.

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/stream/route"
)

const (
	// redialTime is how long a client may still fail to dial a broker that is back. It backs off for up to half of that.
	redialTime = time.Minute
	// lossSkew is how far the clock that has dated a producer's last change may be ahead.
	lossSkew = 10 * time.Second
	// maxFormer bounds the coordinators that are remembered.
	maxFormer = 256
)

// formerCoordinators are the brokers that clients may take for their coordinator.
type formerCoordinators struct {
	since time.Time // of what came before, nothing is known

	mu  sync.Mutex
	all map[route.Broker]absence
}

// An absence is zero for a broker that has been running all along.
type absence struct{ began, ended time.Time }

func (a absence) lasts() bool { return !a.began.IsZero() && a.ended.IsZero() }

// note takes in the routing, and returns when the latest absence began that a client may still meet.
func (f *formerCoordinators) note(current route.Broker, router Router) (latest time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	if _, known := f.all[current]; !known {
		if len(f.all) >= maxFormer {
			maps.DeleteFunc(f.all, func(_ route.Broker, a absence) bool { return now.Sub(a.began) > redialTime })
		}
		f.all[current] = absence{}
	}
	// If none is older than this broker, the coordinator before it has gone unseen.
	if now.Sub(f.since) < redialTime && router.IsOldest() {
		latest = f.since
	}
	for b, a := range f.all {
		found, running := router.Find(b.ID)
		switch isGone := !running || found != b; {
		case isGone && !a.lasts():
			a = absence{began: now}
		case !isGone && a.lasts():
			a.ended = now
		case !isGone && now.Sub(a.ended) > redialTime:
			a = absence{}
		}
		f.all[b] = a
		if a.began.After(latest) {
			latest = a.began
		}
	}
	return latest
}

// LostSince returns when a coordinator went that the producer with an id may still have tried to dial.
// It returns the zero Time if there is none, or if the id is new or has been used since.
func (c *Coordinator) LostSince(ctx context.Context, name string) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	// A client hears of a kill before the routing does.
	coordinator := c.coordinator()
	c.former.note(coordinator, c.cfg.Router)
	c.cfg.Router.Confirm(ctx, []route.Broker{coordinator})
	lost := c.former.note(c.coordinator(), c.cfg.Router)
	if lost.IsZero() {
		return lost, nil
	}

	p, err := txn.Look(ctx, c.cfg.Ledger, func(s *txn.State) *txn.Producer { return s.ByName(name) })
	if p == nil {
		return time.Time{}, err
	}
	if now := c.cfg.Now(); !now.IsZero() && now.Sub(time.UnixMilli(p.ChangedMs))+lossSkew < time.Since(lost) {
		return time.Time{}, nil
	}
	return lost, nil
}

package health

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// usualTime is how long a delay must last to count as usual.
	usualTime = 20 * time.Second

	// A node that has got used to a delay cannot tell when its peers recover. So while it is slow by
	// any standard, it asks to be compared once there has been no round for recheckAfter. If the delay
	// alone makes events late, that is urgentRecheckAfter.
	recheckAfter       = time.Minute
	urgentRecheckAfter = 10 * time.Second
	urgentDelay        = time.Second
)

// watchSelf suspects this node whenever its ordinary work is much slower than usual.
func (m *Monitor) watchSelf(ctx context.Context) {
	usual := make([]time.Duration, len(m.cfg.Gauges))
	for i, g := range m.cfg.Gauges {
		usual[i] = g.Usual
	}
	for last := time.Now(); m.cfg.Activity.awaitLook(ctx) == nil; {
		weight := min(float64(time.Since(last))/float64(usualTime), 0.5)
		last = time.Now()
		if m.Standings().Share(m.cfg.Self.Name) == 0 {
			continue // and it does not get used to being slow
		}
		for i, g := range m.cfg.Gauges {
			if g.Recent == nil {
				continue
			}
			recent, known := g.Recent()
			if !known {
				continue
			}
			if recent > g.Signal.Limit(usual[i]) || m.needsRecheck(g, recent) {
				m.suspect(ctx, g.Signal.Name)
			}
			// So when all are slow for good, the suspicions die away.
			usual[i] += time.Duration(weight * float64(recent-usual[i]))
		}
	}
}

func (m *Monitor) needsRecheck(g Gauge, recent time.Duration) bool {
	if g.Usual == 0 || recent <= g.Signal.Limit(g.Usual) {
		return false
	}
	quiet := time.Since(*m.lastRound.Load())
	return quiet >= recheckAfter || recent >= urgentDelay && quiet >= urgentRecheckAfter
}

// suspect asks for this node to be compared with its peers, if there is a place for it.
// Nor does it renew a suspicion while others may be waiting, so they all take turns.
func (m *Monitor) suspect(ctx context.Context, signal string) {
	self, latest := m.cfg.Self.Name, m.news.Load()
	if latest.hasFreshSuspicion(self) || m.merelyFull() || m.isCrowded(latest) {
		return
	}
	m.metrics.suspected(signal)
	m.commit(ctx, suspicionRequest, nil, catalog.Put(m.keys.suspicions()+self, nil))
}

// isCrowded reports whether a round has no place for this node, or there is nobody to compare it with.
func (m *Monitor) isCrowded(latest *news) bool {
	nodes := m.shuffledNodes()
	return len(nodes) < 2 || latest.suspects(nodes).crowded
}

// merelyFull reports whether this node's own work explains its delays. That work would
// do the same to any other node, so it needs help, and must not be avoided. A node that
// has fallen sick is full too, but gets much less done than it did.
func (m *Monitor) merelyFull() bool {
	if m.cfg.Overwhelmed != nil && m.cfg.Overwhelmed() {
		return true
	}
	return m.cfg.Full != nil && m.cfg.Full() && m.cfg.Activity.output.keepsUp()
}

package route

// Which broker answers for the whole cluster when a client asks them all.
//
// A client asks the brokers that it knows of, and may have learned those minutes ago. The one that it
// most surely knows is the one that has been in Metadata longest: the oldest. Each broker decides for
// itself, by waiting for those that were listed before it to go. Where two might disagree, both answer.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// oldestHandover is how long the oldest broker still answers after it has left Metadata.
	// A client may have asked its successor a moment before that took over.
	oldestHandover = 10 * time.Second
	// surelySeen is more than two brokers' news differ by.
	surelySeen = 5 * time.Second
	// olderTimeout is more than a broker stays in Metadata once it is silent.
	olderTimeout = 2 * brokerTTL
)

// A tenure is one unbroken stay of a broker in Metadata.
type tenure struct {
	revision catalog.Revision // of its announcement
	since    time.Time        // as this broker saw it
}

// An ageRank is one broker's place among the others. It never changes once it is shared.
type ageRank struct {
	tenures map[Broker]tenure
	ahead   map[Broker]tenure // those that were listed before this broker, and still are
	oldest  bool
	retired time.Time // when it last ceased to be the oldest
}

// next returns the ageRank once these brokers are the ones in Metadata.
func (s ageRank) next(self Broker, listed []Broker, announced map[Broker]catalog.Revision, now time.Time) ageRank {
	next := ageRank{tenures: map[Broker]tenure{}, ahead: map[Broker]tenure{}, retired: s.retired}
	for _, b := range listed {
		t, known := s.tenures[b]
		if !known || t.revision != announced[b] {
			t = tenure{revision: announced[b], since: now}
		}
		next.tenures[b] = t
	}

	own, isListed := next.tenures[self]
	justListed := own != s.tenures[self]
	for b, t := range next.tenures {
		// A broker that returns from a drain has its old announcement, so revisions alone do not tell.
		wasHereFirst := t.revision < own.revision || now.Sub(t.since) >= surelySeen
		if justListed && wasHereFirst || !justListed && s.ahead[b] == t {
			next.ahead[b] = t
		}
	}
	next.oldest = isListed && len(next.ahead) == 0
	if s.oldest && !next.oldest {
		next.retired = now
	}
	return next
}

// IsOldest reports whether this broker has been in Metadata longer than any other, or had until just now.
// With no broker listed, each one's Metadata has itself alone.
func (r *Router) IsOldest() bool {
	s := r.news.Load().ageRank
	return s.oldest || len(s.tenures) == 0 || time.Since(s.retired) < oldestHandover
}

// HandingOver reports whether this broker is the oldest only because it was until just now. Its successor is one too.
func (r *Router) HandingOver() bool {
	s := r.news.Load().ageRank
	return !s.oldest && time.Since(s.retired) < oldestHandover
}

// nextOlder returns the last to be listed of the brokers that are ahead of this one.
func (s ageRank) nextOlder() (_ monitoredPeer, exists bool) {
	if len(s.ahead) == 0 {
		return monitoredPeer{}, false
	}
	b := slices.MaxFunc(slices.Collect(maps.Keys(s.ahead)), func(a, b Broker) int {
		return cmp.Compare(s.ahead[a].revision, s.ahead[b].revision)
	})
	return monitoredPeer{b, s.ahead[b].revision}, true
}

// ConfirmOldest returns once a broker that is ahead of this one has been seen alive, or none is left. Call it before IsOldest.
//
// The oldest broker is still listed just after it has died. If all others left the answer to it, a client
// would ask it until it had restarted, as the most junior, and so hear nothing from anybody.
func (r *Router) ConfirmOldest(ctx context.Context) error {
	if r.cfg.Dial == nil {
		return nil
	}
	var silent monitoredPeer
	var silentSince time.Time
	for {
		// Each asks the next in line, so that the oldest is not asked by all.
		older, exists := r.news.Load().ageRank.nextOlder()
		if !exists || r.isUnreachable(older) || r.awaitHangUp(ctx, older.Broker) == nil {
			return nil
		}
		if older != silent {
			silent = older
			silentSince = time.Now()
		}
		// One that keeps its lease for so long is alive, and its port is not open to brokers.
		if time.Since(silentSince) >= olderTimeout {
			r.unreachable.Store(&older)
			return nil
		}
		if err := backoff.Sleep(ctx, probeTimeout); err != nil {
			return err
		}
	}
}

func (r *Router) isUnreachable(peer monitoredPeer) bool {
	known := r.unreachable.Load()
	return known != nil && *known == peer
}

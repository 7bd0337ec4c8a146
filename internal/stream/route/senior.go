package route

// Which broker answers for the whole cluster when a client asks them all.
//
// A client asks the brokers that it knows of, and may have learned those minutes ago. The one that it
// most surely knows is the one that has been in Metadata longest: the senior. Each broker decides for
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
	// seniorHandover is how long a senior still answers after it has left Metadata.
	// A client may have asked its successor a moment before that took over.
	seniorHandover = 10 * time.Second
	// surelySeen is more than two brokers' news differ by.
	surelySeen = 5 * time.Second
	// elderPatience is more than a broker stays in Metadata once it is silent.
	elderPatience = 2 * brokerTTL
)

// A tenure is one unbroken stay of a broker in Metadata.
type tenure struct {
	revision catalog.Revision // of its announcement
	since    time.Time        // as this broker saw it
}

// A seniority is one broker's place among the others. It never changes once it is shared.
type seniority struct {
	tenures map[Broker]tenure
	ahead   map[Broker]tenure // those that were listed before this broker, and still are
	senior  bool
	retired time.Time // when it last ceased to be the senior
}

// next returns the seniority once these brokers are the ones in Metadata.
func (s seniority) next(self Broker, listed []Broker, announced map[Broker]catalog.Revision, now time.Time) seniority {
	next := seniority{tenures: map[Broker]tenure{}, ahead: map[Broker]tenure{}, retired: s.retired}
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
	next.senior = isListed && len(next.ahead) == 0
	if s.senior && !next.senior {
		next.retired = now
	}
	return next
}

// Senior reports whether this broker has been in Metadata longer than any other, or had until just now.
// With no broker listed, each one's Metadata has itself alone.
func (r *Router) Senior() bool {
	s := r.news.Load().seniority
	return s.senior || len(s.tenures) == 0 || time.Since(s.retired) < seniorHandover
}

// HandingOver reports whether this broker is the Senior only because it was until just now. Its successor is one too.
func (r *Router) HandingOver() bool {
	s := r.news.Load().seniority
	return !s.senior && time.Since(s.retired) < seniorHandover
}

// elder returns the last to be listed of the brokers that are ahead of this one.
func (s seniority) elder() (_ monitoredPeer, exists bool) {
	if len(s.ahead) == 0 {
		return monitoredPeer{}, false
	}
	b := slices.MaxFunc(slices.Collect(maps.Keys(s.ahead)), func(a, b Broker) int {
		return cmp.Compare(s.ahead[a].revision, s.ahead[b].revision)
	})
	return monitoredPeer{b, s.ahead[b].revision}, true
}

// ConfirmSeniority returns once a broker that is ahead of this one has been seen alive, or none is left. Call it before Senior.
//
// A senior that has just died is still listed. If all others left the answer to it, a client
// would ask it until it had restarted, as the most junior, and so hear nothing from anybody.
func (r *Router) ConfirmSeniority(ctx context.Context) error {
	if r.cfg.Dial == nil {
		return nil
	}
	var silent monitoredPeer
	var silentSince time.Time
	for {
		// Each asks the next in line, so that the senior is not asked by all.
		elder, exists := r.news.Load().seniority.elder()
		if !exists || r.isUnreachable(elder) || r.awaitHangUp(ctx, elder.Broker) == nil {
			return nil
		}
		if elder != silent {
			silent = elder
			silentSince = time.Now()
		}
		// One that keeps its lease for so long is alive, and its port is not open to brokers.
		if time.Since(silentSince) >= elderPatience {
			r.unreachable.Store(&elder)
			return nil
		}
		if err := backoff.Sleep(ctx, knockTime); err != nil {
			return err
		}
	}
}

func (r *Router) isUnreachable(peer monitoredPeer) bool {
	known := r.unreachable.Load()
	return known != nil && *known == peer
}

package witness

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// maxBands bounds a Log in a cluster whose topics come and go. The oldest bands are forgotten, which only costs their proofs.
const maxBands = 4096

// A Log is one broker's Statement in the making, and outlives the catalog's runs. It is safe for concurrent use, and a nil Log notes nothing.
type Log struct {
	mu    sync.Mutex
	bands map[lane.Band]*bandLog
}

type bandLog struct {
	committed *lane.BandEntry // or nil
	// verified says that a later era is known to have committed. earlier is the one from before a change of era, until that is known of it.
	verified bool
	earlier  *lane.BandEntry

	term Term // zero if the broker has made no claim
}

// NewLog returns an empty one.
func NewLog() *Log { return &Log{bands: map[lane.Band]*bandLog{}} }

// Committed notes an entry that the catalog holds.
func (l *Log) Committed(e *lane.BandEntry) {
	l.note(e, func(b *bandLog) {
		last := b.committed
		if last != nil && cmp.Or(cmp.Compare(e.Era, last.Era), cmp.Compare(e.Position, last.Position)) <= 0 {
			return
		}
		if last != nil && last.Era < e.Era && !b.verified {
			b.earlier = last
		}
		b.committed = e
		b.verified = false
	})
}

// Unverified returns the claims of an era's epoch from before that era, which no later era is known to have kept.
func (l *Log) Unverified(before cluster.Era) (claims []*lane.BandEntry) {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, b := range l.bands {
		for _, e := range b.ofEpoch(before) {
			if cluster.Era(e.Era) < before && (e == b.earlier || !b.verified) {
				claims = append(claims, e)
			}
		}
	}
	return claims
}

// Verified notes that a later era has kept some claims.
func (l *Log) Verified(claims []*lane.BandEntry) {
	for _, e := range claims {
		l.note(e, func(b *bandLog) {
			b.verified = b.verified || e == b.committed
			if e == b.earlier {
				b.earlier = nil
			}
		})
	}
}

// ofEpoch returns the committed claims of an era's epoch, in order. A later epoch's were
// read from a restored catalog, just before the broker noticed.
func (b *bandLog) ofEpoch(era cluster.Era) []*lane.BandEntry {
	return slices.DeleteFunc([]*lane.BandEntry{b.earlier, b.committed}, func(e *lane.BandEntry) bool {
		return e == nil || cluster.Era(e.Era).Epoch() != era.Epoch()
	})
}

// Claimed notes a claim that this broker has made as its band's sequencer.
func (l *Log) Claimed(claim *lane.BandEntry) {
	l.note(claim, func(b *bandLog) {
		if !b.term.isOf(claim) {
			b.term = Term{Band: claim.Band, Era: cluster.Era(claim.Era), Opener: claim.Term, Base: claim.Base}
			// As a rule that is the opener. If the band had been forgotten, any earlier claim may have been sent.
			b.term.Sent = claim.Position - 1
		}
	})
}

// Sending must come before the sequencer sends one of its claims to the catalog.
func (l *Log) Sending(claim *lane.BandEntry) {
	l.note(claim, func(b *bandLog) {
		if b.term.isOf(claim) {
			b.term.Sent = max(b.term.Sent, claim.Position)
		}
	})
}

func (t Term) isOf(claim *lane.BandEntry) bool {
	return t.Era == cluster.Era(claim.Era) && t.Opener == claim.Term
}

// note passes over entries that are no claims. Those have no era, and give out no offset to an event.
func (l *Log) note(e *lane.BandEntry, change func(*bandLog)) {
	if l == nil || e.Kind != lane.KindClaim {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bands[e.Band] == nil {
		if len(l.bands) == maxBands {
			delete(l.bands, slices.Min(slices.Collect(maps.Keys(l.bands))))
		}
		l.bands[e.Band] = new(bandLog)
	}
	change(l.bands[e.Band])
}

// Statement returns what has been noted, with the newest era and log object that the broker knows of otherwise.
func (l *Log) Statement(era cluster.Era, logObject catalog.Revision) *Statement {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &Statement{Era: era, LogObject: logObject}
	for _, b := range l.bands {
		for _, e := range b.ofEpoch(era) {
			s.Committed = append(s.Committed, e)
			s.Era = max(s.Era, cluster.Era(e.Era))
		}
		if b.term != (Term{}) {
			s.Terms = append(s.Terms, b.term)
			s.Era = max(s.Era, b.term.Era)
		}
	}
	slices.SortStableFunc(s.Committed, func(a, b *lane.BandEntry) int { return cmp.Compare(a.Band, b.Band) })
	slices.SortFunc(s.Terms, func(a, b Term) int { return cmp.Compare(a.Band, b.Band) })
	return s
}

// Put stores a Statement under a name from Cluster.NewName, unless it says nothing.
func Put(ctx context.Context, store objstore.Store, name string, s *Statement) error {
	if s.LogObject == 0 && len(s.Committed) == 0 && len(s.Terms) == 0 {
		return nil
	}
	return store.Put(objstore.Foreground(ctx), lane.Folder+name+suffix, s.Encode())
}

package sequence

// A late claim is one that its writer's segment does not carry. The sequencer stores it in a segment
// that holds nothing else. That may be while the writer's PUT is still under way.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
)

const (
	maxClaimPuts     = 8
	maxClaimPutBytes = 4 << 20
)

// A lateClaim is how far the sequencer has got with storing one claim.
type lateClaim struct {
	storing, stored bool
	generation      cluster.Generation // of the segment that has it
	began, retryAt  time.Time
}

// doubtsStore reports whether the i-th open entry waits unusually long for this broker's own writer, while
// another has stored a later one. It is then stored as a late claim too. That tells one slow PUT,
// which a cut can pass, from a broker that has lost the store and must be replaced.
func (t *tenure) doubtsStore(i int) bool {
	e := t.open[i]
	if !e.waitsForOwnWriter() || time.Since(e.made) < e.offer.member.record.patience()/2 {
		return false
	}
	return slices.ContainsFunc(t.open[i+1:], func(later *openEntry) bool {
		return later.offer != nil && !later.offer.own && later.offer.report.Stored
	})
}

func (e *openEntry) waitsForOwnWriter() bool {
	return e.offer.own && e.offer.member != nil && !e.offer.report.Stored
}

// testsStore reports whether that doubt has yet to be settled.
func (e *openEntry) testsStore() bool { return e.late.storing && e.waitsForOwnWriter() }

func (t *tenure) storeLateClaims() {
	for i, e := range t.open {
		if e.offer == nil || e.encoded != nil || e.late.storing || e.late.stored {
			continue
		}
		missed := e.offer.late || e.offer.report.Sealed || e.offer.report.Stored
		isDue := missed && !e.isCarried() || t.doubtsStore(i)
		if !isDue || !e.isApproved() || time.Now().Before(e.late.retryAt) {
			continue
		}
		e.late.storing = true
		e.late.began = time.Now()
		t.s.lateClaims.queue.add(claimToStore{e.claim.Encoded, &e.sealed, func(outcome lateClaim) {
			t.post(func() { e.late = outcome })
		}})
	}
}

// lateClaims stores those of all bands together.
type lateClaims struct {
	s     *Sequencer
	queue *batcher[claimToStore]
}

type claimToStore struct {
	encoded  []byte
	needless *atomic.Bool
	done     func(lateClaim)
}

func newLateClaims(s *Sequencer) *lateClaims {
	l := &lateClaims{s: s}
	l.queue = newBatcher(maxClaimPuts, claimsThatFit, l.put)
	return l
}

func claimsThatFit(waiting []claimToStore) (n int) {
	for bytes := 0; n < len(waiting) && bytes < maxClaimPutBytes; n++ {
		bytes += len(waiting[n].encoded)
	}
	return n
}

func (l *lateClaims) put(running context.Context, claims []claimToStore) {
	// A claim that was deferred may have reached its writer's segment after all.
	claims = slices.DeleteFunc(claims, func(c claimToStore) bool { return c.needless.Load() })
	if len(claims) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(running, callTimeout)
	defer cancel()
	encoded := make([][]byte, len(claims))
	for i, claim := range claims {
		encoded[i] = claim.encoded
	}

	var outcome lateClaim
	segment, err := l.s.cfg.PutClaims(ctx, encoded)
	if err == nil {
		outcome.generation, outcome.stored = cluster.GenerationOf(segment)
		l.s.metrics.lateClaims.Add(float64(len(claims)))
	} else if running.Err() == nil {
		outcome.retryAt = time.Now().Add(backoff.Jitter(maxRetry))
		l.s.warn("cannot store claims; will retry", "error", err)
	}
	for _, claim := range claims {
		claim.done(outcome)
	}
}

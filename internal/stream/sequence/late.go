package sequence

// A late claim is one that its writer's segment does not carry. The sequencer stores it in a segment
// that holds nothing else. That may be while the writer's PUT is still under way.

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	maxClaimPuts     = 8
	maxClaimPutBytes = 4 << 20
)

// A lateClaim is how far the sequencer has got with storing one claim.
type lateClaim struct {
	storing, stored bool
	object          string             // the segment that has it
	generation      cluster.Generation // of that
	retryAt         time.Time
}

func (t *tenure) storeLateClaims() {
	for _, e := range t.open {
		if e.offer == nil || e.encoded != nil || e.late.storing || e.late.stored {
			continue
		}
		// A claim may still get into its writer's segment, until the PUT has begun or the writer was told not to wait.
		missed := e.offer.late || e.offer.report.Sealed || e.offer.report.Stored
		if !missed || e.isCarried() || e.isOutdated() || time.Now().Before(e.late.retryAt) {
			continue
		}
		e.late.storing = true
		t.s.lateClaims.queue.add(claimToStore{e.claim.Encoded, func(outcome lateClaim) {
			t.post(func() { e.late = outcome })
		}})
	}
}

// lateClaims stores those of all bands together.
type lateClaims struct {
	s        *Sequencer
	queue    *batcher[claimToStore]
	failures catalog.FailureStreak
}

type claimToStore struct {
	encoded []byte
	done    func(lateClaim)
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
	ctx, cancel := context.WithTimeout(running, l.s.storeTimeout())
	defer cancel()
	encoded := make([][]byte, len(claims))
	for i, claim := range claims {
		encoded[i] = claim.encoded
	}

	var outcome lateClaim
	segment, err := l.s.cfg.PutClaims(ctx, encoded)
	worthReporting := l.failures.Persists(err)
	if err == nil {
		outcome.object = segment
		outcome.generation, outcome.stored = cluster.GenerationOf(segment)
		l.s.metrics.lateClaims.Add(float64(len(claims)))
	} else if running.Err() == nil {
		outcome.retryAt = time.Now().Add(backoff.Jitter(maxRetry))
		if worthReporting {
			l.s.warn("cannot store claims; will retry", "error", err)
		}
	}
	for _, claim := range claims {
		claim.done(outcome)
	}
}

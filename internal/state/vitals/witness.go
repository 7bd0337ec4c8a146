package vitals

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// A witness makes witnessWrites small PUTs, one after the other, and reports for witnessFor more.
	witnessWrites = 3
	witnessFor    = time.Second
	// witnessTimeout is the delay of a PUT that fails.
	witnessTimeout = 2 * time.Second
	// witnessRest bounds what a store that stays slow for everybody is asked.
	witnessRest = 4 * time.Second
)

// Witness has this broker measure itself and report, though it may have no work. It does not block, and may be called at any rate.
func (m *Meter) Witness() { wake.Notify(m.summoned) }

// witness answers each call of Witness, until ctx ends.
func (m *Meter) witness(ctx context.Context, store objstore.Store) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.summoned:
		}
		var slowest time.Duration
		for range witnessWrites {
			slowest = max(slowest, timeWrite(ctx, store))
		}
		m.uploads.add(slowest)
		m.witnessing.Store(true)
		_ = backoff.Sleep(ctx, witnessFor) // the loop ends with ctx
		m.witnessing.Store(false)
		_ = backoff.Sleep(ctx, witnessRest)
		select {
		case <-m.summoned: // it is out of date
		default:
		}
	}
}

func timeWrite(ctx context.Context, store objstore.Store) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	began := time.Now()
	if objstore.ProbeWrite(ctx, store) != nil {
		return witnessTimeout
	}
	return time.Since(began)
}

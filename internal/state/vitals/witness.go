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
		m.measuring.Store(true)
		// That takes long enough for a seat to report that an outage has ended.
		for range witnessWrites {
			m.uploads.add(timeWrite(ctx, store))
			_ = backoff.Sleep(ctx, lookEvery)
		}
		m.witnessing.Store(true)
		_ = backoff.Sleep(ctx, witnessFor) // the loop ends with ctx
		m.witnessing.Store(false)
		m.measuring.Store(false)
		_ = backoff.Sleep(ctx, witnessRest)
		select {
		case <-m.summoned: // it is out of date
		default:
		}
	}
}

func timeWrite(ctx context.Context, store objstore.Store) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, longestCall)
	defer cancel()
	began := time.Now()
	if objstore.ProbeWrite(ctx, store) != nil {
		return longestCall
	}
	return time.Since(began)
}

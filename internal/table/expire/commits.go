package expire

import (
	"context"
	"math"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/state/txn"
)

// Transactions tells when a topic's were open. txn.Ledger.Periods is one. Nil is for a cluster that has none.
type Transactions func(context.Context, topic.ID) (txn.Periods, error)

// Cutoff returns a time such that a table's events which were written before it were committed before committedMs.
// It costs a read of the catalog, so it is asked only once something is old enough by the time of its writing.
//
// While the ledger cannot be read, nothing is old enough. The ledger reports that itself.
func (periodsOf Transactions) Cutoff(ctx context.Context, id topic.ID, committedMs int64) (writtenMs int64) {
	if periodsOf == nil {
		return committedMs
	}
	periods, err := periodsOf(ctx, id)
	if err != nil {
		return math.MinInt64 / 2 // which can still be subtracted
	}
	return periods.Cutoff(committedMs)
}

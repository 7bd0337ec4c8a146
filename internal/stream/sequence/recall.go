package sequence

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// A recall looks in the store for those of one block's producers that have been idle.
type recall struct {
	from  *lane.State // has the runs that are searched
	found lane.Recalled
	ended bool
}

// recalled returns what is known to hold for a lane as it is now.
func (b *offeredBlock) recalled(l *laneState) lane.Recalled {
	if b.recall == nil || !l.state.RecallsLike(b.recall.from) {
		return nil
	}
	return b.recall.found
}

// prepareProducers reports whether all of a block's producers are known, and otherwise sees to it that they will be.
func (t *tenure) prepareProducers(l *laneState, sent *Block, block *offeredBlock) bool {
	block.unrecalled = nil
	if !t.ensureLoaded(l) {
		return false
	}
	offers := []lane.Offer{sent.Offer}
	block.unrecalled = l.state.Forgotten(offers, block.recalled(l))
	if len(block.unrecalled) == 0 {
		return true
	}
	if block.recall != nil && !block.recall.ended || time.Now().Before(l.retryAt) {
		return false
	}

	ids := l.state.Forgotten(offers, nil)
	r := &recall{from: l.state.ForRecall()}
	block.recall = r
	t.s.metrics.recalls.Add(float64(len(ids)))
	t.spawn(func(ctx context.Context) func() {
		var found lane.Recalled
		err := t.s.readInTurn(ctx, func(ctx context.Context) (err error) {
			found, err = t.s.log.Recall(ctx, r.from, ids)
			return err
		})
		return func() {
			r.found = found
			r.ended = true
			t.noteRead(l, err)
			// A repair may have replaced the object.
			l.reviewDue = l.reviewDue || damage.Is(err)
		}
	})
	return false
}

package ingest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// holdPoll is how often a lane that refuses held producers asks whether an
// operator has released them.
const holdPoll = time.Second

// followRemakes checkpoints the lanes for which `tarn repair` asks. Their stored
// producers are damaged, and this broker's memory may be the only other copy.
func (w *Writer) followRemakes(ctx context.Context) {
	remake := func(items []catalog.Item) {
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, item := range items {
			id, ok := lane.ParseRemakeKey(item.Key)
			if l := w.lanes[id]; ok && l != nil && l.running {
				l.remake.Store(true)
				nudge(l.wake)
			}
		}
	}
	catalog.NewMirror(w.cfg.Catalog, catalog.MirrorConfig{Range: catalog.Prefix(lane.RemakePrefix), Hint: true, OnChange: remake}).Run(ctx)
}

// noteDamage asks for a mend after every few bad reads. One alone is usually of a checkpoint that has just been replaced.
func (l *laneWriter) noteDamage() {
	const readsPerReport = 3
	l.badReads++
	if l.badReads%readsPerReport == 0 && l.w.cfg.Damaged != nil {
		l.w.cfg.Damaged(l.id)
	}
}

// refuseHeld turns the outcomes of held producers into ones that clients retry.
func (l *laneWriter) refuseHeld(outcomes []lane.Outcome) (refused bool) {
	for i, o := range outcomes {
		if o.Err != nil && errors.Is(o.Err, lane.ErrHeld) {
			outcomes[i].Err = errHeld
			refused = true
		}
	}
	return refused
}

var errHeld = fmt.Errorf("%w: %w", ErrRefused, lane.ErrHeld)

// reviewHold learns whether the lane's hold has been released.
func (l *laneWriter) reviewHold(ctx context.Context) {
	if time.Since(l.holdReviewed) < holdPoll {
		return
	}
	l.holdReviewed = time.Now()
	l.w.warn("refusing producers whose sequence numbers were lost; restart them, or run `tarn repair --accept-loss`", "lane", l.id)
	// After an error the next refusal asks again.
	if c, err := l.w.log.ReadCheckpoint(ctx, l.id); err == nil {
		l.adopt(c)
	}
}

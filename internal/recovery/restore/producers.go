package restore

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// A producerTrail is what the log objects tell of a lane's producers. Without those, a batch
// that was stored, and whose answer was lost with the catalog, is stored again by its retry.
type producerTrail struct {
	checkpoint *lane.Checkpoint
	base       *lane.Checkpoint              // checkpoint, or an earlier one if its producers are lost
	entries    map[lane.Position]*lane.Entry // those after base
	kept       bool
	held       bool // none is kept, and the lane refuses them
}

func newProducerTrail(checkpoint *lane.Checkpoint) producerTrail {
	return producerTrail{checkpoint: checkpoint, base: checkpoint, entries: map[lane.Position]*lane.Entry{}}
}

// add keeps the first entry of each position, or a later copy of it that says more.
func (p *producerTrail) add(e *lane.Entry) {
	first := p.entries[e.Position]
	saysMore := first != nil && !first.CanBeApplied() && (e.CanBeApplied() || e.Pointer != nil) && firstCopy(e.Block) == firstCopy(first.Block)
	if e.Position <= p.base.Position || first != nil && !saysMore {
		return
	}
	// A lane needs no checkpoint until its first offset, and its band's entries before that tell nothing of it.
	if e.Runs == [lane.Slots]lane.Run{} && e.CanBeApplied() && p.base.Hot.Object == "" {
		p.base = &lane.Checkpoint{Position: e.Position}
		maps.DeleteFunc(p.entries, func(position lane.Position, _ *lane.Entry) bool { return position < e.Position })
		return
	}
	// A copy, or each entry would keep its whole log object in memory.
	p.entries[e.Position] = e.Clone()
}

// isWhole reports whether the entries so far follow on from base, and all tell of their producers or point at a claim that does.
func (p *producerTrail) isWhole() bool {
	for position, e := range p.entries {
		if !e.CanBeApplied() && e.Pointer == nil || position > p.base.Position+lane.Position(len(p.entries)) {
			return false
		}
	}
	return true
}

// chooseBases goes back to an earlier checkpoint in each lane whose newest has lost its producers.
// The entries since then lead to the same state, if the log objects have them whole.
func (b *builder) chooseBases(ctx context.Context) error {
	earlier := map[lane.ID]map[lane.Position]*lane.Checkpoint{} // of the lanes that need one
	work, working := errgroup.WithContext(ctx)
	work.SetLimit(maxParallel)
	for id, l := range b.lanes {
		work.Go(func() error {
			err := b.verifyHot(working, l.producers.checkpoint)
			if !damage.Is(err) {
				return err
			}
			// Without a catalog log nothing keeps a backup's checkpoint from the sweep.
			if l.producers.checkpoint.HasHot() && b.HadCatalogLog() {
				b.report(fmt.Errorf("the producers of lane %d cannot be read from its checkpoint: %w", id, err))
			}
			b.mu.Lock()
			defer b.mu.Unlock()
			earlier[id] = map[lane.Position]*lane.Checkpoint{0: {}} // a lane begins without producers
			return nil
		})
	}
	if err := work.Wait(); err != nil || len(earlier) == 0 {
		return err
	}

	err := b.Checkpoints(ctx, func(id lane.ID, c *lane.Checkpoint) {
		if found := earlier[id]; found != nil && found[c.Position] == nil && c.Position < b.lanes[id].producers.checkpoint.Position {
			found[c.Position] = c
		}
	})
	if err != nil {
		return err
	}
	work, working = errgroup.WithContext(ctx)
	work.SetLimit(maxParallel)
	for id, found := range earlier {
		work.Go(func() error { return b.chooseBase(working, &b.lanes[id].producers, found) })
	}
	return work.Wait()
}

// chooseBase takes the newest of some earlier checkpoints whose producers can be read.
func (b *builder) chooseBase(ctx context.Context, p *producerTrail, earlier map[lane.Position]*lane.Checkpoint) error {
	for _, position := range slices.Backward(slices.Sorted(maps.Keys(earlier))) {
		c := earlier[position]
		// Entries tell neither of producers that have turned cold, nor of a hold.
		if !slices.Equal(c.Cold, p.checkpoint.Cold) || c.Hold != p.checkpoint.Hold || c.Gaps != p.checkpoint.Gaps {
			return nil
		}
		if err := b.verifyHot(ctx, c); !damage.Is(err) {
			p.base = c
			return err
		}
	}
	return nil
}

func (b *builder) verifyHot(ctx context.Context, c *lane.Checkpoint) error {
	return damage.Insist(ctx, func() error { return lane.Log{Store: b.store}.VerifyHot(ctx, c) })
}

// holdProducers is for a lane that could not be given its producers. Any from before the restore
// may be about to retry a batch that is stored, so the lane refuses them all.
func (b *builder) holdProducers(l *laneTail) {
	// Without a catalog log no restore has the producers, and they are forgotten as a matter of course.
	if !b.HadCatalogLog() || l.Ends == [lane.Slots]record.Offset{} {
		return
	}
	id := b.epoch.Identity()
	l.HoldProducers(id.FirstProducerID(), b.nowMs(), backup.AccountObject(id))
	l.producers.held = true
}

// keepProducers gives a lane its producers, as of each slot's last restored event.
// lost counts the offsets that may have been given out after that. It reports whether the state could be had.
func (b *builder) keepProducers(ctx context.Context, l *laneTail, lost [lane.Slots]record.Offset) (found bool, _ error) {
	checkpoint := l.producers.base
	// Log.Restore wants to see that the lane has reached its checkpoint.
	entries := []*lane.Entry{{Position: checkpoint.Position}}
	for _, position := range slices.Sorted(maps.Keys(l.producers.entries)) {
		entries = append(entries, l.producers.entries[position])
	}
	l.producers.entries = nil
	if slices.ContainsFunc(entries[1:], func(e *lane.Entry) bool { return !e.CanBeApplied() }) ||
		slices.ContainsFunc(checkpoint.Cold, func(run lane.ColdRun) bool { return !b.exists(run.Object) }) {
		return false, nil
	}
	var state *lane.State
	err := damage.Insist(ctx, func() (err error) {
		state, err = lane.Log{Store: b.store}.Restore(ctx, l.Lane, checkpoint, entries)
		return err
	})
	if damage.Is(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}

	for slot, end := range state.Ends {
		if end < l.Ends[slot] {
			return false, nil // it knows nothing of the last restored batches
		}
	}

	stale := b.staleSlots(l, state, lost)
	var base *lane.Checkpoint
	err = damage.Insist(ctx, func() (err error) {
		base, err = lane.Log{Store: b.store}.ForgetLost(ctx, state, checkpoint, stale, l.Ends, b.epoch.NewName)
		return err
	})
	if damage.Is(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	l.KeepProducers(state, base)
	l.producers.kept = true
	return true, nil
}

// staleSlots returns those in which state is ahead of the last restored event, or producers may be.
func (b *builder) staleSlots(l *laneTail, state *lane.State, lost [lane.Slots]record.Offset) (stale lane.SlotSet) {
	for slot, end := range state.Ends {
		// The slot of a topic that is lost will be given to another.
		if end > 0 && !l.known.Has(lane.Slot(slot)) {
			stale |= 1 << slot
		}
	}
	for _, tenant := range b.topics.Tenants(l.Lane) {
		for _, slot := range tenant.Partitions() {
			// A producer sends a lost batch again, unless it was acknowledged. Then its
			// next one would be out of order for ever.
			lostAcknowledged := lost[slot] > 0 && (l.lostCommits || b.cfg.SkipOffsets || b.ackedEarly(tenant.Topic))
			// Up to level 3 a compactor may fold what no log object has yet. But if the segments of
			// those events are swept, or log objects are damaged, one may have had them.
			folded := l.given[slot] - l.Ends[slot]
			lostLogObjects := folded > l.stray[slot] || folded > 0 && len(b.Damaged) > 0
			if state.Ends[slot] != l.Ends[slot] || lostAcknowledged || lostLogObjects {
				stale |= 1 << slot
			}
		}
	}
	return stale
}

// ackedEarly reports whether a topic's events were acknowledged before the bucket had their offsets.
func (b *builder) ackedEarly(t *topic.Topic) bool {
	if b.HadClaims() {
		return false
	}
	return !b.HadCatalogLog() || !t.Config.AcksAfterTranscript() || b.unawaited(t.ID)
}

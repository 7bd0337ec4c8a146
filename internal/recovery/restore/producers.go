package restore

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// A producerTrail is what the Images tell of a lane's producers. Without those, a batch
// that was stored, and whose answer was lost with the catalog, is stored again by its retry.
type producerTrail struct {
	checkpoint *lane.Checkpoint
	base       *lane.Checkpoint              // checkpoint, or an earlier one if its producers are lost
	entries    map[lane.Position]*lane.Entry // those after base
	kept       lane.SlotSet
}

// add keeps the first entry of each position, or a later copy of it that says more.
func (p *producerTrail) add(e *lane.Entry) {
	first := p.entries[e.Position]
	saysMore := first != nil && !first.CanBeApplied() && e.CanBeApplied() && e.Block == first.Block
	if e.Position <= p.base.Position || first != nil && !saysMore {
		return
	}
	// A copy, or each entry would keep its whole Image in memory.
	if copied, err := lane.DecodeEntry(e.Encode()); err == nil {
		p.entries[e.Position] = copied
	}
}

// chooseBases goes back by one checkpoint in each lane whose newest has lost its producers.
// The entries since then lead to the same state, if the Images have them whole.
func (b *builder) chooseBases(ctx context.Context) error {
	earlier := map[lane.ID]*lane.Checkpoint{} // of the lanes that need one
	work, working := errgroup.WithContext(ctx)
	work.SetLimit(maxParallel)
	for id, l := range b.lanes {
		work.Go(func() error {
			err := backup.Insist(working, func() error { return lane.Log{Store: b.store}.VerifyHot(working, l.producers.checkpoint) })
			if !isDamage(err) {
				return err
			}
			// Without a transcript nothing keeps a backup's checkpoint from the sweep.
			if l.producers.checkpoint.HasHot() && b.Level >= level.Transcript {
				b.report(fmt.Errorf("the producers of lane %d cannot be read from its checkpoint: %w", id, err))
			}
			b.mu.Lock()
			defer b.mu.Unlock()
			earlier[id] = new(lane.Checkpoint)
			return nil
		})
	}
	if err := work.Wait(); err != nil || len(earlier) == 0 {
		return err
	}

	err := b.Checkpoints(ctx, func(id lane.ID, c *lane.Checkpoint) {
		if best := earlier[id]; best != nil && best.Position < c.Position && c.Position < b.lanes[id].producers.checkpoint.Position {
			earlier[id] = c
		}
	})
	for id, c := range earlier {
		// Entries tell neither of producers that have turned cold, nor of a hold.
		if p := &b.lanes[id].producers; slices.Equal(c.Cold, p.checkpoint.Cold) && c.Hold == p.checkpoint.Hold {
			p.base = c
		}
	}
	return err
}

// keepProducers gives a lane its producers, in each slot where their state is exactly that of
// the last restored event. A stale state is worse than none. lost counts the offsets that may
// have been given out after that event.
func (b *builder) keepProducers(ctx context.Context, l *laneTail, lost [lane.Slots]record.Offset) error {
	checkpoint := l.producers.base
	// Log.Restore wants to see that the lane has reached its checkpoint.
	entries := []*lane.Entry{{Position: checkpoint.Position}}
	for _, position := range slices.Sorted(maps.Keys(l.producers.entries)) {
		entries = append(entries, l.producers.entries[position])
	}
	l.producers.entries = nil
	if slices.ContainsFunc(entries[1:], func(e *lane.Entry) bool { return !e.CanBeApplied() }) ||
		slices.ContainsFunc(checkpoint.Cold, func(run lane.ColdRun) bool { return !b.exists(run.Object) }) {
		return nil
	}
	var state *lane.State
	err := backup.Insist(ctx, func() (err error) {
		state, err = lane.Log{Store: b.store}.Restore(ctx, l.Lane, checkpoint, entries)
		return err
	})
	if isDamage(err) {
		return nil
	} else if err != nil {
		return err
	}

	stale := b.staleSlots(l, state, lost)
	var base *lane.Checkpoint
	err = backup.Insist(ctx, func() (err error) {
		base, err = lane.Log{Store: b.store}.ForgetSlots(ctx, state, checkpoint, stale, b.epoch.NewName)
		return err
	})
	if isDamage(err) {
		return nil
	} else if err != nil {
		return err
	}
	l.KeepProducers(state, base)
	l.producers.kept = ^stale
	return nil
}

// staleSlots returns those in which state is not exactly that of the last restored event.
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
			lostAcknowledged := lost[slot] > 0 && !tenant.Topic.Config.AcksAfterTranscript()
			// A compactor may fold what no Image has yet. But if the segments of
			// those events are swept, or Images are damaged, one may have had them.
			folded := l.given[slot] - l.Ends[slot]
			lostImages := folded > l.stray[slot] || folded > 0 && len(b.Damaged) > 0
			if state.Ends[slot] != l.Ends[slot] || lostAcknowledged || lostImages {
				stale |= 1 << slot
			}
		}
	}
	return stale
}

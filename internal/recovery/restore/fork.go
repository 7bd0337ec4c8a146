package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/copies"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// readForks reads those of the catalog that is brought back, and of the epochs after it.
func (b *builder) readForks(ctx context.Context) error {
	forks, guessed, err := backup.ForksIn(ctx, b.store, b.Root)
	if err != nil {
		return err
	}
	b.forks, b.forksGuessed = forks, guessed
	if guessed && len(forks) > 0 {
		b.report(errors.New("where earlier restores left the history is lost, so a repair may take rows of table files that they gave up"))
	}

	// If a later epoch was accepted and has lost its log objects, its files may have other events at offsets that this restore has again.
	for _, object := range slices.Sorted(maps.Keys(b.objects)) {
		if !backup.IsLaterForksObject(object, b.Root.Cluster) {
			continue
		}
		forks, err := backup.GetForks(ctx, b.store, object)
		if damage.Is(err) {
			b.report(fmt.Errorf("%s cannot be read, so a repair may take rows of table files that a restore gave up: %w", object, err))
		} else if err != nil {
			return err
		}
		if len(forks) > 0 {
			began := forks[len(forks)-1]
			b.passedHoles[began.Generation] = began.Holes
			b.passedOver = append(b.passedOver, backup.Fork{
				Generation: b.epoch.Generation(), Since: began.Generation, Ends: began.Ends, Revived: began.Revived, RevivedFrom: began.RevivedFrom,
			})
		}
	}
	return nil
}

// isOfEpoch reports whether an object was written under the catalog that is brought back.
func (b *builder) isOfEpoch(object string) bool {
	isAbout := func(f backup.Fork) bool { return f.Follows(object) }
	return !slices.ContainsFunc(b.forks, isAbout) && !slices.ContainsFunc(b.passedOver, isAbout)
}

// addFork stores the earlier Forks in the new catalog, and this restore's after them.
func (b *builder) addFork(ctx context.Context) error {
	if b.forksGuessed {
		b.forks = nil // or the files that the tables have from before then could never be found again
	}
	b.forks = append(b.forks, b.passedOver...)
	for _, fork := range b.forks {
		maps.DeleteFunc(fork.Ends, func(id topic.ID, _ index.Offsets) bool { return b.tables[id] == nil })
		maps.DeleteFunc(fork.Holes, func(id topic.ID, _ []backup.Hole) bool { return b.tables[id] == nil })
	}
	own := backup.Fork{Generation: b.epoch.Generation(), Ends: map[topic.ID]index.Offsets{}, Holes: map[topic.ID][]backup.Hole{}, RevivedFrom: map[topic.ID]int32{}}
	for id, t := range b.tables {
		own.Ends[id] = t.kept
		if t.revived > 0 {
			own.Revived = true
			own.RevivedFrom[id] = t.Partitions - t.revived
		}
		if len(t.holes) > 0 {
			own.Holes[id] = t.holes
		}
	}
	b.forks = append(b.forks, own)
	return putAll(ctx, b.keys, nil, backup.ForkItems(b.forks))
}

// maxEarlierEntries is over a minute of them at the peak, which is for how long segments outlive their folding.
const maxEarlierEntries = 1 << 20

// noteSegment keeps an entry whose segment is still there, for a table that turns out to need its events again. The caller holds mu.
func (b *builder) noteSegment(l *laneTail, e *lane.Entry) {
	// A slot that no log object knows of will be given to another topic.
	if e.Filled()&^l.known != 0 || !b.exists(e.Block.Segment) || l.noted[e.Position] || b.earlierEntries == maxEarlierEntries {
		return
	}
	l.noted[e.Position] = true
	l.withSegments = append(l.withSegments, e)
	b.earlierEntries++
}

// readEarlierEntries takes over those that the restore before has kept.
func (b *builder) readEarlierEntries(ctx context.Context) error {
	entries, err := backup.EarlierEntries(ctx, b.store, b.Root.Cluster)
	for _, e := range entries {
		e.Block.Segment, _ = copies.Listed(b.objects, e.Block.Segment)
		if l := b.lanes[e.Lane]; l != nil && b.exists(e.Block.Segment) && b.earlierEntries < maxEarlierEntries {
			l.withSegments = append(l.withSegments, e)
			b.earlierEntries++
		}
	}
	return err
}

// leaveForRepairs stores what a repair needs to use the objects from before the restore.
func (b *builder) leaveForRepairs(ctx context.Context) error {
	var entries []*lane.Entry
	for _, l := range b.lanes {
		for _, e := range l.withSegments {
			entries = append(entries, b.withoutCommittedSpans(e))
		}
	}
	id := b.epoch.Identity()
	if err := backup.PutEarlierEntries(ctx, b.store, id, entries); err != nil {
		return err
	}
	return b.store.Put(ctx, backup.ForksObject(id), backup.EncodeForks(b.forks))
}

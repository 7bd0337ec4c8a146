package restore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/copies"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// generalSkip is what Config.SkipOffsets skips: over an hour of a partition that takes 50,000 events a second.
const generalSkip = 1 << 28

// A laneTail is what is known of a lane beyond its tables.
//
// Ends begins where the tables end, and buildLane moves it on. Invariant: after that, no slot with a topic ends
// before given or claimed, so those offsets are not given out again.
type laneTail struct {
	lane.Rebuild
	entries map[lane.Position]*lane.Entry // those that a table lacks
	// known are the slots that had been given to a topic as of the restored topics.
	known lane.SlotSet
	// given is where each slot is proven to have ended at some time, and stray how many
	// offsets it may have given out after that.
	given, stray [lane.Slots]record.Offset
	// claimed is where the stranded claims end, and lostCommits says that some entry before them is proven lost.
	claimed     [lane.Slots]record.Offset
	lostCommits bool
	producers   producerTrail
	// entered is given by entries alone.
	entered [lane.Slots]record.Offset
	// ordered is given by the entries that a migration has recorded.
	ordered [lane.Slots]record.Offset
	// logged is given without what only table files tell of.
	logged [lane.Slots]record.Offset
	// withSegments are the entries, folded or not, whose segments are in the bucket. noted has the positions of this epoch's.
	withSegments []*lane.Entry
	noted        map[lane.Position]bool
	// next has, for each slot, the earliest known entry that is not before its table's position.
	next [lane.Slots]*lane.Entry
}

// readEntries gathers the lanes' entries from the spills, the log objects and the claims.
func (b *builder) readEntries(ctx context.Context) error {
	for _, id := range b.topics.LanesInUse() {
		b.lanes[id] = b.newLaneTail(id)
		b.newestMs = max(b.newestMs, b.lanes[id].TimeMs)
		checkpoint, err := lane.Log{Catalog: b.old}.ReadCheckpoint(ctx, id)
		if err != nil {
			return err
		}
		b.lanes[id].producers = newProducerTrail(checkpoint)
	}
	if err := b.chooseBases(ctx); err != nil {
		return err
	}
	if err := b.eachLane(ctx, b.readSpills); err != nil {
		return err
	}
	// The log objects are read newest first, until no lane has a gap. The anchor says where they end in each band,
	// and so where the claims in the segments take over.
	anchor, beforeLoss, err := b.Entries(ctx, cataloglog.EntryVisitor{OfBand: b.addBandEntry, OfLane: b.addEntry, HasAll: b.hasAllEntries})
	if err != nil {
		return err
	}
	if err := b.readClaims(ctx, anchor); err != nil {
		return err
	}
	if err := b.replaceLostLogObjects(ctx, beforeLoss, anchor); err != nil {
		return err
	}
	if err := b.fillGaps(ctx); err != nil {
		return err
	}
	return b.completeLean(ctx)
}

func (b *builder) eachLane(ctx context.Context, do func(context.Context, *laneTail) error) error {
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(maxParallel)
	for _, l := range b.lanes {
		work.Go(func() error { return do(ctx, l) })
	}
	return work.Wait()
}

// hasAllEntries reports whether those so far leave no gap, for tables or for producers.
func (b *builder) hasAllEntries() bool {
	for _, l := range b.lanes {
		if l.hasGap() || !l.producers.isWhole() {
			return false
		}
	}
	return true
}

// hasGap reports whether an entry that a table lacks is missing before one that is known.
func (l *laneTail) hasGap() bool {
	reach := l.reach(func(*lane.Entry) bool { return true })
	for slot, end := range l.entered {
		if l.Folded[slot] != lane.AllFolded && reach[slot] < end {
			return true
		}
	}
	return false
}

// isPast reports whether the lane's tables and its producers' checkpoint are all beyond a position.
func (l *laneTail) isPast(p lane.Position) bool {
	return p <= l.producers.base.Position && p < slices.Min(l.Folded[:])
}

// knownSlots returns those that had been given to a topic as of the restored topics.
func (b *builder) knownSlots(id lane.ID) lane.SlotSet {
	if l := b.lanes[id]; l != nil {
		return l.known
	}
	return b.vacated(id)
}

func (b *builder) newLaneTail(id lane.ID) *laneTail {
	l := &laneTail{Rebuild: lane.Rebuild{Lane: id, Folded: lane.FoldedTo(0, 0)}, entries: map[lane.Position]*lane.Entry{}, known: b.vacated(id)}
	l.noted = map[lane.Position]bool{}
	for _, tenant := range b.topics.Tenants(id) {
		t := b.tables[tenant.Topic.ID]
		l.known |= tenant.Slots()
		l.TimeMs = max(l.TimeMs, t.newestMs)
		for partition, slot := range tenant.Partitions() {
			l.Folded[slot] = t.root.Folded(id)
			l.Ends[slot] = t.folded[partition]
		}
	}
	return l
}

// vacated returns the slots of a lane whose topics are known to have been deleted.
func (b *builder) vacated(id lane.ID) lane.SlotSet { return cmp.Or(b.Settled, b.logged).Vacated(id) }

func (b *builder) addEntry(e *lane.Entry) {
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.lanes[e.Lane]
	if l == nil {
		return
	}
	l.producers.add(e)
	e = e.ForReading()
	e.Block.Segment, _ = copies.Listed(b.objects, e.Block.Segment)
	b.newestMs = max(b.newestMs, e.TimeMs)
	b.noteSegment(l, e)
	// The events of a topic that the restore does not know can only be salvaged.
	if e.Filled()&^l.known == 0 && b.exists(e.Block.Segment) {
		b.named[firstCopy(e.Block)] = true
	}
	for slot, run := range e.Runs {
		l.given[slot] = max(l.given[slot], run.End)
		l.entered[slot] = max(l.entered[slot], run.End)
		if e.Position >= l.Folded[slot] && (l.next[slot] == nil || e.Position < l.next[slot].Position) {
			l.next[slot] = e
		}
	}
	if l.entries[e.Position] == nil && l.Folded.Lacks(e) {
		l.entries[e.Position] = e
	}
}

func (b *builder) readSpills(ctx context.Context, l *laneTail) error {
	checkpoint := l.producers.checkpoint
	b.mu.Lock()
	for slot, end := range checkpoint.Ends {
		l.given[slot] = max(l.given[slot], end)
	}
	b.mu.Unlock()
	earlier, err := lane.SpillsIn(b.EarlierCheckpoints, l.Lane)
	if err != nil {
		return err
	}
	isKept := func(spill lane.Spill) bool {
		return slices.ContainsFunc(checkpoint.Spills, func(kept lane.Spill) bool { return kept.Object == spill.Object && kept.Range == spill.Range })
	}
	for _, spill := range append(slices.DeleteFunc(earlier, isKept), checkpoint.Spills...) {
		if !l.Folded.LacksSpill(spill) {
			continue
		}
		entries, err := b.readSpill(ctx, spill)
		if damage.Is(err) {
			b.report(fmt.Errorf("some entries of lane %d cannot be read from their spill: %w", l.Lane, err))
		} else if err != nil {
			return err
		}
		for _, e := range entries {
			b.addEntry(e)
		}
	}
	return nil
}

// readSpill falls back on a spill's copy. If that is no better, the error is the spill's own.
func (b *builder) readSpill(ctx context.Context, spill lane.Spill) (entries []*lane.Entry, _ error) {
	read := func(from lane.Spill) error {
		return damage.Insist(ctx, func() (err error) {
			entries, err = lane.Log{Store: b.store}.ReadSpill(ctx, from)
			return err
		})
	}
	err := read(spill)
	if damage.Is(err) {
		if ofCopy := read(cataloglog.CopyOf(spill)); !damage.Is(ofCopy) {
			err = ofCopy
		}
	}
	return entries, err
}

// fillGaps looks for the entries that the log objects lack. Those are the ones that came and went while the catalog log
// stood still, and the ones that only a backup has, without their producers. A table that has to go back needs
// them again, and so does a lane that has lost its checkpoint.
func (b *builder) fillGaps(ctx context.Context) error {
	var seekers []copies.Seeker
	for id, l := range b.lanes {
		seekers = append(seekers, copies.Seeker{Lane: id, Trail: l.producers.checkpoint.Trail(), Missing: l.missing, Add: b.addEntry})
	}
	return copies.FindEntries(ctx, b.store, &b.proofs, seekers...)
}

// missing returns where the entries begin that its tables or its producers lack.
func (l *laneTail) missing() (copies.Gap, bool) {
	complete := l.completeTo()
	if p := &l.producers; !p.isWhole() || p.base.Position+lane.Position(len(p.entries)) < p.checkpoint.Position {
		complete = min(complete, p.base.Position)
	}
	return copies.Gap{After: complete, To: cluster.NoObjects}, complete != lane.AllFolded
}

// completeTo returns a position up to which no entry is missing that a table
// needs. It is lane.AllFolded if none is missing at all.
func (l *laneTail) completeTo() lane.Position {
	ends, reached := l.Ends, l.Folded
	for _, position := range slices.Sorted(maps.Keys(l.entries)) {
		for slot, run := range l.entries[position].Runs {
			if position > reached[slot] && run.First == ends[slot] {
				ends[slot], reached[slot] = run.End, position
			}
		}
	}
	complete := lane.AllFolded
	for slot, end := range ends {
		if end < l.given[slot] {
			complete = min(complete, reached[slot])
		}
	}
	return complete
}

// reach returns where each slot ends if the usable entries are applied up to its first gap.
func (l *laneTail) reach(usable func(*lane.Entry) bool) [lane.Slots]record.Offset {
	ends := l.Ends
	for _, position := range slices.Sorted(maps.Keys(l.entries)) {
		e := l.entries[position]
		for slot, run := range e.Runs {
			if position > l.Folded[slot] && run.First == ends[slot] && usable(e) {
				ends[slot] = run.End
			}
		}
	}
	return ends
}

// reachesFurther reports whether e has records beyond the end of a slot that has a table.
func (l *laneTail) reachesFurther(e *lane.Entry) bool {
	for slot, run := range e.Runs {
		if e.Position > l.Folded[slot] && run.End > max(run.First, l.Ends[slot]) {
			return true
		}
	}
	return false
}

// inferEnds finds where a table ends whose index has lost its head. Every entry has a run
// for every slot, and of those after a table's position the log objects leave out only some
// that have no records for it.
func (b *builder) inferEnds(context.Context) error {
	for _, t := range b.tables {
		if !t.headless {
			continue
		}
		for partition := range t.Partitions {
			id, slot := t.Place(partition)
			l := b.lanes[id]
			switch e := l.next[slot]; {
			case l.Folded[slot] == 0:
				l.Ends[slot] = 0
			case e == nil:
				return fmt.Errorf("cannot tell where topic %s ends: the head of its index is lost, and no log object has a later entry of lane %d", t.Name, id)
			case e.Position == l.Folded[slot]:
				l.Ends[slot], l.TimeMs = e.Runs[slot].End, max(l.TimeMs, e.TimeMs)
			default:
				l.Ends[slot], l.TimeMs = e.Runs[slot].First, max(l.TimeMs, e.TimeMs)
			}
			t.folded[partition] = l.Ends[slot]
		}
	}
	return nil
}

func (b *builder) buildLanes(ctx context.Context) error { return b.eachLane(ctx, b.buildLane) }

// buildLane continues a lane's tables with each entry that is known, at its own
// offsets, and then skips all that may have been given out besides.
func (b *builder) buildLane(ctx context.Context, l *laneTail) error {
	var events [lane.Slots]record.Offset
	kept, gone := l.Ends, 0
	for _, position := range slices.Sorted(maps.Keys(l.entries)) {
		e := l.entries[position]
		if !l.reachesFurther(e) {
			continue // a table that was advanced has its events
		}
		if !e.IsHole() {
			// An entry without its segment cannot be read, so it is left out. Its offsets become part of the next
			// hole.
			stored, err := b.findSegment(ctx, e.Block.Segment)
			if err != nil {
				return err
			} else if stored == "" {
				gone++
				continue
			}
			e.Block.Segment = stored
		}
		// Consumers may have seen these events at these offsets. So if entries before this one are lost, a hole takes
		// their place, and the events do not move up.
		b.skip(l, l.Gap(e), e)
		before := l.Ends
		l.Extend(e)
		for slot, end := range l.Ends {
			if end > before[slot] && !e.IsHole() {
				events[slot] += end - before[slot]
				kept[slot] = end
			}
		}
	}
	if gone > 0 {
		b.report(fmt.Errorf("%d entries of lane %d name segments that are not in the bucket", gone, l.Lane))
	}

	// unknown is how many offsets each slot may have given out beyond the last event that is back. Too many only make
	// a longer hole, while too few would give one offset to two events.
	var unknown [lane.Slots]record.Offset
	for _, tenant := range b.topics.Tenants(l.Lane) {
		for _, slot := range tenant.Partitions() {
			unknown[slot] = max(0, l.given[slot]-l.Ends[slot])
			// A claim tells exactly which offsets its block got. Its duplicates and refusals got none.
			if !b.trustsClaims() || !l.known.Has(slot) {
				unknown[slot] += l.stray[slot]
			}
			unknown[slot] = max(unknown[slot], l.claimed[slot]-l.Ends[slot])
			// A segment whose claims cannot be read may have been full, and all of this partition.
			unknown[slot] += record.Offset(b.uncounted) * maxRecordsInSegment
			if b.cfg.SkipOffsets {
				unknown[slot] += generalSkip
			}
		}
	}
	if l.lostCommits && !b.fromFile && unknown != [lane.Slots]record.Offset{} {
		b.report(fmt.Errorf("claims prove entries of lane %d that no log object or segment has", l.Lane))
	}
	// The producers' state must match the events that are back. If it counted a lost batch as stored, a retry of that
	// would be dropped as a duplicate.
	hasProducers := false
	if gone == 0 {
		var err error
		if hasProducers, err = b.keepProducers(ctx, l, unknown); err != nil {
			return err
		}
	}
	if !hasProducers {
		b.holdProducers(l)
	}
	b.skip(l, unknown, nil)

	b.mu.Lock()
	for _, tenant := range b.topics.Tenants(l.Lane) {
		t := b.tables[tenant.Topic.ID]
		for partition, slot := range tenant.Partitions() {
			t.tail += events[slot]
			t.holding = t.holding || l.producers.held
			t.forgetful = t.forgetful || !l.producers.held && !l.producers.kept
			t.kept[partition], t.ends[partition] = kept[slot], l.Ends[slot]
		}
	}
	b.mu.Unlock()
	return nil
}

// skip leaves holes before an entry, or at the end if that is nil.
func (b *builder) skip(l *laneTail, lengths [lane.Slots]record.Offset, next *lane.Entry) {
	if lengths == [lane.Slots]record.Offset{} {
		return
	}
	before := l.Ends
	if next != nil {
		l.SkipBefore(next, lengths, hole.LostCatalog)
	} else {
		l.Skip(lengths, hole.LostCatalog, b.nowMs())
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, tenant := range b.topics.Tenants(l.Lane) {
		t := b.tables[tenant.Topic.ID]
		for partition, slot := range tenant.Partitions() {
			if lengths[slot] > 0 {
				t.skipped += lengths[slot]
				t.holes = append(t.holes, backup.Hole{Partition: partition, First: before[slot], End: l.Ends[slot]})
			}
		}
	}
}

// stageBands stores the lanes that have been built, whatever order each had before.
func (b *builder) stageBands(ctx context.Context) error {
	bands := map[lane.Band][]*lane.Rebuild{}
	for id, l := range b.lanes {
		bands[id.Band()] = append(bands[id.Band()], &l.Rebuild)
	}
	if s := &b.salvage; s.topic != nil {
		band := s.rebuild.Lane.Band()
		bands[band] = append(bands[band], &s.rebuild)
	}
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(maxParallel)
	for band, lanes := range bands {
		work.Go(func() error {
			ops, err := lane.StageRebuilt(ctx, b.store, b.epoch.NewName(), band, lanes)
			if err != nil {
				return err
			}
			return b.write(ctx, ops...)
		})
	}
	return work.Wait()
}

// nowMs is the time of the entries that a restore makes. It is not this machine's,
// since a lane's time can never be taken back.
func (b *builder) nowMs() int64 { return cmp.Or(b.newestMs, b.Root.TakenMs) }

package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// maxStepBytes of events go into one file, as when compactors fold.
const maxStepBytes = 64 << 20

// maxLaneReads bounds the tries at one lane. A wide topic has hundreds, so if each failure
// ended a look, a catalog that fails one read in fifty would let none finish.
const maxLaneReads = 3

// A tail is what can be known of one lane's entries, for one of its topics.
type tail struct {
	checkpoint *lane.Checkpoint
	entries    []*lane.Entry // in order, the folded ones too

	// lostSpills are those that the table lacks. Their entries are among the others
	// only as far as they were recovered from backups.
	lostSpills []lane.Spill
	recovered  map[lane.Position]bool

	// begins has the first offset of each slot that the table lacks, or is nil if the
	// entries cannot tell.
	begins *[lane.Slots]record.Offset
}

// readLanes reads what the catalog has of the topic's lanes.
func (t *tableAttempt) readLanes(ctx context.Context) error {
	t.tails = map[topic.Share]*tail{}
	shares := map[lane.Band][]topic.Share{}
	for _, share := range t.topic.Shares() {
		t.tails[share] = &tail{recovered: map[lane.Position]bool{}}
		shares[share.Lane.Band()] = append(shares[share.Lane.Band()], share)
	}
	return each(slices.Sorted(maps.Keys(shares)), maxParallelReads, func(band lane.Band) error {
		read, err := t.readBand(ctx, band)
		if err != nil {
			return err
		}
		t.proofs.Add(read.Entries...)
		for _, share := range shares[band] {
			tail := t.tails[share]
			tail.checkpoint, tail.entries = read.Lane(share.Lane)
			err = cmp.Or(err, read.Damaged[share.Lane.InBand()])
		}
		return err
	})
}

func (t *tableAttempt) readBand(ctx context.Context, band lane.Band) (read *lane.BandLog, err error) {
	for range maxLaneReads {
		read, err = t.log.ReadBand(ctx, band)
		if !inspect.Unreachable(err) || errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	return read, err
}

// completeTails completes the tails with the entries that have left the catalog.
func (t *tableAttempt) completeTails(ctx context.Context) error {
	return each(t.topic.Shares(), maxParallelReads, func(share topic.Share) error { return t.completeTail(ctx, share, t.tails[share]) })
}

func (t *tableAttempt) completeTail(ctx context.Context, share topic.Share, tail *tail) error {
	position := t.table.Root.Folded(share.Lane)
	folded := lane.FoldedTo(share.Slots(), position)
	known := map[lane.Position]*lane.Entry{}
	for _, e := range tail.entries {
		known[e.Position] = e
	}
	lacked := slices.DeleteFunc(slices.Clone(tail.checkpoint.Spills), func(s lane.Spill) bool { return !folded.LacksSpill(s) })
	if t.onlyIndexes {
		// The first tells where the table ends, and hours of them would not fit a compactor.
		lacked = lacked[:min(len(lacked), 1)]
	}
	spills, err := t.recallSpills(ctx, lacked)
	if err != nil {
		return err
	}
	for _, spill := range lacked {
		entries, sound := spills[spill.Extent]
		if !sound {
			t.suspect(spill.Object)
			tail.lostSpills = append(tail.lostSpills, spill)
		}
		for _, e := range entries {
			known[e.Position] = e
		}
	}
	if len(tail.lostSpills) > 0 {
		entries, err := t.pastEntries(ctx, share, tail, slices.Collect(maps.Values(known)))
		if err != nil {
			return err
		}
		for _, e := range entries {
			if position < e.Position && e.Position < tail.checkpoint.Position && known[e.Position] == nil {
				known[e.Position] = e
				tail.recovered[e.Position] = true
			}
		}
	}
	tail.entries = slices.SortedFunc(maps.Values(known), func(a, b *lane.Entry) int { return cmp.Compare(a.Position, b.Position) })
	if len(tail.lostSpills) == 0 {
		tail.begins = beginnings(tail.entries, position)
	}
	return nil
}

// recallSpills is readSpills that reads only what no earlier attempt could.
func (t *tableAttempt) recallSpills(ctx context.Context, spills []lane.Spill) (map[lane.Extent][]*lane.Entry, error) {
	m := t.memory
	m.mu.Lock()
	unread := slices.DeleteFunc(slices.Clone(spills), func(s lane.Spill) bool { return m.spills[s.Extent] != nil })
	m.mu.Unlock()
	sound, err := t.readSpills(ctx, unread)

	m.mu.Lock()
	defer m.mu.Unlock()
	maps.Copy(m.spills, sound)
	for _, spill := range spills {
		if entries := m.spills[spill.Extent]; entries != nil {
			sound[spill.Extent] = entries
		}
	}
	return sound, err
}

// beginnings returns each slot's first offset after a position. Every entry has a
// run for every slot, and the ones that were trimmed had none for the table.
func beginnings(entries []*lane.Entry, folded lane.Position) *[lane.Slots]record.Offset {
	begins := new([lane.Slots]record.Offset)
	i := slices.IndexFunc(entries, func(e *lane.Entry) bool { return e.Position >= folded })
	if i < 0 && folded > 0 {
		return nil // the table has come further since the lane was read
	}
	for slot := range begins {
		switch {
		case i < 0:
		case entries[i].Position == folded:
			begins[slot] = entries[i].Runs[slot].End
		default:
			begins[slot] = entries[i].Runs[slot].First
		}
	}
	return begins
}

// A step is a part of a lane that one rewrite folds.
type step struct {
	share   topic.Share
	want    *index.Node
	entries []*lane.Entry
	to      lane.Position
	damaged string // the object that keeps compactors from folding it, if any
	bytes   int
	stray   *stray // if its entries are lost
	// undecided are the spans for whose transactions it waits.
	undecided []span

	*rewrite // once it is made
}

// planTails folds each lane past its damaged blocks and lost spills, as far as
// that loses nothing or the loss is accepted.
func (t *tableAttempt) planTails(ctx context.Context) error {
	m := index.RepairPlan{Chains: map[index.Band]index.RepairedChain{}, Folded: map[lane.ID]lane.Position{}}
	var change snapshot.Change
	shares := t.topic.Shares()
	if err := each(shares, maxParallelReads, func(share topic.Share) error { return t.checkBlocks(ctx, share) }); err != nil {
		return err
	}
	t.memory.blocksRead = true
	steps, err := gather(shares, func(share topic.Share) ([]*step, error) { return t.cutSteps(ctx, share) })
	if err != nil || !t.settled(ctx) {
		return err
	}
	if err := each(steps, maxParallelReads, func(steps []*step) error { return t.rewriteSteps(ctx, steps) }); err != nil || !t.settled(ctx) {
		return err
	}
	if planned, err := t.planAborts(ctx, slices.Concat(steps...)); planned || err != nil {
		return err
	}

	for i, share := range shares {
		files, through, err := t.takeSteps(steps[i])
		if err != nil {
			return err
		}
		if len(files) == 0 {
			continue
		}
		band := index.BandOf(share.Lane)
		chain, begun := m.Chains[band]
		if !begun {
			for _, s := range t.chains[band] {
				chain.Files = append(chain.Files, s.node)
			}
			if chain.Ends, err = t.ends(ctx, band); err != nil {
				return err
			}
		}
		for _, f := range files {
			chain.Files = append(chain.Files, nodeOf(f))
			for _, run := range f.Info.Runs {
				chain.Ends[run.Partition] = run.End
			}
			if f.HasObject() {
				change.Add = append(change.Add, f.DataFile())
			} else {
				change.Fileless = true
			}
		}
		m.Chains[band], m.Folded[share.Lane] = chain, through
	}
	if len(m.Folded) == 0 {
		return nil
	}
	t.commit = t.committing(m, func(ctx context.Context, edit *index.Edit, _ *index.Root) (_ snapshot.State, err error) {
		if change.Ranges, err = edit.RangesIfHoles(ctx); err != nil {
			return snapshot.State{}, err
		}
		writer, state := t.snapshotWriter(), t.table.Root.Iceberg
		backfill, err := edit.Backfill(ctx, t.table.Layout)
		if err != nil {
			return snapshot.State{}, err
		}
		return writer.Commit(ctx, state, writer.Schema(ctx, state, t.table.Layout, backfill, change), change)
	})
	return nil
}

// unfolded returns the entries with offsets that the table lacks.
func (t *tableAttempt) unfolded(share topic.Share) []*lane.Entry {
	folded := lane.FoldedTo(share.Slots(), t.table.Root.Folded(share.Lane))
	return slices.DeleteFunc(slices.Clone(t.tails[share].entries), func(e *lane.Entry) bool { return !folded.Lacks(e) })
}

// checkBlocks finds the damaged ones among a share's unfolded blocks. Those that are
// written while the repair runs are left to the compactors.
func (t *tableAttempt) checkBlocks(ctx context.Context, share topic.Share) error {
	return each(t.unfolded(share), maxParallelReads, func(e *lane.Entry) error {
		key := e.Block.String()
		if !t.memory.blocksRead && t.memory.damage(key) == nil {
			damage, err := confirm(ctx, func(ctx context.Context) error { return t.verifyBlock(ctx, share, e) })
			if err != nil {
				return err
			}
			t.memory.note(key, damage)
		}
		if t.memory.damage(key) != nil {
			t.suspect(key)
		}
		return nil
	})
}

// cutSteps divides a lane from where the table ends to the last damage in it.
// No step has entries of two hours, or mixes those of a damaged object with others.
func (t *tableAttempt) cutSteps(ctx context.Context, share topic.Share) (steps []*step, _ error) {
	tail, folded := t.tails[share], t.table.Root.Folded(share.Lane)
	at := map[lane.Slot]record.Offset{}
	for partition, slot := range share.Partitions() {
		end, err := t.index.End(ctx, t.table.Root, partition)
		if inspect.Damage(err) && tail.begins != nil {
			end = tail.begins[slot]
		} else if err != nil {
			return nil, err
		}
		at[slot] = end
	}
	// at is how far the steps have come in each slot. extend gives s the offsets from there to end.
	extend := func(s *step, end func(lane.Slot) record.Offset, cause hole.Cause) {
		for partition, slot := range share.Partitions() {
			if end(slot) > at[slot] {
				run := index.Run{Partition: partition, First: at[slot], End: end(slot), Holes: hole.Count(cause, int64(end(slot)-at[slot]))}
				s.want.Runs = joinRun(s.want.Runs, run)
				at[slot] = run.End
			}
		}
	}

	var last *lane.Entry
	for _, e := range tail.entries {
		before := last
		last = e
		if e.Position <= folded {
			continue
		}
		// Offsets between the last entry and this one belong to entries that are lost.
		missing := &step{share: share, want: &index.Node{MaxCommit: e.TimeMs}, to: e.Position - 1, stray: &stray{share.Lane, before, e}}
		extend(missing, func(slot lane.Slot) record.Offset { return e.Runs[slot].First }, hole.None)
		if len(missing.want.Runs) > 0 {
			first := folded + 1
			if before != nil {
				first = max(first, before.Position+1)
				missing.want.MinCommit = before.TimeMs
			}
			missing.damaged = cmp.Or(tail.spillOf(share, first), fmt.Sprintf("entries %d to %d of lane %d", first, missing.to, share.Lane))
			t.suspect(missing.damaged)
			steps = append(steps, missing)
		}
		if e.Filled()&share.Slots() == 0 {
			continue
		}
		for _, slot := range share.Partitions() {
			if e.Runs[slot].First != at[slot] {
				return nil, fmt.Errorf("entry %d of lane %d has offsets that the table has already", e.Position, e.Lane)
			}
		}

		damaged := ""
		if t.memory.damage(e.Block.String()) != nil {
			damaged = e.Block.Segment
		} else if tail.recovered[e.Position] {
			damaged = tail.spillOf(share, e.Position)
		}
		var s *step
		if len(steps) > 0 {
			s = steps[len(steps)-1]
		}
		joins := s != nil && len(s.entries) > 0 && s.damaged == damaged && s.bytes < maxStepBytes && iceberg.HourOf(s.want.MinCommit) == iceberg.HourOf(e.TimeMs)
		if !joins {
			s = &step{share: share, want: &index.Node{MinCommit: e.TimeMs}, damaged: damaged}
			steps = append(steps, s)
		}
		s.entries = append(s.entries, e)
		s.to, s.want.MaxCommit = e.Position, e.TimeMs
		s.bytes += e.BlockBytes
		extend(s, func(slot lane.Slot) record.Offset { return e.Runs[slot].End }, e.Hole)
	}
	for len(steps) > 0 && steps[len(steps)-1].damaged == "" {
		steps = steps[:len(steps)-1]
	}
	return steps, t.noteUndecided(ctx, steps)
}

// joinRun adds run to runs, which are in the order of their partitions.
func joinRun(runs []index.Run, run index.Run) []index.Run {
	i, found := slices.BinarySearchFunc(runs, run.Partition, func(r index.Run, p int32) int { return cmp.Compare(r.Partition, p) })
	if !found {
		return slices.Insert(runs, i, run)
	}
	runs[i].End = run.End
	runs[i].Holes = runs[i].Holes.Plus(run.Holes)
	return runs
}

// spillOf returns the object of the first lost spill that has a share's records at
// or after a position.
func (t *tail) spillOf(share topic.Share, position lane.Position) string {
	folded := lane.FoldedTo(share.Slots(), position-1)
	for _, spill := range t.lostSpills {
		if folded.LacksSpill(spill) {
			return spill.Object
		}
	}
	return ""
}

// rewriteSteps makes the files of a lane's damaged steps, and then of those sound ones
// that come before one which can be taken.
func (t *tableAttempt) rewriteSteps(ctx context.Context, steps []*step) error {
	rewrite := func(s *step) (err error) {
		o := order{want: s.want, plainBytes: int64(s.bytes), damaged: s.damaged, unfolded: true, undecided: len(s.undecided)}
		s.rewrite, err = t.rewriteOnce(ctx, o, func(bool) ([]*source, error) {
			donors, err := t.donorsFor(ctx, "")
			return append(t.blocksOf(s.share, s.entries), donors...), err
		})
		return err
	}
	damaged := slices.DeleteFunc(slices.Clone(steps), func(s *step) bool { return s.damaged == "" })
	if err := each(damaged, maxParallelReads, rewrite); err != nil || t.DryRun || t.stuck {
		return err
	}
	needed := 0
	for i, s := range steps {
		if len(s.undecided) > 0 || s.damaged != "" && len(s.lost) > 0 && !t.acceptsLossIn(s.damaged) {
			break
		} else if s.damaged != "" {
			needed = i
		}
	}
	return each(slices.DeleteFunc(slices.Clone(steps[:needed]), func(s *step) bool { return s.damaged != "" }), maxParallelReads, rewrite)
}

// takeSteps returns the files of a lane's steps as far as they can be taken, and the
// position that they reach. It reports the losses of all of them.
func (t *tableAttempt) takeSteps(steps []*step) (files []*index.Proposal, through lane.Position, _ error) {
	blocked, awaited := t.stuck, "an earlier loss to be accepted"
	for _, s := range steps {
		if !blocked && len(s.undecided) > 0 {
			blocked, awaited = true, "an open transaction to end"
		}
		switch {
		case s.rewrite == nil:
			continue // a sound one that nothing after it needs
		case s.damaged == "" && len(s.lost) > 0:
			t.memory.blocksRead = false
			return nil, 0, errors.New("a block was damaged while the repair ran")
		case s.damaged == "":
			t.oldest = min(t.oldest, s.generation)
		case blocked && len(s.lost) == 0:
			t.unrepaired("%s is damaged; its events are safe, but wait for %s", s.damaged, awaited)
			continue
		case blocked:
			if t.acceptsLossIn(s.damaged) && !t.DryRun {
				t.unrepaired("%s is damaged; accepting its loss waits for %s", s.damaged, awaited)
			}
			t.leave(s.rewrite, s.damaged)
			continue
		case !t.takes(s.rewrite, s.damaged):
			blocked = true
			continue
		case len(s.lost) > 0 && s.stray != nil:
			t.strays = append(t.strays, *s.stray)
		}
		files, through = append(files, s.files...), s.to
	}
	t.stuckInTail = t.stuckInTail || blocked
	return files, through, nil
}

package latest

// Following all that happens to a table other than new events.

import (
	"context"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/index"
)

// An extent is what a table has of one partition.
type extent struct {
	first, end record.Offset
	// compactedTo and erasedTo are the ends of the last runs with such holes.
	compactedTo, erasedTo   record.Offset
	lost, compacted, erased int64
}

// mayHideAnUpdate reports whether a row before end may have been superseded by a later event that the table no longer has.
// Compaction takes a tombstone after its key's rows, and an erasure finds only those rows that compaction has left.
func (e *extent) mayHideAnUpdate(end record.Offset) bool {
	return e.compactedTo > end || e.compactedTo > 0 && e.erasedTo > end
}

// extents returns those of the partitions that the table has ever had events of.
func (k *Keeper) extents(ctx context.Context, root *index.Root) (map[int32]*extent, error) {
	chains, err := k.Index.Chains(ctx, root)
	if err != nil {
		return nil, err
	}
	extents := map[int32]*extent{}
	for _, chain := range chains {
		for i, end := range chain.Ends {
			extents[chain.FirstPartition+int32(i)] = &extent{first: end, end: end}
		}
		// A page has the runs of all that is under it.
		for _, n := range chain.Nodes {
			for _, run := range n.Runs {
				e := extents[run.Partition]
				if e == nil {
					return nil, fmt.Errorf("%s has partition %d, and its chain does not", n.Object, run.Partition)
				}
				e.first = min(e.first, run.First)
				e.lost += run.Holes.Of(hole.LostObject)
				e.compacted += run.Holes.Of(hole.Compacted)
				e.erased += run.Holes.Of(hole.Erased)
				if run.Holes.Of(hole.Compacted) > 0 {
					e.compactedTo = run.End
				}
				if run.Holes.Of(hole.Erased) > 0 {
					e.erasedTo = run.End
				}
			}
		}
	}
	return extents, nil
}

// followTable drops the rows that have left the table, and notes that in the round. It has
// the whole table read again if an earlier row may have become the last of its key.
func (v *view) followTable(ctx context.Context, r *round) error {
	next := &r.next
	extents, err := v.extents(ctx, v.table.Root)
	if err != nil {
		return err
	}
	hasErasureEnded := next.Erased != v.table.Root.Erased
	outdated, err := v.followErasures(ctx, next)
	if err != nil {
		return err
	}
	// An earlier release took no event for overtaken, and the row that one has displaced is in no extract.
	outdated = outdated || v.stored.IsOutdated() && v.stored.Moved && v.keys.captures
	v.noteIntact(extents, hasErasureEnded)
	r.left = leftOf(extents)
	firsts, lost := map[int32]record.Offset{}, map[int32]int64{}
	for id, e := range extents {
		firsts[id] = e.first
		if e.lost > 0 {
			lost[id] = e.lost
		}
		end := v.keys.end(id)
		// Holes that were there before any row was read hide nothing, so a rebuild can go on after a restart.
		hides := r.left.At(id) > next.Left.At(id) && e.mayHideAnUpdate(end)
		outdated = outdated || end > e.first && (e.lost > next.Lost[id] || hides)
	}
	next.Lost = lost
	if outdated {
		v.forget()
		v.keys = newKeys(nil, 0)
		v.keys.kinds = v.storedKinds()
		v.caughtUp.Store(nil)
		next.Folded = nil // so that nobody is given it until it has caught up
	}
	if len(v.pieces) == 0 {
		next.Left = r.left
	}
	v.keys.expire(firsts)
	return nil
}

// readErasures does so at the root's revision, so the table has no row of those that are past Removing.
func (v *view) readErasures(ctx context.Context) error {
	v.erasures = nil
	// A new term starts from nothing.
	if v.stored.Erased == v.table.Root.Erased && v.stored.Term == v.term {
		return nil
	}
	read, err := v.Catalog.Read(ctx, v.revision, erasure.Keys)
	if err == nil {
		v.erasures = read.Ranges[0]
	}
	return err
}

// followErasures drops the rows of those that have ended since next. It reports whether others may take their places.
func (v *view) followErasures(ctx context.Context, next *index.Latest) (outdated bool, _ error) {
	if next.Erased == v.table.Root.Erased {
		return false, nil
	}
	var ended []string
	explained := false
	for _, item := range v.erasures {
		r, err := erasure.DecodeRecord(item)
		if err != nil {
			outdated = true // it may be this topic's
		}
		if err != nil || r.TopicID != v.topic || r.Stage == erasure.Removing {
			continue
		}
		name := fmt.Sprint(r.ID, "/", r.RemovedIn)
		ended = append(ended, name)
		if slices.Contains(next.Erasures, name) {
			continue
		}
		order, err := r.ReadOrder(ctx, v.Store)
		if err != nil && !damage.Is(err) {
			return false, err
		}
		isUndone := func(o overtaking) bool { return order.Offsets.Has(o.By.Partition, o.By.Offset) }
		if err := v.changeOvertakings(ctx, nil, isUndone); err != nil {
			return false, err
		}
		dropped := v.keys.drop(func(at spot) bool { return order.Offsets.Has(at.partition(), at.offset) })
		outdated = outdated || err != nil || !order.WholeKeys && dropped > 0
		if !outdated && !order.WholeKeys && v.keys.deletedMs > 0 {
			if outdated, err = v.mayHaveADelete(ctx, order.Offsets); err != nil {
				return false, err
			}
		}
		explained = true
	}
	next.Erased, next.Erasures = v.table.Root.Erased, ended
	return outdated || !explained, nil
}

// noteIntact keeps the newest root from before any erasure that is under way. Its files outlast that by the grace period.
func (v *view) noteIntact(extents map[int32]*extent, hasErasureEnded bool) {
	var erased int64
	for _, e := range extents {
		erased += e.erased
	}
	if v.intact == nil || hasErasureEnded || erased <= v.intactErased {
		v.intact = v.table.Root
		v.intactErased = erased
	}
}

// mayHaveADelete reports false only if it finds a row at each of some erased offsets. It reads just the pieces that had them.
func (v *view) mayHaveADelete(ctx context.Context, offsets erasure.Set) (bool, error) {
	if v.intact == nil {
		return true, nil
	}
	rows, err := v.countRows(ctx, v.intact, offsets)
	if damage.Is(err) {
		return true, nil
	}
	return rows < offsets.Count(), err
}

// countRows counts the events at some offsets that have a key, and do not delete it.
func (v *view) countRows(ctx context.Context, root *index.Root, offsets erasure.Set) (rows int64, _ error) {
	files, err := v.filesOf(ctx, root)
	if err != nil {
		return 0, err
	}
	var sources []source
	for _, n := range files {
		if offsets.TouchesAny(n.Runs) {
			sources = append(sources, source{Node: n})
		}
	}
	isUntouched := func(p *piece) bool {
		return !p.hasRun(func(run tablefile.Run) bool {
			return offsets.Overlaps(erasure.Range{Partition: run.Partition, First: run.First, End: run.End})
		})
	}
	for b, err := range v.batchesOf(ctx, v.errands, sources, func(int32) record.Offset { return 0 }) {
		if err != nil {
			return 0, err
		}
		sightings, _, err := v.sightAll(ctx, v.rules, slices.DeleteFunc(slices.Clone(b.pieces), isUntouched))
		if err != nil {
			return 0, err
		}
		for _, some := range sightings {
			for _, s := range some {
				if !s.tombstone && offsets.Has(s.partition(), s.offset) {
					rows++
				}
			}
		}
	}
	return rows, nil
}

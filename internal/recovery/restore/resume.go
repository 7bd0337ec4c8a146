package restore

// Claims are followed from the newest anchor. If that is older than the last sweep, as a backup file's is, the
// folded segments after it are gone, and every later claim is stranded. Among those is the whole unfolded tail.
// So a restore goes on beyond the gap, with each claim that cannot have been cut.

import (
	"context"
	"slices"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/copies"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// unsweptGenerations is how many of the newest the sweep leaves alone, unless the grace period is mere seconds.
const unsweptGenerations = 45

// settleStranded takes the stranded claims that it can, and has the offsets of the others skipped.
func (b *builder) settleStranded(ctx context.Context) error {
	filed, newest := b.filedBySlot(), b.newestGeneration()
	taken := map[*lane.BandEntry]bool{}
	var unsure [][]*lane.BandEntry // the uncut claims of each band and epoch
	for band, sequel := range b.sequels {
		// Without a sign of later commits, the gap is a segment that was still on its way.
		if !b.mayLackLogObjects() || !sequel.Lost && !b.filesPassEntries(band, filed) {
			continue
		}
		for _, ofEpoch := range b.inHistory(sequel.Stranded) {
			uncut := uncutAmong(ofEpoch)
			committed := committedByTerm(uncut)
			for _, claim := range uncut {
				_, hasBlocks := copies.Listed(b.objects, claim.Segment)
				if hasBlocks && claim.Position <= committed[termOf(claim)] {
					b.addClaim(claim)
					taken[claim] = true
				}
			}
			unsure = append(unsure, uncut)
		}
	}

	// This comes after the signs of later commits were weighed, since its entries would cover them up.
	if err := b.readOrder(ctx); err != nil {
		return err
	}

	rivals := rivalry{builder: b, filed: filed}
	for _, uncut := range unsure {
		for _, claim := range uncut {
			if _, hasBlocks := copies.Listed(b.objects, claim.Segment); taken[claim] || !hasBlocks || b.isOrdered(claim) || !b.leavesNoGap(claim, filed) {
				continue
			}
			// The term that cut an old claim may have left only late claims, which the sweep has had.
			if generation, _ := cluster.GenerationOf(claim.Segment); generation+unsweptGenerations <= newest {
				if contested, err := rivals.contest(ctx, claim, uncut); err != nil {
					return err
				} else if contested {
					continue
				}
			}
			b.addClaim(claim)
			taken[claim] = true
		}
	}

	for _, sequel := range b.sequels {
		for _, claim := range sequel.Stranded {
			if !taken[claim] {
				b.strand(claim, sequel.Lost)
			}
		}
	}
	return nil
}

// uncutAmong returns those of one epoch's stranded claims that no later one contradicts, in order.
func uncutAmong(stranded []*lane.BandEntry) (uncut []*lane.BandEntry) {
	var next *lane.BandEntry
	for _, claim := range slices.Backward(stranded) {
		if next == nil || termOf(claim) == termOf(next) || claim.Position <= next.Base && !overlaps(claim, next) {
			uncut = append(uncut, claim)
			next = claim
		}
	}
	slices.Reverse(uncut)
	return uncut
}

// overlaps reports whether a claim gives out an offset that a later one takes for free.
func overlaps(claim, later *lane.BandEntry) bool {
	for _, id := range claim.Band.Lanes() {
		ends := claim.Ends(id)
		for slot, run := range later.Lane(id).Runs {
			if ends[slot] > run.First {
				return true
			}
		}
	}
	return false
}

type term struct {
	era    uint64
	opener lane.Position
}

func termOf(e *lane.BandEntry) term { return term{e.Era, e.Term} }

// committedByTerm returns how far some claims of one band say that their terms had got.
func committedByTerm(ofBand []*lane.BandEntry) map[term]lane.Position {
	committed := map[term]lane.Position{}
	for _, claim := range ofBand {
		committed[termOf(claim)] = max(committed[termOf(claim)], claim.Committed)
	}
	return committed
}

// leavesNoGap reports whether all offsets before a claim's events are known to have been given out.
// To take a producer's later batch without its earlier one would break its order.
func (b *builder) leavesNoGap(claim *lane.BandEntry, filed map[laneSlot]record.Offset) bool {
	for _, id := range claim.Band.Lanes() {
		l := b.lanes[id]
		if l == nil || claim.Filled(id) == 0 {
			continue
		}
		runs := claim.Lane(id).Runs
		for _, tenant := range b.topics.Tenants(id) {
			for partition, slot := range tenant.Partitions() {
				// A restore's hole is no gap for the claims of its own epoch, or of later ones.
				reached := max(l.given[slot], filed[laneSlot{id, slot}], b.resumedAt(tenant.Topic.ID, partition, generationOf(claim)))
				if run := runs[slot]; run.End > run.First && run.First > reached {
					return false
				}
			}
		}
	}
	return true
}

// filesPassEntries reports whether table files have offsets of a band that no known entry gave out.
func (b *builder) filesPassEntries(band lane.Band, filed map[laneSlot]record.Offset) bool {
	for _, id := range band.Lanes() {
		for slot := range lane.Slot(lane.Slots) {
			if l := b.lanes[id]; l != nil && filed[laneSlot{id, slot}] > l.given[slot] {
				return true
			}
		}
	}
	return false
}

// filedBySlot returns where the stray files end, in the partitions that the log objects know.
func (b *builder) filedBySlot() map[laneSlot]record.Offset {
	filed := map[laneSlot]record.Offset{}
	for _, t := range b.tables {
		ends := b.endsOfFiles(t)
		for partition := range min(t.Partitions, int32(len(ends))) {
			id, slot := t.Place(partition)
			filed[laneSlot{id, slot}] = ends[partition]
		}
	}
	return filed
}

// newestGeneration leaves out the tables' objects, whose names may be of generations to come.
func (b *builder) newestGeneration() (newest cluster.Generation) {
	for object := range b.objects {
		if _, ofTable := topicOf(object); !ofTable {
			generation, _ := cluster.GenerationOf(object)
			newest = max(newest, generation)
		}
	}
	return newest
}

package restore

// A backup file may be older than an earlier restore. The claims of that restore's epoch go on
// from its fork, in the same slots, but with positions that were given out anew.

import (
	"context"
	"slices"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// epochPositions is more than a band has in a lifetime.
const epochPositions = 1 << 38

func epochOf(claim *lane.BandEntry) uint16 { return cluster.Era(claim.Era).Epoch() }

func generationOf(claim *lane.BandEntry) cluster.Generation {
	generation, _ := cluster.GenerationOf(claim.Segment)
	return generation
}

// inHistory divides a band's stranded claims by epoch. It leaves out those that the newest epoch may not go on from.
func (b *builder) inHistory(stranded []*lane.BandEntry) (epochs [][]*lane.BandEntry) {
	if len(stranded) == 0 {
		return nil
	}
	newest := stranded[len(stranded)-1]
	if epochOf(newest) == b.Root.Cluster.Epoch {
		return [][]*lane.BandEntry{stranded}
	}
	for _, claim := range stranded {
		if !b.fitsForks(claim, newest) {
			continue
		}
		if len(epochs) == 0 || epochOf(epochs[len(epochs)-1][0]) != epochOf(claim) {
			epochs = append(epochs, nil)
		}
		epochs[len(epochs)-1] = append(epochs[len(epochs)-1], claim)
	}
	return epochs
}

// fitsForks reports whether a claim lies after the fork that began its epoch, and before the later ones up to the newest claim.
func (b *builder) fitsForks(claim, newest *lane.BandEntry) bool {
	earlier, later, ok := b.forksAround(epochOf(claim), generationOf(claim), generationOf(newest))
	if !ok || later == nil && epochOf(claim) != epochOf(newest) {
		return false // that fork is lost
	}
	for _, id := range claim.Band.Lanes() {
		if !b.fitsLane(claim.Lane(id), earlier, later) {
			return false
		}
	}
	return true
}

// forksAround divides the passed forks up to a generation at one of an epoch's. It fails if that epoch's slots are unknown.
func (b *builder) forksAround(epoch uint16, at, upTo cluster.Generation) (earlier, later []backup.Fork, ok bool) {
	for _, fork := range b.passedOver {
		switch {
		case fork.Since <= at && fork.Revived && fork.RevivedFrom == nil:
			return nil, nil, false // its slots may be other topics'
		case fork.Since <= at:
			earlier = append(earlier, fork)
		case fork.Since <= upTo:
			later = append(later, fork)
		}
	}
	return earlier, later, earlier != nil || epoch == b.Root.Cluster.Epoch
}

// fitsLane reports whether no earlier fork has moved an entry's partitions, and no later one has given up its offsets.
func (b *builder) fitsLane(e *lane.Entry, earlier, later []backup.Fork) bool {
	for _, tenant := range b.topics.Tenants(e.Lane) {
		for partition, slot := range tenant.Partitions() {
			run := e.Runs[slot]
			givenUp := slices.ContainsFunc(later, func(f backup.Fork) bool { return run.End > f.Ends[tenant.Topic.ID].At(partition) })
			moved := slices.ContainsFunc(earlier, func(f backup.Fork) bool { return lostSlot(f, tenant.Topic.ID, partition) })
			if run.End > run.First && (givenUp || moved) {
				return false
			}
		}
	}
	return true
}

// lostSlot reports whether a restore lacked a partition, or made it again elsewhere. From then on
// its former slot may be another topic's, whatever later restores have.
func lostSlot(f backup.Fork, id topic.ID, partition int32) bool {
	first, wasRevived := f.RevivedFrom[id]
	return wasRevived && partition >= first || int(partition) >= len(f.Ends[id])
}

// boundMoved has the offsets skipped that a partition may have given out in another slot, after a restore
// that is passed over. Nothing tells which slot that was, so the busiest one stands in.
func (b *builder) boundMoved(context.Context) error {
	if len(b.passedOver) == 0 {
		return nil
	}
	most := b.mostInAnySlot()
	for id, t := range b.tables {
		resumed := map[int32]record.Offset{} // where the moved partitions went on
		for _, fork := range b.passedOver {
			if len(fork.Ends[id]) == 0 {
				continue // the topic did not outlive that restore, or came later
			}
			for partition := range t.Partitions {
				if end, moved := resumed[partition]; moved || lostSlot(fork, id, partition) {
					resumed[partition] = max(end, fork.Ends[id].At(partition))
				}
			}
			for _, h := range b.passedHoles[fork.Since][id] {
				if end, moved := resumed[h.Partition]; moved {
					resumed[h.Partition] = max(end, h.End)
				}
			}
		}
		for partition, end := range resumed {
			laneID, slot := t.Place(partition)
			l := b.lanes[laneID]
			l.claimed[slot] = max(l.claimed[slot], max(end, l.given[slot])+most)
		}
	}
	return nil
}

// boundPassedOver lets no partition end before it did after any restore that is passed over.
// Clients were told those ends, holes included, even if no event has followed them.
func (b *builder) boundPassedOver(context.Context) error {
	for id, t := range b.tables {
		for partition := range t.Partitions {
			laneID, slot := t.Place(partition)
			l := b.lanes[laneID]
			l.given[slot] = max(l.given[slot], b.resumedAt(id, partition, cluster.NoObjects))
		}
	}
	return nil
}

// resumedAt returns the furthest offset at which a restore that is passed over, up to a generation, had a partition go on.
func (b *builder) resumedAt(id topic.ID, partition int32, upTo cluster.Generation) (end record.Offset) {
	for _, fork := range b.passedOver {
		if fork.Since > upTo {
			continue
		}
		end = max(end, fork.Ends[id].At(partition))
		for _, h := range b.passedHoles[fork.Since][id] {
			if h.Partition == partition {
				end = max(end, h.End)
			}
		}
	}
	return end
}

// mostInAnySlot returns the most records that one slot has in stray blocks, or in later epochs' claims.
func (b *builder) mostInAnySlot() (most record.Offset) {
	for _, count := range b.unplaced {
		most = max(most, count)
	}
	for _, l := range b.lanes {
		most = max(most, slices.Max(l.stray[:]))
	}
	claimed := map[laneSlot]record.Offset{}
	for _, sequel := range b.sequels {
		for _, claim := range sequel.Stranded {
			if epochOf(claim) == b.Root.Cluster.Epoch {
				continue
			}
			for _, id := range claim.Band.Lanes() {
				for slot, run := range claim.Lane(id).Runs {
					at := laneSlot{id, lane.Slot(slot)}
					claimed[at] += run.End - run.First
					most = max(most, claimed[at])
				}
			}
		}
	}
	return most
}

// addClaim is addBandEntry for a claim of any epoch.
func (b *builder) addClaim(claim *lane.BandEntry) {
	later := lane.Position(epochOf(claim) - b.Root.Cluster.Epoch)
	if later == 0 {
		b.addBandEntry(claim)
		return
	}
	moved := *claim
	moved.Position += later * epochPositions
	b.addBandEntry(&moved)
}

package restore

// A backup file may be older than an earlier restore. The claims of that restore's epoch go on
// from its fork, in the same slots, but with positions that were given out anew.

import (
	"slices"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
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
	var own *backup.Fork
	var earlier, later []backup.Fork
	for _, fork := range b.passedOver {
		switch {
		case fork.Since <= generationOf(claim) && fork.Revived && fork.RevivedFrom == nil:
			return false // its slots may be other topics'
		case fork.Since <= generationOf(claim):
			own = &fork
			earlier = append(earlier, fork)
		case fork.Since <= generationOf(newest):
			later = append(later, fork)
		}
	}
	if own == nil && epochOf(claim) != b.Root.Cluster.Epoch || later == nil && epochOf(claim) != epochOf(newest) {
		return false // that fork is lost
	}
	for _, id := range claim.Band.Lanes() {
		runs := claim.Lane(id).Runs
		for _, tenant := range b.topics.Tenants(id) {
			for partition, slot := range tenant.Partitions() {
				run := runs[slot]
				givenUp := slices.ContainsFunc(later, func(f backup.Fork) bool { return run.End > f.Ends[tenant.Topic.ID].At(partition) })
				another := own != nil && int(partition) >= len(own.Ends[tenant.Topic.ID])
				moved := slices.ContainsFunc(earlier, func(f backup.Fork) bool {
					first, wasRevived := f.RevivedFrom[tenant.Topic.ID]
					return wasRevived && partition >= first
				})
				if run.End > run.First && (givenUp || another || moved) {
					return false
				}
			}
		}
	}
	return true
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

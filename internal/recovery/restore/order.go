package restore

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/copies"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// readOrder takes the entries that a migration found unfolded: see backup.PutOrder.
func (b *builder) readOrder(ctx context.Context) error {
	if !b.mayLackLogObjects() {
		return nil
	}
	for _, object := range slices.Sorted(maps.Keys(b.objects)) {
		epoch, isOrder := backup.EpochOfOrder(object)
		// What a later epoch has kept of them is in its own backups.
		if !isOrder || epoch < b.Root.Cluster.Epoch {
			continue
		}
		entries, err := backup.ReadEntries(ctx, b.store, object)
		if damage.Is(err) {
			b.report(fmt.Errorf("%s, which has the order of events from before an upgrade, cannot be read: %w", object, err))
		} else if err != nil {
			return err
		}
		generation, _ := cluster.GenerationOf(object)
		for _, e := range entries {
			// The sweep has had the segments of those that were folded since.
			_, hasBlock := copies.Listed(b.objects, e.Block.Segment)
			l := b.lanes[e.Lane]
			if l == nil || !hasBlock || !b.outlivesForks(e, epoch, generation) {
				continue
			}
			e.Position += lane.Position(epoch-b.Root.Cluster.Epoch) * epochPositions
			b.addEntry(e)
			for slot, run := range e.Runs {
				l.ordered[slot] = max(l.ordered[slot], run.End)
			}
		}
	}
	return nil
}

// isOrdered reports whether a migration's record has settled some of a claim's offsets. The claim is then needless, or was cut.
func (b *builder) isOrdered(claim *lane.BandEntry) bool {
	for _, id := range claim.Band.Lanes() {
		l := b.lanes[id]
		if l == nil || claim.Filled(id) == 0 {
			continue
		}
		for slot, run := range claim.Lane(id).Runs {
			if run.First < min(run.End, l.ordered[slot]) {
				return true
			}
		}
	}
	return false
}

// outlivesForks reports whether an entry that was committed as of a generation holds after all restores that are passed over.
func (b *builder) outlivesForks(e *lane.Entry, epoch uint16, at cluster.Generation) bool {
	earlier, later, ok := b.forksAround(epoch, at, cluster.NoObjects)
	return ok && b.fitsLane(e, earlier, later)
}

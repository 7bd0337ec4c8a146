package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// judgeUnreadable returns cluster.ErrLacksEntries if a segment whose claims cannot be read may have been
// acknowledged after all that the catalog has. Only a restore can skip its offsets, and tell of the loss.
//
// A segment that the catalog names is mere damage, which must stop nobody. But its claims for
// other bands may have been committed later, so that holds only while no band lacks a claim.
func (r roller) judgeUnreadable(ctx context.Context, found claims.Result, anchor claims.Anchor, lacksAClaim bool) error {
	if len(found.Unreadable) == 0 {
		return nil
	}
	unnamed := maps.Clone(found.UnreadableSegments)
	for band := range anchor.Heads {
		if lacksAClaim || len(unnamed) == 0 {
			break
		}
		err := r.eachEntry(ctx, band, anchor.Horizon, func(e *lane.BandEntry) { delete(unnamed, e.Segment) })
		if err != nil {
			return err
		}
	}
	why := fmt.Sprintf("%.1000v", errors.Join(found.Unreadable...))
	if len(unnamed) > 0 {
		return fmt.Errorf("cannot tell which offsets some segments were given (%s): %w", why, cluster.ErrLacksEntries)
	}
	r.log.Warn("cannot read the claims of some segments, but the catalog has them", "error", why)
	return nil
}

// eachEntry visits the sound entries that a band has in the catalog, and those that were trimmed since a generation.
func (r roller) eachEntry(ctx context.Context, band lane.Band, since cluster.Generation, visit func(*lane.BandEntry)) error {
	view, err := r.cluster.Catalog().Read(ctx, catalog.Latest, band.After(0), band.Checkpoints())
	if err != nil {
		return err
	}
	for _, item := range view.Ranges[0] {
		if e, err := lane.DecodeBandItem(item); err == nil {
			visit(e)
		}
	}

	// Each lane's trail has the whole band's entries, for as long as that lane had checkpoints.
	visited := map[string]bool{}
	for _, item := range view.Ranges[1] {
		id, checkpoint, err := lane.CheckpointIn(item)
		if err != nil {
			continue
		}
		for at := checkpoint.Trail(); at.Object != "" && !visited[at.Object]; {
			if generation, _ := cluster.GenerationOf(at.Object); generation < since {
				break
			}
			visited[at.Object] = true
			previous, entries, err := lane.Log{Store: r.store}.ReadBandTrail(ctx, id, at)
			if err != nil && !damage.Is(err) {
				return err
			}
			for _, e := range entries {
				visit(e)
			}
			at = previous
		}
	}
	return nil
}

package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// maxParallelBands bounds the bands in memory. Each has at most 16 MiB of entries.
const maxParallelBands = 16

// joinLanes gives each band one commit order in the place of its lanes' own. A band is one
// transaction, which deletes its lanes' entries. So those that are left say what is still to do.
func (m *migration) joinLanes(ctx context.Context) error {
	work, ctx := errgroup.WithContext(objstore.Foreground(ctx))
	work.SetLimit(maxParallelBands)
	rest := catalog.Prefix(lane.EntryPrefix)
	for {
		band, found, err := m.firstUnjoined(ctx, rest)
		if !found {
			return errors.Join(work.Wait(), err)
		}
		work.Go(func() error { return m.joinBand(ctx, band) })
		rest.Start = band.LaneEntries().End
	}
}

// markLanes is for the bands that joinLanes leaves out, since nothing was ever written to them.
func (m *migration) markLanes(ctx context.Context) error {
	for lanes := range slices.Chunk(m.topics.Current().LanesInUse(), catalog.MaxOps/2) {
		var txn catalog.Txn
		for _, id := range lanes {
			txn.Then = append(txn.Then, id.MarkMoved())
		}
		if _, err := m.Cluster.Commit(ctx, cluster.NoObjects, txn); err != nil {
			return err
		}
	}
	return nil
}

// recordOrder also runs from level 5, whose tables may still lack events of level 4.
func (m *migration) recordOrder(ctx context.Context) error {
	topics := m.topics.Current()
	bands := map[lane.Band]bool{}
	for _, id := range topics.LanesInUse() {
		bands[id.Band()] = true
	}
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(maxParallelBands)
	for band := range bands {
		work.Go(func() error { return recordBandOrder(ctx, m.Cluster, m.Store, topics, band) })
	}
	return work.Wait()
}

// firstUnjoined returns the band of the first lane's entry among some keys.
func (m *migration) firstUnjoined(ctx context.Context, keys catalog.Range) (_ lane.Band, found bool, _ error) {
	key, err := lane.FirstOwnEntry(ctx, m.Cluster.Catalog(), catalog.Latest, keys)
	if key == "" {
		return 0, false, err
	}
	id, _, err := lane.ParseEntryKey(key)
	return id.Band(), err == nil, err
}

func (m *migration) joinBand(ctx context.Context, band lane.Band) error {
	topics := m.topics.Current()
	log := lane.Log{Catalog: m.Cluster.Catalog(), Store: m.Store}
	folded, err := index.ReadBandFolded(ctx, log.Catalog, topics, band)
	if err != nil {
		return err
	}
	var lanes [lane.BandLanes]lane.Staged
	for i, id := range band.Lanes() {
		lanes[i] = lane.Staged{Folded: folded[i], Dead: topics.Dead(id)}
	}
	// The earlier release's compactors have moved the horizon since this command joined.
	if err := m.Cluster.Sync(ctx); err != nil {
		return err
	}
	generation := m.Cluster.Generation()
	txn, err := log.StageUpgrade(ctx, band, &lanes, m.Cluster.NewName())
	if damage.Is(err) {
		if err := m.putBack(ctx, band.Checkpoints(), band.LaneEntries()); err != nil {
			return err
		}
		txn, err = log.StageUpgrade(ctx, band, &lanes, m.Cluster.NewName())
	}
	if damage.Is(err) {
		return fmt.Errorf("no repair fixes this; restore the catalog from the backup that the upgrade took (see docs/operate/recovery.md): %w", err)
	}
	if err != nil {
		return err
	}
	_, err = m.Cluster.Commit(ctx, generation, txn)
	if !errors.Is(err, catalog.ErrConflict) {
		return err
	}
	// Another `tarn upgrade` may have been first.
	_, left, readErr := m.firstUnjoined(ctx, band.LaneEntries())
	if left {
		return err
	}
	return readErr
}

// putBack does what a repair would, which cannot run in the pause.
func (m *migration) putBack(ctx context.Context, keys ...catalog.Range) error {
	damaged, err := cataloglog.FindDamage(ctx, m.Cluster.Catalog(), keys...)
	if err != nil {
		return err
	}
	originals, err := cataloglog.Originals(ctx, m.Cluster, m.Store, damaged)
	if err != nil {
		return err
	}
	for _, d := range damaged {
		if originals[d.Key] == nil {
			continue
		}
		_, err := m.Cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{
			If:   []catalog.Cond{catalog.Unchanged(d.Key, d.Revision)},
			Then: []catalog.Op{catalog.Put(d.Key, originals[d.Key])},
		})
		if err != nil {
			return err
		}
		m.Logger.Warn("a value in the catalog was damaged, and has been put back from the bucket", "error", d.Err)
	}
	return nil
}

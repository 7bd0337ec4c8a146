package cataloglog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// showTimeout is how long a reader waits for the newest value to reach the bucket. It is enough for
// the turn to pass twice, so log objects are read only while the catalog log stands still.
const showTimeout = 3 * time.Second

var errNotRecorded = errors.New("no log object in the bucket has the commit before it")

// recordedRoots is what a node has read of the tables in one log object.
type recordedRoots struct {
	reading *semaphore.Weighted // guards the rest, and has a node read one log object at a time

	newest  catalog.Revision // the cursor's
	sources []source         // that log object, and the older ones
	items   map[string]catalog.Item
}

// Showable takes a table's root as the catalog has it, and returns the newest that a restore would not take back.
// That is the same one, after a short wait, unless the catalog log stands still: a full catalog cannot
// even note a log object. The result has no revision if the catalog log has no root of that table.
//
// It expedites nothing, so any number of readers cause no more log objects.
func (r *Recorder) Showable(ctx context.Context, root catalog.Item) (catalog.Item, error) {
	bounded, cancel := context.WithTimeout(ctx, showTimeout)
	defer cancel()
	if r.awaitQuietly(bounded, root.Revision) {
		return root, nil
	}
	recorded, err := r.recordedRoot(ctx, root)
	if err == nil {
		return recorded, nil
	}
	if r.awaitQuietly(ctx, root.Revision) {
		return root, nil
	}
	return catalog.Item{}, fmt.Errorf("the table's last commit has yet to be backed up (%v); check that the object store and the catalog take writes: %w", err, ctx.Err())
}

// awaitQuietly reports whether the catalog log reaches a revision before ctx ends. It makes no call.
func (r *Recorder) awaitQuietly(ctx context.Context, revision catalog.Revision) bool {
	// Until it is accepted, a restored catalog holds nothing that the next restore would not bring back.
	for hinted := r.turn.current(); hinted.through < revision && !r.cfg.Cluster.ReadOnly(); hinted = r.turn.current() {
		// Whoever made the commit may be dead, and the holder of the turn too.
		r.turn.want(revision)
		select {
		case <-hinted.outdated:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// recordedRoot returns what the catalog log has in place of root. It goes by a cursor that it
// has just read, since another node may have heard newer hints, and have shown more.
func (r *Recorder) recordedRoot(ctx context.Context, root catalog.Item) (catalog.Item, error) {
	known := &r.roots
	if err := known.reading.Acquire(ctx, 1); err != nil {
		return catalog.Item{}, err
	}
	defer known.reading.Release(1)

	stored, err := r.cursors.Get(ctx)
	if err != nil || stored.through >= root.Revision {
		return root, err
	}
	if known.newest != stored.newest {
		if err := r.listRoots(ctx, stored.cursor); err != nil {
			return catalog.Item{}, err
		}
	}
	wanted, listed := known.items[root.Key]
	if !listed || len(wanted.Value) > 0 {
		return wanted, nil
	}

	lacksValue := func(s source) bool { return wanted.Revision <= s.since || wanted.Revision > s.revision }
	for _, s := range slices.Backward(slices.DeleteFunc(slices.Clone(known.sources), lacksValue)) {
		obj, err := s.read(ctx, r.cfg.Store)
		if err != nil {
			continue // each value is in several
		}
		for _, item := range obj.In(catalog.Key(root.Key)) {
			if item.Revision == wanted.Revision && check(item) == nil {
				item.Value = slices.Clone(item.Value) // or it would keep its log object in memory
				known.items[item.Key] = item
				return item, nil
			}
		}
	}
	return catalog.Item{}, errNotRecorded
}

// listRoots makes r.roots those of a cursor's newest log object, still without their values.
func (r *Recorder) listRoots(ctx context.Context, at cursor) error {
	sources, err := list(ctx, r.cfg.Store)
	if err != nil {
		return err
	}
	sources = slices.DeleteFunc(sources, func(s source) bool {
		return s.epoch != r.cfg.Cluster.Identity().Epoch || s.hasOnlyEntries() || s.revision > at.through
	})
	// An older log object could take a table back, and a cursor that was lost does not tell which is the newest.
	if at.through == emptyCatalog || len(sources) == 0 || sources[0].revision < at.newest {
		return errNotRecorded
	}
	obj, err := sources[0].read(ctx, r.cfg.Store)
	if err != nil {
		return err
	}
	r.roots.newest = at.newest
	r.roots.sources = sources
	r.roots.items = map[string]catalog.Item{}
	for _, item := range obj.In(tableKeys) {
		r.roots.items[item.Key] = catalog.Item{Key: item.Key, Revision: item.Revision}
	}
	return nil
}

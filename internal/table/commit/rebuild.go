package commit

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A commit reads little of a table's Iceberg metadata, and an idle table has no
// commits. So a Committer also audits its tables in turn, to find damage before
// a query does.
const (
	// auditEvery is the least time from one round of audits to the next.
	auditEvery = 20 * time.Second
	// auditBytesPerSecond bounds what the audits read. A request counts as
	// auditRequestBytes at least, so there are at most eight a second.
	auditBytesPerSecond = 2 << 20
	auditRequestBytes   = 256 << 10
)

// missingFor is how long Iceberg metadata must be missing before it is rebuilt, since that drops
// the older snapshots for good. Wrong bytes are not waited for: they can mislead an engine.
const missingFor = 20 * time.Second

// mayComeBack reports whether to try a commit again that failed with err, before rebuilding.
func (tb *table) mayComeBack(err error) bool {
	if !errors.Is(err, snapshot.ErrDamaged) || !errors.Is(err, objstore.ErrNotFound) {
		tb.missingSince = time.Time{}
		return false
	}
	if tb.missingSince.IsZero() {
		tb.missingSince = time.Now()
	}
	return time.Since(tb.missingSince) < missingFor
}

// A finding is damage that an audit found in a table's Iceberg metadata.
type finding struct {
	id  topic.ID
	err error
}

// RebuildIceberg uploads new Iceberg metadata that has exactly the files of root's
// index: see snapshot.Writer.Rebuild. The caller puts the result into a root,
// and guards that commit with the result's Generation.
func RebuildIceberg(ctx context.Context, w *snapshot.Writer, r *index.Reader, root *index.Root, layout tablefile.Layout) (snapshot.State, error) {
	var files []iceberg.DataFile
	for n, err := range r.Files(ctx, root) {
		if err != nil {
			return snapshot.State{}, fmt.Errorf("reading the file index: %w", err)
		}
		if n.HasObject() {
			files = append(files, iceberg.DataFile{Object: n.Object, Hour: n.Hour(), Size: n.Size, Rows: n.Rows()})
		}
	}
	ranges, err := r.Ranges(ctx, root)
	if err != nil {
		return snapshot.State{}, fmt.Errorf("reading the file index: %w", err)
	}
	backfill, err := r.Backfill(ctx, root, layout)
	if err != nil {
		return snapshot.State{}, fmt.Errorf("reading the file index: %w", err)
	}
	return w.Rebuild(ctx, root.Iceberg, w.Schema(ctx, root.Iceberg, layout, backfill), files, ranges)
}

// rebuild replaces a table's Iceberg metadata, in a commit that changes nothing
// else. It is right for any root, damaged or not, so a finding that is out of
// date, or a commit whose reply was lost, costs only a second rebuild.
func (tb *table) rebuild(ctx context.Context, set *topic.Set, t *topic.Topic, base *index.Table, damage error) error {
	state, err := RebuildIceberg(ctx, tb.writer, tb.Index, base.Root, base.Layout)
	if err != nil {
		return fmt.Errorf("rebuilding Iceberg metadata after %q: %w", damage, err)
	}
	next := *base.Root
	next.Iceberg = state
	next.Commits++
	if err := tb.swap(ctx, base.Root, &next, nil, nil, state.Generation(), set.Unchanged(t)); err != nil {
		return fmt.Errorf("committing rebuilt Iceberg metadata: %w", err)
	}
	tb.damage.Store(nil)
	tb.missingSince = time.Time{}
	tb.commits = next.Commits
	tb.postpone(Spacing)
	tb.rebuilds.Inc()
	tb.Logger.Error("rebuilt a table's damaged Iceberg metadata; no event is lost, but its older snapshots are", "topic", t.Name, "error", damage)
	return nil
}

// suspectIndex passes on an error that may come from a missing or damaged object of t's index.
func (c *Committer) suspectIndex(t *topic.Topic, err error) {
	if damage.Is(err) && c.IndexDamaged != nil {
		c.IndexDamaged(t.Name)
	}
}

// audit checks the Iceberg metadata of the Committer's tables, round after
// round, until ctx ends.
func (c *Committer) audit(ctx context.Context, findings chan<- finding) {
	reader := snapshot.NewReader(c.Store, c.Bucket)
	limiter := rate.NewLimiter(auditBytesPerSecond, auditBytesPerSecond)
	pace := func(bytes int64) error {
		for left := max(bytes, auditRequestBytes); left > 0; left -= auditBytesPerSecond {
			if err := limiter.WaitN(ctx, int(min(left, auditBytesPerSecond))); err != nil {
				return err
			}
		}
		return nil
	}
	indexes := indexAudit{Committer: c, pace: pace, unread: map[topic.ID][]*index.Node{}}
	check := func(t *topic.Topic, withIndex bool) error {
		// For metadata.json and the list.
		if err := pace(2 * auditRequestBytes); err != nil {
			return err
		}
		roots, _, err := index.ReadRoots(ctx, c.Catalog, catalog.Latest, t.ID)
		if err != nil {
			return err
		}
		if withIndex {
			if err := indexes.check(ctx, t, roots[0]); err != nil {
				return err
			}
		}
		return reader.Check(ctx, roots[0].Iceberg, pace)
	}
	// The second check reads the root anew: what an old root named may rightly be gone.
	confirm := func(t *topic.Topic) {
		if err := check(t, false); errors.Is(err, snapshot.ErrDamaged) {
			select {
			case findings <- finding{t.ID, err}:
			case <-ctx.Done():
			}
		}
	}

	var waiting sync.WaitGroup
	defer waiting.Wait()
	confirmLater := func(t *topic.Topic) {
		waiting.Go(func() {
			if backoff.Sleep(ctx, missingFor) == nil {
				confirm(t)
			}
		})
	}
	// Nobody may have watched a table before its takeover. Queries fail while a file is
	// missing, so the wait for it begins at once, and not only with the next round.
	waiting.Go(func() {
		c.forEachTakeover(ctx, func(t *topic.Topic) {
			if err := check(t, false); errors.Is(err, snapshot.ErrDamaged) && errors.Is(err, objstore.ErrNotFound) {
				confirmLater(t)
			}
		})
	})
	for backoff.Sleep(ctx, auditEvery) == nil {
		indexes.forgetOthers()
		for _, t := range c.Topics.Current().All() {
			if !c.Owns(t) {
				continue
			}
			// Any other error is an outage, which commits report.
			switch err := check(t, true); {
			case !errors.Is(err, snapshot.ErrDamaged):
			case errors.Is(err, objstore.ErrNotFound):
				confirmLater(t)
			default:
				confirm(t)
			}
		}
	}
}

// forEachTakeover calls visit whenever a table has become the Committer's, until ctx ends.
func (c *Committer) forEachTakeover(ctx context.Context, visit func(*topic.Topic)) {
	var owned map[topic.ID]bool
	for backoff.Sleep(ctx, 2*pollEvery) == nil {
		before := owned
		owned = make(map[topic.ID]bool, len(before))
		for _, t := range c.Topics.Current().All() {
			if !c.Owns(t) {
				continue
			}
			owned[t.ID] = true
			if !before[t.ID] {
				visit(t)
			}
		}
	}
}

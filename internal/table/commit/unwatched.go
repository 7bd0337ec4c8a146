package commit

// Putting off the commit of a table that nobody loads. See index/watched.go.

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// maxWaitingFiles leaves room below the number at which folding stops.
	maxWaitingFiles = 12
	// maxWaitingBytes is where a commit costs little beside its events, whose segments are kept until then.
	maxWaitingBytes = 16 << 20
	// watchedFor is how long one load has a table committed at once.
	watchedFor = 10 * time.Minute
	// clockSlack allows for an engine's slow clock.
	clockSlack = 5 * time.Second
)

// A deferral says that a table's files were left waiting.
type deferral struct {
	until  time.Time
	newest catalog.Revision // of those files
}

// wantsLook takes the revision of the table's newest proposal, or zero if a poll has shown none.
func (tb *table) wantsLook(proposed catalog.Revision, filesMayWait bool) bool {
	d := tb.deferred.Load()
	if d == nil {
		return proposed != 0
	}
	return proposed > d.newest || !time.Now().Before(d.until) || !filesMayWait
}

// canWait reports whether proposals are a few small appends, and perhaps merges that change no row.
func canWait(proposals []*index.Proposal) bool {
	var bytes int64
	appends := false
	for _, p := range proposals {
		if p.Rewrite != "" || p.Terms != nil || !p.Dropped.IsZero() {
			return false
		}
		appends = appends || !p.IsMerge()
		bytes += p.Info.Size
	}
	return appends && len(proposals) < maxWaitingFiles && bytes < maxWaitingBytes
}

// putOff reports whether the table is to be left as it is.
func (tb *table) putOff(ctx context.Context, set *topic.Set, state *index.Table) (bool, error) {
	if !index.FilesMayWait(set) {
		return false, nil
	}
	// Only committed files expire.
	outlastsWait := set.ByID(tb.id).Config.Retention() >= 2*index.MaxUnwatchedWait
	// A new owner must learn of a watch even if no file waits: see polled.
	mayWait := outlastsWait && state.Root.Commits > 0 && canWait(state.Proposals)
	isNew := tb.tidiedAt.Load() == nil
	if !mayWait && !isNew {
		return false, nil
	}
	watched, err := tb.isWatched(ctx)
	if watched || !mayWait || err != nil {
		return false, err
	}
	next := &deferral{until: tb.nextTurn(), newest: state.Proposals[len(state.Proposals)-1].Revision}
	if earlier := tb.deferred.Load(); earlier != nil {
		next.until = earlier.until
	}
	if !time.Now().Before(next.until) || tb.mustTidy(ctx, set.ByID(tb.id), state) {
		return false, nil
	}
	tb.deferred.Store(next)
	return true, nil
}

// dueMs returns when a commit that may have been put off was due, or else zero.
//
// DuckDB reads a table as of the start of its transaction, which is before the commit that its load asks for.
// With this date, whoever is given the snapshot before lacks nothing that is older than the table's lag.
func (tb *table) dueMs(d *draft) int64 {
	// An earlier owner may have left the files waiting.
	inherited := tb.appendedAt.Load() == nil && d.base.Root.Commits > 0 && index.FilesMayWait(tb.Topics.Current())
	if len(d.appended.Add) == 0 || tb.deferred.Load() == nil && !inherited {
		return 0
	}
	return d.oldestMs + (d.topic.Config.TableLag() - clockSlack).Milliseconds()
}

// nextTurn spreads the tables' commits evenly over time.
func (tb *table) nextTurn() time.Time {
	now := time.Now()
	phase := time.Duration(binary.BigEndian.Uint32(tb.id[:])) * time.Millisecond
	return now.Add(index.MaxUnwatchedWait - (time.Duration(now.UnixNano())+phase)%index.MaxUnwatchedWait)
}

// mustTidy reports whether retention or DeleteRecords has work, for which consumers do not wait.
func (tb *table) mustTidy(ctx context.Context, t *topic.Topic, state *index.Table) bool {
	if !tb.wantsTidying(t) {
		return false
	}
	began := time.Now()
	d := &draft{topic: t, base: state, edit: tb.Index.Edit(t, state.Root, tb.Cluster.NewName)}
	if err := tb.tidy(ctx, d); err != nil || !d.expired.IsZero() || d.edit.RaisedStarts() {
		return true
	}
	tb.tidiedAt.Store(&began)
	return false
}

// isWatched also ends a watch that has lasted long enough. The next load begins another.
func (tb *table) isWatched(ctx context.Context) (bool, error) {
	key := index.WatchedKey(tb.id)
	item, err := catalog.Get(ctx, tb.Catalog, key)
	if err != nil {
		return false, err
	}
	since := tb.watchedSince.Load()
	switch {
	case item.Revision == 0:
		tb.watchedSince.Store(nil)
	case since == nil:
		tb.watchedSince.Store(new(time.Now()))
	case time.Since(*since) >= watchedFor:
		// If this fails, the table is watched for as long again.
		_, _ = tb.Cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Delete(catalog.Key(key))}})
		tb.watchedSince.Store(new(time.Now()))
	}
	return item.Revision != 0, nil
}

// followLoads nudges each table that begins to be watched, until ctx ends. One that
// it misses is noticed with the table's next file, or when its load asks again.
func (c *Committer) followLoads(ctx context.Context) {
	keys := catalog.Prefix(index.WatchedPrefix)
	keys.PutsOnly = true
	nudge := func(changes []catalog.Change) {
		for _, change := range changes {
			if id, err := index.TopicOf(change.Key); err == nil {
				c.Nudge(id)
			}
		}
	}
	for backoff.Sleep(ctx, pollEvery) == nil {
		if !index.FilesMayWait(c.Topics.Current()) {
			continue
		}
		if view, err := c.Catalog.Read(ctx, catalog.Latest, catalog.Key(index.WatchedPrefix)); err == nil {
			_ = c.Catalog.Watch(ctx, keys, view.Revision, nudge) // it ends only by breaking
		}
	}
}

package cataloglog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// lookTimeout bounds a read of the cursor for a caller whose own time may be up.
const lookTimeout = time.Second

var errNoWholeLogObject = errors.New("a value has been damaged since the catalog log began, so a restore may have nothing to go back to (see docs/operate/recovery.md)")

// A storedCursor is the cursor as the catalog held it at some revision.
type storedCursor struct {
	cursor
	revision catalog.Revision // of its key, or zero
	readAt   catalog.Revision
	// hintsOwing is set if it was stored at the newest level. An earlier one may have come without owingHint.
	hintsOwing bool
}

// readCursor takes a cursor that is absent, damaged or of an earlier level for the
// first. That costs one log object with all values.
func (r *Recorder) readCursor(ctx context.Context) (*storedCursor, error) {
	item, readAt, err := r.readOwnKey(ctx, cursorKey)
	if err != nil {
		return nil, err
	}
	stored := &storedCursor{revision: item.Revision, readAt: readAt}
	stored.cursor, err = decodeCursor(item.Value)
	if err != nil && !errors.Is(err, envelope.ErrCorrupt) {
		return nil, fmt.Errorf("catalog key %s: %w", cursorKey, err)
	}
	stored.hintsOwing = err == nil && stored.level == level.Newest
	// Recovery roots lack some keys, so a catalog log cannot follow them. It can follow
	// itself through an upgrade, and starting afresh would take the whole catalog into memory.
	if err != nil || stored.level < firstWithCatalogLog {
		stored.cursor = firstCursor(level.Newest)
	}
	stored.level = level.Newest
	return stored, nil
}

// NewestLogObject returns the revision of the newest log object of keys that this node knows to be stored, or zero.
func (r *Recorder) NewestLogObject() catalog.Revision {
	if newest := r.known.Load().newest; newest != emptyCatalog {
		return newest
	}
	return 0
}

// readOwnKey reads a cursor, which must be that of this node's bucket.
func (r *Recorder) readOwnKey(ctx context.Context, key string) (_ catalog.Item, readAt catalog.Revision, _ error) {
	view, err := r.cfg.Catalog.Read(ctx, catalog.Latest, catalog.Key(key), catalog.Key(cluster.MoveKey))
	if err != nil {
		return catalog.Item{}, 0, err
	}
	return view.First(0), view.Revision, r.cfg.Cluster.VerifyAfterMove(ctx, view.First(1))
}

// HasTopic reports whether a restore is known to bring back a topic as of a change. It never blocks.
func (r *Recorder) HasTopic(change topic.Change) bool { return r.known.Load().hasTopic(change) }

// AwaitTopic returns once the catalog log HasTopic. Until then the topic's slots must get no claim, since
// a restore could not tell whose events it has. The Recorder must be running.
func (r *Recorder) AwaitTopic(ctx context.Context, change topic.Change) error {
	return r.await(ctx, change.Revision, func(c *cursor) bool { return c.hasTopic(change) })
}

// AwaitRevision returns once the catalog log has the keys, the entries and the era as of a revision.
func (r *Recorder) AwaitRevision(ctx context.Context, revision catalog.Revision) error {
	turns := []*turn{r.turn, r.entriesTurn}
	for _, t := range turns {
		t.need(revision)
	}
	for _, t := range turns {
		// The hint has a checksum, and is written with the cursor.
		for hinted := t.current(); hinted.through < revision; hinted = t.current() {
			select {
			case <-hinted.outdated:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

// AwaitShowable returns once a restore would not take back what the catalog had at a revision.
// It expedites nothing and reads nothing, so any number of readers cause no more log objects and no more calls.
func (r *Recorder) AwaitShowable(ctx context.Context, revision catalog.Revision) error {
	if r.known.Load().through >= revision {
		return nil // this node may have confirmed the change, and lost the catalog before the hint came
	}
	// Until it is accepted, a restored catalog holds nothing that the next restore would not bring back.
	for hinted := r.turn.current(); hinted.through < revision && !r.cfg.Cluster.ReadOnly(); hinted = r.turn.current() {
		// Whoever made the commit may be dead, and the holder of the turn too.
		r.turn.want(revision)
		select {
		case <-hinted.outdated:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// AwaitChange returns once a restore would bring back the catalog as of a revision.
// It returns a cluster.BehindDamage in place of waiting for an operator.
func (r *Recorder) AwaitChange(ctx context.Context, revision catalog.Revision) error {
	if r.cfg.Cluster.ReadOnly() {
		// Until it is accepted, a restored catalog holds nothing that the next restore would not bring back.
		if account, _ := r.cfg.Cluster.Account(ctx); account != "" && account != cluster.SealLost {
			return nil
		}
	}
	if r.known.Load().undoes(revision) {
		// The damage may be gone by now.
		if _, err := r.cursors.Get(ctx); err != nil {
			return err
		}
	}
	var reached *cursor
	err := r.await(ctx, revision, func(c *cursor) bool {
		reached = c
		return c.through >= revision
	})
	switch {
	case err != nil || !reached.undoes(revision):
		return err
	case !reached.canGoBack():
		return errNoWholeLogObject
	}
	return cluster.BehindDamage(reached.owed)
}

// AwaitSeen is AwaitChange for all that this node has read or committed so far. Its own commits
// would not do: it may have found that another node has just made the change that it was asked for.
func (r *Recorder) AwaitSeen(ctx context.Context) error {
	return r.AwaitChange(ctx, r.cfg.Cluster.Seen())
}

// Owes reports whether the bucket may lack a key's newest value, because that is damaged. It is for use
// after AwaitChange, which passes over the keys that a restore takes back by themselves.
func (r *Recorder) Owes(ctx context.Context, key string) bool {
	if !slices.Contains(r.known.Load().owed, key) {
		return false
	}
	// The damage may be gone by now.
	stored, err := r.cursors.Get(ctx)
	return err != nil || slices.Contains(stored.owed, key)
}

// Holds reports whether the bucket is known to have some keys' values as of a revision, or later.
// Unlike Reached it is false while one of them is owed. It never blocks.
func (r *Recorder) Holds(revision catalog.Revision, keys func(string) bool) bool {
	hinted, known := r.turn.current(), r.known.Load()
	if known.hintsOwing && hinted.through > known.through && !hinted.owing {
		// To read the cursor first would make a consumer's next commit miss a log object.
		return hinted.through >= revision
	}
	return known.through >= revision && !slices.ContainsFunc(known.owed, keys)
}

// AwaitKeys returns once the bucket Holds some keys.
func (r *Recorder) AwaitKeys(ctx context.Context, revision catalog.Revision, keys func(string) bool) error {
	if known := r.known.Load(); known.through < revision && r.turn.current().through >= revision {
		// A caller that is late must not fail only because this node has not looked yet.
		look, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookTimeout)
		defer cancel()
		_, _ = r.cursors.Get(look) // await tries again
	}
	return r.await(ctx, revision, func(*cursor) bool { return r.Holds(revision, keys) })
}

// await has a log object of a revision written at once, and waits until done.
// It believes only a cursor that it has read. The hints say when to read again.
func (r *Recorder) await(ctx context.Context, revision catalog.Revision, done func(*cursor) bool) error {
	r.turn.await(revision)
	poll := time.NewTicker(retryPause)
	defer poll.Stop()
	for {
		hinted, known := r.turn.current(), r.known.Load()
		if done(&known.cursor) {
			return nil
		}
		silent := false
		if hinted.through <= known.through {
			select {
			case <-hinted.outdated:
				continue
			case <-poll.C:
				silent = true
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		stored, err := r.cursors.Get(ctx)
		switch {
		case err == nil && done(&stored.cursor):
			return nil
		case err == nil && silent:
			// Whoever made the commit may be dead, and the holder of the turn too.
			r.turn.want(stored.readAt)
		case err != nil || stored.through < hinted.through:
			if err == nil {
				// The cursor is lost or damaged, and the hints give nobody a reason to store another.
				r.turn.want(stored.readAt)
			}
			if backoff.Sleep(ctx, retryPause/10) != nil {
				return errors.Join(ctx.Err(), err)
			}
		}
	}
}

// learnCursor is what r.cursors calls.
func (r *Recorder) learnCursor(ctx context.Context) (*storedCursor, error) {
	stored, err := r.readCursor(ctx)
	if err == nil {
		r.known.Store(stored)
	}
	return stored, err
}

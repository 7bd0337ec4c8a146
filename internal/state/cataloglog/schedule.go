package cataloglog

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	defaultBackupEvery = 5 * time.Minute
	// When nothing has changed for this part of BackupEvery, all the backups that
	// are kept are taken anew. The catalog log can then go, and so can a backup from a
	// backlog, either of which may be larger than all else that an idle cluster stores.
	quietPart = 10
	// retryBackup keeps a backup that cannot be taken from burdening the catalog.
	retryBackup = 30 * time.Second
	// settleIn is how long a broker has the turn before the backups are its job too.
	// Mostly a compactor has it back by then.
	settleIn = 2 * retakeAfter
	// markEvery is how soon running nodes notice a bucket that has been rolled back. A mark takes nine requests.
	markEvery = 10 * time.Second
)

// An occasion says how readily a backup is taken.
type occasion int

const (
	// onSchedule: if anything has changed since the last.
	onSchedule occasion = iota
	// whenLost: if no log object is left that a restore could begin with. The cursor cannot tell that.
	whenLost
	// whenQuiet: if anything has changed since any of those that are kept.
	whenQuiet
)

// keepMarks marks the bucket while the catalog log moves. Without a compactor nothing else would.
func (r *Recorder) keepMarks(ctx context.Context) error {
	var marked catalog.Revision
	var streak catalog.FailureStreak
	for backoff.Sleep(ctx, markEvery) == nil {
		held, _ := r.entriesTurn.held()
		through := r.entriesTurn.current().through
		if !held || through == marked {
			continue
		}
		marking, cancel := context.WithTimeout(ctx, stepTimeout)
		err := r.cfg.Cluster.Mark(marking)
		cancel()
		if err == nil {
			marked = through
		}
		if err := r.handleIfPersistent(ctx, &streak, err); err != nil {
			return err
		}
	}
	return nil
}

// keepBackups runs beside the catalog log, since a large backup takes many seconds.
func (r *Recorder) keepBackups(ctx context.Context) error {
	var due [whenQuiet + 1]time.Time
	var settled catalog.Revision // how far the catalog log was when it last needed no backup
	var looked catalog.Revision  // and when the bucket was last listed
	for backoff.Sleep(ctx, time.Second) == nil {
		held, heldFor := r.entriesTurn.held()
		h := r.entriesTurn.current()
		now := onSchedule
		if time.Since(h.advanced) > r.cfg.BackupEvery/quietPart && settled != h.through {
			now = whenQuiet
		} else if time.Now().Before(due[onSchedule]) && looked != h.through {
			now = whenLost
		}
		standsIn := !r.cfg.Preferred() && heldFor < settleIn
		if !held || standsIn || r.cfg.Cluster.ReadOnly() || time.Now().Before(due[now]) {
			continue
		}
		wrote, err := r.backUpIfNeeded(ctx, now, h.through)
		looked = h.through
		due[whenLost] = time.Now().Add(markEvery)
		switch {
		case err != nil:
			looked = 0
			due[now] = time.Now().Add(min(retryBackup, r.cfg.BackupEvery))
		case now == onSchedule:
			due[now] = time.Now().Add(r.cfg.BackupEvery)
		case now == whenQuiet && !wrote:
			settled = h.through
		}
		if err := r.handle(ctx, err); err != nil {
			return err
		}
	}
	return nil
}

// backUpIfNeeded writes nothing in a cluster that has long been idle.
func (r *Recorder) backUpIfNeeded(ctx context.Context, now occasion, through catalog.Revision) (wrote bool, _ error) {
	looking, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	all, err := list(looking, r.cfg.Store)
	if err != nil {
		return false, err
	}
	fence, err := r.cfg.Cluster.Fence(looking)
	if err != nil {
		return false, err
	}
	upToDate := 0
	for _, s := range all {
		if s.isBackup() && s.epoch == r.cfg.Cluster.Identity().Epoch && s.revision >= through {
			upToDate++
		}
	}
	// Only a new backup, with the new horizon, lets these go.
	leftOver := len(needless(all, fence.Horizon)) > 0

	var needed bool
	switch now {
	case onSchedule:
		needed = upToDate == 0 || leftOver
	case whenLost:
		needed = !slices.ContainsFunc(all, func(s source) bool {
			return s.since <= emptyCatalog && !s.hasOnlyEntries() && s.epoch == r.cfg.Cluster.Identity().Epoch
		})
	case whenQuiet:
		needed = upToDate < keptBackups || leftOver
	}
	if !needed {
		return false, nil
	}
	// The entries that tell of producers can be most of what an idle cluster stores, so
	// only one of the backups that are kept has them.
	backups := slices.DeleteFunc(all, func(s source) bool { return !s.isBackup() })
	lean := slices.ContainsFunc(backups[:min(len(backups), keptBackups-1)], func(s source) bool {
		return !s.isLean() && s.epoch == r.cfg.Cluster.Identity().Epoch && s.revision >= through
	})
	return true, r.backUp(ctx, lean)
}

// backUp stores a backup, and deletes what that makes needless. If a value is damaged
// it does neither, so the older log objects stay, and with them the value as it was.
func (r *Recorder) backUp(ctx context.Context, lean bool) error {
	w := &partWriter{catalog: r.cfg.Catalog, store: r.cfg.Store}
	defer w.discard(ctx)
	if err := w.storeBulk(ctx, r.cfg.Cluster.Identity().Epoch); err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	copies, err := r.listCopies(ctx)
	if err != nil {
		return err
	}
	obj, err := r.completeBackup(ctx, w, lean)
	if err != nil {
		return err
	}
	// The backup has no producers from before its checkpoints. If those are lost, a restore needs the entries up to its Anchor.
	if err := r.RecordEntries(ctx); err != nil {
		return err
	}
	if err := r.copySpills(ctx, obj, copies); err != nil {
		return err
	}
	all, err := list(ctx, r.cfg.Store)
	if err != nil {
		return err
	}
	if err := r.cfg.Store.Delete(ctx, needless(all, obj.horizon())...); err != nil {
		return err
	}
	return deleteNeedlessParts(ctx, r.cfg.Store, all)
}

// completeBackup stores the log object that names w's parts.
func (r *Recorder) completeBackup(ctx context.Context, w *partWriter, lean bool) (*LogObject, error) {
	r.bytes.WithLabelValues(backupKind).Add(float64(w.storedBytes))
	obj, at, err := takeBackup(ctx, r.cfg.Catalog, lean, w.stored)
	if err != nil {
		return nil, err
	}
	obj.Revision = at // so that it counts as no older than the catalog log was
	if obj.parts, err = w.handOver(ctx); err != nil {
		return nil, err
	}
	return obj, r.store(ctx, obj)
}

// beginWithBackup returns the cursor that a catalog log which starts afresh goes on from. A log object with all
// values is in memory as a whole, so a large catalog gets a backup in parts instead.
func (r *Recorder) beginWithBackup(ctx context.Context, first cursor) (cursor, error) {
	w := &partWriter{catalog: r.cfg.Catalog, store: r.cfg.Store}
	defer w.discard(ctx)
	if err := w.storeBulk(ctx, r.cfg.Cluster.Identity().Epoch); err != nil || w.parts.count == 0 {
		return first, err
	}
	obj, err := r.completeBackup(ctx, w, false)
	if errors.Is(err, envelope.ErrCorrupt) {
		return first, nil // only the catalog log can do without a value
	} else if err != nil {
		return first, err
	}
	return cursor{level: first.level, through: obj.Revision, newest: obj.Revision, previous: obj.Revision, sound: obj.Revision}, nil
}

package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"golang.org/x/time/rate"
)

const (
	defaultBackupEvery = 5 * time.Minute
	// When nothing has changed for this part of BackupEvery, all the backups that
	// are kept are taken anew. The transcript can then go, and so can a backup from a
	// backlog, either of which may be larger than all else that an idle cluster stores.
	quietPart = 10
	// That is done after lullPart already, but on average only once in BackupEvery, since a cluster with
	// few events is always in a lull. A backlog that is worked off in fits may use savedLulls in a row.
	lullPart   = 40
	savedLulls = 4
	// backupTimeout leaves room for two long rounds of entries.
	backupTimeout = 2 * stepTimeout
	// entriesHeadStart bounds how long a backup that has been read waits for the transcript of entries.
	entriesHeadStart = 10 * time.Second
	// retryBackup keeps a backup that cannot be taken from burdening the catalog.
	retryBackup = 30 * time.Second
	// settleIn is how long a broker has the turn before the backups are its job too.
	// Mostly a compactor has it back by then.
	settleIn = 2 * retakeAfter
	// markEvery is how soon running nodes notice a bucket that has been put back. A mark takes nine requests.
	markEvery = 10 * time.Second
)

// An occasion says how readily a backup is taken.
type occasion int

const (
	// onSchedule: if anything has changed since the last.
	onSchedule occasion = iota
	// whenQuiet: if anything has changed since any of those that are kept.
	whenQuiet
)

// keepMarks marks the bucket while the transcript moves. Without a compactor nothing else would.
func (r *Recorder) keepMarks(ctx context.Context) error {
	var marked catalog.Revision
	var patience catalog.Patience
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
		if err := r.handlePatiently(ctx, &patience, err); err != nil {
			return err
		}
	}
	return nil
}

// keepBackups runs beside the transcript, since a large backup takes many seconds.
func (r *Recorder) keepBackups(ctx context.Context) error {
	var due [whenQuiet + 1]time.Time
	var settled catalog.Revision // how far the transcript was when it last needed no backup
	lulls := lulls{allowed: rate.NewLimiter(rate.Every(r.cfg.BackupEvery), savedLulls)}
	for backoff.Sleep(ctx, time.Second) == nil {
		held, heldFor := r.entriesTurn.held()
		h := r.entriesTurn.current()
		standsIn := !r.cfg.Preferred() && heldFor < settleIn
		if !held || standsIn || r.cfg.Cluster.ReadOnly() {
			continue
		}
		isQuiet := time.Since(h.advanced) > r.cfg.BackupEvery/quietPart
		// While entries come, through moves every slowEntriesEvery.
		isLull := !isQuiet && time.Since(h.advanced) > max(r.cfg.BackupEvery/lullPart, slowEntriesEvery+time.Second)
		now := onSchedule
		if isQuiet && settled != h.through || isLull && lulls.use(h.through) {
			now = whenQuiet
		}
		if time.Now().Before(due[now]) {
			continue
		}
		wrote, err := r.backUpIfNeeded(ctx, now, h.through)
		switch {
		case err != nil:
			due[now] = time.Now().Add(min(retryBackup, r.cfg.BackupEvery))
		case now != whenQuiet:
			due[now] = time.Now().Add(r.cfg.BackupEvery)
		case !wrote && isLull:
			lulls.finished = true // the horizon may yet free more, so it has not settled
		case !wrote:
			settled = h.through
		}
		if err := r.handle(ctx, err); err != nil {
			return err
		}
	}
	return nil
}

// lulls rations those in which backups are taken.
type lulls struct {
	allowed  *rate.Limiter
	through  catalog.Revision // where the transcript stood in the last one
	finished bool
}

// use reports whether backups may be taken in the lull at a revision.
func (l *lulls) use(through catalog.Revision) bool {
	if l.through != through && l.allowed.Allow() {
		l.through = through
		l.finished = false
	}
	return l.through == through && !l.finished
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

// BackUp takes a backup as Run does, but at once.
func (r *Recorder) BackUp(ctx context.Context) error { return r.backUp(ctx, false) }

// backUp stores a backup, and deletes what that makes needless. If a value is damaged
// it does neither, so the older Images stay, and with them the value as it was.
func (r *Recorder) backUp(ctx context.Context, lean bool) error {
	w := &partWriter{catalog: r.cfg.Catalog, store: r.cfg.Store}
	defer w.discard(ctx)
	if err := w.storeBulk(ctx, r.cfg.Cluster.Identity().Epoch); err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(ctx, backupTimeout)
	defer cancel()
	copies, err := r.listCopies(ctx)
	if err != nil {
		return err
	}
	im, err := r.completeBackup(ctx, w, lean)
	if err != nil {
		return err
	}
	taken := takenBackup{im.Revision, r.cfg.Cluster.Generation()}
	if im.putOff != nil {
		if _, err := r.step(ctx); err != nil {
			return err
		}
	}
	if err := r.storeAfterEntries(ctx, w, im); err != nil {
		return err
	}
	previous := *r.lastBackup.Swap(&taken)
	leftSome, err := r.copySpills(ctx, im, copies, previous.generation)
	if err != nil {
		return err
	}
	all, err := list(ctx, r.cfg.Store)
	if err != nil {
		return err
	}
	// The entries of a spill that was left are in this node's previous backup, or in later Images. Those must stay.
	if leftSome && backupsAfter(all, im.Cluster.Epoch, previous.revision) > 1 {
		return nil
	}
	if err := r.cfg.Store.Delete(ctx, needless(all, im.horizon())...); err != nil {
		return err
	}
	return deleteNeedlessParts(ctx, r.cfg.Store, all)
}

// storeAfterEntries stores a backup once the transcript has the entries up to its Anchor. The backup has no producers from
// before its checkpoints. If those are lost a restore needs these entries, and it follows claims only from the newest Anchor.
func (r *Recorder) storeAfterEntries(ctx context.Context, w *partWriter, im *Image) error {
	copying, cancel := context.WithTimeout(ctx, entriesHeadStart)
	defer cancel()
	if _, err := r.copyEntries(copying, 0); err == nil {
		return r.storeBackup(ctx, w, im)
	}

	// A transcript that lags or fails is all the more reason to have a backup.
	if err := r.storeBackup(ctx, w, im); err != nil {
		return err
	}
	_, err := r.copyEntries(ctx, 0)
	return err
}

// A takenBackup says when one's keys were read, and by when its entries.
type takenBackup struct {
	revision   catalog.Revision
	generation cluster.Generation
}

func backupsAfter(all []source, epoch uint16, revision catalog.Revision) (count int) {
	for _, s := range all {
		if s.isBackup() && s.epoch == epoch && s.revision > revision {
			count++
		}
	}
	return count
}

// completeBackup reads the Image that goes with w's parts.
func (r *Recorder) completeBackup(ctx context.Context, w *partWriter, lean bool) (*Image, error) {
	r.bytes.WithLabelValues(backupKind).Add(float64(w.storedBytes))
	im, at, err := takeBackup(ctx, r.cfg.Catalog, backupOptions{lean: lean, stored: w.stored, promptBytes: r.promptBytes})
	if err != nil {
		return nil, err
	}
	im.Revision = at // so that it counts as no older than the transcript was
	if im.putOff != nil {
		return im, im.addPutOff(ctx, r.cfg.Catalog)
	}
	return im, nil
}

func (r *Recorder) storeBackup(ctx context.Context, w *partWriter, im *Image) (err error) {
	if im.parts, err = w.handOver(ctx); err != nil {
		return err
	}
	return r.store(ctx, im)
}

// beginWithBackup returns the cursor that a transcript which starts afresh goes on from. An Image with all
// values is in memory as a whole, so a large catalog gets a backup in parts instead.
func (r *Recorder) beginWithBackup(ctx context.Context, first cursor) (cursor, error) {
	w := &partWriter{catalog: r.cfg.Catalog, store: r.cfg.Store}
	defer w.discard(ctx)
	if err := w.storeBulk(ctx, r.cfg.Cluster.Identity().Epoch); err != nil || w.parts.count == 0 {
		return first, err
	}
	im, err := r.completeBackup(ctx, w, false)
	if errors.Is(err, envelope.ErrCorrupt) {
		return first, nil // only the transcript can do without a value
	} else if err != nil {
		return first, err
	}
	if im.putOff != nil {
		im.Anchor = nil // it may pass entries that were trimmed, and no Image of the keys can come first
	}
	if err := r.storeBackup(ctx, w, im); err != nil {
		return first, err
	}
	return cursor{level: first.level, through: im.Revision, newest: im.Revision, previous: im.Revision, sound: im.Revision}, nil
}

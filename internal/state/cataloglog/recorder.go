package cataloglog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// stepTimeout bounds the writing of one log object.
	stepTimeout = 2 * time.Minute
	// stopTimeout is how long a node that stops waits to see its last commits recorded.
	stopTimeout = 2 * time.Second
	// keysEvery leaves time for a slow PUT within the second that a group's progress may take to reach the bucket.
	keysEvery     = 400 * time.Millisecond
	complainEvery = 30 * time.Second
)

// Config is what a Recorder needs.
type Config struct {
	Catalog catalog.Reader
	Store   objstore.Store
	Cluster *cluster.Cluster

	BackupEvery time.Duration // five minutes if zero
	// Preferred tells whether this node should record even if another does. It is a
	// hint that keeps the work off brokers, which leave it nil.
	Preferred func() bool

	Logger     *slog.Logger
	Registerer prometheus.Registerer

	// Alongside, if set, is run by Run for as long as the Recorder's own work. Its error ends Run.
	Alongside func(context.Context) error
}

// A Recorder keeps a recent backup in the bucket, and the catalog log that follows
// it. Every broker and compactor has one, and they take turns.
type Recorder struct {
	cfg Config
	// turn is for log objects of keys. entriesTurn is for those of entries, and for backups and marks.
	turn, entriesTurn *turn
	cursors           *catalog.Fresh[*storedCursor]
	known             atomic.Pointer[storedCursor] // the last that cursors has read
	roots             recordedRoots

	stepping        *semaphore.Weighted // guards the next two
	idleAt          catalog.Revision
	markedDeleted   map[topic.ID]bool
	markedMilestone schema.ID
	copying         *semaphore.Weighted // held while entries are copied, and guards forgotAt
	forgotAt        time.Time

	complaints        rate.Sometimes
	logObjects, bytes *prometheus.CounterVec
	failures, damaged prometheus.Counter
}

// NewRecorder returns a Recorder. It becomes the observer of the Cluster's commits.
func NewRecorder(cfg Config) *Recorder {
	r := newRecorder(cfg)
	SetRollbackCheck(cfg.Cluster, cfg.Store)

	cfg.Cluster.OnCommit(func(txn catalog.Txn, result catalog.Result) {
		if !txn.Revised(result) {
			return
		}
		changesKeys := slices.ContainsFunc(newsRanges, txn.Writes)
		if changesKeys {
			r.turn.want(result.Revision)
		}
		if changesKeys || txn.Writes(entryKeys) {
			r.entriesTurn.want(result.Revision)
		}
	})
	return r
}

// RecordOnce is Record for a caller that may not use the node's own Recorder. It leaves the Cluster's observer as it is.
func RecordOnce(ctx context.Context, cfg Config) error {
	return newRecorder(cfg).Record(ctx)
}

// newRecorder returns one that is good only for Record, and leaves the Cluster as it is.
func newRecorder(cfg Config) *Recorder {
	cfg.BackupEvery = cmp.Or(cfg.BackupEvery, defaultBackupEvery)
	if cfg.Preferred == nil {
		cfg.Preferred = func() bool { return false }
	}
	r := &Recorder{
		cfg:         cfg,
		turn:        newTurn(cfg.Catalog, cfg.Cluster, keyHints, keysTimeout),
		entriesTurn: newTurn(cfg.Catalog, cfg.Cluster, entryHints, entriesTimeout),
		roots:       recordedRoots{reading: semaphore.NewWeighted(1)},
		stepping:    semaphore.NewWeighted(1),
		copying:     semaphore.NewWeighted(1),
		complaints:  rate.Sometimes{Interval: complainEvery},
	}
	r.cursors = catalog.NewFresh(r.learnCursor)
	r.known.Store(new(storedCursor))
	r.registerMetrics()
	r.cfg.Catalog = countReads(cfg.Catalog, cfg.Registerer)
	return r
}

// IsFatal reports whether an error means that the node must stop, since its catalog is not the bucket's own.
func IsFatal(err error) bool {
	return errors.Is(err, cluster.ErrMismatch) || errors.Is(err, cluster.ErrReplaced)
}

// Run records, whenever it is this node's turn, until ctx ends. It fails only if the
// catalog turns out not to be the bucket's own.
func (r *Recorder) Run(ctx context.Context) error {
	parts, running := errgroup.WithContext(ctx)
	parts.Go(func() error { r.turn.mirror.Run(running); return nil })
	parts.Go(func() error { r.entriesTurn.mirror.Run(running); return nil })
	parts.Go(func() error { return r.serve(running, duty{r.turn, r.keepKeys}) })
	parts.Go(func() error { return r.serve(running, duty{r.entriesTurn, r.keepEntries}) })
	parts.Go(func() error { return r.keepBackups(running) })
	parts.Go(func() error { return r.keepMarks(running) })
	if r.cfg.Alongside != nil {
		parts.Go(func() error { return r.cfg.Alongside(running) })
	}
	parts.Go(func() error { r.cfg.Cluster.KeepKeysChain(running); return nil })
	parts.Go(func() error { r.keepOffsetRecordsFew(running); return nil })
	if err := parts.Wait(); err != nil {
		return err
	}
	// The whole cluster may be stopping. Its entries are in its segments.
	if wanted, _ := r.turn.lag(); wanted != 0 {
		last, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
		defer cancel()
		_, _ = r.step(last)
	}
	return nil
}

// handleIfPersistent is handle for work that is tried again at once. It only counts a timeout that has not gone on.
func (r *Recorder) handleIfPersistent(ctx context.Context, streak *catalog.FailureStreak, err error) error {
	if streak.Persists(err) || IsFatal(err) {
		return r.handle(ctx, err)
	}
	if err != nil && ctx.Err() == nil {
		r.failures.Inc()
	}
	return nil
}

// handle returns err if the node must stop, and otherwise reports it.
func (r *Recorder) handle(ctx context.Context, err error) error {
	switch {
	case err == nil, ctx.Err() != nil, errors.Is(err, catalog.ErrConflict), errors.Is(err, cluster.ErrReadOnly):
	case IsFatal(err):
		return err
	case errors.Is(err, envelope.ErrCorrupt):
		r.failures.Inc()
		r.reportDamage(err)
	default:
		r.failures.Inc()
		r.complaints.Do(func() { r.cfg.Logger.Warn("cannot back up the catalog; will try again", "error", err) })
	}
	return nil
}

func (r *Recorder) reportDamage(err error) {
	r.damaged.Inc()
	r.complaints.Do(func() {
		r.cfg.Logger.Error("a value in the catalog is damaged, and is not backed up", "error", fmt.Sprintf("%.1000v", err))
	})
}

// Record returns once the bucket has log objects of the keys and entries as of the call,
// or later. It does not wait for its turn.
func (r *Recorder) Record(ctx context.Context) error {
	// Entries come first, since a restore takes its format level from the keys.
	entries, err := r.copyEntries(ctx, 0)
	if err != nil {
		return err
	}
	next, err := r.step(ctx)
	if err != nil {
		return err
	}
	// The caller may now delete the segments that these log objects have taken over from.
	if err := r.cfg.Cluster.NumberStamp(ctx, max(entries.next.newest, next.newest)); err != nil {
		return err
	}
	if i := slices.IndexFunc(next.owed, holdsBackRestore); i >= 0 {
		return fmt.Errorf("catalog key %s is not backed up: %w", next.owed[i], envelope.ErrCorrupt)
	}
	return nil
}

// RecordEntries is Record for the entries alone.
func (r *Recorder) RecordEntries(ctx context.Context) error {
	_, err := r.copyEntries(ctx, 0)
	return err
}

// Sync has the Recorder learn how far the log has got. One that runs does so by itself.
func (r *Recorder) Sync(ctx context.Context) error {
	if err := r.turn.mirror.Sync(ctx); err != nil {
		return err
	}
	return r.entriesTurn.mirror.Sync(ctx)
}

// keepKeys is the step of the duty for keys.
func (r *Recorder) keepKeys(ctx context.Context) (time.Duration, error) {
	_, err := r.step(ctx)
	return keysEvery, err
}

// step writes a log object of the keys if any has changed, and returns how far the bucket is then.
func (r *Recorder) step(ctx context.Context) (cursor, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if err := r.stepping.Acquire(ctx, 1); err != nil {
		return cursor{}, err
	}
	defer r.stepping.Release(1)

	awaited := r.turn.isAwaited()
	stored, err := r.readCursor(ctx)
	if err != nil {
		return cursor{}, err
	}
	if stored.readAt == r.idleAt && !awaited && len(stored.owed) == 0 {
		return stored.cursor, nil
	}
	d, err := r.read(ctx, stored.cursor)
	if err != nil {
		return cursor{}, err
	}
	if len(d.damaged) > 0 {
		r.reportDamage(errors.Join(d.damaged...))
	}
	switch {
	case d.news:
		if err := r.store(ctx, d.logObject); err != nil {
			return cursor{}, err
		}
		if err := r.markSchemaIDs(ctx, d); err != nil {
			return cursor{}, err
		}
		if err := r.markDeletions(ctx, d); err != nil {
			r.cfg.Logger.Info("cannot mark the files of a deleted topic, so a restore from an older backup would make it again", "error", err)
		}
	case !awaited:
		if len(d.damaged) == 0 {
			r.idleAt = d.next.through
		}
		return d.next, nil
	}
	return d.next, r.confirm(ctx, d.next, stored.revision)
}

// confirm stores a cursor whose log objects are in the bucket, in place of the one that it follows.
func (r *Recorder) confirm(ctx context.Context, next cursor, replaces catalog.Revision) error {
	through := throughFormat.Marshal(next.through)
	puts := []catalog.Op{catalog.Put(cursorKey, next.encode()), catalog.Put(keyHints+throughHint, through)}
	if len(next.owed) > 0 {
		puts = slices.Insert(puts, 0, catalog.Put(keyHints+owingHint, through)) // so that no watcher sees it later
	}
	return r.replaceCursor(ctx, catalog.Unchanged(cursorKey, replaces), puts)
}

// replaceCursor does not mind if another node has been first, whose cursor is as true as this one.
func (r *Recorder) replaceCursor(ctx context.Context, unchanged catalog.Cond, puts []catalog.Op) error {
	_, err := r.cfg.Cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{If: []catalog.Cond{unchanged}, Then: puts, Replaces: true})
	if errors.Is(err, catalog.ErrConflict) {
		return nil
	}
	return err
}

// read drafts the log object that follows a cursor.
func (r *Recorder) read(ctx context.Context, after cursor) (_ *draft, err error) {
	if after.through == emptyCatalog && !r.cfg.Cluster.ReadOnly() {
		if after, err = r.beginWithBackup(ctx, after); err != nil {
			return nil, err
		}
	}
	d := newDraft(r.cfg.Catalog, r.cfg.Cluster.Identity(), after)
	if err := d.take(ctx); err != nil {
		return nil, err
	}
	if after.through == emptyCatalog {
		return d, d.borrow(ctx, r.cfg.Store)
	}
	return d, nil
}

// store returns nil once any restore will find a log object.
func (r *Recorder) store(ctx context.Context, obj *LogObject) error {
	if err := stampFor(ctx, r.cfg.Cluster, obj); err != nil {
		return err
	}
	// A catalog that lacks what only this log object has must be refused, whatever a listing shows.
	// To number the others too would cost a cluster with a trickle of events 13% more. See entryWalk.isOfLostHistory.
	var numbering errgroup.Group
	if !obj.hasOnlyClaims() {
		numbering.Go(func() error { return r.cfg.Cluster.NumberStamp(ctx, obj.Revision) })
	}
	size, err := putLeased(ctx, r.cfg.Cluster, r.cfg.Store, obj)
	if err := cmp.Or(err, numbering.Wait()); err != nil {
		return err
	}
	r.logObjects.WithLabelValues(obj.kind()).Inc()
	r.bytes.WithLabelValues(obj.kind()).Add(float64(size))
	return nil
}

package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// stepTimeout bounds the writing of one Image.
	stepTimeout = 2 * time.Minute
	// claimTimeout bounds one attempt to take the turn.
	claimTimeout = 5 * time.Second
	// stopTimeout is how long a node that stops waits to see its last commits recorded.
	stopTimeout = 2 * time.Second
	// forgetEvery is how often the cursor is cleared of lanes that were dropped.
	forgetEvery = time.Minute
	// minImageGap is short because acknowledgements wait for the next Image.
	minImageGap   = 100 * time.Millisecond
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
}

// A Recorder keeps a recent backup in the bucket, and the transcript that follows
// it. Every broker and compactor has one, and they take turns.
type Recorder struct {
	cfg     Config
	turn    *turn
	cursors *catalog.Fresh[*storedCursor]
	known   atomic.Pointer[storedCursor] // the last that cursors has read

	noted sync.Map // the name of the last note that was stored for each topic.ID

	confirming *confirmation // only transcribe uses it

	stepping chan struct{} // guards the next four
	idleAt   catalog.Revision
	behind   bool      // the last attempt outlasted the catalog's history
	forgotAt time.Time // see forgetEvery
	last     struct {
		revision catalog.Revision
		entries  []catalog.Item
	}

	complaints        rate.Sometimes
	images, bytes     *prometheus.CounterVec
	failures, damaged prometheus.Counter
}

// NewRecorder returns a Recorder. It becomes the observer of the Cluster's commits.
func NewRecorder(cfg Config) *Recorder {
	cfg.BackupEvery = cmp.Or(cfg.BackupEvery, defaultBackupEvery)
	if cfg.Preferred == nil {
		cfg.Preferred = func() bool { return false }
	}
	r := &Recorder{cfg: cfg, turn: newTurn(cfg.Catalog, cfg.Cluster), stepping: make(chan struct{}, 1), complaints: rate.Sometimes{Interval: complainEvery}}
	r.cursors = catalog.NewFresh(r.learnCursor)
	r.known.Store(new(storedCursor))
	r.registerMetrics()
	r.cfg.Catalog = countReads(cfg.Catalog, cfg.Registerer)

	verifyWhenInDoubt(cfg.Cluster, cfg.Store)

	cfg.Cluster.OnCommit(func(txn catalog.Txn, result catalog.Result) {
		if txn.Revised(result) && slices.ContainsFunc(newsRanges, txn.Writes) {
			r.turn.want(result.Revision)
		}
	})
	return r
}

func isFatal(err error) bool {
	return errors.Is(err, cluster.ErrMismatch) || errors.Is(err, cluster.ErrReplaced)
}

// Run records, whenever it is this node's turn, until ctx ends. It fails only if the
// catalog turns out not to be the bucket's own.
func (r *Recorder) Run(ctx context.Context) error {
	parts, running := errgroup.WithContext(ctx)
	parts.Go(func() error { r.turn.mirror.Run(running); return nil })
	parts.Go(func() error { return r.transcribe(running) })
	parts.Go(func() error { return r.keepBackups(running) })
	parts.Go(func() error { return r.keepMarks(running) })
	if err := parts.Wait(); err != nil {
		return err
	}
	// The whole cluster may be stopping.
	if wanted, _ := r.turn.lag(); wanted != 0 {
		last, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
		defer cancel()
		_, _ = r.step(last)
	}
	return nil
}

// transcribe takes the turn when that is due, and writes Images while it has it.
func (r *Recorder) transcribe(ctx context.Context) error {
	for r.cfg.Cluster.ReadOnly() {
		if backoff.Sleep(ctx, transcriptEvery) != nil {
			return nil
		}
	}
	// Whoever made the last commits may have died together with the holder of the turn.
	for retry := (backoff.Backoff{Min: transcriptEvery, Max: time.Second}); ; {
		if stored, err := r.readCursor(ctx); err == nil && r.turn.mirror.Sync(ctx) == nil {
			r.turn.want(stored.readAt)
			break
		}
		if retry.Wait(ctx) != nil {
			return nil
		}
	}
	defer func() { _, _ = r.awaitConfirmation() }() // the node is stopping, or has failed already
	var patience catalog.Patience
	var lastThrough catalog.Revision
	for ctx.Err() == nil {
		held, _ := r.turn.held()
		err := r.takeTurn(ctx)
		through := r.turn.current().through
		// A node whose step times out loses the turn. To wait for it, or to get it back, is no success,
		// and nor is a step that has yet to be confirmed.
		if err == nil && (!held || r.confirming != nil) && through == lastThrough {
			continue
		}
		lastThrough = through
		if err := r.handlePatiently(ctx, &patience, err); err != nil {
			return err
		}
	}
	return nil
}

// takeTurn does whatever is next, and waits until there may be more to do.
func (r *Recorder) takeTurn(ctx context.Context) (err error) {
	began, pause := time.Now(), transcriptEvery
	held, _ := r.turn.held()
	if !held && r.confirming != nil {
		_, err := r.awaitConfirmation()
		return err
	}
	preferred := r.cfg.Preferred()
	if _, due := r.turn.dueIn(preferred); due && !held {
		// Done with the turn in hand, this would make the others lose patience.
		if err := r.settleDoubts(ctx); err != nil {
			_ = backoff.Sleep(ctx, pause)
			return err
		}
	}
	dueIn, due := r.turn.dueIn(preferred)
	switch {
	case held:
		if err = r.stepAhead(ctx); err == nil {
			pause = minImageGap
		}
	case due && dueIn <= 0:
		claim, cancel := context.WithTimeout(ctx, claimTimeout)
		defer cancel()
		err = r.turn.take(claim, preferred)
		if held, _ = r.turn.held(); held {
			return err
		}
	case due:
		pause = min(pause, dueIn)
	default:
		select {
		case <-r.turn.wake:
		case <-time.After(askPreferredEvery): // to ask Preferred again
		case <-ctx.Done():
		}
		return nil
	}
	_ = backoff.Sleep(ctx, pause-time.Since(began))
	return err
}

func (r *Recorder) settleDoubts(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return r.cfg.Cluster.SettleDoubts(ctx)
}

// handlePatiently is handle for work that is tried again at once. It only counts a timeout that has not gone on.
func (r *Recorder) handlePatiently(ctx context.Context, patience *catalog.Patience, err error) error {
	if patience.Exhausted(err) || isFatal(err) {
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
	case isFatal(err):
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

// Record returns once the bucket has an Image of the tables and lanes as of the call,
// or later. It does not wait for its turn.
func (r *Recorder) Record(ctx context.Context) error {
	next, err := r.step(ctx)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(next.owed, holdsBackRestore); i >= 0 {
		return fmt.Errorf("catalog key %s is not backed up: %w", next.owed[i], envelope.ErrCorrupt)
	}
	return nil
}

// step writes an Image if anything has changed, and returns how far the bucket is then.
func (r *Recorder) step(ctx context.Context) (cursor, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	a, err := r.write(ctx, nil)
	if err == nil && a.due {
		_, err = r.confirm(ctx, a)
	}
	return a.next, err
}

// An advance is a cursor whose Images are in the bucket, but which is not in the catalog yet.
type advance struct {
	next     cursor
	replaces catalog.Revision // of the stored cursor that it follows
	// overlaps says that it follows the advance which was being confirmed meanwhile, and not a stored cursor.
	overlaps bool
	stored   bool // it has a new Image
	due      bool // it is worth confirming
}

// write is the first half of a step. It goes on from the stored cursor, or from
// unconfirmed if that is not nil and can still replace it.
func (r *Recorder) write(ctx context.Context, unconfirmed *advance) (advance, error) {
	select {
	case r.stepping <- struct{}{}:
		defer func() { <-r.stepping }()
	case <-ctx.Done():
		return advance{}, ctx.Err()
	}
	wanted, _ := r.turn.lag()
	stored, err := r.readCursor(ctx)
	if err != nil {
		return advance{}, err
	}
	awaited := wanted != 0
	if stored.readAt == r.idleAt && !awaited && len(stored.owed) == 0 {
		return advance{next: stored.cursor}, nil
	}
	after := stored.cursor
	// A new holder's first advance often loses to the last of the holder before. To build on it would waste a second one.
	overlaps := unconfirmed != nil && unconfirmed.replaces == stored.revision
	if overlaps {
		after = unconfirmed.next
	}
	d, err := r.read(ctx, after)
	if err != nil {
		return advance{}, err
	}
	if len(d.damaged) > 0 {
		r.reportDamage(errors.Join(d.damaged...))
	}
	switch {
	case d.news:
		if err := r.storeDraft(ctx, d); err != nil {
			return advance{}, err
		}
	case overlaps:
		// A cursor without news can wait until the one before it is stored.
		return advance{next: d.next}, nil
	case !awaited:
		if len(d.damaged) == 0 {
			r.idleAt = d.next.through
		}
		return advance{next: d.next}, nil
	}
	return advance{next: d.next, replaces: stored.revision, overlaps: overlaps, stored: d.news, due: true}, nil
}

// confirm is the second half of a step. It returns the revision at which it has replaced the stored
// cursor. That is zero if another node has been first, whose cursor is as true as this one.
func (r *Recorder) confirm(ctx context.Context, a advance) (catalog.Revision, error) {
	// A restore marks the bucket and then looks for Images. This node has stored an Image
	// and now looks for that mark. One of them must see the other, so the cursor never
	// vouches for an Image that a restore has missed, however long anybody was paused.
	if a.stored {
		if err := r.cfg.Cluster.Verify(objstore.Urgent(ctx)); err != nil {
			return 0, err
		}
	}
	through := throughFormat.Marshal(a.next.through)
	puts := []catalog.Op{catalog.Put(cursorKey, a.next.encode()), catalog.Put(throughKey, through)}
	if len(a.next.owed) > 0 {
		puts = slices.Insert(puts, 0, catalog.Put(owingKey, through)) // so that no watcher sees it later
	}
	result, err := r.cfg.Cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(cursorKey, a.replaces)},
		Then: puts,

		Replaces: true,
	})
	if errors.Is(err, catalog.ErrConflict) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return result.Revision, nil
}

// read drafts the Image that follows a cursor.
func (r *Recorder) read(ctx context.Context, after cursor) (_ *draft, err error) {
	defer func() { r.behind = errors.Is(err, catalog.ErrCompacted) }()
	d := newDraft(r.cfg.Catalog, r.cfg.Cluster.Identity(), after)
	if r.behind || after.through == emptyCatalog {
		if err := d.readEntries(ctx, catalog.Latest); err != nil {
			return nil, err
		}
	}
	if err := d.take(ctx); err != nil {
		return nil, err
	}
	if after.through == emptyCatalog {
		if err := d.borrow(ctx, r.cfg.Store); err != nil {
			return nil, err
		}
	}
	if d.news && time.Since(r.forgotAt) > forgetEvery {
		r.forgotAt = time.Now()
		return d, d.forgetDropped(ctx)
	}
	return d, nil
}

func (r *Recorder) storeDraft(ctx context.Context, d *draft) error {
	// Like other values, entries go into two Images, unless the turn has passed between.
	if r.last.revision == d.after.newest {
		d.image.Log = append(d.image.Log, r.last.entries...)
	}
	if err := r.store(ctx, d.image); err != nil {
		return err
	}
	r.last.revision, r.last.entries = d.image.Revision, d.entries
	return nil
}

func (r *Recorder) store(ctx context.Context, im *Image) error {
	if err := vouch(ctx, r.cfg.Cluster, im); err != nil {
		return err
	}
	_, size, err := Put(ctx, r.cfg.Store, im)
	if err != nil {
		return err
	}
	r.images.WithLabelValues(im.kind()).Inc()
	r.bytes.WithLabelValues(im.kind()).Add(float64(size))
	return nil
}

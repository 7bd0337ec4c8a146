package cataloglog

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Whose turn it is to record is a hint. Two nodes that both believe it is theirs
// write some log objects twice. Keys and entries have a turn each.
//
// A compactor takes a turn when it is told to. Any node takes it when one of its
// own commits has waited too long for a log object. So nobody sends heartbeats.
const (
	keyHints   = ownPrefix + "hint/"
	entryHints = ownPrefix + "entries/hint/"

	// These follow either prefix.
	holderHint = "holder"
	// throughHint repeats how far the cursor is, which is all that most nodes follow.
	throughHint = "through"
	// owingHint is written together with throughHint whenever the cursor owes a value.
	owingHint = "owing"
	// askedHint is written by a node that waits. While it is beyond through, the holder makes no pause.
	askedHint = "asked"

	// keysTimeout is how long a node waits for a sign of progress. With it, a group's commit is in the
	// bucket within a second even if the holder is dead, paused or cut off.
	keysTimeout = 600 * time.Millisecond
	// entriesTimeout is long, since segments have the entries too. While producers wait, it is keysTimeout.
	entriesTimeout = 3 * slowEntriesEvery
	// askPreferredEvery is how soon a compactor that has nothing to record learns that it should.
	askPreferredEvery = time.Second

	// The timeout doubles with each holder in a row that gets nowhere, this many times.
	// Otherwise a slow catalog would be given more and more to do.
	maxDoublings = 4
	// Where every holder is slow, a new one is no help. The old one goes on with its log object, so
	// each adds a copy of all its reads. So the timeout is at least this many usual waits.
	usualWaits = 3
	// A quick log object shortens the usual wait by this share.
	usualWaitDecay = 0.1
	// retakeAfter keeps a compactor that cannot record from taking the turn back at once.
	retakeAfter = 5 * time.Second
	// That wait doubles, this many times, while the node keeps losing the turn within keptWell.
	// Each loss has held up all who wait.
	maxRetakeDoublings = 5
	keptWell           = time.Minute
)

var (
	holderFormat  = envelope.Format{Tag: "TH", Version: 1}
	throughFormat = envelope.Format{Tag: "TT", Version: 1}
)

// A holder is the node that last took the turn.
type holder struct {
	Node string `json:"Node"`
	// Through is as it was then. Stalls counts the holders before, in a row, under
	// which it was the same.
	Through catalog.Revision `json:"Through"`
	Stalls  int              `json:"Stalls"`
}

// hints is what a node last saw of a turn's keys.
type hints struct {
	holder         holder
	holderRevision catalog.Revision
	through        catalog.Revision
	owing          bool // the cursor with that through owes a value
	asked          bool // somebody waits for more than through

	// When this node saw them change. They are zero while the key is absent.
	taken, advanced time.Time
	outdated        chan struct{} // closed when there are newer hints
}

// stalls counts the holders in a row, this one included, that have stored nothing.
func (h *hints) stalls() int {
	if h.holderRevision == 0 || h.holder.Through != h.through {
		return 0
	}
	return h.holder.Stalls + 1
}

// A turn is one node's view of who records, and of whether they keep up with it.
type turn struct {
	node    string
	prefix  string
	timeout time.Duration
	cluster *cluster.Cluster
	mirror  *catalog.Mirror
	wake    chan struct{} // there is reason to look again

	mu    sync.Mutex
	hints hints
	// wanted is the newest revision that this node needs in the bucket. It has been
	// beyond hints.through ever since wantedSince.
	wanted      catalog.Revision
	wantedSince time.Time
	// awaited is the newest revision that somebody on this node has waited for.
	awaited catalog.Revision
	// needed is the newest revision that producers on this node have waited for, since neededSince.
	needed      catalog.Revision
	neededSince time.Time
	// usualWait is how long this node has lately waited for a log object, if that was beyond
	// timeout. lastWait is how long it waited for the last.
	usualWait, lastWait time.Duration
	// losses counts how often in a row this node has lost the turn within keptWell.
	losses int
}

func newTurn(cat catalog.Reader, c *cluster.Cluster, prefix string, timeout time.Duration) *turn {
	t := &turn{node: c.NewName(), prefix: prefix, timeout: timeout, cluster: c, wake: make(chan struct{}, 1), hints: hints{outdated: make(chan struct{})}}
	t.mirror = catalog.NewMirror(cat, catalog.MirrorConfig{Range: catalog.Prefix(prefix), Hint: true, OnChange: t.observe})
	return t
}

// observe takes a damaged hint for an empty one, which the next write replaces.
func (t *turn) observe(items []catalog.Item) {
	next := hints{outdated: make(chan struct{})}
	var throughRevision, owingRevision, askedRevision catalog.Revision
	for _, item := range items {
		switch strings.TrimPrefix(item.Key, t.prefix) {
		case holderHint:
			next.holderRevision = item.Revision
			_ = holderFormat.Unmarshal(item.Value, &next.holder)
		case throughHint:
			_ = throughFormat.Unmarshal(item.Value, &next.through)
			throughRevision = item.Revision
		case askedHint:
			askedRevision = item.Revision
		case owingHint:
			owingRevision = item.Revision
		}
	}
	next.owing = owingRevision >= throughRevision
	next.asked = askedRevision > next.through
	t.mu.Lock()
	defer t.mu.Unlock()
	old := t.hints
	next.taken, next.advanced = old.taken, old.advanced
	if next.holderRevision != old.holderRevision {
		next.taken = time.Now()
		if old.holder.Node == t.node {
			t.noteLoss(time.Since(old.taken))
		}
	}
	if next.through != old.through {
		next.advanced = time.Now()
		if t.wanted > old.through {
			t.noteWait(min(time.Since(t.wantedSince), time.Since(old.advanced)))
		}
	}
	t.hints = next
	close(old.outdated)
	if t.isUrgent() {
		wake.Notify(t.wake)
	}
}

// noteWait is for when a log object has come that this node wanted. One long wait may have been a
// holder's fault, so only two in a row count. The caller holds mu.
func (t *turn) noteWait(wait time.Duration) {
	decayed := time.Duration((1 - usualWaitDecay) * float64(t.usualWait))
	t.usualWait = decayed
	if both := min(wait, t.lastWait); both > t.timeout {
		t.usualWait = max(both, decayed)
	}
	t.lastWait = wait
}

// overdueIn returns how much longer the holder may show no progress, after some in a row that made none.
func (t *turn) overdueIn(stalls int, idle time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	allowance := func(timeout time.Duration) time.Duration {
		doubled := max(timeout, usualWaits*t.usualWait) << min(max(stalls-1, 0), maxDoublings)
		return min(doubled, timeout<<maxDoublings)
	}
	left := allowance(t.timeout) - idle
	if t.needed > t.hints.through {
		return min(left, allowance(keysTimeout)-min(idle, time.Since(t.neededSince)))
	}
	return left
}

// noteLoss is for when another node has taken the turn from this one. The caller holds mu.
func (t *turn) noteLoss(heldFor time.Duration) {
	if heldFor >= keptWell {
		t.losses = 0
	}
	t.losses++
}

// retakeWait returns how long another node keeps the turn before a preferred one takes it unasked.
func (t *turn) retakeWait() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return retakeAfter << min(max(t.losses-1, 0), maxRetakeDoublings)
}

func (t *turn) current() hints {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.hints
}

// held reports whether the turn is this node's, and for how long it has been
// whoever's it is.
func (t *turn) held() (bool, time.Duration) {
	h := t.current()
	return h.holder.Node == t.node, time.Since(h.taken)
}

// want has this node see to it that a revision reaches the bucket.
func (t *turn) want(revision catalog.Revision) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.wanted <= t.hints.through && revision > t.hints.through {
		t.wantedSince = time.Now()
		wake.Notify(t.wake)
	}
	t.wanted = max(t.wanted, revision)
}

// await is want for a revision that somebody waits for.
func (t *turn) await(revision catalog.Revision) {
	t.want(revision)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.awaited = max(t.awaited, revision)
	if t.isUrgent() {
		wake.Notify(t.wake)
	}
}

// need is await for a revision without which no event can be written.
func (t *turn) need(revision catalog.Revision) {
	t.await(revision)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.needed <= t.hints.through && revision > t.hints.through {
		t.neededSince = time.Now()
	}
	t.needed = max(t.needed, revision)
}

// isUrgent reports whether this node should write a log object at once, or ask the holder to. The caller holds mu.
func (t *turn) isUrgent() bool {
	waits := t.awaited > t.hints.through
	if t.hints.holder.Node == t.node {
		return waits || t.hints.asked
	}
	return waits && !t.hints.asked
}

// urgent is isUrgent for a caller that does not hold mu.
func (t *turn) urgent() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.isUrgent()
}

// isAwaited reports whether through should move on even if nothing has changed.
func (t *turn) isAwaited() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.wanted > t.hints.through || t.hints.asked
}

// rest returns after a pause, or sooner if there is something urgent.
func (t *turn) rest(ctx context.Context, pause time.Duration) {
	over := time.After(pause)
	for !t.urgent() {
		select {
		case <-t.wake:
		case <-over:
			return
		case <-ctx.Done():
			return
		}
	}
}

// ask tells the holder that somebody waits. Of all nodes that do so at once, one gets through.
func (t *turn) ask(ctx context.Context) error {
	key := t.prefix + askedHint
	return t.writeHint(ctx, catalog.UnwrittenAfter(catalog.Key(key), t.current().through), catalog.Put(key, nil))
}

// lag returns what this node wants, and how long it has seen no step towards that.
// Both are zero if it wants nothing.
func (t *turn) lag() (catalog.Revision, time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.wanted <= t.hints.through {
		return 0, 0
	}
	return t.wanted, min(time.Since(t.wantedSince), time.Since(t.hints.advanced))
}

// dueIn returns how long this node should wait before it takes the turn, or false
// if it has no reason to. preferred says that it is the compactor who should have it.
func (t *turn) dueIn(preferred bool) (time.Duration, bool) {
	h := t.current()
	wanted, lag := t.lag()
	wait := t.retakeWait() - time.Since(h.taken)
	if wanted == 0 {
		return wait, preferred
	}
	// After a restart of the catalog all writes wait for a log object, and no holder is left to wait for.
	if h.holderRevision == 0 || t.cluster.IsOfEarlierRun(h.holderRevision) {
		return 0, true
	}
	overdueIn := t.overdueIn(h.stalls(), min(lag, time.Since(h.taken)))
	if preferred {
		return min(wait, overdueIn), true
	}
	return overdueIn, true
}

// take makes the turn this node's, unless it is no longer due or another was first.
func (t *turn) take(ctx context.Context, preferred bool) error {
	if err := t.mirror.Sync(ctx); err != nil {
		return err
	}
	if wait, due := t.dueIn(preferred); !due || wait > 0 {
		return nil
	}
	h := t.current()
	key, taker := t.prefix+holderHint, holder{Node: t.node, Through: h.through, Stalls: h.stalls()}
	return t.writeHint(ctx, catalog.Unchanged(key, h.holderRevision), catalog.Put(key, holderFormat.Marshal(taker)))
}

// writeHint returns once this node knows of its own write, or of the one that came first.
func (t *turn) writeHint(ctx context.Context, isFirst catalog.Cond, put catalog.Op) error {
	_, err := t.cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{If: []catalog.Cond{isFirst}, Then: []catalog.Op{put}, Replaces: true})
	if err != nil && !errors.Is(err, catalog.ErrConflict) {
		return err
	}
	return t.mirror.Sync(ctx)
}

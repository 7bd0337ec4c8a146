package cluster

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// An Era is a stretch of one catalog's history in which it is known not to have been rolled back, and the
// bucket not to have moved. Every claim names one. Within it, a band's term and position identify a claim.
// Between eras they do not: a catalog that was rolled back gives out the same terms again.
//
// It holds the epoch, above the revision of EraKey. So a later era is greater. See rollforward.go for how one ends.
//
// Invariants, which CommitIn keeps:
//
//   - A sequencer appends only while its era is the catalog's, and has not ended. So no sequencer extends a
//     band while that is rolled forward.
//   - A node appends in an era only once the catalog log has that. So a restore knows whose claims to follow.
type Era uint64

const (
	// EraKey has no value. It is absent in the first era of an epoch, and rewritten as each later one begins.
	EraKey = prefix + "era"
	// rollingKey exists between two eras. It holds random bytes, which stay the same for that time.
	rollingKey = prefix + "rolling"

	eraRevisionBits = 48
)

// ErrEraOver refuses a commit, which was not applied. What the caller knew of the bands may be out of date.
var ErrEraOver = errors.New("the era has ended, since the catalog has restarted or been silent, or the bucket has moved")

func eraOf(epoch uint16, begun catalog.Revision) Era { return Era(epoch)<<eraRevisionBits | Era(begun) }

// Epoch returns the one that e is a part of.
func (e Era) Epoch() uint16 { return uint16(e >> eraRevisionBits) }

func (e Era) begun() catalog.Revision { return catalog.Revision(e & (1<<eraRevisionBits - 1)) }

// HadBegunAt reports whether a catalog that has had e was in that era, or a later one, at a revision.
func (e Era) HadBegunAt(revision catalog.Revision) bool { return e.begun() <= revision }

// DecodeEra finds the era among the items of Keys that a catalog of some epoch had.
func DecodeEra(epoch uint16, items []catalog.Item) Era {
	return eraOf(epoch, decodeEraKeys(items).begun)
}

// eraKeys is what the catalog held of eras at one revision.
type eraKeys struct {
	begun             catalog.Revision // of EraKey
	rolling, question catalog.Item
	answer            catalog.Revision
	move              catalog.Item
	generation        Generation
	stamp             catalog.Revision
	sealed, lost      bool // lost says that the seal is SealLost
	// restartedAt is the revision of IncarnationKey, and foundedAt that of IdentityKey.
	restartedAt, foundedAt catalog.Revision
}

func decodeEraKeys(items []catalog.Item) (k eraKeys) {
	k.generation = DecodeFence(items).Generation
	for _, item := range items {
		switch item.Key {
		case EraKey:
			k.begun = item.Revision
		case rollingKey:
			k.rolling = item
		case questionKey:
			k.question = item
		case answerKey:
			k.answer = item.Revision
		case MoveKey:
			k.move = item
		case stampKey:
			k.stamp = item.Revision
		case SealKey:
			k.sealed = true
			k.lost = string(item.Value) == SealLost
		case IncarnationKey:
			k.restartedAt = item.Revision
		case IdentityKey:
			k.foundedAt = item.Revision
		}
	}
	return k
}

func (k eraKeys) isOpen() bool { return k.rolling.Revision == 0 }

// eras is what a node has learned of them, from reads and from its watch, which may overtake each other.
type eras struct {
	mu             sync.Mutex
	known          eraKeys
	recorded       catalog.Revision // the newest revision of EraKey that the catalog log is known to have
	rollForward    RollForward
	awaitLogObject func(context.Context, catalog.Revision) error
	next           chan struct{} // closed and replaced when an era has begun

	speaker atomic.Pointer[speaker]

	news  chan struct{} // an era has begun or ended, or the bucket has moved
	asked chan struct{} // another node waits for an answer
	busy  chan struct{} // held by whoever works on a disconnect, and guards the next
	quest quest
}

func newEras() *eras {
	return &eras{next: make(chan struct{}), news: make(chan struct{}, 1), asked: make(chan struct{}, 1), busy: make(chan struct{}, 1)}
}

func (e *eras) learn(k eraKeys) {
	e.mu.Lock()
	defer e.mu.Unlock()
	// Reads and the watch can arrive in any order, so each part of what is known only ever moves forward. An era that
	// is known to have ended is not opened again by an older answer.
	ended := k.begun == e.known.begun && e.known.isOpen() && !k.isOpen()
	if k.begun > e.known.begun {
		close(e.next)
		e.next = make(chan struct{})
	}
	if k.begun > e.known.begun || ended {
		e.known.begun = k.begun
		e.known.rolling = k.rolling
		wake.Notify(e.news)
	}
	if k.move.Revision > e.known.move.Revision {
		e.known.move = k.move
		wake.Notify(e.news)
	}
	if k.question.Revision > e.known.question.Revision {
		e.known.question = k.question
	}
	e.known.answer = max(e.known.answer, k.answer)
	if e.known.question.Revision > e.known.answer {
		wake.Notify(e.asked)
	}
}

func (e *eras) current() eraKeys {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.known
}

func (e *eras) isRecorded(begun catalog.Revision) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.awaitLogObject == nil || e.recorded >= begun
}

// AwaitLogObjectsWith gives c the means to wait until the catalog log has reached a revision. A restore takes only
// the claims of its log object's era, and only a log object keeps an era's number from being given out again.
func (c *Cluster) AwaitLogObjectsWith(await func(context.Context, catalog.Revision) error) {
	c.eras.mu.Lock()
	defer c.eras.mu.Unlock()
	c.eras.awaitLogObject = await
	wake.Notify(c.eras.news)
}

// CurrentEra returns the newest era that this node knows, and whether events may be claimed in it now. It never blocks.
func (c *Cluster) CurrentEra() (era Era, open bool) {
	known := c.eras.current()
	recorded := c.eras.isRecorded(known.begun)
	ownBucket := int64(known.move.Revision) <= c.verifiedMove.Load()
	return eraOf(c.identity.Epoch, known.begun), known.isOpen() && recorded && ownBucket && !c.verifier.isUnverified()
}

// NextEra returns a channel that is closed once this node knows a newer era than it does now.
func (c *Cluster) NextEra() <-chan struct{} {
	c.eras.mu.Lock()
	defer c.eras.mu.Unlock()
	return c.eras.next
}

// Era waits until events may be claimed, and returns the era to claim them in.
func (c *Cluster) Era(ctx context.Context) (Era, error) {
	for {
		changed := c.verifier.nextChange()
		if era, open := c.CurrentEra(); open {
			return era, nil
		}
		if changed == nil {
			if err := c.prepareEra(ctx); err != nil {
				return 0, err
			}
			continue
		}
		// Run does the work, for which the caller's deadline may be too short.
		wake.Notify(c.eras.news)
		select {
		case <-changed:
		case <-ctx.Done():
			return 0, fmt.Errorf("waiting for a new era to begin, and for the catalog log to have it: %w", ctx.Err())
		}
	}
}

// prepareEra sees to all that keeps CurrentEra from being open.
func (c *Cluster) prepareEra(ctx context.Context) error {
	if err := c.secureEra(ctx, c.mayAppend); err != nil {
		return err
	}
	known := c.eras.current()
	if err := c.VerifyAfterMove(ctx, known.move); err != nil {
		return err
	}
	return c.eras.awaitRecorded(ctx, known.begun)
}

// mayAppend reports whether an era is open, for all that this node knows, and the node has no disconnect to clear.
func (c *Cluster) mayAppend() bool {
	known := c.eras.current()
	return known.isOpen() && !c.verifier.isUnverified()
}

func (e *eras) awaitRecorded(ctx context.Context, begun catalog.Revision) error {
	e.mu.Lock()
	await := e.awaitLogObject
	e.mu.Unlock()
	if await == nil {
		return nil
	}
	if err := await(ctx, begun); err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.recorded = max(e.recorded, begun)
	return nil
}

// followEras runs until ctx ends, so that CurrentEra comes to be open without a call of Era.
func (c *Cluster) followEras(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.eras.news:
		}
		if c.prepareEra(ctx) != nil {
			_ = backoff.Sleep(ctx, backoff.Jitter(maxEvidencePause))
			wake.Notify(c.eras.news)
		}
		c.verifier.wakeWaiters()
	}
}

// CommitIn is Commit for a transaction that appends to bands. It applies only while era lasts.
func (c *Cluster) CommitIn(ctx context.Context, era Era, oldest Generation, txn catalog.Txn) (catalog.Result, error) {
	if era.Epoch() != c.identity.Epoch || !c.eras.isRecorded(era.begun()) {
		return catalog.Result{}, ErrEraOver
	}
	txn.If = append([]catalog.Cond{catalog.Unchanged(EraKey, era.begun()), catalog.Unchanged(rollingKey, 0)}, txn.If...)
	result, err := c.Commit(c.onlyIfVerified(ctx), oldest, txn)
	if !errors.Is(err, catalog.ErrConflict) {
		return result, err
	}
	// A conflict may be the caller's own, or the end of the era. After the latter it must read its bands again.
	now, _, readErr := c.readEraKeys(ctx)
	if readErr == nil && (now.begun != era.begun() || !now.isOpen()) {
		return catalog.Result{}, ErrEraOver
	}
	return result, err
}

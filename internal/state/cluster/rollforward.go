package cluster

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A disconnect is cleared in one of two ways.
//
// The cheap one: the node writes questionKey, and any node without a disconnect writes answerKey. That one has
// heard from the catalog all along, so nothing was rolled back. This is all that a start or a stall costs.
//
// If nobody answers, one node rolls forward for all. It ends the era by writing rollingKey, commits the claims
// in the bucket that follow on from the catalog's entries, begins the next era, and answers the question. Whatever
// was acknowledged had such a claim, so it has its offset again. See journal/eras.md.
const (
	// questionKey holds random bytes, so that an answer which was under way in a paused node fits no later question.
	questionKey = prefix + "question"
	answerKey   = prefix + "answer"
)

const (
	// confirmTimeout is how long a question waits for its answer, and rollerTimeout how long the node that
	// rolls forward may give no sign before another joins in. Both grow by slowCalls of the slowest call to the catalog.
	confirmTimeout = time.Second
	rollerTimeout  = 2 * time.Second
	slowCalls      = 8
	// rollerSignEvery is how often that node rewrites rollingKey.
	rollerSignEvery = 500 * time.Millisecond
	// confirmSpread lets the first answer reach the other nodes before most of them send theirs.
	confirmSpread = 200 * time.Millisecond
	// excuseAfter is how long a catalog may answer reads and fail writes before it
	// counts as full. A compactor then goes on, to make room. Other nodes say why they wait.
	excuseAfter = 5 * time.Second
)

// ErrLacksEntries is a RollForward's finding that the catalog has lost more than claims can replace.
var ErrLacksEntries = fmt.Errorf("the bucket tells of entries that the catalog lacks, as after a rollback, so it needs `tarn restore`: %w", ErrMismatch)

// A RollForward commits the stored claims of an era that follow on from the bands' newest entries. No sequencer commits
// meanwhile, but another RollForward may. It must list before it commits, and make all calls under ctx: any other waits for it to end.
type RollForward func(ctx context.Context, era Era, commit CommitFunc) error

// A CommitFunc is Cluster.Commit with further conditions.
type CommitFunc func(ctx context.Context, oldest Generation, txn catalog.Txn) (catalog.Result, error)

// RollForwardWith gives c the means to clear a disconnect. It has none until Introduce or CatchUp.
func (c *Cluster) RollForwardWith(roll RollForward) {
	c.eras.mu.Lock()
	defer c.eras.mu.Unlock()
	c.eras.rollForward = roll
}

func (e *eras) means() RollForward {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.rollForward
}

// CatchUp returns once the catalog is known to have every event that was acknowledged. The caller's
// bucket must be the cluster's own. alone says that AskNodes has just had no answer.
func (c *Cluster) CatchUp(ctx context.Context, alone bool) error {
	if c.eras.means() == nil {
		return nil
	}
	c.alone.Store(alone)
	defer c.alone.Store(false)
	c.verifier.apply((*trust).beginClearing)
	return c.awaitCleared(ctx)
}

// A quest is how far a node has got with its newest disconnect, or with waiting for the next era.
type quest struct {
	disconnect int
	returnedAt catalog.Revision // of a read that began after the disconnect
	question   catalog.Revision // of one that was asked after that

	sign   catalog.Revision // the newest write of a node that answers or rolls forward
	signAt time.Time
	// slowest is the longest that a call has taken, with this node's own stalls.
	slowest      time.Duration
	failedAt     time.Time // when it last failed to roll forward
	failingSince time.Time // zero unless its last write failed

	spoke    bool // it has given its Word
	spokeFor string
}

// secureEra works on this node's disconnect, and on an era that has ended, until done.
func (c *Cluster) secureEra(ctx context.Context, done func() bool) error {
	ctx = whileUnverified(ctx)
	for pause := minEvidencePause; !done(); pause = min(2*pause, confirmSpread) {
		select {
		case c.eras.busy <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		// The lock is held over the pause too, so that many callers read no more often than one.
		err := c.stepUnless(ctx, done, pause)
		<-c.eras.busy
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) stepUnless(ctx context.Context, done func() bool, pause time.Duration) error {
	if done() {
		return nil
	}
	if err := c.stepTowardsEra(ctx); err != nil || done() {
		return err
	}
	return backoff.Sleep(ctx, backoff.Jitter(pause))
}

// stepTowardsEra reads the catalog, and does what is due. The caller holds busy.
func (c *Cluster) stepTowardsEra(ctx context.Context) error {
	q := &c.eras.quest
	// Waiting for this is no sign of a slow catalog.
	if err := c.settle(ctx, toServe); err != nil {
		return err
	}
	disconnect, generation, began := c.verifier.countDisconnects(), c.Generation(), time.Now()
	known := c.recall()
	keys, revision, err := c.readEraKeys(ctx)
	if err != nil || c.verifier.countDisconnects() != disconnect {
		return err // the answer may be from before the newest disconnect
	}
	// A question or an answer from before this disconnect says nothing about it, so the node starts over.
	if q.disconnect != disconnect {
		*q = quest{disconnect: disconnect, returnedAt: revision, signAt: time.Now(), failingSince: q.failingSince}
	}
	q.slowest = max(q.slowest, min(time.Since(began), slowAnswer))
	// Any of these writes shows that some node is at work, and starts this one's timeout anew.
	if sign := max(keys.begun, keys.rolling.Revision, keys.answer); sign != q.sign {
		q.sign = sign
		q.signAt = time.Now()
	}

	if err := c.verifyGeneration(generation, keys.generation); err != nil {
		return err
	}
	if err := c.verifyMemory(ctx, known, keys); err != nil {
		return err
	}

	// Another node has found that the catalog lacks more than can be rolled forward.
	if keys.lost {
		c.void.Store(true)
		c.stop(c.whyLost())
		return c.whyLost()
	}

	answered := q.question != 0 && keys.answer > q.question
	// A catalog that waits to be accepted has taken no events in its epoch.
	if answered || keys.sealed {
		c.verifier.resolve(func(t *trust) { t.clear(disconnect) })
		q.failingSince = time.Time{}
	}
	// Some node is rolling forward, and waits to hear what this one saw committed.
	if !keys.isOpen() && !keys.sealed {
		c.giveWord(ctx, keys.rolling.Value)
	}
	unverified := c.verifier.isUnverified()
	timeout := slowCalls * q.slowest
	switch {
	case unverified && keys.isOpen() && c.nobodyCanAnswer(keys):
		// No node has confirmed the catalog since it restarted, or this one has started alone.
		return c.rollForward(ctx, keys)
	case unverified && q.question == 0:
		// Try the cheap way first: ask whether some node has been connected all along.
		return c.ask(ctx, keys)
	case time.Since(q.failedAt) < rollerTimeout+confirmTimeout:
		// Another node may fare better, so it gets the first try.
	case !keys.isOpen() && time.Since(q.signAt) > rollerTimeout+timeout,
		keys.isOpen() && unverified && time.Since(q.signAt) > confirmTimeout+timeout:
		// Either the node that rolls forward has fallen silent, or nobody has answered the question.
		return c.rollForward(ctx, keys)
	}
	return nil
}

// verifyGeneration stops a node whose watch has told it of a later one than the catalog has. The fence would refuse
// all its writes, those that clear a disconnect too. It seals nothing, since damage also reads as zero.
func (c *Cluster) verifyGeneration(known, read Generation) error {
	if read >= known {
		return nil
	}
	err := fmt.Errorf("the generation has fallen from %d to %d: %w", known, read, ErrReplaced)
	c.stop(err)
	return err
}

// nobodyCanAnswer reports whether a question would only lose time.
func (c *Cluster) nobodyCanAnswer(keys eraKeys) bool {
	lastSign := max(keys.begun, keys.answer, keys.foundedAt)
	return lastSign < keys.restartedAt || c.alone.Load() && lastSign <= c.joinedAt
}

var eraRanges = []catalog.Range{
	catalog.Key(EraKey), catalog.Key(rollingKey), catalog.Key(questionKey), catalog.Key(answerKey), catalog.Key(stampKey),
	catalog.Key(MoveKey), catalog.Key(SealKey), catalog.Key(IncarnationKey), catalog.Key(IdentityKey), catalog.Key(generationKey), catalog.Key(horizonKey),
}

func (c *Cluster) readEraKeys(ctx context.Context) (eraKeys, catalog.Revision, error) {
	view, err := c.Catalog().Read(ctx, catalog.Latest, eraRanges...)
	if err != nil {
		return eraKeys{}, 0, err
	}
	keys := decodeEraKeys(slices.Concat(view.Ranges...))
	c.eras.learn(keys)
	return keys, view.Revision, nil
}

// ask sees to it that there is a question from after this node's return. Many nodes share one.
func (c *Cluster) ask(ctx context.Context, keys eraKeys) (err error) {
	q := &c.eras.quest
	q.question = keys.question.Revision
	if q.question <= q.returnedAt {
		q.question, err = c.tryWrite(ctx, catalog.Put(questionKey, []byte(cryptorand.Text())), catalog.Unchanged(questionKey, q.question))
	}
	q.signAt = time.Now()
	return err
}

// tryWrite returns the revision of a write, or zero if another node was first or the catalog takes none.
// It fails only once the latter has lasted for excuseAfter, and keeps this node from serving.
func (c *Cluster) tryWrite(ctx context.Context, write catalog.Op, conds ...catalog.Cond) (catalog.Revision, error) {
	q := &c.eras.quest
	result, err := c.Commit(ctx, NoObjects, catalog.Txn{If: conds, Then: []catalog.Op{write}, Replaces: true})
	if err == nil || errors.Is(err, catalog.ErrConflict) {
		q.failingSince = time.Time{}
		return result.Revision, nil
	}
	if q.failingSince.IsZero() {
		q.failingSince = time.Now()
	}
	switch {
	case !errors.Is(err, ErrReadOnly) && time.Since(q.failingSince) <= excuseAfter:
		// It may pass.
	case c.acceptsExcuse():
		c.verifier.resolve(func(t *trust) { t.excuse(t.disconnects) })
	default:
		err = fmt.Errorf("the catalog takes no writes, so it cannot be given the changes that it may lack: %w", err)
		c.noteObstacle(ctx, err)
		return 0, err
	}
	return 0, nil
}

// rollForward ends the era, unless that has ended, and begins the next. It does nothing if another node is first.
func (c *Cluster) rollForward(ctx context.Context, keys eraKeys) error {
	if c.eras.means() == nil {
		return nil // a tool whose bucket may be a copy leaves it to the nodes
	}
	disconnect := c.eras.quest.disconnect
	// A catalog from before the newest log object cannot be repaired by claims.
	if err := c.AwaitVerified(ctx); err != nil {
		return err
	}
	// Writing rollingKey ends the era: from then on no sequencer can append. A node that joins a roll-forward keeps
	// its token. The write fails if an answer has come meanwhile, since there may then be nothing left to do.
	token := keys.rolling.Value
	if keys.isOpen() {
		token = []byte(cryptorand.Text())
	}
	sign, sameEra := catalog.Put(rollingKey, token), catalog.Unchanged(EraKey, keys.begun)
	signed, err := c.tryWrite(ctx, sign, sameEra, catalog.Unchanged(rollingKey, keys.rolling.Revision), catalog.Unchanged(answerKey, keys.answer))
	if signed == 0 {
		return err
	}

	// The roll-forward waits a while for every broker's word, and this node may be one of them.
	c.giveWord(ctx, token)

	// Every commit of a roll-forward requires the same era and token, so none lands once the next era has begun.
	// Nodes that roll forward side by side share the token, so none undoes another's work, however slow all are.
	// After a new disconnect nothing more is sent: the catalog may be another than the one that was read.
	commit := func(ctx context.Context, oldest Generation, txn catalog.Txn) (catalog.Result, error) {
		txn.If = append([]catalog.Cond{sameEra, catalog.Equal(rollingKey, token)}, txn.If...)
		txn.Replaces = true // a catalog that is nearly full gets no room until nodes serve again
		return c.Commit(WithVeto(ctx, func(context.Context) error { return c.noDisconnectAfter(disconnect) }), oldest, txn)
	}
	err = c.commitClaims(ctx, eraOf(c.identity.Epoch, keys.begun), commit, sign)
	if err == nil {
		err = c.beginEra(ctx, commit)
	}
	if errors.Is(err, ErrLacksEntries) {
		// The bucket proves nothing if another node has begun the next era meanwhile.
		_, overtaken := commit(ctx, NoObjects, catalog.Txn{Then: []catalog.Op{sign}})
		err = cmp.Or(overtaken, err)
	}
	switch {
	case errors.Is(err, ErrLacksEntries):
		// To serve would give the lost entries' offsets out again. So seal the catalog, which stops every node.
		return c.Abandon(ctx, err)
	case errors.Is(err, catalog.ErrConflict), errors.Is(err, errUnverified):
		return nil // the next read tells what is left to do
	case err != nil:
		c.eras.quest.failedAt = time.Now()
		err = fmt.Errorf("committing the claims that the catalog lacks: %w", err)
		c.noteObstacle(ctx, err)
		return err
	}

	// This comes first, so that nobody is let into the era that has ended.
	if _, _, err := c.readEraKeys(ctx); err != nil {
		return err
	}
	c.verifier.resolve(func(t *trust) { t.clear(disconnect) })
	_ = c.answer(ctx) // or Run does, which a node that is starting has yet to call
	return nil
}

// beginEra ends the time between two, in which no producer id is taken.
func (c *Cluster) beginEra(ctx context.Context, commit CommitFunc) error {
	// A catalog that was rolled back has forgotten the last producer ids that it gave out. The transaction that opens
	// the era skips those, so no two producers share one.
	skip, err := c.skipProducerIDs(ctx)
	if err != nil {
		return err
	}
	_, err = commit(ctx, NoObjects, catalog.Txn{Then: append(skip, catalog.Put(EraKey, nil), catalog.Delete(catalog.Key(rollingKey)))})
	return err
}

func (c *Cluster) noDisconnectAfter(disconnect int) error {
	if c.verifier.countDisconnects() != disconnect {
		return errUnverified
	}
	return nil
}

// commitClaims calls the RollForward, and meanwhile shows the other nodes that it is at work.
// It ends with ErrConflict if one of them has begun the next era.
func (c *Cluster) commitClaims(ctx context.Context, era Era, commit CommitFunc, sign catalog.Op) error {
	var signs sync.WaitGroup
	defer signs.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	var canList atomic.Bool
	signs.Go(func() {
		for backoff.Sleep(ctx, rollerSignEvery) == nil {
			if now, _, err := c.readEraKeys(ctx); err == nil && now.begun != era.begun() {
				end(catalog.ErrConflict)
			}
			// A node that cannot reach the store must not keep the others from joining in.
			if canList.Load() {
				_, _ = commit(ctx, NoObjects, catalog.Txn{Then: []catalog.Op{sign}})
			}
		}
	})
	signs.Go(func() { canList.Store(c.stopIfFinal(c.Verify(ctx)) == nil) })

	// Nobody knows whether the claims were stored within a lease. A check after their listing shows as much.
	check := sync.OnceValue(func() error { return c.lease.checkNow(ctx) })
	turn := make(chan struct{}, 1) // waiting on check's own mutex would stop simulated time
	err := c.eras.means()(ctx, era, func(ctx context.Context, oldest Generation, txn catalog.Txn) (catalog.Result, error) {
		turn <- struct{}{}
		err := check()
		<-turn
		if err != nil {
			return catalog.Result{}, err
		}
		return commit(ctx, oldest, txn)
	})
	return cmp.Or(context.Cause(ctx), err)
}

// answer confirms that the catalog was not rolled back, if a question waits and this node has no disconnect.
func (c *Cluster) answer(ctx context.Context) error {
	known := c.eras.current()
	if known.question.Revision <= known.answer {
		return nil
	}
	// The answer names the question's random bytes. So one that a paused node sends late confirms no later question.
	_, err := c.Commit(c.onlyIfVerified(ctx), NoObjects, catalog.Txn{
		If:   []catalog.Cond{catalog.Equal(questionKey, known.question.Value), catalog.Unchanged(answerKey, known.answer)},
		Then: []catalog.Op{catalog.Put(answerKey, nil)},

		Replaces: true,
	})
	if errors.Is(err, catalog.ErrConflict) {
		return nil // the watch brings the other answer, or the next question
	}
	return err
}

// answerQuestions runs until ctx ends.
func (c *Cluster) answerQuestions(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.eras.asked:
		}
		if backoff.Sleep(ctx, rand.N(confirmSpread)) == nil && c.answer(ctx) != nil {
			wake.Notify(c.eras.asked)
		}
	}
}

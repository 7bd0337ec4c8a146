package group

import (
	"context"
	"errors"
	"hash/maphash"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// What one broker's groups may take of the catalog, however many they are.
const (
	minTxnGap      = 5 * time.Millisecond
	maxTxnGap      = 25 * time.Millisecond
	bytesPerSecond = 4 << 20
	maxTxnWrites   = catalog.MaxOps - groupstore.MaxWriteOps - 2 // two parts ask about the topics and the settings
	maxTxnBytes    = catalog.MaxBytes * 3 / 4
)

// The pauses before a write is sent again.
const (
	minResendPause = 20 * time.Millisecond
	maxResendPause = 500 * time.Millisecond
)

// An urgency says how long a write may wait for others to share its transaction. The wait
// counts from the start of the last transaction, so an idle coordinator writes at once.
type urgency int

const (
	// routine is for heartbeats, and for commits that will wait far longer for their offset record.
	routine urgency = iota - 1
	// prompt is for all else, and waits for minTxnGap.
	prompt
	// immediate is for a consumer that does nothing until the catalog has its commit. A
	// coordinator has one transaction under way at a time, so these slow down with the catalog.
	immediate
)

func urgencyOfAll(calls []*call) urgency {
	if len(calls) == 0 {
		return prompt
	}
	most := routine
	for _, k := range calls {
		most = max(most, k.urgency)
	}
	return most
}

// A pendingWrite is one group's write on its way to the catalog.
type pendingWrite struct {
	groupstore.Write
	urgency  urgency
	done     chan struct{}
	revision catalog.Revision
	err      error
}

// Writes are carried in order of arrival. So one client may have only turnBytes of them
// waiting, or its thousand groups would be a thousand places ahead of everybody else's.
const (
	turnBytes     = 512 << 10
	minWriteBytes = 1 << 10
)

// turns bound the writes of each client. Clients share them by a hash, so that there are only so many.
type turns struct {
	seed  maphash.Seed
	bytes [256]*semaphore.Weighted
}

func newTurns() *turns {
	t := &turns{seed: maphash.MakeSeed()}
	for i := range t.bytes {
		t.bytes[i] = semaphore.NewWeighted(turnBytes)
	}
	return t
}

func (t *turns) of(client limit.Client) *semaphore.Weighted {
	if client.User != access.Anonymous {
		client.ID = "" // a user can make up any number
	}
	return t.bytes[maphash.Comparable(t.seed, client)%uint64(len(t.bytes))]
}

// send commits w together with what other groups have to write just now.
func (c *Coordinator) send(ctx context.Context, client limit.Client, urgency urgency, w groupstore.Write) (catalog.Revision, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	turn, weight := c.turns.of(client), int64(min(max(w.Bytes, minWriteBytes), turnBytes))
	if err := turn.Acquire(ctx, weight); err != nil {
		return 0, err
	}
	defer turn.Release(weight)

	p := &pendingWrite{Write: w, urgency: urgency, done: make(chan struct{})}
	select {
	case c.writes <- p:
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	<-p.done
	return p.revision, p.err
}

// insist is send for a write whose failure its client would drop in silence. While the outcome is unknown
// it sends the same compare-and-swap again. At most one of them applies, and none after any other write.
func (c *Coordinator) insist(ctx context.Context, client limit.Client, urgency urgency, w groupstore.Write) (catalog.Revision, error) {
	ctx, cancel := context.WithTimeout(ctx, seekTimeout)
	defer cancel()
	revision, err := c.send(ctx, client, urgency, w)
	unknown := errors.Is(err, catalog.ErrUnknown) || errors.Is(err, context.DeadlineExceeded)
	pause := backoff.Backoff{Min: minResendPause, Max: maxResendPause}
	for unknown && pause.Wait(ctx) == nil {
		revision, err = c.send(ctx, client, urgency, w)
		if errors.Is(err, catalog.ErrConflict) {
			revision, err = w.Landed(ctx, c.cfg.Catalog)
		}
		unknown = err != nil && !errors.Is(err, catalog.ErrConflict)
	}
	return revision, err
}

// A load is the writes of one transaction.
type load struct {
	writes  []*pendingWrite
	bytes   int
	deletes bool
	urgency urgency
	sent    time.Time
}

// add reports whether there was room for p.
func (l *load) add(p *pendingWrite) bool {
	if len(l.writes) == maxTxnWrites || l.bytes+p.Bytes > maxTxnBytes || l.deletes && p.Deletes() {
		return false
	}
	l.writes = append(l.writes, p)
	l.bytes += p.Bytes
	l.deletes = l.deletes || p.Deletes()
	l.urgency = max(l.urgency, p.urgency)
	return true
}

// nextDue returns when the transaction after l may be sent.
func (l *load) nextDue(next urgency) time.Time {
	var gap time.Duration
	switch next {
	case routine:
		// The more writes have met, the more a wait gathers.
		gap = min(time.Duration(len(l.writes))*minTxnGap, maxTxnGap)
	case prompt:
		gap = minTxnGap
	case immediate:
	}
	return l.sent.Add(max(gap, time.Duration(l.bytes)*time.Second/bytesPerSecond))
}

// carry commits writes until ctx ends.
func (c *Coordinator) carry(ctx context.Context) {
	var last load
	var next *pendingWrite // taken, but not yet in a transaction
	for {
		if next == nil {
			select {
			case next = <-c.writes:
			case <-ctx.Done():
				return
			}
		}
		current := load{urgency: routine}
		for next != nil && current.add(next) {
			next = c.awaitWrite(ctx, last.nextDue(current.urgency))
		}
		if next != nil { // the load is full, so there is nothing to gather
			_ = backoff.Sleep(ctx, time.Until(last.nextDue(max(current.urgency, prompt))))
		}
		current.sent = time.Now()
		c.commit(ctx, current.writes)
		last = current
	}
}

// awaitWrite returns a write that is waiting, or comes before a deadline, or else nil.
func (c *Coordinator) awaitWrite(ctx context.Context, deadline time.Time) *pendingWrite {
	select {
	case p := <-c.writes:
		return p
	default:
	}
	wait := time.Until(deadline)
	if wait <= 0 {
		return nil
	}
	select {
	case p := <-c.writes:
		return p
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return nil
}

// commit sends one transaction. Once a write has succeeded, this broker
// knows of every topic that was deleted before it, and of every setting that was changed.
func (c *Coordinator) commit(ctx context.Context, load []*pendingWrite) {
	var txn catalog.Txn
	for _, p := range load {
		txn.Parts = append(txn.Parts, p.Part)
	}
	// Each guard is a part of its own, so that a change fails no write.
	topicsGuard, settingsGuard := len(load), len(load)+1
	txn.Parts = append(txn.Parts,
		catalog.Part{If: []catalog.Cond{c.cfg.Topics.Current().Guard()}},
		catalog.Part{If: []catalog.Cond{c.settings.Load().Guard()}},
	)
	result, err := c.cfg.Cluster.Commit(ctx, cluster.NoObjects, txn)
	c.metrics.txns.Inc()
	if err == nil && !result.Parts[settingsGuard].Applied {
		c.learnSettings(ctx)
	}
	if err == nil && !result.Parts[topicsGuard].Applied {
		err = c.learnOfDeletions(ctx)
	}
	for i, p := range load {
		if p.revision, p.err = result.Revision, err; err == nil && !result.Parts[i].Applied {
			p.err = catalog.ErrConflict
		}
		c.metrics.keys.Add(float64(len(p.Then)))
		c.metrics.bytes.Add(float64(p.Bytes))
		close(p.done)
	}
}

func (c *Coordinator) learnOfDeletions(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	if err := c.cfg.Topics.Sync(ctx); err != nil {
		return errors.Join(catalog.ErrUnknown, err)
	}
	return nil
}

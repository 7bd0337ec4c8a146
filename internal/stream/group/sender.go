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
	bytesPerSecond = 4 << 20
	maxTxnWrites   = catalog.MaxOps - groupstore.MaxWriteOps - 1 // one part asks about the topics
	maxTxnBytes    = catalog.MaxBytes * 3 / 4
)

// The pauses before a write is sent again.
const (
	minResendPause = 20 * time.Millisecond
	maxResendPause = 500 * time.Millisecond
)

// A pendingWrite is one group's write on its way to the catalog.
type pendingWrite struct {
	groupstore.Write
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
func (c *Coordinator) send(ctx context.Context, client limit.Client, w groupstore.Write) (catalog.Revision, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	turn, weight := c.turns.of(client), int64(min(max(w.Bytes, minWriteBytes), turnBytes))
	if err := turn.Acquire(ctx, weight); err != nil {
		return 0, err
	}
	defer turn.Release(weight)

	p := &pendingWrite{Write: w, done: make(chan struct{})}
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
func (c *Coordinator) insist(ctx context.Context, client limit.Client, w groupstore.Write) (catalog.Revision, error) {
	ctx, cancel := context.WithTimeout(ctx, seekTimeout)
	defer cancel()
	revision, err := c.send(ctx, client, w)
	unknown := errors.Is(err, catalog.ErrUnknown) || errors.Is(err, context.DeadlineExceeded)
	pause := backoff.Backoff{Min: minResendPause, Max: maxResendPause}
	for unknown && pause.Wait(ctx) == nil {
		revision, err = c.send(ctx, client, w)
		if errors.Is(err, catalog.ErrConflict) {
			revision, err = w.Landed(ctx, c.cfg.Catalog)
		}
		unknown = err != nil && !errors.Is(err, catalog.ErrConflict)
	}
	return revision, err
}

// carry commits writes until ctx ends.
func (c *Coordinator) carry(ctx context.Context) {
	var next *pendingWrite // taken, but not yet in a transaction
	for {
		if next == nil {
			select {
			case next = <-c.writes:
			case <-ctx.Done():
				return
			}
		}
		var load []*pendingWrite
		bytes, deletes := 0, false
		for next != nil && len(load) < maxTxnWrites && bytes+next.Bytes <= maxTxnBytes && !(deletes && next.Deletes()) {
			load, bytes, deletes = append(load, next), bytes+next.Bytes, deletes || next.Deletes()
			select {
			case next = <-c.writes:
			default:
				next = nil
			}
		}
		began := time.Now()
		c.commit(ctx, load)
		_ = backoff.Sleep(ctx, max(minTxnGap, time.Duration(bytes)*time.Second/bytesPerSecond)-time.Since(began))
	}
}

// commit sends one transaction. Once a write has succeeded, this broker knows of every topic that was deleted before it.
func (c *Coordinator) commit(ctx context.Context, load []*pendingWrite) {
	var txn catalog.Txn
	for _, p := range load {
		txn.Parts = append(txn.Parts, p.Part)
	}
	// The guard is a part of its own, so that a deletion fails no write.
	txn.Parts = append(txn.Parts, catalog.Part{If: []catalog.Cond{c.cfg.Topics.Current().Guard()}})
	result, err := c.cfg.Cluster.Commit(ctx, cluster.NoObjects, txn)
	c.metrics.txns.Inc()
	if err == nil && !result.Parts[len(load)].Applied {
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

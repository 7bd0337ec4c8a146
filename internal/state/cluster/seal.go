package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// SealKey stops every guarded write for as long as it exists. It holds
	// SealLost, or else names the account of a restore that is not accepted yet.
	SealKey = prefix + "seal"
	// SealLost says that the catalog has lost writes. Only a restore lifts it.
	SealLost = "lost"

	acceptPoll = 500 * time.Millisecond
)

var (
	// ErrReadOnly refuses a write, which was not applied.
	ErrReadOnly = errors.New("the catalog was restored, and the cluster is read-only until an operator accepts what was lost (see docs/operate/recovery.md)")

	// ErrBehindDamage says that the bucket has a change, but that a restore would not get as far.
	ErrBehindDamage = errors.New("a restore would go back to before a damaged value that no log object has (see docs/operate/recovery.md)")

	errLost = fmt.Errorf("the catalog has lost writes, and needs `tarn restore`: %w", ErrMismatch)
)

// BehindDamage is ErrBehindDamage with the keys of those values. A restore still brings
// back the new topics and schemas that need none of them.
type BehindDamage []string

func (BehindDamage) Error() string { return ErrBehindDamage.Error() }
func (BehindDamage) Unwrap() error { return ErrBehindDamage }

// DamagedKeys returns those that an error names, and whether it is ErrBehindDamage.
func DamagedKeys(err error) (keys []string, isBehindDamage bool) {
	damage, _ := errors.AsType[BehindDamage](err)
	return damage, errors.Is(err, ErrBehindDamage)
}

// ReadOnly reports whether the catalog was sealed when last seen, or was
// restored from an earlier release's backup and has yet to be migrated.
func (c *Cluster) ReadOnly() bool { return c.readOnly.Load() || c.upgrading.waits() }

// AwaitWritable returns once the cluster is no longer ReadOnly, or with Run's
// errors. It is for use before Run.
func (c *Cluster) AwaitWritable(ctx context.Context) error {
	for c.ReadOnly() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-c.stopped:
			return err
		case <-time.After(acceptPoll):
			_ = c.Sync(ctx) // if it fails, the cluster stays read-only
		}
	}
	return nil
}

// send commits txn as it is, and checks that the catalog has not gone back.
func (c *Cluster) send(ctx context.Context, txn catalog.Txn) (catalog.Result, error) {
	switch {
	case c.void.Load():
		return catalog.Result{}, c.whyVoid()
	case c.ReadOnly():
		return catalog.Result{}, ErrReadOnly
	}
	// This is taken before the request. Answers to other requests may overtake this one, and prove nothing against
	// it.
	seen := c.seen.Load()
	result, err := c.catalog.Commit(ctx, txn)
	if err != nil {
		return result, err
	}
	// A write gets a revision that no earlier answer has had. If this one has not, the catalog has been rolled back.
	if result.Revision <= catalog.Revision(seen) && txn.Revised(result) {
		err = c.condemn(ctx, result.Revision-1, catalog.Revision(seen))
	} else {
		err = c.saw(ctx, result.Revision, catalog.Revision(seen))
	}
	if err != nil {
		// The write may be in the catalog, so the caller must not take it for refused. But nobody may be told of it.
		return catalog.Result{}, fmt.Errorf("%w: %w", catalog.ErrUnknown, err)
	}
	return result, nil
}

// Seen returns the highest revision that the catalog has answered this node with.
func (c *Cluster) Seen() catalog.Revision { return catalog.Revision(c.seen.Load()) }

// saw notes the revision of an answer. least is the highest that any answer had
// before the request was sent.
func (c *Cluster) saw(ctx context.Context, revision, least catalog.Revision) error {
	switch {
	case c.void.Load():
		return c.whyVoid()
	case revision < least:
		return c.wentBack(ctx, least)
	}
	raise(&c.seen, revision)
	c.verifier.hear()
	return nil
}

var deleteNothing = []catalog.Op{catalog.Delete(catalog.Key(prefix + "probe"))}

// wentBack handles an answer from before a revision that the catalog is known
// to have had. It always returns an error.
//
// Much is at stake, so a read is not proof enough: a deletion of nothing asks the
// leader's own log.
func (c *Cluster) wentBack(ctx context.Context, known catalog.Revision) error {
	probe, err := c.catalog.Commit(ctx, catalog.Txn{Then: deleteNothing})
	if err != nil || probe.Revision >= known {
		return errors.Join(fmt.Errorf("the catalog answered from before revision %d, which it has had", known), err)
	}
	return c.condemn(ctx, probe.Revision, known)
}

// condemn stops this node, and seals the catalog. Otherwise that would catch up
// with the known revision in time, and nothing would give it away.
func (c *Cluster) condemn(ctx context.Context, now, known catalog.Revision) error {
	return c.Abandon(ctx, fmt.Errorf("the catalog is at revision %d, but it has been at %d: %w", now, known, ErrMismatch))
}

// Abandon stops this node and seals the catalog, given any proof that it has lost writes. It returns an error that wraps proof.
func (c *Cluster) Abandon(ctx context.Context, proof error) error {
	c.proof.CompareAndSwap(nil, &proof)
	c.void.Store(true)
	err := errors.Join(proof, c.seal(ctx))
	c.stop(err)
	return err
}

// whyLost includes this node's proof, if it has one, since any of its parts may be the first to fail.
func (c *Cluster) whyLost() error {
	if proof := c.proof.Load(); proof != nil {
		return fmt.Errorf("%w: %w", errLost, *proof)
	}
	return errLost
}

// seal marks the catalog as having lost writes, if it is the one that c joined.
func (c *Cluster) seal(ctx context.Context) error {
	// The node is void by now, and so may be stopping. The catalog bounds the wait.
	ctx = context.WithoutCancel(ctx)
	_, err := c.catalog.Commit(ctx, catalog.Txn{
		If:   []catalog.Cond{c.stored.Load().holds()},
		Then: []catalog.Op{catalog.Put(SealKey, []byte(SealLost))},
	})
	if errors.Is(err, catalog.ErrConflict) {
		return nil
	}
	return err
}

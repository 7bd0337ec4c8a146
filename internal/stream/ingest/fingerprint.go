package ingest

// A lane keeps a fingerprint of each batch that may be retried: a hash of its events, with
// its author mixed in. The author is masked by the cluster's secret, or a writer could choose
// its timestamps so that a guess at another user's event gets that event's fingerprint.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// inheritedFor is how long after the secret was made a batch from before it can be retried by a user who may
// not read it. Such a batch has an unmasked fingerprint, which could be forged once its events are gone.
// It is three times the longest for which a stock producer's defaults let a batch time out.
const inheritedFor = 15 * time.Minute

const (
	// How old a Writer's copy of the secret may be, when it takes fingerprints and when it judges by them.
	secretAgeForUploads = time.Minute
	secretAgeForRetries = time.Second
	// secretCheckTimeout bounds what a check adds to the one upload that makes it.
	secretCheckTimeout = 200 * time.Millisecond
)

// loadSecret makes sure that the Writer has the secret, if any of u's batches has an author.
// A cluster without users never makes one.
func (w *Writer) loadSecret(ctx context.Context, u *upload) error {
	if w.secret.Load() != nil {
		w.recheckSecret(ctx, secretAgeForUploads)
		return nil
	}
	if !slices.ContainsFunc(u.blocks, (*block).hasAuthors) {
		return nil
	}
	nowMs, err := w.now(ctx)
	if err != nil {
		return err
	}
	secret, stored, err := lane.OpenSecret(ctx, w.cfg.Catalog, w.cfg.Cluster, nil, nowMs)
	if err != nil {
		return fmt.Errorf("%w: cannot read the secret of fingerprints: %v", ErrRefused, err)
	}
	// A restore that adopts claims needs the secret of their fingerprints. Only the secret's own revision is awaited,
	// which the log has long had when a spare takes a seat. A later one would hold up its first events for a log object.
	if w.cfg.AwaitCatalogLog != nil {
		if err := w.cfg.AwaitCatalogLog(ctx, stored); err != nil {
			return fmt.Errorf("%w: the catalog log lacks the secret of fingerprints: %v", ErrRefused, err)
		}
	}
	w.secretChecked.Store(new(time.Now()))
	w.secret.Store(secret)
	return nil
}

// now waits for the time of day, since a wrong one could never be taken back.
func (w *Writer) now(ctx context.Context) (ms int64, _ error) {
	retry := backoff.Backoff{Min: 5 * time.Millisecond, Max: 200 * time.Millisecond}
	for {
		if now := w.cfg.Now(); !now.IsZero() {
			return now.UnixMilli(), nil
		}
		if retry.Wait(ctx) != nil {
			return 0, fmt.Errorf("%w: the clocks do not agree on the time of day", ErrRefused)
		}
	}
}

// recheckSecret reads the secret again if the Writer's copy is older than maxAge. So a damaged one is
// repaired while brokers still have it, and if one broker has replaced it, the others follow.
func (w *Writer) recheckSecret(ctx context.Context, maxAge time.Duration) {
	known, checked := w.secret.Load(), w.secretChecked.Load()
	if known == nil || time.Since(*checked) < maxAge {
		return
	}
	if !w.secretChecked.CompareAndSwap(checked, new(time.Now())) {
		return // another goroutine is at it
	}
	ctx, cancel := context.WithTimeout(ctx, secretCheckTimeout)
	defer cancel()
	secret, _, err := lane.OpenSecret(ctx, w.cfg.Catalog, w.cfg.Cluster, known, known.MadeMs)
	if err == nil { // or else the copy serves until the next check
		w.secret.Store(secret)
	}
}

func (k *block) hasAuthors() bool {
	return slices.ContainsFunc(k.batches, func(b *Batch) bool { return b.Author != 0 })
}

// takeFingerprints is for a block that has been built. secret may be nil if it has no authors.
func (k *block) takeFingerprints(secret *lane.Secret) {
	for i, b := range k.batches {
		digest := b.Digest
		if b.stampedByClock() {
			digest = b.ContentDigest()
		}
		k.Batches[i].Fingerprint = digest.Fingerprint(secret.Mask(b.Author))
	}
}

// stampedByClock reports whether all of b's timestamps may be readings that a retry would take again.
func (b *Batch) stampedByClock() bool {
	if b.Restamping != RestampsTogether {
		return b.Restamping != KeepsTimestamps
	}
	events := b.Events()
	for range b.Count {
		if events.Next().Timestamp != b.MaxTimestamp {
			return false
		}
	}
	return true
}

// A signature is what an author has left in the fingerprints of its batches.
type signature struct {
	masked, unmasked record.Author
	// inherits says that the batches from before the secret may still be retried.
	inherits bool
	// unsure says that such a batch might not be recognised: its secret is gone, or the time of day is not known.
	unsure bool
}

// signatureOf is for the author of a batch that has been uploaded.
func (w *Writer) signatureOf(author record.Author) signature {
	if author == 0 {
		return signature{}
	}
	secret := w.secret.Load()
	now := w.cfg.Now()
	inherits := !now.IsZero() && now.Sub(time.UnixMilli(secret.MadeMs)) < inheritedFor
	return signature{masked: secret.Mask(author), unmasked: author, inherits: inherits, unsure: now.IsZero() || inherits && secret.Replaces}
}

// signed reports whether a fingerprint was taken of some events from this author.
func (s signature) signed(fingerprint record.Fingerprint, events record.Digest) bool {
	return fingerprint == events.Fingerprint(s.masked) || s.inherits && fingerprint == events.Fingerprint(s.unmasked)
}

package ingest

// A lane keeps a fingerprint of each batch that may be retried: a hash of its events, with
// its author mixed in. The author is masked by the cluster's secret, or a writer could choose
// its timestamps so that a guess at another user's event gets that event's fingerprint.

import (
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// inheritedFor is how long after the secret was made a batch from before it can be retried by a user who may
// not read it. Such a batch has an unmasked fingerprint, which could be forged once its events are gone.
// It is three times the longest for which a stock producer's defaults let a batch time out.
const inheritedFor = 15 * time.Minute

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

package ingest

// How a Writer gets the secret of fingerprints, and keeps its copy fresh.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/lane"
)

const (
	// How old a Writer's copy of the secret may be, when it takes fingerprints and when it judges by them.
	secretAgeForUploads = time.Minute
	secretAgeForRetries = time.Second
	// secretCheckTimeout bounds what a check adds to the one upload that makes it.
	secretCheckTimeout = 200 * time.Millisecond
)

// A secretLoad is the one first reading of the secret. It outlasts the uploads that wait for it.
type secretLoad struct {
	wanted  chan struct{} // an upload has an author
	done    chan struct{} // closed once Writer.secret is set
	failure atomic.Pointer[error]
}

// awaitSecret returns once the Writer has the secret, if any of u's batches has an author.
func (w *Writer) awaitSecret(ctx context.Context, u *upload) error {
	if w.secret.Load() != nil {
		w.recheckSecret(ctx, secretAgeForUploads)
		return nil
	}
	if !slices.ContainsFunc(u.blocks, (*block).hasAuthors) {
		return nil
	}
	nudge(w.secretLoad.wanted)
	select {
	case <-w.secretLoad.done:
		return nil
	case <-ctx.Done():
	}
	if failure := w.secretLoad.failure.Load(); failure != nil {
		return fmt.Errorf("%w: %v", ErrRefused, *failure)
	}
	return fmt.Errorf("waiting for the secret of fingerprints: %w", ctx.Err())
}

// loadSecret gives the Writer the secret, unless ctx ends first. A cluster without users never makes one.
func (w *Writer) loadSecret(ctx context.Context) {
	if !w.mayLoadSecretEarly(ctx) {
		select {
		case <-w.secretLoad.wanted:
		case <-ctx.Done():
			return
		}
	}
	retry := backoff.Backoff{Min: 5 * time.Millisecond, Max: time.Second}
	for {
		secret, err := w.openSecret(ctx)
		if err == nil {
			w.secretChecked.Store(new(time.Now()))
			w.secret.Store(secret)
			close(w.secretLoad.done)
			return
		}
		w.secretLoad.failure.Store(&err)
		if retry.Wait(ctx) != nil {
			return
		}
	}
}

// mayLoadSecretEarly reports whether the secret should be loaded before any batch needs it.
// To load a damaged one would replace it, while a broker that has a copy could still put it back.
func (w *Writer) mayLoadSecretEarly(ctx context.Context) bool {
	if w.cfg.Users == nil || w.cfg.Cluster.ReadOnly() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, w.cfg.Timeout)
	defer cancel()
	return lane.CheckSecret(ctx, w.cfg.Catalog) == nil
}

// openSecret reads the secret or makes it, and returns it once a restore would bring it back.
func (w *Writer) openSecret(running context.Context) (*lane.Secret, error) {
	now := w.cfg.Now()
	if now.IsZero() {
		// A wrong time in the secret could never be taken back.
		return nil, errors.New("the clocks do not agree on the time of day")
	}
	ctx, cancel := context.WithTimeout(running, w.cfg.Timeout)
	defer cancel()
	secret, stored, err := lane.OpenSecret(ctx, w.cfg.Catalog, w.cfg.Cluster, nil, now.UnixMilli())
	if err != nil {
		return nil, fmt.Errorf("cannot read the secret of fingerprints: %w", err)
	}
	// A restore that adopts claims needs the secret of their fingerprints. Only the secret's own revision is awaited,
	// which the log has long had when a broker restarts. A later one would have each ask for a log object.
	if w.cfg.AwaitCatalogLog != nil {
		if err := w.cfg.AwaitCatalogLog(running, stored); err != nil {
			return nil, fmt.Errorf("the catalog log lacks the secret of fingerprints: %w", err)
		}
	}
	return secret, nil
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

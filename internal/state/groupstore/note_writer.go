package groupstore

import (
	"context"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// What one broker's Notes may take of the store, however many groups it has.
const (
	// noteOverlap is after how long an upload no longer holds back the next.
	noteOverlap = 50 * time.Millisecond
	// Nor does the next begin before gatherPerNote has passed for each Note that shared the last, up to
	// maxGather. So an idle broker writes at once, and a busy one ten times a second.
	gatherPerNote  = 50 * time.Millisecond
	maxGather      = 100 * time.Millisecond
	maxNoteUploads = 4
	maxNoteBytes   = 4 << 20
	noteTimeout    = 5 * time.Second
)

// A NoteWriter stores the Notes of one broker's groups, many in an object. It drops
// those that it cannot store soon, which leaves their commits to the transcript.
type NoteWriter struct {
	cluster *cluster.Cluster
	store   objstore.Store
	added   chan struct{}

	mu   sync.Mutex
	next *noteBatch // nil if none waits
}

type noteBatch struct {
	payload []byte
	notes   int
	ledger  txn.Note
	era     cluster.Era // the oldest
	newest  catalog.Revision
	stored  chan struct{}
}

// NewNoteWriter returns one that stores Notes while Run runs.
func NewNoteWriter(c *cluster.Cluster, store objstore.Store) *NoteWriter {
	return &NoteWriter{cluster: c, store: store, added: make(chan struct{}, 1)}
}

// Add never blocks. Its result is closed once any restore or roll-forward will find the Note, which may be never.
func (w *NoteWriter) Add(note Note) (stored <-chan struct{}) {
	encoded := note.encode()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.next != nil && len(w.next.payload)+len(encoded) > maxNoteBytes {
		return nil
	}
	batch := w.join(note.Era, note.Revision)
	batch.payload = append(batch.payload, encoded...)
	batch.notes++
	return batch.stored
}

// AddPages is for txn.Notes.
func (w *NoteWriter) AddPages(note txn.Note) (stored <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	batch := w.join(note.Era, note.Revision)
	batch.ledger = note
	return batch.stored
}

// join returns the next batch, for a note that is added while w.mu is still held.
func (w *NoteWriter) join(era cluster.Era, revision catalog.Revision) *noteBatch {
	if w.next == nil {
		w.next = &noteBatch{era: era, stored: make(chan struct{})}
	}
	w.next.era = min(w.next.era, era)
	w.next.newest = max(w.next.newest, revision)
	wake.Notify(w.added)
	return w.next
}

// RunLedger runs a Ledger until ctx ends. Its notes get a NoteWriter of their own, so they wait for no group's.
func RunLedger(ctx context.Context, ledger *txn.Ledger, c *cluster.Cluster, store objstore.Store, transcript txn.Transcript) {
	var writing sync.WaitGroup
	defer writing.Wait()
	notes := NewNoteWriter(c, store)
	writing.Go(func() { notes.Run(ctx) })
	ledger.Run(ctx, notes, transcript)
}

// Run uploads until ctx ends.
func (w *NoteWriter) Run(ctx context.Context) {
	var uploads sync.WaitGroup
	defer uploads.Wait()
	places := make(chan struct{}, maxNoteUploads)
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.added:
		}
		places <- struct{}{} // uploads end with ctx
		batch := w.take()
		if batch == nil {
			<-places
			continue
		}

		next := time.Now().Add(min(time.Duration(batch.notes-1)*gatherPerNote, maxGather))
		ended := make(chan struct{})
		uploads.Go(func() {
			_ = w.upload(ctx, batch) // a failed one has only confirmed nothing
			<-places
			close(ended)
		})
		select {
		case <-ended:
		case <-time.After(noteOverlap):
		}
		_ = backoff.Sleep(ctx, time.Until(next)) // the loop ends with ctx
	}
}

func (w *NoteWriter) take() *noteBatch {
	w.mu.Lock()
	defer w.mu.Unlock()
	batch := w.next
	w.next = nil
	return batch
}

func (w *NoteWriter) upload(ctx context.Context, batch *noteBatch) error {
	ctx, cancel := context.WithTimeout(objstore.Foreground(ctx), noteTimeout)
	defer cancel()
	if err := w.cluster.PutNote(ctx, w.store, batch.newest, sealNotes(batch.payload, batch.ledger)); err != nil {
		return err
	}
	// A node that has rolled forward meanwhile may have listed before the PUT.
	if era, err := w.cluster.Era(ctx); err != nil || era != batch.era {
		return err
	}
	close(batch.stored)
	return nil
}

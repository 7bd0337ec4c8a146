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

// What one broker's OffsetRecords may take of the store, however many groups it has.
const (
	// noteOverlap is after how long an upload no longer holds back the next.
	noteOverlap = 50 * time.Millisecond
	// Nor does the next begin before gatherPerRecord has passed for each OffsetRecord that shared the last, up to
	// maxGather. So an idle broker writes at once, and a busy one ten times a second.
	gatherPerRecord  = 50 * time.Millisecond
	maxGather        = 100 * time.Millisecond
	maxRecordUploads = 4
	maxRecordBytes   = 4 << 20
	noteTimeout      = 5 * time.Second
)

// A RecordWriter stores the OffsetRecords of one broker's groups, many in an object. It drops
// those that it cannot store soon, which leaves their commits to the catalog log.
type RecordWriter struct {
	cluster *cluster.Cluster
	store   objstore.Store
	added   chan struct{}

	mu   sync.Mutex
	next *noteBatch // nil if none waits
}

type noteBatch struct {
	payload []byte
	records int
	ledger  txn.LedgerRecord
	era     cluster.Era // the oldest
	newest  catalog.Revision
	stored  chan struct{}
}

// NewRecordWriter returns one that stores OffsetRecords while Run runs.
func NewRecordWriter(c *cluster.Cluster, store objstore.Store) *RecordWriter {
	return &RecordWriter{cluster: c, store: store, added: make(chan struct{}, 1)}
}

// Add never blocks. Its result is closed once any restore or roll-forward will find the OffsetRecord, which may be never.
func (w *RecordWriter) Add(offsetRecord OffsetRecord) (stored <-chan struct{}) {
	encoded := offsetRecord.encode()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.next != nil && len(w.next.payload)+len(encoded) > maxRecordBytes {
		return nil
	}
	batch := w.join(offsetRecord.Era, offsetRecord.Revision)
	batch.payload = append(batch.payload, encoded...)
	batch.records++
	return batch.stored
}

// AddPages is for txn.RecordWriter.
func (w *RecordWriter) AddPages(offsetRecord txn.LedgerRecord) (stored <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	batch := w.join(offsetRecord.Era, offsetRecord.Revision)
	batch.ledger = offsetRecord
	return batch.stored
}

// join returns the next batch, for an offset record that is added while w.mu is still held.
func (w *RecordWriter) join(era cluster.Era, revision catalog.Revision) *noteBatch {
	if w.next == nil {
		w.next = &noteBatch{era: era, stored: make(chan struct{})}
	}
	w.next.era = min(w.next.era, era)
	w.next.newest = max(w.next.newest, revision)
	wake.Notify(w.added)
	return w.next
}

// RunLedger runs a Ledger until ctx ends. Its records get a RecordWriter of their own, so they wait for no group's.
func RunLedger(ctx context.Context, ledger *txn.Ledger, c *cluster.Cluster, store objstore.Store, catalogLog txn.CatalogLog) {
	var writing sync.WaitGroup
	defer writing.Wait()
	records := NewRecordWriter(c, store)
	writing.Go(func() { records.Run(ctx) })
	ledger.Run(ctx, records, catalogLog)
}

// Run uploads until ctx ends.
func (w *RecordWriter) Run(ctx context.Context) {
	var uploads sync.WaitGroup
	defer uploads.Wait()
	places := make(chan struct{}, maxRecordUploads)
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

		next := time.Now().Add(min(time.Duration(batch.records-1)*gatherPerRecord, maxGather))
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

func (w *RecordWriter) take() *noteBatch {
	w.mu.Lock()
	defer w.mu.Unlock()
	batch := w.next
	w.next = nil
	return batch
}

func (w *RecordWriter) upload(ctx context.Context, batch *noteBatch) error {
	ctx, cancel := context.WithTimeout(objstore.Foreground(ctx), noteTimeout)
	defer cancel()
	if err := w.cluster.PutOffsetRecord(ctx, w.store, batch.newest, sealRecords(batch.payload, batch.ledger)); err != nil {
		return err
	}
	// A node that has rolled forward meanwhile may have listed before the PUT.
	if era, err := w.cluster.Era(ctx); err != nil || era != batch.era {
		return err
	}
	close(batch.stored)
	return nil
}

package ingest_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// A gatedTranscript tells of each wait, and has nothing until it is opened.
type gatedTranscript struct{ awaited, opened chan struct{} }

func (g gatedTranscript) AwaitEntry(ctx context.Context, _ lane.ID, _ lane.Position, changed topic.Change) error {
	return g.AwaitRevision(ctx, changed.Revision)
}

func (g gatedTranscript) AwaitRevision(context.Context, catalog.Revision) error {
	g.awaited <- struct{}{}
	<-g.opened
	return nil
}

func (gatedTranscript) Reached(catalog.Revision) bool { return false }

func (gatedTranscript) NoteUnawaited(context.Context, topic.ID, catalog.Revision) error { return nil }

func TestARequestThatWaitsForTheTranscriptHasGivenBackItsBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := gatedTranscript{awaited: make(chan struct{}), opened: make(chan struct{})}
		b := newRig(t).start(1, func(cfg *ingest.Config, _ *read.Config) { cfg.Transcript = gate })
		two := b.create("t", 2*lane.Slots)

		written, done := 0, make(chan struct{})
		r := &ingest.Request{Batches: []ingest.Batch{event(two, 0, 1, 0), event(two, lane.Slots, 1, 0)}, Done: func() { close(done) }}
		r.Written = func() {
			written++
			for i := range r.Batches {
				clear(r.Batches[i].Records) // as the next request would
			}
		}
		b.writer.Submit(r)
		<-gate.awaited
		<-gate.awaited
		synctest.Wait()
		select {
		case <-done:
			t.Error("it is acknowledged before the transcript has it")
		default:
		}
		if written != 1 {
			t.Errorf("its bytes were given back %d times", written)
		}

		close(gate.opened)
		<-done
		for _, batch := range r.Batches {
			if batch.Offset != 0 || batch.Err != nil {
				t.Errorf("offset %d, and %v", batch.Offset, batch.Err)
			}
		}
		if got := b.consume(t, two, []int{1}, read.Limits{MaxBytes: 1 << 20}); got[0][0] != value(1, 0) {
			t.Errorf("the consumer got %q", got)
		}
	})
}

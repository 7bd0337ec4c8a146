package ingest_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// A stalledTail stands for a lack of cores: each segment stops in it, with all its copies.
type stalledTail struct {
	staged atomic.Int32
	resume chan struct{}
}

func (*stalledTail) Landed(lane.ID, segment.Ref, int) {}

func (s *stalledTail) Staged(segment.Ref, *segment.Block) {
	s.staged.Add(1)
	<-s.resume
}

func (*stalledTail) Committed(*lane.BandEntry) {}

func TestALargeFlushIsEncodedWithinItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentBytes, segments = 100_000, 20
		tail := &stalledTail{resume: make(chan struct{})}
		b := newRig(t).start(1, func(c *settings) {
			c.Tail = tail
			c.SegmentBytes = segmentBytes
			c.EncodingBytes = 9 * segmentBytes
		})
		orders := b.create("orders", 1)
		var batches []ingest.Batch
		for i := range int32(segments) {
			batches = append(batches, batchOf(orders, i, said(strings.Repeat("x", segmentBytes), 1)))
		}
		answers := b.submit(batches...)
		time.Sleep(time.Second) // of the bubble, for the flush
		if got := tail.staged.Load(); got != 2 {
			t.Errorf("%d segments are encoded at once, in the memory for 2", got)
		}
		close(tail.resume)
		for i, answer := range answers() {
			if answer.Err != nil || int(answer.Offset) != i {
				t.Errorf("batch %d got offset %d (%v)", i, answer.Offset, answer.Err)
			}
		}
	})
}

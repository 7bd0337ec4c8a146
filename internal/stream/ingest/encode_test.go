package ingest_test

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

func TestSegmentThatSeveralCoresEncodedIsReadFromTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitions = 12 * lane.Slots
		r := newRig(t)
		writer := r.start(1, nil)
		orders := writer.create("orders", partitions)
		valueOf := func(p int) []byte { return bytes.Repeat([]byte(value(record.ProducerID(p), 0)), 2000+p) }

		var batches []ingest.Batch
		for p := range partitions {
			builder := record.NewBuilder(nil, 0)
			builder.Add(&record.Record{Value: valueOf(p)})
			batch := must(record.Parse(builder.Finish(), 1<<20))
			batch.Producer, batch.Epoch, batch.Sequence = -1, -1, -1
			batches = append(batches, ingest.Batch{Topic: orders, Partition: int32(p), Batch: batch})
		}
		for _, b := range writer.submit(batches...)() {
			expect(t, b, 0, nil)
		}

		for p, got := range r.start(2, nil).consume(t, orders, slices.Repeat([]int{1}, partitions), roomy) {
			if !slices.Equal(got, []string{string(valueOf(p))}) {
				t.Errorf("partition %d has other bytes than were sent", p)
			}
		}
	})
}

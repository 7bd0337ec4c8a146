package ingest_test

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// swelling returns a batch of about the given size whose records are empty, and
// by turns have no timestamp. So each gets a batch header of its own in a block.
func swelling(to *topic.Topic, size int) ingest.Batch {
	builder := record.NewBuilder(nil, 0)
	builder.Add(&record.Record{})
	wire, count := builder.Finish()[:record.HeaderBytes], 0
	for ; len(wire) < size; count++ {
		body := append(binary.AppendVarint([]byte{0, byte(count % 2)}, int64(count)), 1, 1, 0)
		wire = append(binary.AppendVarint(wire, int64(len(body))), body...)
	}
	be := binary.BigEndian
	be.PutUint32(wire[8:], uint32(len(wire)-12))
	be.PutUint32(wire[23:], uint32(count-1))
	be.PutUint32(wire[57:], uint32(count))
	be.PutUint32(wire[17:], crc32.Checksum(wire[21:], crc32.MakeTable(crc32.Castagnoli)))
	batch, err := record.Parse(wire, 32<<20)
	return ingest.Batch{Topic: to, Batch: batch, Err: err}
}

func TestBatchesThatSwellInABlockCannotSpoilALane(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		var end record.Offset
		for _, got := range a.submit(swelling(orders, 6<<20-1000), swelling(orders, 32<<20))() {
			if got.Err == nil {
				end += record.Offset(got.Count)
			} else if !errors.Is(got.Err, record.ErrTooLarge) {
				t.Fatal(got.Err)
			}
		}
		expect(t, b.produce(event(orders, 0, 1, 0)), end, nil)
	})
}

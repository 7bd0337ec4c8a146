package ingest_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

func TestAnUnfitBatchIsNotStoredButItsStoredOriginalIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stored = 8 // more than a lane remembers
		r, errRule := newRig(t), errors.New("it breaks a rule")
		b := r.start(1, nil)
		orders := b.create("orders", 1)
		unfit := func(producer record.ProducerID, sequence int32) ingest.Batch {
			batch := event(orders, 0, producer, sequence)
			batch.Unfit = errRule
			return batch
		}
		for i := range int32(stored) {
			expect(t, b.produce(event(orders, 0, 1, i)), record.Offset(i), nil)
		}

		other := r.start(2, nil)
		expect(t, other.produce(unfit(1, stored-1)), stored-1, nil)
		expect(t, other.produce(unfit(1, 0)), 0, nil)
		expect(t, other.produce(unfit(1, stored)), -1, errRule)
		expect(t, other.produce(unfit(1, stored+5)), -1, errRule)
		expect(t, other.produce(unfit(2, 0)), -1, errRule)
		expect(t, other.produce(event(orders, 0, 1, stored)), stored, nil)
	})
}

package ingest_test

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/ingest/ingesttest"
)

// submitUnheard has a sequencer commit batches while its replies are held up, and then loses those.
func submitUnheard(t *testing.T, sequencer, writer *broker, orders *topic.Topic, batches ...ingest.Batch) []ingest.Batch {
	before := sequencer.end(orders, 0)
	writer.writer.CutLinkTo(sequencer.writer, ingesttest.LosesReplies)
	await := writer.submit(batches...)
	for began := time.Now(); sequencer.end(orders, 0) == before; time.Sleep(ms) {
		if time.Since(began) > time.Minute {
			t.Fatal("nothing is committed")
		}
	}
	writer.writer.BreakLinks()
	writer.writer.CutLinkTo(sequencer.writer, 0)
	return await()
}

func TestBatchesWhoseClaimWasLostGetTheirOffsets(t *testing.T) {
	threeZones(t, func(t *testing.T, brokers []*broker, orders *topic.Topic) {
		expect(t, brokers[1].produce(event(orders, 0, 7, 0)), 0, nil)
		answers := submitUnheard(t, brokers[0], brokers[1], orders, event(orders, 0, 7, 1), event(orders, 1, 7, 0), event(orders, 0, 8, 0))
		for i, want := range []record.Offset{1, 0, 2} {
			expect(t, answers[i], want, nil)
		}
	})
}

func TestNoOffsetIsGuessedForALostClaimThatHasARetry(t *testing.T) {
	threeZones(t, func(t *testing.T, brokers []*broker, orders *topic.Topic) {
		expect(t, brokers[1].produce(event(orders, 0, 7, 0)), 0, nil)
		for _, answer := range submitUnheard(t, brokers[0], brokers[1], orders, event(orders, 0, 7, 0), event(orders, 0, 7, 1)) {
			expect(t, answer, -1, ingest.ErrUnknown)
		}
	})
}

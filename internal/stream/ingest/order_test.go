package ingest_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/test/knownbug"
)

// A lateRouting learns of a move only when it is read.
type lateRouting struct {
	moved, known bool
	relisted     bool // until the next read, which sets lapsed
	lapsed       time.Time
	disputed     bool
	reads        int
	err          error
}

func (r *lateRouting) Sync(context.Context) error {
	r.reads++
	r.known = r.moved
	if r.relisted {
		r.relisted, r.lapsed = false, time.Now()
	}
	return r.err
}

func (r *lateRouting) Left(lane.ID, time.Time) bool { return r.known }

func (r *lateRouting) Lapsed(_ lane.ID, since time.Time) bool { return r.lapsed.After(since) }

func (r *lateRouting) Disputed() bool { return r.disputed }

func unsequenced(of *topic.Topic, number int32, follows ingest.Routing) ingest.Batch {
	b := event(of, 0, record.NoProducer, number)
	b.Follows = follows
	return b
}

func TestABatchWithoutASequenceIsRefusedRatherThanOvertaken(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		routing := new(lateRouting)
		expect(t, a.produce(unsequenced(orders, 0, routing)), 0, nil)

		// The lane moves, and its producer with it, while a's commit is on its way.
		a.onFirstAppend(func(do send) (catalog.Result, error) {
			routing.moved = true
			b.produce(unsequenced(orders, 3, nil))
			return do()
		})
		got := a.submit(unsequenced(orders, 1, routing), event(orders, 0, 7, 0))()
		expect(t, got[0], -1, ingest.ErrOvertaken)
		expect(t, got[1], 2, nil)
		expect(t, a.produce(unsequenced(orders, 2, routing)), -1, ingest.ErrOvertaken) // it was still in the network
		a.expectLog(t, orders, "-1/0", "-1/3", "7/0")
	})
}

// A refusal would itself reorder a producer that retries, so it is kept for batches that may have been overtaken.
func TestARestartedBrokerRefusesABatchOnlyIfAnotherHasWrittenSinceItsStart(t *testing.T) {
	twoBrokers(t, func(t *testing.T, r *rig, a, b *broker, orders *topic.Topic) {
		elsewhere := &lateRouting{moved: true}
		expect(t, a.produce(unsequenced(orders, 0, nil)), 0, nil)

		restarted := r.start(3, nil)
		expect(t, restarted.produce(unsequenced(orders, 1, elsewhere)), 1, nil)
		expect(t, b.produce(unsequenced(orders, 3, nil)), 2, nil)
		expect(t, restarted.produce(unsequenced(orders, 2, elsewhere)), -1, ingest.ErrOvertaken)

		// This time the successor is written before the broker loads the lane.
		restarted = r.start(4, nil)
		expect(t, b.produce(unsequenced(orders, 5, nil)), 3, nil)
		expect(t, restarted.produce(unsequenced(orders, 4, elsewhere)), -1, ingest.ErrOvertaken)
	})
}

func TestARestartedBrokerRefusesABatchWhoseSuccessorsEntryIsTrimmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		other := r.start(1, func(c *settings) { c.sequencing.CheckpointEntries = 2 })
		orders := other.create("orders", 2)
		restarted := r.start(2, nil)
		expect(t, other.produce(unsequenced(orders, 1, nil)), 0, nil)

		id, slot := orders.Place(0)
		for sequence := int32(0); ; sequence++ {
			expect(t, other.produce(event(orders, 1, 7, sequence)), record.Offset(sequence), nil)
			time.Sleep(time.Second)
			_, entries, err := lane.Log{Catalog: r.catalog}.Read(t.Context(), id)
			if !must(entries, err)[0].Filled().Has(slot) {
				break
			} else if sequence > 1000 {
				t.Fatal("no entry was trimmed")
			}
		}
		expect(t, restarted.produce(unsequenced(orders, 0, &lateRouting{moved: true})), -1, ingest.ErrOvertaken)
	})
}

func TestANewSequencerDoesNotTakeAWritersOwnTrimmedEntriesForAnothers(t *testing.T) {
	twoBrokers(t, func(t *testing.T, r *rig, a, b *broker, orders *topic.Topic) {
		id, _ := orders.Place(0)
		routing := &lateRouting{moved: true}
		expect(t, a.produce(unsequenced(orders, 0, nil)), 0, nil)
		writer := r.start(3, nil)
		const events = 20
		for number := int32(1); number < events; number++ {
			time.Sleep(time.Second / 2)
			expect(t, writer.produce(unsequenced(orders, number, routing)), record.Offset(number), nil)
		}
		stored := must(lane.Log{Catalog: r.catalog}.ReadBand(t.Context(), id.Band()))
		if stored.Entries[0].Position == 1 || stored.Newest().Broker == 3 {
			t.Fatal("no other sequencer has trimmed the band")
		}
		a.stop()
		b.stop()
		expect(t, writer.produce(unsequenced(orders, events, routing)), events, nil)
	})
}

// produceSentAfter is produce for a batch that may have been on its way since a moment.
func (b *broker) produceSentAfter(sent time.Time, batch ingest.Batch) ingest.Batch {
	done := make(chan struct{})
	request := &ingest.Request{Batches: []ingest.Batch{batch}, SentAfter: sent, Done: func() { close(done) }}
	b.writer.Submit(request)
	<-done
	return request.Batches[0]
}

// The lane leaves a paused broker and is back before that reads the batch, so its routing shows no move.
func TestABatchThatWaitedThroughAPauseIsNotWrittenBehindItsSuccessor(t *testing.T) {
	for name, pause := range map[string]time.Duration{"short": 0, "so long that the lane is loaded again": 10 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
				routing := new(lateRouting)
				expect(t, a.produce(unsequenced(orders, 0, routing)), 0, nil)
				sent := time.Now()
				expect(t, b.produce(unsequenced(orders, 3, nil)), 1, nil)
				time.Sleep(pause)
				routing.relisted = true
				expect(t, a.produceSentAfter(sent, unsequenced(orders, 1, routing)), -1, ingest.ErrOvertaken)

				// A batch that is sent now is written, and does not let the next old one in.
				expect(t, a.produceSentAfter(time.Now(), unsequenced(orders, 4, routing)), 2, nil)
				expect(t, a.produceSentAfter(sent, unsequenced(orders, 2, routing)), -1, ingest.ErrOvertaken)
				a.expectLog(t, orders, "-1/0", "-1/3", "-1/4")
			})
		})
	}
}

func TestALateBatchIsRefusedOnlyAfterBothALapseAndAnothersWrite(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		routing := new(lateRouting)
		sent := time.Now()
		expect(t, b.produce(unsequenced(orders, 0, nil)), 0, nil)
		expect(t, a.produceSentAfter(sent, unsequenced(orders, 1, routing)), 1, nil)

		// Busy cores can cost a broker its lease, and an idle lane is loaded again.
		sent = time.Now()
		time.Sleep(10 * time.Minute)
		routing.lapsed = time.Now()
		expect(t, a.produceSentAfter(sent, unsequenced(orders, 2, routing)), 2, nil)
	})
}

func TestABrokersOwnCommitThatWasInDoubtIsNotTakenForAnothersWrite(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, _ *broker, orders *topic.Topic) {
		routing := new(lateRouting)
		expect(t, a.produce(unsequenced(orders, 0, routing)), 0, nil)
		sent := time.Now()
		a.onFirstAppend(func(do send) (catalog.Result, error) {
			routing.lapsed = time.Now()
			_, err := do()
			return catalog.Result{}, errors.Join(err, catalog.ErrUnknown)
		})
		expect(t, a.produceSentAfter(sent, unsequenced(orders, 1, routing)), 1, nil)
		expect(t, a.produceSentAfter(sent, unsequenced(orders, 2, routing)), 2, nil)
	})
}

func TestABatchWithoutASequenceIsWrittenUnlessItsLaneHasLeftAndIsContested(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		routing := new(lateRouting)
		expect(t, a.produce(unsequenced(orders, 0, routing)), 0, nil)
		expect(t, b.produce(unsequenced(orders, 1, nil)), 1, nil)
		expect(t, a.produce(unsequenced(orders, 2, routing)), 2, nil)

		reads := routing.reads
		routing.moved, routing.known = true, true
		expect(t, a.produce(unsequenced(orders, 3, routing)), 3, nil)
		if routing.reads != reads {
			t.Error("the lane's only writer read the routing")
		}

		routing.err = errors.New("cut off")
		expect(t, b.produce(unsequenced(orders, 4, nil)), 4, nil)
		expect(t, a.produce(unsequenced(orders, 5, routing)), -1, ingest.ErrRefused)
	})
}

// Another broker has sent the producer away, by a routing that this one never sees.
func TestWhileTheRoutingIsDisputedAnOvertakenBatchIsRefusedThoughItsLaneHasNotLeft(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		routing := &lateRouting{disputed: true}
		expect(t, a.produce(unsequenced(orders, 0, routing)), 0, nil)
		a.onFirstAppend(func(do send) (catalog.Result, error) {
			b.produce(unsequenced(orders, 3, nil))
			return do()
		})
		expect(t, a.produce(unsequenced(orders, 1, routing)), -1, ingest.ErrOvertaken)
		time.Sleep(time.Second)
		expect(t, a.produce(unsequenced(orders, 4, routing)), 2, nil)
		a.expectLog(t, orders, "-1/0", "-1/3", "-1/4")
	})
}

// So a dispute can also reorder such a lane's producers.
func TestADisputeFailsNoBatchOfALaneThatOthersWriteAllTheTime(t *testing.T) {
	for _, got := range disputeASharedLane(t) {
		if got.Err != nil {
			t.Fatal(got.Err)
		}
	}
}

func TestADisputeReordersNoProducerOfALaneThatOthersWriteAllTheTime(t *testing.T) {
	var verdict error
	if disputeASharedLane(t)[0].Err == nil {
		verdict = errors.New("a batch is stored behind its successor, with no error")
	}
	knownbug.Shows(t, verdict)
}

// disputeASharedLane returns what becomes of the batches of a dispute. Another broker writes before each.
func disputeASharedLane(t *testing.T) (got []ingest.Batch) {
	twoBrokers(t, func(_ *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		routing := new(lateRouting)
		for i := range int32(40) {
			routing.disputed = i >= 30
			b.produce(unsequenced(orders, 2*i+1, nil))
			got = append(got, a.produce(unsequenced(orders, 2*i, routing)))
			time.Sleep(100 * time.Millisecond)
		}
	})
	return got[30:]
}

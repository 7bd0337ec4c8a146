package ingest_test

import (
	"context"
	"errors"
	"testing"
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
	reads        int
	err          error
}

func (r *lateRouting) Sync(context.Context) error {
	r.reads++
	r.known = r.moved
	return r.err
}

func (r *lateRouting) Left(lane.ID, time.Time) bool { return r.known }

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

// The lane leaves a paused broker and is back before that reads the batch, so its routing shows no move.
func TestABatchThatWaitedThroughAPauseIsNotWrittenBehindItsSuccessor(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		routing := new(lateRouting)
		expect(t, a.produce(unsequenced(orders, 0, routing)), 0, nil)
		expect(t, b.produce(unsequenced(orders, 2, nil)), 1, nil)

		var verdict error
		if late := a.produce(unsequenced(orders, 1, routing)); late.Err == nil {
			verdict = errors.New("it is acknowledged behind its successor")
		}
		knownbug.Shows(t, verdict)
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

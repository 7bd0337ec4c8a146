package ingest_test

import (
	"errors"
	"testing"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/test/knownbug"
)

// unlessOvertaken is the verdict on a batch whose successor has been stored.
func unlessOvertaken(t *testing.T, late ingest.Batch) error {
	t.Helper()
	if errors.Is(late.Err, ingest.ErrOvertaken) {
		return nil
	}
	if late.Err != nil {
		t.Fatal(late.Err)
	}
	return errors.New("a batch is stored behind its successor")
}

// A client that names eu-1a is of the zone eu until eu-1a has a broker.
func TestAProducerKeepsItsOrderWhenAZoneWithALongerNameBegins(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		before, after := &routing{zone: "eu"}, &routing{zone: "eu-1a"}
		expect(t, a.produce(unsequenced(orders, 0, before)), 0, nil)
		late := a.submitBehind(func() {
			before.elsewhere.Store(true)
			expect(t, b.produce(unsequenced(orders, 2, after)), 1, nil)
		}, unsequenced(orders, 1, before))
		knownbug.Shows(t, unlessOvertaken(t, late))
	})
}

func TestADelayedBatchIsRefusedByABrokerThatHasNotHeardOfItsZone(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		stale, fresh := &routing{zone: lane.NoSuchZone}, &routing{zone: "c"}
		expect(t, a.produce(unsequenced(orders, 0, stale)), 0, nil)
		stale.elsewhere.Store(true)
		expect(t, b.produce(unsequenced(orders, 2, fresh)), 1, nil)
		// By another producer's batch, a learns of that entry, but not of the zone.
		expect(t, a.produce(event(orders, 0, 7, 0)), 2, nil)
		pause()
		knownbug.Shows(t, unlessOvertaken(t, a.produce(unsequenced(orders, 1, stale))))
	})
}

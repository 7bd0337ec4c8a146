package sim

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// An acknowledgement waits for the transcript, which takes several requests to the store in a row.
func TestEventsAreAcknowledgedWhileEveryRequestToTheStoreIsLate(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		conn := w.connect(t, 0)
		wantOffset(t, send(conn, 0)(), 0)
		for _, n := range w.nodes {
			n.process().store.SetFaults(objstore.Faults{MinDelay: 3300 * time.Millisecond, MaxDelay: 3400 * time.Millisecond})
		}

		for sequence := int32(1); sequence <= 10; sequence++ {
			wantOffset(t, send(conn, sequence)(), int64(sequence))
		}
	})
}

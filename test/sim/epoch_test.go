package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/test/knownbug"
)

// When some events time out, it numbers the others anew, also those that it has sent and had no answer for.
func TestAnEventThatLibrdkafkaSendsAgainInANewEpochIsStoredOnce(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		conn := w.connect(t, 0)
		sendInEpoch := func(epoch int16) wire.Item {
			batch := new(wire.Batch)
			batch.Add(&larkfield.Event{Value: []byte("event")})
			request := wire.Produce{From: wire.Identity{ID: 1, Epoch: epoch}, Timeout: time.Minute, Items: []wire.Item{{Topic: "t", Batch: batch}}}
			must(conn.Write(request.AppendTo(nil)))
			must(0, request.ParseReply(must(conn.ReadReply(0, true))))
			return request.Items[0]
		}
		wantOffset(t, sendInEpoch(0), 0)
		var verdict error
		if again := sendInEpoch(1); again.Offset > 0 {
			verdict = fmt.Errorf("it is stored again at offset %d", again.Offset)
		}
		knownbug.Shows(t, verdict)
	})
}

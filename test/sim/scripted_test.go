package sim

import (
	"context"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// script runs a test on two brokers and a compactor, with no faults but its own.
func script(t *testing.T, prepare func(*process), test func(*testing.T, *world)) {
	scriptIn(t, scriptedScenario(), prepare, test)
}

func scriptedScenario() *scenario {
	return &scenario{Brokers: 2, Compactors: 1, Grace: time.Second, CheckpointEntries: 2}
}

func scriptIn(t *testing.T, s *scenario, prepare func(*process), test func(*testing.T, *world)) {
	inBubble(t, func(t *testing.T) {
		w := newWorld(s)
		for _, n := range w.nodes {
			run := n.run
			n.run = func(ctx context.Context, n *node, p *process) error {
				prepare(p)
				return run(ctx, n, p)
			}
		}
		w.restartAll(w.nodes)
		defer w.end()
		time.Sleep(5 * time.Second)
		test(t, w)
		for _, v := range w.violations {
			t.Error(v.Detail)
		}
	})
}

func calm(*process) {}

// send writes one event of one producer to partition 0 of "t", and returns a way to wait for the reply.
func send(conn *wire.Conn, sequence int32) (reply func() wire.Item) {
	batch := new(wire.Batch)
	batch.Add(&larkfield.Event{Value: []byte("event")})
	request := wire.Produce{
		CorrelationID: sequence, From: wire.Identity{ID: 1}, Timeout: time.Minute,
		Items: []wire.Item{{Topic: "t", Sequence: sequence, Batch: batch}},
	}
	must(conn.Write(request.AppendTo(nil)))
	return func() wire.Item {
		must(0, request.ParseReply(must(conn.ReadReply(sequence, true))))
		return request.Items[0]
	}
}

func (w *world) connect(t *testing.T, broker int) *wire.Conn {
	conn := must(wire.Dial(t.Context(), w.dial, w.nodes[broker].name+":"+kafkaPort, "test", time.Minute))
	must(0, conn.SetDeadline(time.Time{}))
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func wantOffset(t *testing.T, got wire.Item, offset int64) {
	t.Helper()
	if got.Code != 0 || got.Offset != offset {
		t.Errorf("sequence %d got offset %d and %v, want offset %d", got.Sequence, got.Offset, kerr.ErrorForCode(got.Code), offset)
	}
}

func TestARetryKeepsItsOffsetAfterItsEventHasExpiredAndBeenSwept(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1, Config: topic.Config{topic.RetentionMs: "1000"}})
		conn := w.connect(t, 0)
		for i := range int32(8) {
			wantOffset(t, send(conn, i)(), int64(i))
		}
		time.Sleep(2 * time.Minute)
		if left := w.store.Objects(segment.Folder); len(left) > 0 {
			t.Fatalf("segments remain: %v", left)
		}
		w.restartAll(w.nodes)
		// Lanes move while the brokers come up, and a connection that is open then is refused once.
		time.Sleep(rejoinTime)
		w.requireAllListed()
		conn = w.connect(t, 1)
		for i := int32(3); i < 9; i++ {
			wantOffset(t, send(conn, i)(), int64(i))
		}
	})
}

func TestAProducersSecondBatchCannotOvertakeAFirstThatFailed(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		conn, store := w.connect(t, 0), w.nodes[0].process().store
		store.SetFaults(objstore.Faults{FailBefore: 1})
		first := send(conn, 0)
		time.Sleep(time.Second)
		store.SetFaults(calmStore)
		second := send(conn, 1)
		for _, got := range []wire.Item{first(), second()} {
			if !kerr.IsRetriable(kerr.ErrorForCode(got.Code)) || got.Offset != -1 {
				t.Errorf("sequence %d got offset %d and %v", got.Sequence, got.Offset, kerr.ErrorForCode(got.Code))
			}
		}
		wantOffset(t, send(conn, 0)(), 0)
		wantOffset(t, send(conn, 1)(), 1)
	})
}

func TestABrokerWhoseLeaseRanOutUnseenIsListedAgain(t *testing.T) {
	deaf := func(p *process) { p.catalog.SetFaults(catalog.Faults{DropWatch: 1}) }
	script(t, deaf, func(t *testing.T, w *world) {
		resume := w.nodes[0].process().pause()
		time.Sleep(time.Minute)
		if listed := w.listedBy(w.nodes[1]); len(listed) != 1 {
			t.Errorf("during the pause, clients are sent to %v", listed)
		}
		resume()
		time.Sleep(rejoinTime)
		w.requireAllListed()
	})
}

func TestNodesThatStartWhileReadsFailKeepTrying(t *testing.T) {
	failing := func(p *process) { p.catalog.SetFaults(catalog.Faults{FailBefore: 0.3}) }
	script(t, failing, func(t *testing.T, w *world) {
		for range 20 {
			w.restartAll(w.nodes)
			time.Sleep(10 * time.Second)
		}
	})
}

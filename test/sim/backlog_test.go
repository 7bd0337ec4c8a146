package sim

import (
	"context"
	"encoding/hex"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/tier"
)

// fullBatch returns about 256 KiB of events, as a producer with a backlog sends them.
func fullBatch(seed byte) *wire.Batch {
	random, batch := rand.NewChaCha8([32]byte{seed}), new(wire.Batch)
	raw := make([]byte, 512)
	for range 250 {
		must(random.Read(raw))
		batch.Add(&larkfield.Event{TimestampMs: time.Now().UnixMilli(), Value: hex.AppendEncode(nil, raw)})
	}
	return batch
}

// sendBatch writes to partition 0 of a topic, and waits for the reply.
func sendBatch(conn *wire.Conn, topicName string, producer int64, sequence int32, batch *wire.Batch) wire.Item {
	request := wire.Produce{
		CorrelationID: sequence, From: wire.Identity{ID: producer}, Timeout: time.Minute,
		Items: []wire.Item{{Topic: topicName, Sequence: sequence, Batch: batch}},
	}
	must(conn.Write(request.AppendTo(nil)))
	must(0, request.ParseReply(must(conn.ReadReply(sequence, true))))
	return request.Items[0]
}

func storeLikeS3(p *process) {
	p.store.SetFaults(objstore.Faults{MinDelay: 50 * time.Millisecond, MaxDelay: 150 * time.Millisecond})
}

// fillHotPartition has each producer, from id 1, write one batch to "hot". It returns once only the table has them.
func (w *world) fillHotPartition(t *testing.T, producers int) (batches []*wire.Batch, offsets []int64) {
	w.create(topic.Spec{Name: "hot", Partitions: 1})
	conn := w.connect(t, 0)
	for i := range producers {
		batch := fullBatch(byte(i))
		got := sendBatch(conn, "hot", int64(i+1), 0, batch)
		if got.Code != 0 {
			t.Fatalf("an original got error %d", got.Code)
		}
		batches = append(batches, batch)
		offsets = append(offsets, got.Offset)
	}
	time.Sleep(time.Minute)
	w.restartAll(w.brokers())
	time.Sleep(rejoinTime)
	return batches, offsets
}

// After an outage, every producer of a hot partition repeats batches whose originals are in the table by now.
// Each is stuck until those are read, at a broker that is busy and so has nothing to spare for replays.
func TestABusyBrokerConfirmsAHotPartitionsOldRetriesAtTheFirstAttempt(t *testing.T) {
	tier.Slow(t)
	const producers = 200
	s := scriptedScenario()
	s.Brokers = 1
	scriptIn(t, s, storeLikeS3, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "live", Partitions: 1})
		batches, offsets := w.fillHotPartition(t, producers)

		// Uneven reads of the catalog are how a broker sees that it has nothing to spare.
		w.brokers()[0].process().catalog.SetFaults(catalog.Faults{Latency: 40 * time.Millisecond})
		ctx, stop := context.WithCancel(t.Context())
		var live sync.WaitGroup
		defer live.Wait()
		defer stop()
		liveConn, liveBatch := w.connect(t, 0), fullBatch(0)
		trickle := new(wire.Batch)
		trickle.Add(&larkfield.Event{TimestampMs: time.Now().UnixMilli(), Value: []byte("event")})
		live.Go(func() {
			for sequence := int32(0); ctx.Err() == nil; sequence += liveBatch.Count {
				sendBatch(liveConn, "live", producers+1, sequence, liveBatch)
				sendBatch(liveConn, "hot", producers+1, sequence/liveBatch.Count, trickle)
			}
		})
		time.Sleep(2 * time.Second)

		began := time.Now()
		var retrying sync.WaitGroup
		var failed atomic.Int32
		for i, batch := range batches {
			conn := w.connect(t, 0)
			retrying.Go(func() {
				got := sendBatch(conn, "hot", int64(i+1), 0, batch)
				for ; got.Code != 0 && time.Since(began) < time.Minute; got = sendBatch(conn, "hot", int64(i+1), 0, batch) {
					failed.Add(1)
					time.Sleep(100 * time.Millisecond)
				}
				wantOffset(t, got, offsets[i])
			})
		}
		retrying.Wait()
		t.Logf("all were confirmed after %v", time.Since(began))
		if failed.Load() > 0 {
			t.Errorf("%d attempts failed", failed.Load())
		}
	})
}

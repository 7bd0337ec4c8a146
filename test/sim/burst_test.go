package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
)

// Java accepts events until its buffer is full, and fails those that it then cannot deliver in time.
// A request has one batch of a partition, so what counts is how many are answered, however large.
func TestAJavaProducerDeliversAFullBufferToOnePartitionInTime(t *testing.T) {
	const (
		bufferMemory    = 32 << 20
		inFlight        = 5
		deliveryTimeout = 2 * time.Minute
		sampled         = 40 * inFlight
	)
	likeS3 := func(p *process) {
		p.store.SetFaults(objstore.Faults{MinDelay: 100 * time.Millisecond, MaxDelay: 200 * time.Millisecond})
	}
	script(t, likeS3, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		conn := w.connect(t, 0)
		wantOffset(t, send(conn, 0)(), 0)

		began := time.Now()
		var replies []func() wire.Item
		for answered := range sampled {
			for len(replies) < min(answered+inFlight, sampled) {
				replies = append(replies, send(conn, int32(len(replies)+1)))
			}
			wantOffset(t, replies[answered](), int64(answered+1))
		}
		perBatch := time.Since(began) / sampled

		const batchSize = 16 << 10 // the default
		if takes := perBatch * (bufferMemory / batchSize); takes > deliveryTimeout {
			t.Errorf("a full buffer takes %v", takes)
		}
	})
}

// kafka-go closes a batch after BatchTimeout, sends one of a partition at a time, and never joins those that wait.
func TestAKafkaGoWriterKeepsUpAndIsAcknowledgedWithinASecond(t *testing.T) {
	likeS3 := func(p *process) {
		p.store.SetFaults(objstore.Faults{MinDelay: 100 * time.Millisecond, MaxDelay: 200 * time.Millisecond})
	}
	script(t, likeS3, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		conn, sequence := w.connect(t, 0), int32(0)
		// slowest returns the longest time from a batch's first event to its acknowledgement.
		slowest := func(batchTimeout time.Duration) (longest time.Duration) {
			opened := time.Now()
			for range 40 {
				time.Sleep(time.Until(opened.Add(batchTimeout)))
				wantOffset(t, send(conn, sequence)(), int64(sequence))
				sequence++
				longest = max(longest, time.Since(opened))
				opened = opened.Add(batchTimeout)
			}
			return longest
		}
		advised := slowest(time.Second)
		if advised > 3*time.Second {
			t.Errorf("with the advised BatchTimeout it falls behind by %v", advised)
		}
		var verdict error
		if short := slowest(50 * time.Millisecond); min(advised, short) > time.Second {
			verdict = fmt.Errorf("an event takes %v with a BatchTimeout of a second, and %v with one of 50 ms", advised, short)
		}
		knownbug.Shows(t, verdict)
	})
}

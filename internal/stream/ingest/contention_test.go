package ingest_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// -contention measures brokers that race for lanes; there is no measured gain. Off because its figures are for
// reading, and not for passing. Turn it on before you change how a lost commit is retried. See
// journal/contended-lanes.md.
var contention = flag.Bool("contention", false, "run the model of eight brokers that write every lane")

// A model, in virtual time, for comparing ways to retry. The catalog applies one
// transaction at a time, at a cost for each lane in it.
func TestContentionModel(t *testing.T) {
	if !*contention {
		t.Skip("a benchmark; give -contention")
	}
	for _, perLane := range []time.Duration{10 * time.Microsecond, 30 * time.Microsecond} {
		synctest.Test(t, func(t *testing.T) { contend(t, perLane) })
	}
}

func contend(t *testing.T, perLane time.Duration) {
	const brokers, lanes, requests = 8, 250, 50
	r := newRig(t)
	var parts atomic.Int64
	var mu sync.Mutex
	var latencies []time.Duration
	var clients sync.WaitGroup
	applying := make(chan struct{}, 1)
	orders := r.start(99, nil).create("orders", lanes*lane.Slots)
	for i := range uint64(brokers) {
		b := r.start(i, nil)
		b.store.SetFaults(objstore.Faults{MinDelay: 60 * time.Millisecond, MaxDelay: 160 * time.Millisecond})
		b.catalog.SetHook(func(_ context.Context, txn catalog.Txn, do send) (catalog.Result, error) {
			time.Sleep(3 * time.Millisecond)
			defer time.Sleep(2 * time.Millisecond)
			applying <- struct{}{}
			defer func() { <-applying }()
			parts.Add(int64(len(txn.Parts)))
			time.Sleep(perLane * time.Duration(len(txn.Parts)))
			return do()
		})
		clients.Go(func() {
			time.Sleep(time.Duration(i*i*7) * time.Millisecond)
			for range requests {
				var batches []ingest.Batch
				for l := range int32(lanes) {
					batches = append(batches, event(orders, l*lane.Slots, record.NoProducer, 0))
				}
				began, wait := time.Now(), b.submit(batches...)
				clients.Go(func() {
					wait()
					mu.Lock()
					defer mu.Unlock()
					latencies = append(latencies, time.Since(began))
				})
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	clients.Wait()
	slices.Sort(latencies)
	fmt.Printf("%v a lane: requests take p50 %v, p99 %v; %d lanes sent\n", perLane,
		latencies[len(latencies)/2].Round(time.Millisecond), latencies[len(latencies)*99/100].Round(time.Millisecond), parts.Load())
}

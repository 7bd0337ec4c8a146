package ingest_test

import (
	"context"
	"math/rand/v2"
	"sort"; "strings"
	"sync"
	"sync/atomic"
	"testing"
	"syscall"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

func TestZZ(t *testing.T) {
	for _, pause := range []time.Duration{time.Second} {
	t.Run("x", func(t *testing.T) {
		r := newRig(t)
		a := r.start(1, nil)
		orders := a.create("orders", 1600)
		b := r.start(2, func(c *settings) { c.reading.TailBytes = 320 << 20; c.reading.ReplayBytes = 320 << 20 })
		var gets atomic.Int64
		b.store.SetHook(func(ctx context.Context, c objstore.Call, do func() error) error {
			if c.Op == objstore.OpPut && strings.HasPrefix(c.Name, "log/") { time.Sleep(1500*ms) }
			if c.Op == objstore.OpGet {
				gets.Add(1)
			}
			d := time.Duration(80+rand.IntN(80)) * ms
			if rand.IntN(50) == 0 { d += 300 * ms }
			time.Sleep(d)
			return do()
		})
		val := make([]byte, 800)
		send := func(to *broker, gap time.Duration) (took []time.Duration, errs int64) {
			var wg sync.WaitGroup
			var mu sync.Mutex
			for round := range int32(5) {
				for p := range record.ProducerID(20) {
					var bs []ingest.Batch
					for part := range int32(1600) {
						builder := record.NewBuilder(nil, 0)
						builder.Add(&record.Record{Timestamp: int64(round), Value: val})
						batch := must(record.Parse(builder.Finish(), 1<<20))
						batch.Producer, batch.Epoch, batch.Sequence = p+1, 0, round
						bs = append(bs, ingest.Batch{Topic: orders, Partition: part, Batch: batch})
					}
					began := time.Now()
					wait := to.submit(bs...)
					wg.Go(func() {
						got := wait()
						mu.Lock()
						defer mu.Unlock()
						for _, g := range got { if g.Err != nil { errs++ } }
						took = append(took, time.Since(began))
					})
					time.Sleep(gap)
				}
			}
			wg.Wait()
			sort.Slice(took, func(i, j int) bool { return took[i] < took[j] })
			return
		}
		send(a, 10*ms)
		time.Sleep(pause)
		cpu := func() time.Duration { var u syscall.Rusage; syscall.Getrusage(0, &u); return time.Duration(u.Utime.Nano()+u.Stime.Nano()) }
 c0 := cpu()
took, errs := send(b, 15*ms)
 t.Log("cpu", cpu()-c0)
		t.Log(took[0], took[len(took)/2], took[len(took)-1], errs, gets.Load())
	})
	}
}

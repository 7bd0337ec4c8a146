package ingest_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// stageTimes returns the sum of each stage of a histogram.
func stageTimes(registry *prometheus.Registry, name string) map[string]time.Duration {
	times := map[string]time.Duration{}
	for _, family := range must(registry.Gather()) {
		if family.GetName() != name {
			continue
		}
		for _, m := range family.GetMetric() {
			times[m.GetLabel()[0].GetValue()] = time.Duration(m.GetHistogram().GetSampleSum() * float64(time.Second))
		}
	}
	return times
}

func TestTheStagesAccountForAnEventsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writes, reads, storeTime = "tarn_ingest_stage_seconds", "tarn_read_stage_seconds", 100 * ms
		r, registry := newRig(t), prometheus.NewRegistry()
		writer := r.start(1, func(c *settings) { c.Registerer = registry })
		orders := writer.create("orders", 1)
		reader := r.start(2, func(c *settings) { c.reading.Registerer = registry })
		writer.produce(event(orders, 0, 7, 0))
		reader.consume(t, orders, []int{1}, roomy)
		for _, b := range []*broker{writer, reader} {
			b.store.SetFaults(objstore.Faults{MinDelay: storeTime, MaxDelay: storeTime})
		}
		consumed := make(chan struct{})
		go func() {
			defer close(consumed)
			reader.consume(t, orders, []int{2}, read.Limits{MinBytes: 1, MaxBytes: 1 << 20, MaxWait: time.Minute})
		}()
		time.Sleep(100 * ms)

		before, sent := stageTimes(registry, writes), time.Now()
		writer.produce(event(orders, 0, 7, 1))
		unexplained := time.Since(sent)
		after := stageTimes(registry, writes)
		for stage, sum := range after {
			unexplained -= sum - before[stage]
		}
		if put := after["put"] - before["put"]; unexplained.Abs() > ms || (put-storeTime).Abs() > ms {
			t.Errorf("the PUT is said to take %v, and %v are unexplained", put, unexplained)
		}

		<-consumed
		if got := stageTimes(registry, reads); (got["get"]-storeTime).Abs() > 10*ms || got["earlier_gets"] > ms {
			t.Errorf("reading is said to take %v", got)
		}
	})
}

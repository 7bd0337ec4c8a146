package read_test

import (
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// BenchmarkFetchAtTheTail finds one small batch in memory for each of a busy broker's partitions.
func BenchmarkFetchAtTheTail(b *testing.B) {
	const partitions, entries = 50 * lane.Slots, 30
	w := tabletest.New(b, time.Minute)
	w.Padding = 700
	wide := w.Create("wide", partitions)
	for range entries {
		w.Produce(wide)
	}
	r := read.New(read.Config{Catalog: w.Catalog, Store: w.Store, Topics: w.Topics, Logger: w.Logger})
	var running sync.WaitGroup
	running.Go(func() { r.Run(b.Context()) })
	b.Cleanup(running.Wait)

	wants := make([]read.PartitionFetch, partitions)
	b.ReportAllocs()
	for b.Loop() {
		for i := range wants {
			wants[i] = read.PartitionFetch{Topic: wide, Partition: int32(i), Offset: entries - 1, MaxBytes: 1 << 20, Batches: wants[i].Batches}
		}
		r.Fetch(b.Context(), wants, read.Limits{MinBytes: 1, MaxBytes: 32 << 20, MaxWait: time.Second})
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*partitions), "ns/partition")
}

package read_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// A seat's successor gets thousands of retries at once, and must read the original of each. Times are simulated.
func TestLookupsOfFoldedEventsAreNoReplay(t *testing.T) {
	const cacheBytes = 8 << 20
	h := history{partitions: 16, files: 6, eventsInFile: 100, eventBytes: 3000}
	synctest.Test(t, func(t *testing.T) {
		w := tabletest.New(t, time.Minute)
		old := h.write(w)
		store := &distantStore{Store: w.Store}
		r := read.New(read.Config{
			Catalog: w.Catalog, Store: store, Topics: w.Topics, Logger: w.Logger,
			ReplayBytes: cacheBytes, ReplayBytesPerSecond: 1, BesideAWriter: func() bool { return true },
		})
		var running sync.WaitGroup
		running.Go(func() { r.Run(t.Context()) })
		t.Cleanup(running.Wait)
		time.Sleep(2 * time.Second) // until it has seen its neighbour

		// Together the three files are larger than the cache, so what is kept for one keeps out the next.
		const files = 3
		began := time.Now()
		for file := range files {
			var lookups sync.WaitGroup
			for partition := range int32(h.partitions) {
				lookups.Go(func() {
					offset := record.Offset(file*h.eventsInFile) + 1
					wants := []read.PartitionFetch{{Topic: old, Partition: partition, Offset: offset, MaxBytes: h.eventBytes}}
					for wants[0].Err == nil && wants[0].Next() == offset && time.Since(began) < time.Minute {
						r.Fetch(t.Context(), wants, read.Limits{MinBytes: 1, MaxBytes: h.eventBytes, MaxWait: roundTrip, Lookup: true})
					}
					if wants[0].Err != nil {
						t.Error(wants[0].Err)
					}
				})
			}
			lookups.Wait()
		}
		trips := int(time.Since(began) / roundTrip)
		fetched := float64(store.bytes.Load()) / float64(h.partitions*files*h.eventsInFile*h.eventBytes/5)
		t.Logf("they took %d round trips, and %d GETs for %.2f times their page groups", trips, store.gets.Load(), fetched)
		if trips > 4*files || fetched > 1.3 {
			t.Fail()
		}
	})
}

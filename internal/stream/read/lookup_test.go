package read_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/objstore"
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

// A filesStore counts the GETs of some table files.
type filesStore struct {
	objstore.Store
	files []string
	gets  atomic.Int64
}

func (s *filesStore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if slices.Contains(s.files, name) {
		s.gets.Add(1)
	}
	return s.Store.Get(ctx, name, r)
}

func TestLookupsOfRecentEventsReadTheirBlocksThoughTheyAreFolded(t *testing.T) {
	const segments, checkpointEvery = 900, 150
	for name, swept := range map[string]bool{"the segments are there": false, "they are swept": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := tabletest.New(t, time.Minute)
				orders := w.Create("orders", 1)
				id, _ := orders.Place(0)
				var names []string // each is the value of its event
				for i := range segments {
					names = append(names, w.Produce(orders))
					time.Sleep(15 * time.Millisecond)
					if i%checkpointEvery == checkpointEvery-1 {
						w.Checkpoint(id)
					}
				}
				store := &filesStore{Store: w.Store, files: w.Propose(orders)}
				w.Commit(orders)
				for i := 0; swept && i < segments; i++ {
					w.Must(w.Store.Delete(t.Context(), names[i]))
				}
				successor := read.New(read.Config{Catalog: w.Catalog, Store: store, Topics: w.Topics, Logger: w.Logger})
				var running sync.WaitGroup
				running.Go(func() { successor.Run(t.Context()) })
				t.Cleanup(running.Wait)

				for offset := record.Offset(0); offset < segments; offset += 7 {
					wants := []read.PartitionFetch{{Topic: orders, Offset: offset, MaxBytes: 1}}
					successor.Fetch(t.Context(), wants, read.Limits{MinBytes: 1, MaxBytes: 1, MaxWait: time.Second, Lookup: true})
					w.Must(wants[0].Err)
					found := false
					for _, batch := range wants[0].Batches {
						w.Must(record.Scan(batch.Built, func(at record.Offset, event *record.Record) error {
							found = found || at+batch.Shift == offset && string(event.Value) == names[offset]
							return nil
						}))
					}
					if !found {
						t.Fatalf("the event at offset %d was not found", offset)
					}
				}
				if gets := store.gets.Load(); (gets > 0) != swept {
					t.Errorf("%d GETs of the table's files", gets)
				}
			})
		})
	}
}

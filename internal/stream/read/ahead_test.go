package read_test

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/tier"
)

const roundTrip = 100 * time.Millisecond

// A distantStore answers about as S3 does, and counts what it is asked.
type distantStore struct {
	objstore.Store
	gets, bytes atomic.Int64
}

func (s *distantStore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, name, r)
	s.gets.Add(1)
	s.bytes.Add(int64(len(data)))
	time.Sleep(roundTrip + 10*time.Millisecond*time.Duration(len(data))>>20)
	return data, err
}

// A history is a topic that is all in table files, of events that shrink to a fifth.
type history struct {
	partitions, files, eventsInFile, eventBytes int // eventsInFile is of one partition
}

func (h history) write(w *tabletest.World) *topic.Topic {
	old := w.Create("old", int32(h.partitions))
	random := rand.NewChaCha8([32]byte{})
	w.Values = func() (values [][]byte) {
		for range h.eventsInFile {
			value := make([]byte, h.eventBytes)
			_, _ = random.Read(value[:h.eventBytes/5])
			binary.BigEndian.PutUint32(value[h.eventBytes-4:], uint32(len(values)))
			values = append(values, value)
		}
		return values
	}
	for range h.files {
		segment := w.Produce(old)
		w.Propose(old)
		w.Commit(old)
		w.Must(w.Store.Delete(context.Background(), segment))
	}
	// The window then begins after the history.
	w.Values = nil
	time.Sleep(10 * time.Minute)
	for range 40 {
		w.Produce(old)
	}
	return old
}

// replay reads some partitions as a consumer with the usual limits does, on a link of 3 GB/s.
func (h history) replay(t *testing.T, r *read.Reader, old *topic.Topic, first, count int) {
	var wants []read.PartitionFetch
	for p := first; p < first+count; p++ {
		wants = append(wants, read.PartitionFetch{Topic: old, Partition: int32(p), MaxBytes: read.DefaultPartitionBytes})
	}
	for len(wants) > 0 {
		r.Fetch(t.Context(), wants, read.Limits{MinBytes: 1, MaxBytes: 32 << 20, MaxWait: time.Second})
		var left []read.PartitionFetch
		bytes := 0
		for _, w := range wants {
			if w.Err != nil {
				t.Error(w.Err)
				return
			}
			bytes += read.SizeOf(w.Batches)
			for _, b := range w.Batches {
				if b.First()+b.Shift > w.Offset {
					t.Errorf("partition %d skips from offset %d", w.Partition, w.Offset)
					return
				}
				w.Offset = b.End() + b.Shift
			}
			if w.Offset < record.Offset(h.files*h.eventsInFile) {
				left = append(left, w)
			}
		}
		wants = left
		time.Sleep(time.Millisecond + time.Duration(bytes/3))
	}
}

// Times are simulated, and decoding takes none. So this shows how well the store's latency is hidden.
func TestAReplayIsReadFarAheadAndOnce(t *testing.T) {
	tier.Slow(t)
	const cacheBytes = 320 << 20
	for name, c := range map[string]struct {
		history
		consumers, mostTrips, mostGets int
	}{
		"one partition":  {history{1, 12, 4000, 7000}, 1, 10, 100},
		"a whole topic":  {history{16, 12, 200, 7000}, 1, 8, 100},
		"by four":        {history{16, 12, 200, 7000}, 4, 8, 250},
		"of small files": {history{1, 200, 100, 700}, 1, 14, 500},
		"of huge events": {history{4, 8, 20, 500_000}, 1, 8, 100},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := tabletest.New(t, time.Minute)
				old := c.write(w)
				store := &distantStore{Store: w.Store}
				r := read.New(read.Config{Catalog: w.Catalog, Store: store, Topics: w.Topics, Logger: w.Logger, ReplayBytes: cacheBytes})
				var running, consumers sync.WaitGroup
				running.Go(func() { r.Run(t.Context()) })
				t.Cleanup(running.Wait)

				began := time.Now()
				for i := range c.consumers {
					each := c.partitions / c.consumers
					consumers.Go(func() { c.replay(t, r, old, i*each, each) })
				}
				consumers.Wait()
				trips, gets := int(time.Since(began)/roundTrip), int(store.gets.Load())
				fetched := float64(store.bytes.Load()) / float64(c.partitions*c.files*c.eventsInFile*c.eventBytes/5)
				t.Logf("it took %d round trips, and %d GETs for %.2f times its bytes", trips, gets, fetched)
				if trips > c.mostTrips || gets > c.mostGets || fetched > 1.3 {
					t.Fail()
				}
			})
		})
	}
}

package read_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/tier"
)

// A backlog is a topic whose partitions differ in their traffic, and a Reader whose replay cache holds a small part of it.
type backlog struct {
	*tabletest.World
	t       *testing.T
	topic   *topic.Topic
	store   *distantStore
	reader  *read.Reader
	metrics *prometheus.Registry
}

const (
	backlogLanes      = 2 * lane.BandLanes
	backlogPartitions = backlogLanes * lane.Slots
	segmentGap        = 50 * time.Millisecond
)

func newBacklog(t *testing.T, cacheBytes int) *backlog {
	b := &backlog{World: tabletest.New(t, time.Minute), t: t, metrics: prometheus.NewRegistry()}
	b.topic = b.Create("busy", backlogPartitions)
	events := 0
	b.Record = func() (key, value []byte) {
		partition := events % backlogPartitions
		events++
		// Each lane has a busy partition, and no two lanes are alike.
		if partition%lane.Slots == 0 {
			return nil, make([]byte, 1000+100*partition/lane.Slots)
		}
		return nil, make([]byte, 10*(partition%lane.Slots))
	}
	b.store = &distantStore{Store: b.Store}
	b.reader = read.New(read.Config{Catalog: b.Catalog, Store: b.store, Topics: b.Topics, Logger: b.Logger, Registerer: b.metrics, TailBytes: cacheBytes, ReplayBytes: cacheBytes})
	var running sync.WaitGroup
	running.Go(func() { b.reader.Run(t.Context()) })
	t.Cleanup(running.Wait)
	b.follow(0)
	return b
}

// follow has the Reader follow both bands from their end, and waits until it preloads nothing for that.
func (b *backlog) follow(end record.Offset) {
	b.fetch(b.wants(0, backlogPartitions, end), 0)
	time.Sleep(3 * time.Second)
}

// write adds segments, each with one event for every partition.
func (b *backlog) write(segments int) {
	for range segments {
		b.Produce(b.topic)
		time.Sleep(segmentGap)
	}
}

func (b *backlog) wants(first, end int32, from record.Offset) (wants []read.PartitionFetch) {
	for p := first; p < end; p++ {
		wants = append(wants, read.PartitionFetch{Topic: b.topic, Partition: p, Offset: from, MaxBytes: 16 << 10})
	}
	return wants
}

// fetch moves the wants on, and returns the lowest of their offsets.
func (b *backlog) fetch(wants []read.PartitionFetch, wait time.Duration) (lowest record.Offset) {
	return b.fetchAs(0, wants, wait)
}

func (b *backlog) fetchAs(consumer read.ConsumerID, wants []read.PartitionFetch, wait time.Duration) (lowest record.Offset) {
	b.reader.Fetch(b.t.Context(), wants, read.Limits{Consumer: consumer, MinBytes: 1, MaxBytes: 32 << 20, MaxWait: wait})
	lowest = wants[0].Next()
	for i := range wants {
		w := &wants[i]
		b.Must(w.Err)
		for _, batch := range w.Batches {
			if batch.First()+batch.Shift > w.Offset {
				b.t.Fatalf("partition %d skips from offset %d", w.Partition, w.Offset)
			}
			w.Offset = batch.End() + batch.Shift
		}
		lowest = min(lowest, w.Offset)
	}
	time.Sleep(20 * time.Millisecond)
	return lowest
}

func TestALateConsumersLanesShareEachGet(t *testing.T) {
	tier.Slow(t)
	const segments = 200
	for name, pause := range map[string]time.Duration{"near the tail": 0, "in the window": 6 * time.Second, "through plans": time.Minute} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBacklog(t, 12<<20)
				for range segments {
					b.Produce(b.topic)
					time.Sleep(time.Millisecond)
				}
				time.Sleep(pause)

				wants := b.wants(0, backlogPartitions, 0)
				for b.fetch(wants, time.Second) < segments {
				}
				// A GET for each block would be 32 a segment.
				if gets := b.store.gets.Load(); gets > 3*segments {
					t.Errorf("%d segments took %d GETs", segments, gets)
				}
			})
		})
	}
}

// A sink that retries asks for the same offsets again and again.
func TestPartitionsDoNotWaitForThoseThatStandStill(t *testing.T) {
	tier.Slow(t)
	const segments, segmentsInFold = 160, 8
	for name, c := range map[string]struct {
		pause  time.Duration
		folded bool
	}{
		"in the window": {pause: 6 * time.Second},
		"through plans": {pause: time.Minute},
		"in the table":  {pause: time.Minute, folded: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBacklog(t, 4<<20)
				for range segments / segmentsInFold {
					b.write(segmentsInFold)
					if c.folded {
						b.Propose(b.topic)
						b.Commit(b.topic)
					}
				}
				time.Sleep(c.pause)

				// The first band stands still. A page group is shared only within a lane, so there one partition of each does too.
				standsStill := func(partition int32) bool {
					return partition < backlogPartitions/2 || c.folded && partition%lane.Slots == 1
				}
				wants := b.wants(0, backlogPartitions, 0)
				for began, lowest := time.Now(), record.Offset(0); lowest < segments/2; {
					if time.Since(began) > time.Minute {
						t.Fatalf("after a minute the slowest of the others is at offset %d", lowest)
					}
					b.fetch(wants, time.Second)
					time.Sleep(200 * time.Millisecond)
					lowest = segments
					for i := range wants {
						if standsStill(wants[i].Partition) {
							wants[i].Offset = 0
						} else {
							lowest = min(lowest, wants[i].Offset)
						}
					}
				}
			})
		})
	}
}

func TestPartitionsDoNotWaitForThoseFarBehindThem(t *testing.T) {
	tier.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		const old, recent = 300, 20
		b := newBacklog(t, 4<<20)
		b.write(old)
		time.Sleep(time.Minute)
		b.follow(old)
		b.write(recent)
		time.Sleep(6 * time.Second)

		const half = backlogPartitions / 2
		wants := append(b.wants(0, half, 0), b.wants(half, backlogPartitions, old)...)
		for waiting := true; waiting; {
			if b.fetch(wants, time.Second) >= old/2 {
				t.Fatal("the partitions that were seconds behind have waited for those that were a minute behind")
			}
			waiting = false
			for _, w := range wants[half:] {
				waiting = waiting || w.Offset < old+recent
			}
		}
	})
}

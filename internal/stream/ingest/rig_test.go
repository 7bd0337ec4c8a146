package ingest_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/ingest/ingesttest"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/stream/sequence"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A rig is the stream's half of a cluster, inside a synctest bubble.
type rig struct {
	t       testing.TB
	catalog *catalog.Memory
	store   *objstore.Memory
	network ingesttest.Network
	brokers atomic.Int32
}

func newRig(t testing.TB) *rig {
	return &rig{t: t, catalog: catalog.NewMemory(), store: objstore.NewMemory()}
}

// settings are those of one broker.
type settings struct {
	ingest.Config
	sequencing sequence.Config
	reading    read.Config
}

// A broker has its own unreliable way to the catalog and the store.
type broker struct {
	catalog *catalog.Faulty
	store   *objstore.Faulty
	cluster *cluster.Cluster
	topics  *topic.Registry
	writer  *ingesttest.Node
	reader  *read.Reader
	stop    func()
}

func (r *rig) start(seed uint64, edit func(*settings)) *broker {
	ctx, cancel := context.WithCancel(r.t.Context())
	log := slog.New(slog.DiscardHandler)
	b := &broker{catalog: catalog.NewFaulty(r.catalog, seed, catalog.Faults{}), store: objstore.NewFaulty(r.store, seed)}
	b.cluster = must(cluster.Join(ctx, b.catalog, b.store))
	b.topics = must(topic.Open(ctx, b.catalog, b.cluster, log))
	c := settings{
		Config: ingest.Config{
			Broker: r.brokers.Add(1), Catalog: b.catalog, Store: b.store, Cluster: b.cluster, Topics: b.topics, Now: time.Now, Logger: log, Codec: segment.MinLZ,
		},
		reading: read.Config{Catalog: b.catalog, Store: b.store, Topics: b.topics, Logger: log},
	}
	if edit != nil {
		edit(&c)
	}
	b.reader = read.New(c.reading)
	if c.Tail == nil {
		c.Tail = b.reader
	}
	if c.Stream == nil {
		c.Stream = b.reader
	}
	b.writer = r.network.Add(c.Config, c.sequencing)

	// The topics are not followed, so a broker learns only what it must.
	var parts sync.WaitGroup
	parts.Go(func() { b.reader.Run(ctx) })
	parts.Go(func() { b.writer.Run(ctx) })
	b.stop = sync.OnceFunc(func() {
		cancel()
		parts.Wait()
		b.catalog.Close()
		b.store.Wait()
	})
	r.t.Cleanup(b.stop)
	return b
}

func (b *broker) create(name string, partitions int32) *topic.Topic {
	return must(b.topics.Create(context.Background(), topic.Spec{Name: name, Partitions: partitions}))
}

func event(t *topic.Topic, partition int32, producer record.ProducerID, sequence int32) ingest.Batch {
	builder := record.NewBuilder(nil, 0)
	builder.Add(&record.Record{Timestamp: int64(sequence), Value: []byte(value(producer, sequence))})
	batch := must(record.Parse(builder.Finish(), 1<<20))
	batch.Producer, batch.Epoch, batch.Sequence = producer, 0, sequence
	return ingest.Batch{Topic: t, Partition: partition, Batch: batch}
}

func value(producer record.ProducerID, sequence int32) string {
	return fmt.Sprintf("%d/%d", producer, sequence)
}

// submit returns a function that waits for the answers.
func (b *broker) submit(batches ...ingest.Batch) func() []ingest.Batch {
	done := make(chan struct{})
	b.writer.Submit(&ingest.Request{Batches: batches, Done: func() { close(done) }})
	return func() []ingest.Batch { <-done; return batches }
}

func (b *broker) produce(batch ingest.Batch) ingest.Batch { return b.submit(batch)()[0] }

// consume reads each partition from 0 until it has the given number of values,
// retrying errors as a consumer does.
func (b *broker) consume(t *testing.T, of *topic.Topic, counts []int, limits read.Limits) [][]string {
	got := make([][]string, len(counts))
	var wants []read.PartitionFetch
	for deadline := time.Now().Add(time.Hour); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		wants = nil
		for p, count := range counts {
			if len(got[p]) < count {
				wants = append(wants, read.PartitionFetch{Topic: of, Partition: int32(p), Offset: record.Offset(len(got[p])), MaxBytes: limits.MaxBytes})
			}
		}
		if len(wants) == 0 {
			return got
		}
		b.reader.Fetch(t.Context(), wants, limits)
		for _, w := range wants {
			if w.Err == read.ErrOutOfRange {
				t.Errorf("offset %d of partition %d is out of range", w.Offset, w.Partition)
				return got
			}
			for _, batch := range w.Batches {
				must(0, record.Scan(batch.Built, func(o record.Offset, r *record.Record) error {
					if next := record.Offset(len(got[w.Partition])); o+batch.Shift > next {
						return fmt.Errorf("partition %d skips from %d to %d", w.Partition, next, o+batch.Shift)
					} else if o+batch.Shift == next {
						got[w.Partition] = append(got[w.Partition], string(r.Value))
					}
					return nil
				}))
			}
		}
	}
	for _, w := range wants {
		t.Errorf("the consumer is stuck at offset %d of partition %d, which ends at %d: %v", w.Offset, w.Partition, w.HighWatermark, w.Err)
	}
	return got
}

func (b *broker) end(t *topic.Topic, partition int32) record.Offset {
	seeks := []read.Seek{{Topic: t, Partition: partition, Timestamp: read.Latest}}
	b.reader.ListOffsets(context.Background(), seeks)
	return must(seeks[0].Offset, seeks[0].Err)
}

var roomy = read.Limits{MinBytes: 1, MaxBytes: 1 << 20, MaxWait: 500 * time.Millisecond}

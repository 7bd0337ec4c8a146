package sequence_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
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

// A rig is the write path of a cluster, inside a synctest bubble. So all times in these tests are simulated.
type rig struct {
	t       *testing.T
	catalog *catalog.Memory
	store   *objstore.Memory
	network ingesttest.Network
	brokers []*broker
	hint    atomic.Int32 // while it is zero, each broker prefers itself
}

func newRig(t *testing.T) *rig {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // a broker's last lease check outlives it
	return &rig{t: t, catalog: catalog.NewMemory(), store: objstore.NewMemory()}
}

// A broker has its own unreliable way to the catalog and the store.
type broker struct {
	*ingesttest.Node
	id      int32
	catalog *catalog.Faulty
	store   *objstore.Faulty
	cluster *cluster.Cluster
	topics  *topic.Registry
	reader  *read.Reader
	metrics *prometheus.Registry
	stop    func()
	quiet   func() // ends its steady producer, if it has one

	lostPercent atomic.Int32
	leftOut     atomic.Bool
}

var defaults sequence.Config

func (r *rig) start(id int32, sequencing sequence.Config) *broker {
	ctx, cancel := context.WithCancel(r.t.Context())
	log := slog.New(slog.NewTextHandler(r.t.Output(), nil)).With("broker", id)
	b := &broker{
		id: id, metrics: prometheus.NewRegistry(),
		catalog: catalog.NewFaulty(r.catalog, uint64(id), catalog.Faults{}), store: objstore.NewFaulty(r.store, uint64(id)),
	}
	b.cluster = must(cluster.Join(ctx, b.catalog, b.store))
	b.topics = must(topic.Open(ctx, b.catalog, b.cluster, log))
	reader := read.New(read.Config{Catalog: b.catalog, Store: b.store, Topics: b.topics, Logger: log})
	b.reader = reader
	hint := func(lane.Band) int32 {
		if hinted := r.hint.Load(); hinted != 0 {
			return hinted
		}
		return id
	}
	sequencing.LeftOut = b.leftOut.Load
	b.Node = r.network.Add(ingest.Config{
		Broker: id, Catalog: b.catalog, Store: b.store, Cluster: b.cluster, Topics: b.topics, Tail: reader, Stream: reader,
		Hint: hint, Now: time.Now, Logger: log, Registerer: b.metrics, Codec: segment.MinLZ,
		Lost: func() float64 { return float64(b.lostPercent.Load()) / 100 },
	}, sequencing)

	// The topics are not followed, so a broker learns only what it must.
	var parts sync.WaitGroup
	parts.Go(func() { reader.Run(ctx) })
	parts.Go(func() { b.Run(ctx) })
	b.stop = sync.OnceFunc(func() {
		cancel()
		parts.Wait()
		b.catalog.Close()
		b.store.Wait()
	})
	r.t.Cleanup(b.stop)
	r.brokers = append(r.brokers, b)
	return b
}

// count returns a counter or a gauge, summed over its labels.
func (b *broker) count(name string) (sum int) {
	for _, family := range must(b.metrics.Gather()) {
		if family.GetName() != "tarn_"+name {
			continue
		}
		for _, m := range family.GetMetric() {
			sum += int(m.GetCounter().GetValue() + m.GetGauge().GetValue())
		}
		return sum
	}
	panic("no metric " + name)
}

func (r *rig) count(name string) (sum int) {
	for _, b := range r.brokers {
		sum += b.count(name)
	}
	return sum
}

func (r *rig) terms() int { return r.count("sequencer_terms_total") }

func (b *broker) create(name string, partitions int32) *topic.Topic {
	return must(b.topics.Create(context.Background(), topic.Spec{Name: name, Partitions: partitions}))
}

// before has do called ahead of each request of one kind for a folder. If it fails, so does the request.
func (b *broker) before(op objstore.Op, folder string, do func(context.Context) error) {
	b.store.SetHook(func(ctx context.Context, c objstore.Call, call func() error) error {
		if c.Op == op && strings.HasPrefix(c.Name, folder) {
			if err := do(ctx); err != nil {
				return err
			}
		}
		return call()
	})
}

func event(t *topic.Topic, partition int32, producer record.ProducerID, sequence int32) ingest.Batch {
	builder := record.NewBuilder(nil, 0)
	builder.Add(&record.Record{Timestamp: int64(sequence), Value: fmt.Appendf(nil, "%d/%d", producer, sequence)})
	batch := must(record.Parse(builder.Finish(), 1<<20))
	batch.Producer, batch.Epoch, batch.Sequence = producer, 0, sequence
	return ingest.Batch{Topic: t, Partition: partition, Batch: batch}
}

// submit returns a function that waits for the answers.
func (b *broker) submit(batches ...ingest.Batch) func() []ingest.Batch {
	done := make(chan struct{})
	b.Submit(&ingest.Request{Batches: batches, Done: func() { close(done) }})
	return func() []ingest.Batch { <-done; return batches }
}

func (b *broker) produce(batch ingest.Batch) ingest.Batch { return b.submit(batch)()[0] }

// Package pathtest checks that a write path keeps the promises of ingest.Path.
//
// It knows nothing of how a path works. It runs several brokers in virtual time on one catalog
// and one store, each behind faults of its own, and judges them by their answers and by what consumers read.
// That an acknowledged batch outlives the catalog takes a restore, and is left to package restore's tests.
package pathtest

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// answerLimit is how long a request may take, which is as long as clients wait by default.
const answerLimit = 30 * time.Second

// Parts are all of one broker but its write path.
type Parts struct {
	ID      int32
	Catalog catalog.Reader
	Store   objstore.Store
	Cluster *cluster.Cluster
	Topics  *topic.Registry
	Reader  *read.Reader
	Logger  *slog.Logger
}

// A Start makes one broker's write path. run must work until its context ends, and answer all that is left.
type Start func(Parts) (path ingest.Path, run func(context.Context))

// Run checks a write path. newCluster is called once for each cluster,
// so the brokers of one can share whatever they need to reach each other.
func Run(t *testing.T, newCluster func() Start) {
	for _, c := range contract {
		t.Run(c.promise, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c.check(&world{T: t, catalog: catalog.NewMemory(), store: objstore.NewMemory(), start: newCluster()})
			})
		})
	}
}

// A world is one cluster.
type world struct {
	*testing.T
	catalog *catalog.Memory
	store   *objstore.Memory
	start   Start
	brokers int32
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

type broker struct {
	w       *world
	parts   Parts
	catalog *catalog.Faulty
	store   *objstore.Faulty
	path    ingest.Path
	stop    func()
}

func (w *world) newBroker() *broker {
	w.brokers++
	seed := uint64(w.brokers)
	b := &broker{w: w, catalog: catalog.NewFaulty(w.catalog, seed, catalog.Faults{}), store: objstore.NewFaulty(w.store, seed)}
	ctx, cancel := context.WithCancel(w.Context())
	logger := slog.New(slog.DiscardHandler)
	member, err := cluster.Join(ctx, b.catalog, b.store)
	w.must(err)
	topics, err := topic.Open(ctx, b.catalog, member, logger)
	w.must(err)
	reader := read.New(read.Config{Catalog: b.catalog, Store: b.store, Topics: topics, Logger: logger})
	b.parts = Parts{ID: w.brokers, Catalog: b.catalog, Store: b.store, Cluster: member, Topics: topics, Reader: reader, Logger: logger}
	path, run := w.start(b.parts)
	b.path = path

	var running sync.WaitGroup
	running.Go(func() { reader.Run(ctx) })
	running.Go(func() { run(ctx) })
	b.stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		b.catalog.Close()
		b.store.Wait()
	})
	w.Cleanup(b.stop)
	return b
}

// newTopic starts a broker, and makes a topic there. Brokers that start later know of it.
func (w *world) newTopic(partitions int32) (*broker, *topic.Topic) {
	b := w.newBroker()
	t, err := b.parts.Topics.Create(w.Context(), topic.Spec{Name: "orders", Partitions: partitions})
	w.must(err)
	return b, t
}

// batch returns one for partition 0, whose events all have the timestamp 1.
func (w *world) batch(t *topic.Topic, producer record.ProducerID, sequence int32, values ...string) ingest.Batch {
	return w.batchAt(1, t, producer, sequence, values...)
}

func (w *world) batchAt(timestamp int64, t *topic.Topic, producer record.ProducerID, sequence int32, values ...string) ingest.Batch {
	builder := record.NewBuilder(nil, 0)
	for _, value := range values {
		builder.Add(&record.Record{Timestamp: timestamp, Value: []byte(value)})
	}
	parsed, err := record.Parse(builder.Finish(), 1<<20)
	if err != nil {
		w.Error(err)
	}
	if producer != record.NoProducer {
		parsed.Producer, parsed.Epoch, parsed.Sequence = producer, 0, sequence
	}
	return ingest.Batch{Topic: t, Batch: parsed}
}

// send appends a request, and returns a function that waits for its results. It checks
// what holds for every request, and like a server it reuses the bytes as soon as it may.
func (w *world) send(to ingest.Appender, batches ...ingest.Batch) (await func() []ingest.Batch) {
	r := new(ingest.Request)
	for _, b := range batches {
		b.Records = append([]byte(nil), b.Records...)
		r.Batches = append(r.Batches, b)
	}
	done, began := make(chan struct{}), time.Now()
	r.Done = func() {
		if took := time.Since(began); took > answerLimit {
			w.Errorf("a request was answered after %v", took)
		}
		for _, b := range r.Batches {
			clear(b.Records)
			if (b.Err == nil) != (b.Offset >= 0) {
				w.Errorf("a batch got the offset %d and the error %v", b.Offset, b.Err)
			}
		}
		close(done) // a second call panics
	}
	to.Append(r)
	return func() []ingest.Batch {
		<-done
		return r.Batches
	}
}

// produce sends one batch over a new connection.
func (b *broker) produce(batch ingest.Batch) ingest.Batch { return b.w.send(b.path.Open(), batch)()[0] }

// log returns the values of a partition, by offset, as a broker that has just started reads them.
func (w *world) log(t *topic.Topic, partition int32) (values []string) {
	b := w.newBroker()
	defer b.stop()
	seeks := []read.Seek{{Topic: t, Partition: partition, Timestamp: read.Latest}}
	b.parts.Reader.ListOffsets(w.Context(), seeks)
	w.must(seeks[0].Err)

	limits := read.Limits{MinBytes: 1, MaxBytes: 1 << 20, MaxWait: time.Second}
	for deadline := time.Now().Add(time.Minute); record.Offset(len(values)) < seeks[0].Offset; {
		if time.Now().After(deadline) {
			w.Fatalf("partition %d ends at %d, but only %d events can be read", partition, seeks[0].Offset, len(values))
		}
		wants := []read.PartitionFetch{{Topic: t, Partition: partition, Offset: record.Offset(len(values)), MaxBytes: limits.MaxBytes}}
		b.parts.Reader.Fetch(w.Context(), wants, limits)
		w.must(wants[0].Err)
		for _, batch := range wants[0].Batches {
			w.must(record.Scan(batch.Built, func(offset record.Offset, r *record.Record) error {
				switch next := record.Offset(len(values)); {
				case offset+batch.Shift == next:
					values = append(values, string(r.Value))
				case offset+batch.Shift > next:
					return fmt.Errorf("partition %d skips the offset %d", partition, next)
				}
				return nil
			}))
		}
	}
	return values
}

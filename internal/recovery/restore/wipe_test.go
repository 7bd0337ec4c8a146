package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// A broker is the write path and a Recorder, behind unreliable links.
type broker struct {
	catalog *catalog.Faulty
	store   *objstore.Faulty
	topics  *topic.Registry
	writer  *ingest.Writer
	stop    func()
}

// startBroker does not follow the topics, so it learns only what a commit forces it to.
func startBroker(t *testing.T, cat *catalog.Memory, store objstore.Store, seed uint64) *broker {
	ctx, cancel := context.WithCancel(t.Context())
	b := &broker{catalog: catalog.NewFaulty(cat, seed, catalog.Faults{}), store: objstore.NewFaulty(store, seed)}
	member := must(cluster.Join(ctx, b.catalog, b.store))
	b.topics = must(topic.Open(ctx, b.catalog, member, quiet))
	recorder := must(backup.Open(ctx, backup.Config{Catalog: b.catalog, Store: b.store, Cluster: member, BackupEvery: 3 * time.Second, Logger: quiet}))
	reader := read.New(read.Config{Catalog: b.catalog, Store: b.store, Topics: b.topics, Logger: quiet})
	b.writer = ingest.New(ingest.Config{
		Catalog: b.catalog, Store: b.store, Cluster: member, Topics: b.topics, Tail: reader, Stream: reader, Transcript: recorder,
		Now: time.Now, Logger: quiet, CheckpointEntries: 8,
	})
	b.store.SetFaults(objstore.Faults{MinDelay: 50 * time.Millisecond, MaxDelay: 150 * time.Millisecond})
	var parts sync.WaitGroup
	parts.Go(func() { reader.Run(ctx) })
	parts.Go(func() { b.writer.Run(ctx) })
	parts.Go(func() { _ = recorder.Run(ctx) })
	b.stop = sync.OnceFunc(func() {
		cancel()
		parts.Wait()
		b.catalog.Close()
		b.store.Wait()
	})
	t.Cleanup(b.stop)
	return b
}

func (b *broker) produce(t *topic.Topic, partition int32, producer record.ProducerID, sequence int32) (value string, _ ingest.Batch) {
	value = fmt.Sprintf("%d.%d", producer, sequence)
	builder := record.NewBuilder(nil, 0)
	builder.Add(&record.Record{Value: []byte(value)})
	batch := must(record.Parse(builder.Finish(), 1<<20))
	batch.Producer, batch.Epoch, batch.Sequence = producer, 0, sequence
	done := make(chan struct{})
	request := &ingest.Request{Batches: []ingest.Batch{{Topic: t, Partition: partition, Batch: batch}}, Done: func() { close(done) }}
	b.writer.Submit(request)
	<-done
	return value, request.Batches[0]
}

func restoreAndConsume(t *testing.T, store objstore.Store) stream {
	cat := catalog.NewMemory()
	if account := must(Run(t.Context(), Config{Catalog: cat, Store: store, Logger: quiet})); strings.Contains(account, "DAMAGE") {
		t.Fatal(account)
	}
	return consume(t, cat, store)
}

var (
	waits = topic.Config{topic.AckAfterTranscript: "true"}
	hasty = topic.Config{topic.AckAfterTranscript: "false"}
)

// Brokers share lanes, producers retry through any of them, and one broker after another
// is cut off. The catalog is lost at any moment.
func TestTheCatalogIsLostUnderLoadAndFaults(t *testing.T) {
	seeds := uint64(200)
	if testing.Short() {
		seeds = 10
	}
	for seed := range seeds {
		synctest.Test(t, func(t *testing.T) { loseUnderLoad(t, seed) })
	}
}

func loseUnderLoad(t *testing.T, seed uint64) {
	cat, store, random := catalog.NewMemory(), objstore.NewMemory(), rand.New(rand.NewPCG(seed, 0))
	brokers := []*broker{startBroker(t, cat, store, 3*seed)}
	topics := []*topic.Topic{
		must(brokers[0].topics.Create(t.Context(), topic.Spec{Name: "hasty", Partitions: 3, Config: hasty})),
		must(brokers[0].topics.Create(t.Context(), topic.Spec{Name: "waits", Partitions: 3})),
	}
	brokers = append(brokers, startBroker(t, cat, store, 3*seed+1), startBroker(t, cat, store, 3*seed+2))
	// With faults as well, a second may not be enough, but all else must hold.
	faulty := seed%2 == 1
	if faulty {
		for _, b := range brokers {
			b.catalog.SetFaults(catalog.Faults{Latency: 10 * time.Millisecond, FailBefore: 0.02, LoseReply: 0.02, LandLate: 0.02, DropWatch: 0.1, BreakWatch: 0.02})
			b.store.SetFaults(objstore.Faults{MinDelay: 20 * time.Millisecond, MaxDelay: 400 * time.Millisecond, FailBefore: 0.02, FailAfter: 0.02, LandLate: 0.02, MaxLate: time.Second})
		}
	}

	var mu sync.Mutex
	acked, when := map[place]string{}, map[place]time.Time{}
	var producers sync.WaitGroup
	var over atomic.Bool
	for id := range record.ProducerID(24) {
		producers.Go(func() {
			of, partition := topics[id%2], int32(id%3)
			for sequence, try := int32(0), int(id/2); !over.Load(); try++ {
				value, answer := brokers[try%len(brokers)].produce(of, partition, id, sequence)
				if answer.Err != nil {
					time.Sleep(10 * time.Millisecond)
					continue
				}
				mu.Lock()
				at := place{of.Name, partition, answer.Offset}
				acked[at], when[at] = value, time.Now()
				mu.Unlock()
				sequence++
			}
		})
	}
	for range 1 + random.IntN(4) {
		time.Sleep(time.Duration(500+random.IntN(4000)) * time.Millisecond)
		victim := brokers[random.IntN(len(brokers))]
		victim.catalog.CutOff(true)
		time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
		defer victim.catalog.CutOff(false)
		if random.IntN(3) > 0 {
			victim.catalog.CutOff(false)
		} else {
			break
		}
	}

	// Nothing that is under way reaches the bucket either.
	wiped := time.Now()
	for _, b := range brokers {
		b.catalog.CutOff(true)
		b.store.SetHook(func(context.Context, objstore.Call, func() error) error { return errors.New("gone") })
	}
	over.Store(true)
	for _, b := range brokers {
		b.stop()
	}
	producers.Wait()

	truth, after := consume(t, cat, store), restoreAndConsume(t, store)
	after.wantSalvaged(t, truth.events, after.lost(t, truth.events))
	for _, at := range after.lost(t, acked) {
		if age := wiped.Sub(when[at]); at.topic == "waits" || age > time.Second && !faulty {
			t.Fatalf("seed %d: %v is lost, though it was acknowledged %v before the catalog was", seed, at, age)
		}
	}
}

// holdTranscript keeps a broker's images from the bucket, and returns how to end that.
func (b *broker) holdTranscript() (release func()) {
	held := make(chan struct{})
	b.store.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
		if strings.HasPrefix(call.Name, backup.Folder) {
			select {
			case <-held:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return do()
	})
	return func() { close(held) }
}

func TestNeitherAnEventNorItsDuplicateIsAcknowledgedBeforeTheTranscriptHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat, store := catalog.NewMemory(), objstore.NewMemory()
		// The catalog is the bundled one. On an outside etcd an idle spell would have to be checked against the held images.
		must(cat.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(cluster.IncarnationKey, []byte("first"))}}))
		first := startBroker(t, cat, store, 1)
		orders := must(first.topics.Create(t.Context(), topic.Spec{Name: "orders", Partitions: 1, Config: hasty}))
		neighbour := must(first.topics.Create(t.Context(), topic.Spec{Name: "neighbour", Partitions: 1, Config: hasty}))
		second := startBroker(t, cat, store, 2)
		time.Sleep(2 * time.Second)
		releases := []func(){first.holdTranscript(), second.holdTranscript()}

		// The second broker has not been told of the setting, and the third topic is new.
		must(0, first.topics.Configure(t.Context(), orders.ID, func(c topic.Config) error { maps.Copy(c, waits); return nil }))
		for _, b := range []*broker{second, first} {
			if _, answer := b.produce(orders, 0, 7, 0); !errors.Is(answer.Err, ingest.ErrUnknown) {
				t.Fatal(answer.Offset, answer.Err)
			}
		}
		created := must(first.topics.Create(t.Context(), topic.Spec{Name: "created", Partitions: 1}))
		if _, answer := first.produce(created, 0, 7, 0); !errors.Is(answer.Err, ingest.ErrUnknown) {
			t.Fatal(answer.Offset, answer.Err)
		}
		if _, answer := first.produce(neighbour, 0, 7, 0); answer.Err != nil {
			t.Fatalf("a topic of the same lane is held up: %v", answer.Err)
		}

		for _, release := range releases {
			release()
		}
		acked := map[place]string{}
		for _, of := range []*topic.Topic{orders, created} {
			value, answer := first.produce(of, 0, 7, 0)
			acked[place{of.Name, 0, must(answer.Offset, answer.Err)}] = value
		}
		first.catalog.CutOff(true)
		second.catalog.CutOff(true)
		if after := restoreAndConsume(t, store); len(after.lost(t, acked)) > 0 || after.ends[place{topic: "orders"}] < 1 {
			t.Error(after)
		}
	})
}

// Otherwise it would be created again after a restore, and start at the same offsets.
func TestANewTopicIsInTheTranscriptBeforeItsFirstAcknowledgement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat, store := catalog.NewMemory(), objstore.NewMemory()
		b := startBroker(t, cat, store, 1)
		time.Sleep(2 * time.Second)
		time.AfterFunc(700*time.Millisecond, b.holdTranscript())
		_, answer := b.produce(must(b.topics.Create(t.Context(), topic.Spec{Name: "new", Partitions: 1, Config: hasty})), 0, 7, 0)
		b.catalog.CutOff(true)
		b.holdTranscript()
		if after := restoreAndConsume(t, store); after.ends[place{topic: "new"}] <= must(answer.Offset, answer.Err) {
			t.Error(after)
		}
	})
}

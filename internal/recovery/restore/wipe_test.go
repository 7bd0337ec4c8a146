package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/ingest/ingesttest"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/stream/sequence"
)

// A broker is the write path and a Recorder, behind unreliable links.
type broker struct {
	catalog  *catalog.Faulty
	store    *objstore.Faulty
	topics   *topic.Registry
	writer   *ingesttest.Node
	recorder *cataloglog.Recorder
	stop     func()
}

// startBroker does not follow the topics, so it learns only what a commit forces it to.
func startBroker(t *testing.T, cat *catalog.Memory, store objstore.Store, seed uint64) *broker {
	return startBrokerIn(t, new(ingesttest.Network), cat, store, seed)
}

// startBrokerIn is startBroker for one that can reach others.
func startBrokerIn(t *testing.T, network *ingesttest.Network, cat *catalog.Memory, store objstore.Store, seed uint64) *broker {
	ctx, cancel := context.WithCancel(t.Context())
	b := &broker{catalog: catalog.NewFaulty(cat, seed, catalog.Faults{}), store: objstore.NewFaulty(store, seed)}
	member := must(cluster.Join(ctx, b.catalog, b.store))
	b.topics = must(topic.Open(ctx, b.catalog, member, quiet))
	b.recorder = must(backup.Open(ctx, cataloglog.Config{Catalog: b.catalog, Store: b.store, Cluster: member, BackupEvery: 3 * time.Second, Logger: quiet}, backup.Witness{}))
	reader := read.New(read.Config{Catalog: b.catalog, Store: b.store, Topics: b.topics, Logger: quiet})
	b.writer = network.Add(ingest.Config{
		Catalog: b.catalog, Store: b.store, Cluster: member, Topics: b.topics, Tail: reader, Stream: reader,
		Broker: int32(seed), Now: time.Now, Logger: quiet,
	}, sequence.Config{CatalogLog: b.recorder, CheckpointEntries: 8})
	b.store.SetFaults(objstore.Faults{MinDelay: 50 * time.Millisecond, MaxDelay: 150 * time.Millisecond})
	var parts sync.WaitGroup
	parts.Go(func() { reader.Run(ctx) })
	parts.Go(func() { b.writer.Run(ctx) })
	parts.Go(func() { _ = b.recorder.Run(ctx) })
	parts.Go(func() { _ = member.Run(ctx) })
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

// hasty cost a topic its last second up to level 3, and must cost it nothing now.
var hasty = topic.Config{topic.AckAfterTranscript: "false"}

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
	network := new(ingesttest.Network)
	brokers := []*broker{startBrokerIn(t, network, cat, store, 3*seed)}
	topics := []*topic.Topic{
		must(brokers[0].topics.Create(t.Context(), topic.Spec{Name: "hasty", Partitions: 3, Config: hasty})),
		must(brokers[0].topics.Create(t.Context(), topic.Spec{Name: "waits", Partitions: 3})),
	}
	brokers = append(brokers, startBrokerIn(t, network, cat, store, 3*seed+1), startBrokerIn(t, network, cat, store, 3*seed+2))
	if seed%2 == 1 {
		for _, b := range brokers {
			b.catalog.SetFaults(catalog.Faults{Latency: 10 * time.Millisecond, FailBefore: 0.02, LoseReply: 0.02, LandLate: 0.02, DropWatch: 0.1, BreakWatch: 0.02})
			b.store.SetFaults(objstore.Faults{MinDelay: 20 * time.Millisecond, MaxDelay: 400 * time.Millisecond, FailBefore: 0.02, FailAfter: 0.02, LandLate: 0.02, MaxLate: time.Second})
		}
	}

	var mu sync.Mutex
	acked := map[place]string{}
	var producers sync.WaitGroup
	var over atomic.Bool
	var next [24]int32 // each producer's first batch that was not acknowledged
	for id := range record.ProducerID(len(next)) {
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
				acked[at] = value
				mu.Unlock()
				sequence++
				next[id] = sequence
			}
		})
	}
	for range 1 + random.IntN(4) {
		time.Sleep(time.Duration(500+random.IntN(4000)) * time.Millisecond)
		victim := brokers[random.IntN(len(brokers))]
		victim.catalog.CutOff(true)
		victim.writer.CutOff(seed%4 >= 2)
		time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
		defer victim.catalog.CutOff(false)
		if random.IntN(3) > 0 {
			victim.catalog.CutOff(false)
			victim.writer.CutOff(false)
		} else {
			break
		}
	}

	// Nothing that is under way reaches the bucket either.
	for _, b := range brokers {
		b.catalog.CutOff(true)
		b.store.SetHook(func(context.Context, objstore.Call, func() error) error { return errors.New("gone") })
	}
	over.Store(true)
	for _, b := range brokers {
		b.stop()
	}
	producers.Wait()

	truth, restored := consume(t, cat, store), catalog.NewMemory()
	account := must(Run(t.Context(), Config{Catalog: restored, Store: store, Logger: quiet}))
	after := consume(t, restored, store)
	if lost := append(after.lost(t, truth.events), after.lost(t, acked)...); len(lost) > 0 || strings.Contains(account, "DAMAGE") {
		t.Fatalf("seed %d: %v were committed, and are lost:\n%s", seed, lost, account)
	}

	// Each producer sends its last acknowledged batch again, and the one after that.
	must(0, Accept(t.Context(), restored, store, token(account)))
	b := startBroker(t, restored, store, 0)
	for id, unanswered := range next {
		for sequence := max(0, unanswered-1); sequence <= unanswered; sequence++ {
			of, partition := topics[id%2], int32(id%3)
			value, answer := b.produce(of, partition, record.ProducerID(id), sequence)
			if answer.Err != nil {
				t.Fatalf("seed %d: batch %s got %v:\n%s", seed, value, answer.Err, account)
			}
			acked[place{of.Name, partition, answer.Offset}] = value
		}
	}
	events := consume(t, restored, store).events
	if values := slices.Sorted(maps.Values(events)); !maps.Equal(events, acked) || len(slices.Compact(values)) != len(events) {
		t.Fatalf("seed %d: producers were told %v, and there is %v", seed, acked, events)
	}
}

// holdCatalogLog keeps a broker's log objects from the bucket, and returns how to end that.
func (b *broker) holdCatalogLog() (release func()) {
	held := make(chan struct{})
	b.store.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
		if call.Op == objstore.OpPut && strings.HasPrefix(call.Name, cataloglog.Folder) {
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

func TestWhileTheCatalogLogStandsStillOnlyWhatARestoreBringsBackIsAcknowledged(t *testing.T) {
	for _, bundled := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			cat, store, network := catalog.NewMemory(), objstore.NewMemory(), new(ingesttest.Network)
			if bundled {
				must(cat.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(cluster.IncarnationKey, []byte("first"))}}))
			}
			first := startBrokerIn(t, network, cat, store, 1)
			orders := must(first.topics.Create(t.Context(), topic.Spec{Name: "orders", Partitions: 1}))
			second := startBrokerIn(t, network, cat, store, 2)
			time.Sleep(5 * time.Second)
			first.holdCatalogLog()
			second.holdCatalogLog()

			created := must(first.topics.Create(t.Context(), topic.Spec{Name: "created", Partitions: 1}))
			if _, answer := first.produce(created, 0, 7, 0); answer.Err == nil {
				t.Fatal("an event is acknowledged, and no log object has its topic")
			}
			// The second is a duplicate.
			acked := map[place]string{}
			for _, b := range []*broker{second, first} {
				value, answer := b.produce(orders, 0, 7, 0)
				if answer.Err != nil {
					t.Fatalf("a topic of the same lane is held up: %v", answer.Err)
				}
				acked[place{orders.Name, 0, answer.Offset}] = value
			}
			first.catalog.CutOff(true)
			second.catalog.CutOff(true)
			if after := restoreAndConsume(t, store); len(acked) != 1 || !maps.Equal(after.events, acked) {
				t.Errorf("%v was acknowledged, and there is %v", acked, after)
			}
		})
	}
}

// Otherwise it would be created again after a restore, and start at the same offsets.
func TestANewTopicIsInTheCatalogLogBeforeItsFirstAcknowledgement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat, store := catalog.NewMemory(), objstore.NewMemory()
		b := startBroker(t, cat, store, 1)
		time.Sleep(2 * time.Second)
		time.AfterFunc(700*time.Millisecond, b.holdCatalogLog())
		_, answer := b.produce(must(b.topics.Create(t.Context(), topic.Spec{Name: "new", Partitions: 1, Config: hasty})), 0, 7, 0)
		b.catalog.CutOff(true)
		b.holdCatalogLog()
		if after := restoreAndConsume(t, store); after.ends[place{topic: "new"}] <= must(answer.Offset, answer.Err) {
			t.Error(after)
		}
	})
}

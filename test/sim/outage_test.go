package sim

// How long a restart of the catalog keeps a busy fleet from writing, in simulated time.

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"flag"
	"iter"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/dev/s3"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/tier"
)

var (
	outageBrokers = flag.Int("outage-brokers", 6, "brokers that write when the catalog restarts")
	outageBands   = flag.Int("outage-bands", 1, "bands that they write to")
	outageAfter   = flag.Duration("outage-after", 10*time.Second, "how long they have written by then")
)

// A standardStore has the delays of the standard profile, as a client meets them that hedges. Each page of a listing is a request.
type standardStore struct {
	objstore.Store
	requests *atomic.Int64
}

func (s standardStore) wait(ctx context.Context) error {
	const hedgeAfter = 180 * time.Millisecond
	s.requests.Add(1)
	profile := must(s3.ProfileNamed("standard"))
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	first := profile.Draw(random).Latency(0)
	second := hedgeAfter + profile.Draw(random).Latency(0)
	third := 2*hedgeAfter + profile.Draw(random).Latency(0)
	return backoff.Sleep(ctx, min(first, second, third))
}

func (s standardStore) Put(ctx context.Context, name string, data []byte) error {
	if err := s.wait(ctx); err != nil {
		return err
	}
	return s.Store.Put(ctx, name, data)
}

func (s standardStore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if err := s.wait(ctx); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, name, r)
}

func (s standardStore) Delete(ctx context.Context, names ...string) error {
	if len(names) == 0 {
		return nil
	}
	if err := s.wait(ctx); err != nil {
		return err
	}
	return s.Store.Delete(ctx, names...)
}

func (s standardStore) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	const page = 1000
	return func(yield func(objstore.Object, error) bool) {
		if err := s.wait(ctx); err != nil {
			yield(objstore.Object{}, err)
			return
		}
		listed := 0
		for object, err := range s.Store.List(ctx, prefix) {
			listed++
			if err == nil && listed%page == 0 {
				err = s.wait(ctx)
			}
			if !yield(object, err) || err != nil {
				return
			}
		}
	}
}

// restartCatalog has it be away for a while, and come back as another incarnation.
func (w *world) restartCatalog(away time.Duration) {
	var heals []func()
	for _, n := range w.nodes {
		if p := n.process(); p != nil {
			heals = append(heals, p.cutCatalog())
		}
	}
	time.Sleep(away)
	must(w.catalog.Commit(context.Background(), catalog.Txn{Then: []catalog.Op{catalog.Put(cluster.IncarnationKey, []byte(cryptorand.Text()))}}))
	all(heals...)()
}

// countEras counts those that begin until ctx ends.
func (w *world) countEras(ctx context.Context) *atomic.Int64 {
	eras := new(atomic.Int64)
	from := must(w.catalog.Read(ctx, catalog.Latest)).Revision
	w.lives.Go(func() {
		_ = w.catalog.Watch(ctx, catalog.Key(cluster.EraKey), from, func(changes []catalog.Change) { eras.Add(int64(len(changes))) })
	})
	return eras
}

// A laneWriters keeps one event under way in each lane of topic "t".
type laneWriters struct {
	running sync.WaitGroup
	acked   []atomic.Int64 // for each lane
}

func (w *world) writeToLanes(ctx context.Context, t *testing.T, lanes int) *laneWriters {
	const pause = 100 * time.Millisecond
	client := must(kgo.NewClient(kgo.SeedBrokers(anyBroker+":"+kafkaPort), kgo.Dialer(w.dial), kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.MetadataMinAge(pause), kgo.MetadataMaxAge(2*time.Second), kgo.RetryBackoffFn(func(int) time.Duration { return pause }), kgo.ProducerLinger(0)))
	_, _, err := client.ProducerID(ctx)
	must(0, err)
	context.AfterFunc(ctx, client.Close)

	l := &laneWriters{acked: make([]atomic.Int64, lanes)}
	for i := range lanes {
		l.running.Go(func() {
			for {
				event := &kgo.Record{Topic: "t", Partition: int32(i * lane.Slots), Value: []byte("event")}
				err := client.ProduceSync(ctx, event).FirstErr()
				if ctx.Err() != nil {
					return
				}
				if want := l.acked[i].Add(1) - 1; err != nil || event.Offset != want {
					t.Errorf("lane %d: offset %d, want %d: %v", i, event.Offset, want, err)
					return
				}
			}
		})
	}
	return l
}

// await returns how long it takes until the first lane, and then every lane, has had another acknowledgement.
func (l *laneWriters) await(t *testing.T) (first, last time.Duration) {
	began := time.Now()
	waiting := map[int]int64{}
	for i := range l.acked {
		waiting[i] = l.acked[i].Load()
	}
	for len(waiting) > 0 && time.Since(began) < 2*time.Minute {
		time.Sleep(10 * time.Millisecond)
		for i, before := range waiting {
			if l.acked[i].Load() > before {
				delete(waiting, i)
				last = time.Since(began)
			}
		}
		if first == 0 {
			first = last
		}
	}
	if len(waiting) > 0 {
		t.Errorf("%d lanes take no writes", len(waiting))
	}
	return first, last
}

// With larger flags this is the measurement of journal/one-run.md.
func TestAFleetWritesOnAfterARestartOfTheCatalog(t *testing.T) {
	tier.Slow(t)
	inBubble(t, func(t *testing.T) {
		w := newWorld(&scenario{Brokers: *outageBrokers, Compactors: 1 + *outageBrokers/50, Grace: 10 * time.Minute, WriterEvents: 1})
		var requests atomic.Int64
		w.wrapStore = func(p *process) objstore.Store {
			p.store.SetFaults(objstore.Faults{})
			return standardStore{p.store, &requests}
		}
		w.restartCatalog(0)
		w.restartAll(w.nodes)
		defer w.end()
		time.Sleep(15 * time.Second)

		lanes := *outageBands * lane.BandLanes
		w.create(topic.Spec{Name: "t", Partitions: int32(lanes * lane.Slots)})
		ctx, cancel := context.WithCancel(t.Context())
		writers := w.writeToLanes(ctx, t, lanes)
		defer writers.running.Wait()
		defer cancel()
		writers.await(t)
		time.Sleep(*outageAfter)

		eras := w.countEras(ctx)
		w.restartCatalog(2 * time.Second)
		segments := len(w.store.Objects(segment.Folder))
		requests.Store(0)
		w.note("the catalog is back")
		first, last := writers.await(t)
		t.Logf("%d brokers, %d bands, %d segments: the first write after %v, all lanes after %v, with %d requests to the store",
			*outageBrokers, *outageBands, segments, first, last, requests.Load())
		if eras.Load() != 1 {
			t.Errorf("the catalog was rolled forward %d times", eras.Load())
		}
		if len(w.violations) > 0 || t.Failed() {
			t.Error(strings.Join(w.diary, "\n"))
		}
	})
}

func TestABrokerKeepsItsBlocksThroughARestartOfTheCatalog(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.restartCatalog(0)
		w.restartAll(w.nodes) // so that they have joined an incarnation
		time.Sleep(rejoinTime)
		w.create(topic.Spec{Name: "t", Partitions: 1})
		w.compactors()[0].process().kill() // so that the event stays in its segment
		wantOffset(t, send(w.connect(t, 0), 0)(), 0)
		fetch := func() *kmsg.FetchResponse {
			partition := kmsg.NewFetchRequestTopicPartition()
			partition.PartitionMaxBytes = 1 << 20
			return ask[*kmsg.FetchResponse](t, w, w.nodes[0].name, &kmsg.FetchRequest{
				Version: 4, ReplicaID: -1, MaxWaitMillis: 2000, MinBytes: 1, MaxBytes: 1 << 20,
				Topics: []kmsg.FetchRequestTopic{{Topic: "t", Partitions: []kmsg.FetchRequestTopicPartition{partition}}},
			})
		}
		want := fetch().Topics[0].Partitions[0].RecordBatches

		before := w.connect(t, 0)
		w.restartCatalog(time.Second)
		if _, err := before.ReadReply(0, true); err == nil {
			t.Fatal("the broker has not joined again")
		}
		ask[*kmsg.MetadataResponse](t, w, w.nodes[0].name, &kmsg.MetadataRequest{Version: 4}) // it is answered once the broker serves
		defer w.nodes[0].process().noGets.shut()()
		if got := fetch().Topics[0].Partitions[0]; len(want) == 0 || !bytes.Equal(got.RecordBatches, want) {
			t.Errorf("without the store it gives %d bytes of %d, and error %d", len(got.RecordBatches), len(want), got.ErrorCode)
		}
	})
}

package ingest_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/table/expire"
)

func (b *broker) fetchAt(t *testing.T, of *topic.Topic, offset record.Offset) read.PartitionFetch {
	wants := []read.PartitionFetch{{Topic: of, Offset: offset, MaxBytes: 1 << 20}}
	b.reader.Fetch(t.Context(), wants, roomy)
	return wants[0]
}

func TestABrokerThatIsCutOffStopsServingWhatMayHaveBeenDeleted(t *testing.T) {
	for name, answer := range map[string]error{"records": read.ErrOutOfRange, "topic": topic.ErrNotFound} {
		t.Run(name, func(t *testing.T) {
			twoBrokers(t, func(t *testing.T, r *rig, a, b *broker, orders *topic.Topic) {
				b.produce(event(orders, 0, 1, 0))
				if w := b.fetchAt(t, orders, 0); len(w.Batches) == 0 {
					t.Fatal(w.Err)
				}
				b.catalog.CutOff(true)
				if name == "topic" {
					must(0, a.topics.Delete(t.Context(), orders.ID))
				} else {
					deleter := expire.Deleter{Catalog: a.catalog, Cluster: a.cluster, Topics: a.topics, Index: index.NewReader(r.store, 1<<20)}
					must(deleter.DeleteRecords(t.Context(), orders.ID, map[int32]record.Offset{0: 1}))
				}
				time.Sleep(11 * time.Second)
				if w := b.fetchAt(t, orders, 0); len(w.Batches) > 0 || w.Err == nil {
					t.Errorf("while it is cut off, it gives %d batches and %v", len(w.Batches), w.Err)
				}
				b.catalog.CutOff(false)
				if w := b.fetchAt(t, orders, 0); len(w.Batches) > 0 || !errors.Is(w.Err, answer) {
					t.Errorf("once it is back, it gives %d batches and %v", len(w.Batches), w.Err)
				}
			})
		})
	}
}

func TestAFetchCollectsLittleMoreThanItsReply(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, _ *broker, orders *topic.Topic) {
		const events, replyBytes = 30, 1000
		for i := range int32(events) {
			a.produce(event(orders, 0, 1, i))
		}
		wants := make([]read.PartitionFetch, 1000)
		for i := range wants {
			wants[i] = read.PartitionFetch{Topic: orders, MaxBytes: 1 << 30}
		}
		a.reader.Fetch(t.Context(), wants, read.Limits{MinBytes: 1, MaxBytes: replyBytes})
		room := 0
		for _, w := range wants {
			room += cap(w.Batches)
		}
		if room > 2*len(wants) {
			t.Errorf("it made room for %d batches", room)
		}
	})
}

func TestAConsumerFindsItsPlaceInALongBacklogWithoutReadingItAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const events, perSpill = 10_000, 50
		r := newRig(t)
		a := r.start(1, func(c *settings) { c.sequencing.CheckpointEntries, c.sequencing.MaxBacklog = perSpill, events })
		orders := a.create("orders", 1)
		for i := range int32(events) {
			must(0, a.produce(event(orders, 0, 1, i)).Err)
		}
		for _, offset := range []record.Offset{0, 1500, 5000, 7777, events - 200} {
			b := r.start(uint64(offset), nil)
			var spills atomic.Int32
			b.store.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
				if strings.HasPrefix(c.Name, lane.Folder) {
					spills.Add(1)
				}
				return do()
			})
			wants := []read.PartitionFetch{{Topic: orders, Offset: offset, MaxBytes: 1}}
			b.reader.Fetch(t.Context(), wants, roomy)
			if w := wants[0]; w.Next() != offset+1 || spills.Load() > events/perSpill/2 {
				t.Errorf("from %d it came to %d (%v), and read %d spills", offset, w.Next(), w.Err, spills.Load())
			}
			b.stop()
		}

		// Each round trip takes a quarter of a second.
		b := r.start(2, nil)
		b.store.SetHook(func(ctx context.Context, _ objstore.Call, do func() error) error {
			time.Sleep(250 * time.Millisecond)
			return errors.Join(ctx.Err(), do())
		})
		seeks := []read.Seek{{Topic: orders, Timestamp: events - 200}}
		began := time.Now()
		b.reader.ListOffsets(t.Context(), seeks)
		if took := time.Since(began); seeks[0].Offset != events-200 || took > 7*time.Second {
			t.Errorf("a search by time gave %d (%v) in %v", seeks[0].Offset, seeks[0].Err, took)
		}
	})
}

func TestAConsumerThatDoesNotMoveOnHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitions, events = 40, 10
		r := newRig(t)
		a := r.start(1, nil)
		wide, other := a.create("wide", partitions), a.create("other", 1)
		for i := range int32(partitions) {
			a.submit(event(wide, i, 1, 0), event(wide, i, 1, 1))() // so that no reply takes all of a block
		}
		for i := range int32(events) {
			a.produce(event(other, 0, 1, i))
		}
		b := r.start(2, func(c *settings) { c.reading.TailBytes, c.reading.ReplayBytes = 1000, 1000 })

		ctx, stop := context.WithCancel(t.Context())
		var stuck sync.WaitGroup
		defer stuck.Wait()
		defer stop()
		stuck.Go(func() {
			wants := make([]read.PartitionFetch, partitions)
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond * 100) {
				for i := range wants {
					wants[i] = read.PartitionFetch{Topic: wide, Partition: int32(i), MaxBytes: 1}
				}
				b.reader.Fetch(ctx, wants, read.Limits{MinBytes: 1, MaxBytes: 1})
			}
		})
		b.fetchAt(t, other, events) // so that its entries are old, and need the same cache
		time.Sleep(10 * time.Second)

		began := time.Now()
		b.consume(t, other, []int{events}, roomy)
		if took := time.Since(began); took > 10*time.Second {
			t.Errorf("the other consumer took %v", took)
		}
	})
}

func TestDamageToATableBringsNoDeletedEventBackToTheTail(t *testing.T) {
	for _, damaged := range []string{"starts", "starts and their spare", "root"} {
		t.Run(damaged, func(t *testing.T) {
			twoBrokers(t, func(t *testing.T, r *rig, a, b *broker, orders *topic.Topic) {
				ctx := t.Context()
				a.produce(event(orders, 0, 1, 0))
				a.produce(event(orders, 0, 1, 1))
				deleter := expire.Deleter{Catalog: a.catalog, Cluster: a.cluster, Topics: a.topics, Index: index.NewReader(r.store, 1<<20)}
				must(deleter.DeleteRecords(ctx, orders.ID, map[int32]record.Offset{0: 1}))
				roots, _, err := index.ReadRoots(ctx, a.catalog, catalog.Latest, orders.ID)
				must(0, err)
				switch damaged {
				case "root":
					must(a.catalog.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(index.RootKey(orders.ID), []byte("damaged"))}}))
				case "starts and their spare":
					must(0, r.store.Delete(ctx, roots[0].SpareStarts()))
					fallthrough
				default:
					must(0, r.store.Delete(ctx, roots[0].Starts))
				}

				if w := b.fetchAt(t, orders, 0); len(w.Batches) > 0 || w.Err == nil {
					t.Errorf("at the deleted event it gives %d batches and %v", len(w.Batches), w.Err)
				}
				if w := b.fetchAt(t, orders, 1); damaged == "starts" && len(w.Batches) == 0 {
					t.Errorf("the spare was not used: %v", w.Err)
				}
			})
		})
	}
}

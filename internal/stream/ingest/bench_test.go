package ingest_test

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// larkfieldBatches returns so many batches of one event, for one of the large topics, in the partitions that their keys choose.
func larkfieldBatches(b *broker, of larkfield.Topic, count int) []ingest.Batch {
	created := b.create(of.Name, int32(of.Partitions))
	feed := larkfield.NewFeed(of, 1, 1)
	var source larkfield.Source
	batches := make([]ingest.Batch, count)
	for i := range batches {
		event := source.Make(feed, larkfield.ID{N: uint32(i)}, time.Now().UnixMilli())
		r := record.Record{Timestamp: event.TimestampMs, Key: event.Key, Value: event.Value}
		for _, header := range event.Headers {
			r.Headers.Add(header.Key, header.Value)
		}
		builder := record.NewBuilder(nil, 0)
		builder.Add(&r)
		batches[i] = ingest.Batch{Topic: created, Partition: event.Partition, Batch: must(record.Parse(builder.Finish(), 1<<20))}
	}
	return batches
}

// A forgetfulStore keeps no segment.
type forgetfulStore struct{ objstore.Store }

func (s forgetfulStore) Put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, segment.Folder) {
		return nil
	}
	return s.Store.Put(ctx, name, data)
}

type noTail struct{}

func (noTail) Staged(segment.Ref, *segment.Block) {}
func (noTail) Committed(*lane.BandEntry)          {}
func (noTail) Landed(lane.ID, segment.Ref, int)   {}

func processorTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// One op is a busy broker's flush, from Submit to Done, with the sequencer's work.
func BenchmarkFlush(b *testing.B) {
	const partitions, producers, requests, batchesEach = 1600, 300, 1000, 16
	// Nothing is kept, since the first touch of new memory would outweigh all else.
	node := newRig(b).start(1, func(c *settings) {
		c.Store = forgetfulStore{c.Store}
		c.Tail = noTail{}
	})
	of := larkfield.Topics(20_000)[0]
	of.Partitions = partitions
	events := larkfieldBatches(node, of, 4*requests*batchesEach)
	sequences := make([][partitions]int32, producers)

	var answers sync.WaitGroup
	calls := make([]*ingest.Request, requests)
	for i := range calls {
		calls[i] = &ingest.Request{Batches: make([]ingest.Batch, batchesEach), Done: answers.Done}
	}
	flush := func() (took time.Duration) {
		for _, call := range calls {
			producer := rand.N(producers)
			copy(call.Batches, events[rand.N(len(events)-batchesEach):])
			for i := range call.Batches {
				batch := &call.Batches[i]
				batch.Producer, batch.Epoch, batch.Sequence = record.ProducerID(producer), 0, sequences[producer][batch.Partition]
				sequences[producer][batch.Partition]++
			}
		}
		before := processorTime()
		answers.Add(len(calls))
		for _, call := range calls {
			node.writer.Submit(call)
		}
		answers.Wait()
		took = processorTime() - before
		for _, call := range calls {
			must(0, call.Batches[0].Err)
		}
		return took
	}

	for range 50 { // most producers are then known in most partitions
		flush()
	}
	var took time.Duration
	for b.Loop() {
		took += flush()
	}
	b.ReportMetric(float64(took)/float64(b.N*requests*batchesEach), "cpu-ns/event")
}

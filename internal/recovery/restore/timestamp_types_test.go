package restore

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// appendTimes tells for each of a partition's first n events whether a broker that has just started calls it LogAppendTime.
func (w *world) appendTimes(id topic.ID, n int) (stamped []bool) {
	topics := must(topic.Open(w.ctx, w.Catalog, w.Cluster, quiet))
	t := topics.Current().ByID(id)
	reader := read.New(read.Config{Catalog: w.Catalog, Store: w.Store, Topics: topics, Logger: quiet})
	ctx, cancel := context.WithCancel(w.ctx)
	var running sync.WaitGroup
	running.Go(func() { reader.Run(ctx) })
	defer running.Wait()
	defer cancel()

	for offset := range record.Offset(n) {
		wants := []read.PartitionFetch{{Topic: t, Offset: offset, MaxBytes: 1 << 20}}
		reader.Fetch(ctx, wants, read.Limits{MinBytes: 1, MaxBytes: 1 << 20, MaxWait: time.Minute})
		w.Must(wants[0].Err)
		for _, batch := range wants[0].Batches {
			w.Must(record.Scan(batch.Built, func(at record.Offset, r *record.Record) error {
				if at+batch.Shift == offset {
					stamped = append(stamped, t.IsAppendTime(r))
				}
				return nil
			}))
		}
	}
	return stamped
}

// The newer two events are in no table.
func TestEventsKeepTheirTimestampTypesThroughARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		produce := func(marked bool) {
			w.OtherTimestampType = marked
			w.Produce(w.a)
		}
		w.Must(w.Topics.Configure(w.ctx, w.a.ID, func(config topic.Config) error {
			config.Set(topic.TimestampType, topic.LogAppendTime)
			return nil
		}))
		produce(true)
		w.fold(w.a)
		produce(false)
		produce(true)
		w.restore()

		want := []bool{false, true, false, true}
		if got := w.appendTimes(w.a.ID, len(want)); !slices.Equal(got, want) {
			t.Errorf("after the restore: got %v, want %v", got, want)
		}
		w.fold(w.a)
		if got := w.appendTimes(w.a.ID, len(want)); !slices.Equal(got, want) {
			t.Errorf("from the table: got %v, want %v", got, want)
		}
	})
}

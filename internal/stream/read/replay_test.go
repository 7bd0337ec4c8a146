package read

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// writeSteadily commits 5 MB a second to the first slot of lane 0, until ctx ends.
func writeSteadily(ctx context.Context, t *testing.T, r *Reader) {
	const records, recordBytes, every = 50, 10_000, 100 * time.Millisecond
	builder := record.NewBuilder(nil, 0)
	for range records {
		builder.Add(&record.Record{Value: make([]byte, recordBytes)})
	}
	block := &segment.Block{Data: builder.Finish(), Ends: make([]int, lane.Slots)}
	for slot := range block.Ends {
		block.Ends[slot] = len(block.Data)
	}
	offer := lane.Offer{BlockBytes: len(block.Data), Batches: []lane.Batch{{Producer: record.NoProducer, Count: records}}}
	r.Staged(offer.Block, block)
	previous := lane.Band(0).Opener(nil, 0, 0)
	for state := lane.NewState(0); ctx.Err() == nil; time.Sleep(every) {
		if err := state.Apply(previous.Lane(0)); err != nil {
			t.Error(err)
		}
		entries, _ := state.Sequence([]lane.Offer{offer}, nil, 0)
		claim, err := previous.Claim(0, offer.Block.Segment, 0, entries)
		if err != nil {
			t.Error(err)
		}
		r.Committed(claim)
		previous = claim
	}
}

// onlyTopic gives cfg its topics, which are one of one partition.
func onlyTopic(t *testing.T, cfg *Config) *topic.Topic {
	member, err := cluster.Join(t.Context(), cfg.Catalog.(catalog.Catalog), cfg.Store)
	if err != nil {
		t.Fatal(err)
	}
	if cfg.Topics, err = topic.Open(t.Context(), cfg.Catalog, member, cfg.Logger); err != nil {
		t.Fatal(err)
	}
	only, err := cfg.Topics.Create(t.Context(), topic.Spec{Name: "hot", Partitions: 1})
	if err != nil {
		t.Fatal(err)
	}
	return only
}

func TestEveryReplayGainsOnItsLane(t *testing.T) {
	const mib, backlog, replayFor = 1 << 20, time.Minute, 20 * time.Second
	for name, c := range map[string]struct {
		consumers int
		Limits
	}{
		"alone":                 {1, Limits{MinBytes: 1, MaxBytes: mib}},
		"beside seven others":   {8, Limits{MinBytes: 1, MaxBytes: mib}},
		"waiting for much":      {1, Limits{MinBytes: 8 * mib, MaxBytes: 16 * mib}},
		"taking little at once": {1, Limits{MinBytes: 1, MaxBytes: mib / 16}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// It is not Run, so the whole backlog stays in the window.
				cfg := Config{Catalog: catalog.NewMemory(), Store: objstore.NewMemory(), Logger: slog.New(slog.DiscardHandler), ReplayBytesPerSecond: 1}
				hot := onlyTopic(t, &cfg)
				r := New(cfg)
				defer r.tasks.Wait()
				defer r.cancel()
				r.tasks.Go(func() { writeSteadily(r.ctx, t, r) })
				time.Sleep(backlog)

				f := r.follower(0)
				f.replays.join(0, time.Now()) // as if they had come from a table file
				f.replays.leave(0, time.Now())
				before := f.window.Load().end(0)
				c.MaxWait = time.Second
				var consumers sync.WaitGroup
				for range c.consumers {
					consumers.Go(func() {
						wants := []PartitionFetch{{Topic: hot, MaxBytes: c.MaxBytes}}
						for w, began := &wants[0], time.Now(); time.Since(began) < replayFor && w.Err == nil; {
							if r.Fetch(r.ctx, wants, c.Limits); len(w.Batches) > 0 {
								last := w.Batches[len(w.Batches)-1]
								w.Offset = last.End() + last.Shift
							}
						}
						if read, written := wants[0].Offset, wants[0].HighWatermark-before; read <= written {
							t.Errorf("it read %d events while %d were written (%v)", read, written, wants[0].Err)
						} else if c.consumers == 1 && read > 3*written {
							t.Errorf("it read %d events while %d were written, so it was not paced", read, written)
						}
					})
				}
				consumers.Wait()
			})
		})
	}
}

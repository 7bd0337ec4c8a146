package fold

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestAStarvedBandTakesSmallStepsUntilItHasCoresAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat, store, log := catalog.NewMemory(), objstore.NewMemory(), slog.New(slog.DiscardHandler)
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		member, err := cluster.Join(t.Context(), cat, store)
		check(err)
		topics, err := topic.Open(t.Context(), cat, member, log)
		check(err)
		orders, err := topics.Create(t.Context(), topic.Spec{Name: "orders", Partitions: 60})
		check(err)

		// The backlog is ten whole batches.
		const wholeBlocks = 48
		entries := write(t, store, make([]int64, 10*wholeBlocks/3)...)
		blockBytes := int64(entries[0][0].BlockBytes)
		folder := New(Config{
			Catalog: cat, Store: store, Cluster: member, Topics: topics, Logger: log,
			MemoryBytes: 8 * wholeBlocks * blockBytes, Proposed: func(topic.ID) {},
		})
		b := folder.newBand(0, new(Progress))
		b.pacer.beginRound()
		round := func() (blocks int64, more bool) {
			job := jobOf(entries, 0, 2)
			job.Topic = orders.ID
			for i := range job.Sources {
				source := &job.Sources[i]
				source.After = b.cursors[place{orders.ID, source.Share.Lane}].folded
				source.Entries = source.Entries[source.After:]
			}
			more, err := b.fold(t.Context(), []*Job{job})
			check(err)
			return b.progress.Bytes.Swap(0) / blockBytes, more
		}

		folder.encoder.cores = semaphore.NewWeighted(1)
		check(folder.encoder.cores.Acquire(t.Context(), 1))
		time.AfterFunc(3*time.Minute, func() { folder.encoder.cores.Release(1) })
		starved, more := round()
		if starved >= (firstBatches+1)*wholeBlocks || !more {
			t.Fatalf("after a batch of three minutes, the round went on to fold %d blocks (more: %v)", starved, more)
		}
		small, _ := round()
		if small > 2*wholeBlocks {
			t.Errorf("the next round's %d batches had %d blocks", maxPending, small)
		}
		if rest, more := round(); starved+small+rest != 10*wholeBlocks || more {
			t.Errorf("the rounds folded %d, %d and %d blocks of %d (more: %v)", starved, small, rest, 10*wholeBlocks, more)
		}
	})
}

package catalogserver

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	store "github.com/tarnhq/tarn/internal/storage/catalog"
)

// BenchmarkCommitsInAFloodOfReads has many callers each ask for the newest entry of a lane, over and over. Run it with -benchtime=1x.
func BenchmarkCommitsInAFloodOfReads(b *testing.B) {
	for _, readers := range []int{0, 50, 1000, 10_000} {
		b.Run(fmt.Sprint(readers), func(b *testing.B) { floodWithReads(b, readers, newestOf) })
	}
}

// BenchmarkCommitsBesideScans has a few callers read every key, over and over, as garbage collection and backups do once.
func BenchmarkCommitsBesideScans(b *testing.B) {
	for _, readers := range []int{1, 3} {
		b.Run(fmt.Sprint(readers), func(b *testing.B) {
			floodWithReads(b, readers, func(string) store.Range { return store.Prefix("lane/") })
		})
	}
}

func newestOf(lane string) store.Range {
	newest := store.Prefix(lane)
	newest.Reverse = true
	newest.Limit = 1
	return newest
}

func floodWithReads(b *testing.B, readers int, rangeOf func(lane string) store.Range) {
	const lanes, entries, parts = 400, 3 * store.MaxOps, 20
	c := startCluster(b, 1)
	laneOf := func(i int) string { return fmt.Sprintf("lane/%04d/", i%lanes) }
	for i := range lanes * entries / store.MaxOps {
		var txn store.Txn
		for n := range store.MaxOps {
			txn.Then = append(txn.Then, store.Put(entryKey(laneOf(i), i/lanes*store.MaxOps+n), benchEntry[:100]))
		}
		c.commit(txn)
	}
	flood := must(store.Dial(store.EtcdConfig{Endpoints: []string{c.members[0].Config.Listen}}))
	defer flood.Close()

	ctx, cancel := context.WithTimeout(b.Context(), *loadFor)
	defer cancel()
	var wg sync.WaitGroup
	var reads atomic.Int64
	for i := range readers {
		keys := rangeOf(laneOf(i))
		wg.Go(func() {
			for ctx.Err() == nil {
				if _, err := flood.Read(ctx, store.Latest, keys); err == nil {
					reads.Add(1)
				}
			}
		})
	}
	took := make([][]time.Duration, lanes/parts)
	for w := range took {
		wg.Go(func() {
			for n, tick := entries, time.Tick(100*time.Millisecond); ctx.Err() == nil; n++ {
				var txn store.Txn
				for i := range parts {
					txn.Parts = append(txn.Parts, emptyRange(laneOf(w*parts+i), n, 0))
				}
				began := time.Now()
				_, _ = c.Commit(ctx, txn) // one that fails counts with its time
				took[w] = append(took[w], time.Since(began))
				<-tick
			}
		})
	}
	wg.Wait()
	all := slices.Sorted(slices.Values(slices.Concat(took...)))
	b.ReportMetric(float64(len(all)*parts)/loadFor.Seconds(), "entries/s")
	b.ReportMetric(float64(reads.Load())/loadFor.Seconds(), "reads/s")
	b.ReportMetric(all[len(all)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(all[len(all)*99/100].Seconds()*1e3, "p99-ms")
}

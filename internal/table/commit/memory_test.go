package commit_test

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/commit"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func liveBytes() int64 {
	runtime.GC()
	runtime.GC() // empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestManyBusyTablesStayWithinACommittersMemory(t *testing.T) {
	const tables, commits, memoryBytes = 10, 60, 128 << 10
	synctest.Test(t, func(t *testing.T) {
		w := tabletest.New(t, time.Hour)
		var topics []*topic.Topic
		for i := range tables {
			topics = append(topics, w.Create(fmt.Sprint("t", i), 1))
		}
		committer := commit.New(commit.Config{
			Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, Cluster: w.Cluster, Topics: w.Topics,
			Index: index.NewReader(w.Store, 1<<20), Grace: w.Grace, MemoryBytes: memoryBytes,
			Owns: func(*topic.Topic) bool { return true }, Now: time.Now, Past: time.Now, Logger: w.Logger,
		})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { committer.Run(ctx) })
		for range commits {
			w.Produce(topics...)
			for _, tp := range topics {
				w.Propose(tp)
			}
			time.Sleep(2 * commit.Spacing)
		}

		// What it holds for its tables goes when it stops.
		held := liveBytes()
		stop()
		running.Wait()
		held -= liveBytes()
		runtime.KeepAlive(committer)
		t.Logf("it held %d bytes", held)
		if held > 2*memoryBytes {
			t.Errorf("it held %d bytes, and may use %d", held, memoryBytes)
		}
		for _, tp := range topics {
			if table := w.Table(tp); table.Root.Commits < commits || len(table.Proposals) > 0 {
				t.Errorf("%s has had %d commits, and %d files wait", tp.Name, table.Root.Commits, len(table.Proposals))
			}
		}
	})
}

package read

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A rootCounter counts the reads of tables' roots, and the roots.
type rootCounter struct {
	catalog.Reader
	reads, roots atomic.Int64
}

func (c *rootCounter) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	if len(ranges) > 0 && strings.HasPrefix(ranges[0].Start, index.RootPrefix) {
		c.reads.Add(1)
		c.roots.Add(int64(len(ranges)))
	}
	return c.Reader.Read(ctx, at, ranges...)
}

func TestConsumersOfManyTablesShareTheReadsOfTheirRoots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tables, seconds, poll = 100, 30, 500 * time.Millisecond
		cat, store := catalog.NewMemory(), objstore.NewMemory()
		topics := must(topic.Open(t.Context(), cat, must(cluster.Join(t.Context(), cat, store)), slog.Default()))
		counted := &rootCounter{Reader: cat}
		r := New(Config{Catalog: counted, Store: store, Topics: topics, Logger: slog.Default()})
		var running, consumers sync.WaitGroup
		running.Go(func() { r.Run(t.Context()) })
		t.Cleanup(running.Wait)

		for i := range tables {
			own := must(topics.Create(t.Context(), topic.Spec{Name: fmt.Sprint("t", i), Partitions: 1}))
			consumers.Go(func() {
				time.Sleep(startsFresh * time.Duration(i) / tables)
				for fetch := range int(seconds * time.Second / poll) {
					wants, began := []PartitionFetch{{Topic: own}}, time.Now()
					r.archive.fillStarts(t.Context(), wants)
					if waited := time.Since(began); wants[0].Err != nil || fetch > 0 && waited > 0 {
						t.Errorf("fetch %d waited %v: %v", fetch, waited, wants[0].Err)
					}
					time.Sleep(poll)
				}
			})
		}
		// Each table's first fetch waits for a read.
		time.Sleep(startsFresh + poll)
		counted.reads.Store(0)
		counted.roots.Store(0)
		consumers.Wait()
		if reads, roots := counted.reads.Load(), counted.roots.Load(); reads > seconds+2 || roots < tables*seconds/3 {
			t.Errorf("%d reads brought %d roots in %d s", reads, roots, seconds)
		}
	})
}

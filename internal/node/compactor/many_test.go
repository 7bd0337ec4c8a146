package compactor

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

var (
	busyTables = flag.Int("tables", index.ManyTables+1, "busy tables")
	busyFor    = flag.Duration("tables-for", index.MaxUnwatchedWait, "how long their PUTs are counted")
)

func TestManyBusyTablesKeepTheirLagOnFewPUTs(t *testing.T) {
	tier.Slow(t)
	const (
		sendEvery    = 2500 * time.Millisecond // as often as any table is folded
		eventsInSend = 3
		promised     = 10 * time.Second // of the 15, since nothing here is slow
		putsPerTable = 1500.0 / 5000    // a second
	)
	play(t, 1, func(s *scene) {
		// About forty partitions to a topic, by Zipf's law.
		topics := make([]*topic.Topic, *busyTables)
		for i := range topics {
			topics[i] = s.create(fmt.Sprint("t", i), int32(1+4.3*float64(len(topics))/float64(i+1)), nil)
		}
		var puts atomic.Int64
		count := func(_ context.Context, c objstore.Call, do func() error) error {
			if c.Op == objstore.OpPut && strings.HasPrefix(c.Name, snapshot.Root) {
				puts.Add(1)
			}
			return do()
		}
		for i := range 1 + len(topics)/500 {
			s.start(fmt.Sprint("c", i)).store.SetHook(count)
		}
		loader := s.engine()

		var loads sync.WaitGroup
		defer loads.Wait()
		warm := int(promised / sendEvery)
		for sends := range warm + int(*busyFor/sendEvery) {
			if sends == warm {
				puts.Store(0)
			}
			// A table that has hardly ever been loaded before must have all that is as old as the promise.
			if due := int64(sends-warm+1) * eventsInSend; due > 0 {
				chosen := topics[s.random.IntN(len(topics))]
				loads.Go(func() { s.requireRows(loader, chosen, due) })
			}
			for some := range slices.Chunk(topics, 40) { // so that their bands fit in a transaction
				s.send(some...)
			}
			time.Sleep(sendEvery)
		}
		perS := float64(puts.Load()) / busyFor.Seconds()
		s.t.Logf("%d tables took %.0f PUTs a second", len(topics), perS)
		if perS > putsPerTable*float64(len(topics)) {
			s.t.Error("that is too many")
		}
	})
}

type countedReads struct {
	catalog.Catalog
	reads *atomic.Int64
}

func (c countedReads) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	c.reads.Add(1)
	return c.Catalog.Read(ctx, at, ranges...)
}

// Each file of a table costs reads of its own, which with 5,000 tables fill the catalog.
func TestManyBusyTablesShareTheirReadsOfTheCatalog(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		const folds = 3
		topics := make([]*topic.Topic, index.ManyTables+1)
		for i := range topics {
			topics[i] = s.create(fmt.Sprint("t", i), 10, nil)
		}
		var reads atomic.Int64
		s.start("x", func(cfg *Config) { cfg.RawCatalog = countedReads{cfg.RawCatalog, &reads} })
		for fold := range 1 + folds {
			if fold == 1 {
				reads.Store(0)
			}
			s.send(topics...)
			time.Sleep(7500 * time.Millisecond)
		}
		var verdict error
		if each := float64(reads.Load()) / float64(folds*len(topics)); each > 1 {
			verdict = fmt.Errorf("a file costs %.1f reads", each)
		}
		knownbug.Shows(s.t, verdict)
	})
}

// engine returns what answers an engine's loads.
func (s *scene) engine() *live.Loader {
	return live.New(live.Config{
		Catalog: s.catalog, Store: s.store, Bucket: "tarn", Cluster: s.member, Topics: s.topics, MemoryBytes: 256 << 20, Logger: slog.Default(),
	})
}

func (s *scene) requireRows(loader *live.Loader, t *topic.Topic, rows int64) {
	began := time.Now()
	table, err := loader.Committed(s.t.Context(), t.ID)
	if err != nil {
		s.t.Error(err)
		return
	}
	metadata, err := iceberg.DecodeMetadata(table.Metadata)
	// Some engines read a table as of the start of their transaction.
	metadata.Snapshots = slices.DeleteFunc(metadata.Snapshots, func(s iceberg.Snapshot) bool { return s.TimeMs > began.UnixMilli() })
	if current := metadata.Current(); err != nil || current == nil || current.Summary.Rows < rows {
		s.t.Errorf("%s should have %d rows, and is %+v (%v)", t.Name, rows, current, err)
	}
}

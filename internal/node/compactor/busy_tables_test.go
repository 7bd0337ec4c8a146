package compactor

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/knownbug"
)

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
	play(t, 1, func(s *scene) {
		const folds = 3
		topics := make([]*topic.Topic, 30)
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

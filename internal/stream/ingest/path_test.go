package ingest_test

import (
	"context"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/ingest/pathtest"
)

func TestAWriterKeepsTheContractOfAPath(t *testing.T) {
	pathtest.Run(t, func() pathtest.Start {
		return func(p pathtest.Parts) (ingest.Path, func(context.Context)) {
			w := ingest.New(ingest.Config{
				Catalog: p.Catalog, Store: p.Store, Cluster: p.Cluster, Topics: p.Topics, Tail: p.Reader, Stream: p.Reader,
				Now: time.Now, Logger: p.Logger, Codec: segment.MinLZ, CheckpointEntries: 8,
			})
			return w, w.Run
		}
	})
}

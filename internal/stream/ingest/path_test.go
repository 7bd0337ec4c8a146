package ingest_test

import (
	"context"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/ingest/ingesttest"
	"github.com/tarnhq/tarn/internal/stream/ingest/pathtest"
	"github.com/tarnhq/tarn/internal/stream/sequence"
)

func TestAWriterKeepsTheContractOfAPath(t *testing.T) {
	pathtest.Run(t, func() pathtest.Start {
		network := &ingesttest.Network{Delay: time.Millisecond}
		return func(p pathtest.Parts) (ingest.Path, func(context.Context)) {
			w := network.Add(ingest.Config{
				Catalog: p.Catalog, Store: p.Store, Cluster: p.Cluster, Topics: p.Topics, Tail: p.Reader, Stream: p.Reader,
				Broker: p.ID, Now: time.Now, Logger: p.Logger, Codec: segment.MinLZ,
			}, sequence.Config{CheckpointEntries: 8})
			return w, w.Run
		}
	})
}

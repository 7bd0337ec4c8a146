package expire_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func TestRetentionBytesDoesNotGoByTinyFilesThatAwaitTheirMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := tabletest.New(t, time.Hour)
		own := w.Create("orders", 1)
		for range 30 {
			w.Produce(own)
			w.Propose(own)
			w.Commit(own)
		}
		w.Must(w.Topics.Configure(t.Context(), own.ID, func(config topic.Config) error {
			config[topic.RetentionBytes] = "100"
			return nil
		}))
		topics, err := topic.Open(t.Context(), w.Catalog, w.Cluster, w.Logger)
		w.Must(err)
		reader := index.NewReader(w.Store, 1<<20)
		w.Must(expire.NewSizes(expire.SizesConfig{
			Deleter: expire.Deleter{Catalog: w.Catalog, Cluster: w.Cluster, Topics: topics, Index: reader},
			Store:   w.Store, Merges: oneStretch{}, Owns: func(index.Band) bool { return true },
		}).Apply(t.Context()))
		starts, err := reader.Starts(t.Context(), w.Table(own).Root)
		w.Must(err)
		if starts.At(0) != 0 {
			t.Errorf("%d events have gone", starts.At(0))
		}
	})
}

package restore

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
)

func TestNoClusterIsFoundedAmongTheKeysOfAnother(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1})
	for _, try := range []struct {
		prefix string
		want   error
	}{
		{"/tarn/topics/", backup.ErrOverlap},
		{"/tarn/health/eu-", backup.ErrOverlap},
		{"/tarn/staging/", nil},
		{"/tarn-cluster/", nil},
		{"/shop/groups/", nil},
		{"/shop/", backup.ErrOverlap},
	} {
		cat, err := catalog.Dial(catalog.EtcdConfig{Endpoints: c.Info().Catalog, Prefix: try.prefix})
		harness.Must(t, err)
		_, err = cluster.Await(t.Context(), cluster.StartConfig{
			Catalog: cat, Store: objstore.NewMemory(), Logger: slog.New(slog.DiscardHandler),
			CheckPlace: backup.CheckPlace,
		})
		if !errors.Is(err, try.want) {
			t.Errorf("%s: %v, want %v", try.prefix, err, try.want)
		}
		cat.Close()
	}
}

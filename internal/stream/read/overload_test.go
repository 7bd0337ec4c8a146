package read

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestAnOverloadedBrokerMakesFewPlansAtOnceAndGoesOnToTheNext(t *testing.T) {
	const wanted = 200
	for _, overloaded := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			slow := catalog.NewFaulty(catalog.NewMemory(), 1, catalog.Faults{Latency: time.Second})
			defer slow.Close()
			cfg := Config{Catalog: slow, Store: objstore.NewMemory(), Logger: slog.New(slog.DiscardHandler), Overloaded: func() bool { return overloaded }}
			at := place{topic: onlyTopic(t, &cfg)}
			r := New(cfg)
			defer r.cancel()
			for range 2 {
				for offset := range record.Offset(wanted) {
					r.plans.request(at, offset, nil, planFiles)
				}
				synctest.Wait()
				r.plans.mu.Lock()
				begun := r.plans.planning
				r.plans.mu.Unlock()
				if begun == 0 || overloaded && begun > wanted/4 || !overloaded && begun != wanted {
					t.Errorf("overloaded: %v, and %d plans are in the making", overloaded, begun)
				}
				r.tasks.Wait()
			}
		})
	}
}

package repair_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/quota"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A rottenCatalog has a flipped bit in some keys, until they are next written.
type rottenCatalog struct {
	catalog.Catalog
	keys []string
	upTo catalog.Revision
}

func (c rottenCatalog) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	view, err := c.Catalog.Read(ctx, at, ranges...)
	for _, items := range view.Ranges {
		for i, item := range items {
			if slices.Contains(c.keys, item.Key) && item.Revision <= c.upTo && len(item.Value) > 0 {
				items[i].Value = slices.Clone(item.Value)
				items[i].Value[len(item.Value)/2] ^= 1
			}
		}
	}
	return view, err
}

func TestADamagedTopicIsPutBackOnlyAsItWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.grow(1)
		_, _, err := cataloglog.Save(s.ctx, s.Cluster, s.Store)
		must(0, err)
		rot := func(keys ...string) catalog.Catalog {
			return rottenCatalog{s.Catalog, keys, must(s.Catalog.Read(s.ctx, catalog.Latest)).Revision}
		}

		cfg := s.config()
		cfg.Catalog = rot(topic.Key("orders").Start, topic.SentinelKey)
		running := must(topic.Open(s.ctx, cfg.Catalog, must(cluster.Join(s.ctx, cfg.Catalog, s.Store)), slog.New(slog.DiscardHandler)))
		if report := must(repair.Run(s.ctx, cfg)); len(report.Repaired) != 2 || report.Violations > 0 {
			t.Fatal(report.Summary())
		}
		if must(0, running.Sync(s.ctx)); running.Current().Damage() != nil || running.Current().ByName("orders") == nil {
			t.Errorf("a running node still has %v", running.Current().Damage())
		}

		// The backup's value is older now, and would take partitions away.
		must(0, running.Grow(s.ctx, s.orders.ID, 2*partitions))
		cfg.Catalog = rot(topic.Key("orders").Start)
		if report, _ := repair.Run(s.ctx, cfg); len(report.Repaired) > 0 || len(report.Unrepaired) != 1 {
			t.Error(report.Summary())
		}
	})
}

// No backup is taken while a value is damaged, and setting a quota anew would drop the others.
func TestDamagedQuotasArePutBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		entity := quota.Entity{User: quota.Default}
		change := quota.Change{Entity: entity, Set: map[quota.Kind]float64{quota.Produce: 1000}}
		s.Must(must(quota.Open(s.ctx, s.Cluster, s.Logger)).Alter(s.ctx, []quota.Change{change}, false))
		_, _, err := cataloglog.Save(s.ctx, s.Cluster, s.Store)
		s.Must(err)

		cfg := s.config()
		cfg.Catalog = rottenCatalog{s.Catalog, []string{quota.Key}, must(s.Catalog.Read(s.ctx, catalog.Latest)).Revision}
		report := must(repair.Run(s.ctx, cfg))
		quotas := must(quota.Open(s.ctx, must(cluster.Join(s.ctx, cfg.Catalog, s.Store)), slog.New(slog.DiscardHandler)))
		if rates := quotas.Current().Rates(entity); rates[quota.Produce] != 1000 {
			t.Errorf("the rates are %v after:\n%s", rates, report.Summary())
		}
	})
}

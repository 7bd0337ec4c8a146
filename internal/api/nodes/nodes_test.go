package nodes

import (
	"context"
	"errors"
	"testing"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// twoBrokers has a bucket that answers so.
func twoBrokers(t *testing.T, bucket error) Config {
	member, err := cluster.Join(t.Context(), catalog.NewMemory(), objstore.NewMemory())
	if err != nil {
		t.Fatal(err)
	}
	awaitLog := func(context.Context) error { return bucket }
	return Config{Cluster: member, AwaitCatalogLog: awaitLog, Running: func(context.Context) (map[string][]string, error) {
		return map[string][]string{"broker": {"broker-0", "broker-1"}}, nil
	}}
}

func TestADrainIsConfirmedOnlyOnceTheBucketHasIt(t *testing.T) {
	cfg := twoBrokers(t, context.DeadlineExceeded)
	for _, drained := range []bool{true, true, false} {
		err := cfg.setDrained(t.Context(), "broker-0", drained)
		all, _ := health.ReadDrained(t.Context(), cfg.Cluster.Catalog(), "broker")
		if !errors.Is(err, errNotDurable) || all["broker-0"] != drained {
			t.Errorf("setting %t gave %v, and these are drained: %v", drained, err, all)
		}
	}
}

func TestTwoDrainsAtOnceLeaveANodeWorking(t *testing.T) {
	cfg := twoBrokers(t, nil)
	// The other drain comes after this one has decided, and before it commits.
	overtaken := cluster.WithVeto(t.Context(), func(context.Context) error { return cfg.setDrained(t.Context(), "broker-1", true) })
	err := cfg.setDrained(overtaken, "broker-0", true)
	drained, _ := health.ReadDrained(t.Context(), cfg.Cluster.Catalog(), "broker")
	if !errors.Is(err, errLast) || len(drained) != 1 {
		t.Errorf("the later drain gave %v, and these are drained: %v", err, drained)
	}
}

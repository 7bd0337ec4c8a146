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

func TestTwoDrainsAtOnceLeaveANodeWorking(t *testing.T) {
	member, err := cluster.Join(t.Context(), catalog.NewMemory(), objstore.NewMemory())
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{Cluster: member, Running: func(context.Context) (map[string][]string, error) {
		return map[string][]string{"broker": {"broker-0", "broker-1"}}, nil
	}}
	// The other drain comes after this one has decided, and before it commits.
	overtaken := cluster.WithVeto(t.Context(), func(context.Context) error { return cfg.setDrained(t.Context(), "broker-1", true) })
	err = cfg.setDrained(overtaken, "broker-0", true)
	drained, _ := health.ReadDrained(t.Context(), member.Catalog(), "broker")
	if !errors.Is(err, errLast) || len(drained) != 1 {
		t.Errorf("the later drain gave %v, and these are drained: %v", err, drained)
	}
}

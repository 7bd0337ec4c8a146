// Package health keeps which nodes an operator has drained, and has the metrics of all that get no work.
// Packages vitals and crew find the brokers and the compactors that are slow. See docs/internals/formats/health.md.
package health

import (
	"context"
	"fmt"
	"strings"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func drainPrefix(role string) string { return "health/" + role + "/drain/" }

// DrainKeys are no hints: nothing could compute them again. They are in order, and have no values.
var DrainKeys = []catalog.Range{catalog.Prefix(drainPrefix("broker")), catalog.Prefix(drainPrefix("compactor"))}

func decode(role string, items []catalog.Item) (drained map[string]bool) {
	drained = map[string]bool{}
	for _, item := range items {
		drained[strings.TrimPrefix(item.Key, drainPrefix(role))] = true
	}
	return drained
}

// ReadDrained returns the names of a role's drained nodes.
func ReadDrained(ctx context.Context, from catalog.Reader, role string) (map[string]bool, error) {
	view, err := from.Read(ctx, catalog.Latest, catalog.Prefix(drainPrefix(role)))
	if err != nil {
		return nil, fmt.Errorf("reading which %ss are drained: %w", role, err)
	}
	return decode(role, view.Ranges[0]), nil
}

// Follow returns a mirror that calls onChange with the names of a role's drained nodes.
func Follow(from catalog.Reader, role string, onChange func(drained map[string]bool)) *catalog.Mirror {
	return catalog.NewMirror(from, catalog.MirrorConfig{
		Range: catalog.Prefix(drainPrefix(role)), Hint: true,
		OnChange: func(items []catalog.Item) { onChange(decode(role, items)) },
	})
}

// SetDrained takes all work from a node, or lets it have work again. It lasts through restarts.
func SetDrained(ctx context.Context, c *cluster.Cluster, role, name string, drained bool) error {
	key := drainPrefix(role) + name
	op := catalog.Delete(catalog.Key(key))
	if drained {
		op = catalog.Put(key, nil)
	}
	_, err := c.Commit(ctx, cluster.NoObjects, catalog.Txn{Then: []catalog.Op{op}})
	return err
}

// DrainBeside drains a node only while another of its role is not drained. Otherwise it fails with catalog.ErrConflict.
func DrainBeside(ctx context.Context, c *cluster.Cluster, role, name, other string) error {
	_, err := c.Commit(ctx, cluster.NoObjects, catalog.Txn{
		If:   []catalog.Cond{catalog.Empty(catalog.Key(drainPrefix(role) + other))},
		Then: []catalog.Op{catalog.Put(drainPrefix(role)+name, nil)},
	})
	return err
}

package index

import (
	"context"
	"errors"
	"fmt"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// CheckReadable returns cluster.ErrUnreadable if the tables were written before
// the oldest release that is supported.
//
// Such a cluster has no format level, and so passes for one of level.Oldest. What
// gives it away is a root that has a good checksum and still cannot be decoded.
// A bad checksum is damage, which concerns only its own table.
func CheckReadable(ctx context.Context, c *cluster.Cluster) error {
	if c.Level() > level.Oldest {
		return nil
	}
	view, err := c.Catalog().Read(ctx, catalog.Latest, catalog.Prefix(RootPrefix))
	if err != nil {
		return fmt.Errorf("reading the tables' roots: %w", err)
	}
	for _, item := range view.Ranges[0] {
		if _, err := DecodeRoot(item); errors.Is(err, envelope.ErrMalformed) {
			return fmt.Errorf("catalog key %s is intact, but in a format older than any supported release: %w", item.Key, cluster.ErrUnreadable)
		}
	}
	return nil
}

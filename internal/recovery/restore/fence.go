package restore

import (
	"context"
	"errors"
	"fmt"

	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
)

// fenceWriters returns once no writer of an earlier epoch can count a segment as stored that the
// restore will not find, even if it is frozen and the store's clocks are wrong. See package chain.
// It must follow BeginEpoch. horizon is no higher than the old catalog's.
func fenceWriters(ctx context.Context, cfg Config, store *rememberingStore, horizon cluster.Generation) error {
	links, err := cluster.ListChains(ctx, cfg.Store, horizon)
	if err != nil {
		return err
	}
	listed, err := claims.ListSegments(ctx, cfg.Store, horizon)
	if err != nil {
		return err
	}
	unlisted, err := chain.Walk{Store: cfg.Store, From: uint64(horizon), Listed: append(links, listed...)}.Fence(ctx)
	if err != nil {
		return fmt.Errorf("fencing the old cluster's writers: %w", err)
	}
	if len(unlisted.Unreadable) > 0 {
		cfg.Logger.Warn("some old writers are fenced only by their leases, since their links are damaged", "error", fmt.Sprintf("%.1000v", errors.Join(unlisted.Unreadable...)))
	}
	// The fence rests on all of these, so no later listing may leave one out.
	store.remember(append(listed, unlisted.Segments...))
	return nil
}

// fenceKeys is fenceWriters for the offset records and the log objects of keys, in all epochs before the restore's own.
func fenceKeys(ctx context.Context, cfg Config, store *rememberingStore, own uint16) error {
	found, err := cluster.FenceKeys(ctx, cfg.Store, own)
	if err != nil {
		return fmt.Errorf("fencing the old cluster's commits and changes: %w", err)
	}
	if len(found.Unreadable) > 0 {
		cfg.Logger.Warn("some old nodes' commits and changes are fenced only by their leases, since their links are damaged", "error", fmt.Sprintf("%.1000v", errors.Join(found.Unreadable...)))
	}
	store.remember(append(found.Segments, found.LogObjects...))
	return nil
}

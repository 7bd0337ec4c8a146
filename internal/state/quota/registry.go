package quota

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Key holds all quotas.
const Key = "quotas/all"

// maxAttempts bounds how often a change starts again because another came first.
const maxAttempts = 50

// A Registry keeps a broker's copy of the quotas, and changes them.
//
// Quotas decide how fast, and never what. So a broker that cannot reach the catalog,
// or cannot read what it finds there, carries on with the last that it knew.
type Registry struct {
	cluster *cluster.Cluster
	logger  *slog.Logger
	mirror  *catalog.Mirror
	current atomic.Pointer[view]
}

// A view is what a Registry last read.
type view struct {
	set      *Set // an earlier one, if there is damage
	revision catalog.Revision
	damage   error
}

// Open reads the quotas, and waits for the catalog if it must.
func Open(ctx context.Context, member *cluster.Cluster, logger *slog.Logger) (*Registry, error) {
	r := &Registry{cluster: member, logger: logger}
	r.current.Store(new(view))
	r.mirror = catalog.NewMirror(member.Catalog(), catalog.MirrorConfig{Range: catalog.Prefix(Key), Sentinel: Key, OnChange: r.take})
	return r, r.mirror.Await(ctx)
}

func (r *Registry) take(items []catalog.Item) {
	next := new(view)
	for _, item := range items {
		if item.Key == Key {
			next.revision = item.Revision
			next.set, next.damage = decode(item.Value)
		}
	}
	if next.damage != nil {
		r.logger.Error("cannot read the client quotas; keeping the last known until a quota is set again", "key", Key, "error", next.damage)
		next.set = r.Current()
	}
	r.current.Store(next)
}

// Run keeps the copy up to date until ctx ends.
func (r *Registry) Run(ctx context.Context) { r.mirror.Run(ctx) }

// Current returns the quotas as last seen. It is the same pointer until they change.
func (r *Registry) Current() *Set { return r.current.Load().set }

// Latest returns quotas that have every change made before the call.
func (r *Registry) Latest(ctx context.Context) (*Set, error) {
	if err := r.mirror.Sync(ctx); err != nil {
		return nil, err
	}
	return r.Current(), nil
}

// Alter makes all changes or none. If it fails with catalog.ErrUnknown they may
// have been made, and making them again is harmless.
func (r *Registry) Alter(ctx context.Context, changes []Change, validateOnly bool) error {
	for _, c := range changes {
		if err := c.Validate(); err != nil {
			return err
		}
	}
	retry := backoff.Backoff{Min: time.Millisecond, Max: 100 * time.Millisecond}
	for range maxAttempts {
		err := r.tryAlter(ctx, changes, validateOnly)
		if !errors.Is(err, catalog.ErrConflict) {
			return err
		}
		if err := retry.Wait(ctx); err != nil {
			return err
		}
	}
	return fmt.Errorf("changing quotas: %w", catalog.ErrConflict)
}

func (r *Registry) tryAlter(ctx context.Context, changes []Change, validateOnly bool) error {
	if err := r.mirror.Sync(ctx); err != nil {
		return err
	}
	from := r.current.Load()
	// A damaged value is replaced, but not one that a newer program can read.
	if errors.Is(from.damage, envelope.ErrVersion) {
		return fmt.Errorf("catalog key %s: %w", Key, from.damage)
	}
	next := from.set.with(changes)
	value := next.encode()
	if len(next.rates) > MaxEntities || len(value) > maxValueBytes {
		return fmt.Errorf("%w: a cluster can have quotas for %d entities, in %d KiB; use defaults", ErrInvalid, MaxEntities, maxValueBytes>>10)
	}
	if validateOnly {
		return nil
	}
	_, err := r.cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(Key, from.revision)},
		Then: []catalog.Op{catalog.Put(Key, value)},
	})
	if err == nil {
		_ = r.mirror.Sync(ctx) // the change is made; at worst the watch brings it
	}
	return err
}

// ChangedSince reports whether any quotas may have changed since a moment.
func (r *Registry) ChangedSince(ctx context.Context, moment time.Time) bool {
	return r != nil && r.mirror.ChangedSince(ctx, moment)
}

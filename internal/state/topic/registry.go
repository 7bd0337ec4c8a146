package topic

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const maxBackoff = 100 * time.Millisecond

// A Registry keeps a node's copy of the topics, and changes them.
//
// A change that fails with catalog.ErrUnknown may still have been made.
type Registry struct {
	catalog catalog.Catalog
	cluster *cluster.Cluster
	mirror  *catalog.Mirror
	current atomic.Pointer[Set]
	broken  atomic.Pointer[error] // why the newest topics could not be decoded
	turn    chan struct{}         // this node's changes queue, and do not collide
}

// Open reads the topics, and waits for the catalog if it must.
func Open(ctx context.Context, cat catalog.Catalog, c *cluster.Cluster, log *slog.Logger) (*Registry, error) {
	r := &Registry{catalog: cat, cluster: c, turn: make(chan struct{}, 1)}
	r.current.Store(new(Set))
	r.broken.Store(new(error))
	r.mirror = catalog.NewMirror(cat, catalog.MirrorConfig{Range: Keys, Sentinel: freeKey, OnChange: func(items []catalog.Item) {
		set, err := r.Current().next(items)
		if r.broken.Store(&err); err != nil {
			log.Error("cannot read the topics", "error", err)
			return
		}
		r.current.Store(set)
	}})
	if err := r.mirror.Await(ctx); err != nil {
		return nil, err
	}
	return r, *r.broken.Load()
}

// Run keeps Current up to date until ctx ends.
func (r *Registry) Run(ctx context.Context) { r.mirror.Run(ctx) }

// Current returns the topics as last seen, which may be out of date.
func (r *Registry) Current() *Set { return r.current.Load() }

// Sync brings Current up to the moment of the call. It costs one small read,
// shared with other callers.
func (r *Registry) Sync(ctx context.Context) error {
	if err := r.mirror.Sync(ctx); err != nil {
		return err
	}
	return *r.broken.Load()
}

// Create makes a topic.
func (r *Registry) Create(ctx context.Context, spec Spec) (*Topic, error) {
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	t := &Topic{Name: spec.Name, ID: uuid.New(), Partitions: spec.Partitions, Config: maps.Clone(spec.Config), CreatedMs: time.Now().UnixMilli()}
	return t, r.change(ctx, func(s *Set, free *Cell) ([]catalog.Op, error) {
		if s.ByName(spec.Name) != nil {
			return nil, fmt.Errorf("%w: %s", ErrExists, spec.Name)
		}
		t.Table, t.Spans = s.tableName(spec.Name), make([]Span, 1)
		t.Spans[0], *free = allocate(*free, spec.Partitions, true)
		return []catalog.Op{put(t)}, nil
	})
}

// Delete removes a topic. Its lanes, table and objects are left for the sweep.
func (r *Registry) Delete(ctx context.Context, id ID) error {
	return r.change(ctx, func(s *Set, free *Cell) ([]catalog.Op, error) {
		t := s.ByID(id)
		if t == nil {
			return nil, ErrNotFound
		}
		// The sweep keeps nothing for a lane without topics, not even its
		// checkpoint, so such a lane must never get one again.
		if tenants := s.Tenants(free.Lane()); len(tenants) == 1 && tenants[0].Topic == t {
			*free = free.roundedUp()
		}
		return []catalog.Op{catalog.Delete(catalog.Key(namePrefix + t.Name)), catalog.Put(deletedKey, nil)}, nil
	})
}

// Grow raises a topic's number of partitions to total.
func (r *Registry) Grow(ctx context.Context, id ID, total int32) error {
	return r.update(ctx, id, func(t *Topic, free *Cell) error {
		if total <= t.Partitions || total > MaxPartitions {
			return fmt.Errorf("%w: %s has %d, and can grow to at most %d", ErrInvalidPartitions, t.Name, t.Partitions, MaxPartitions)
		}
		// A table's progress is one position for each lane, so a topic must
		// not come back to a lane that it is in.
		lastLane, _ := t.Place(t.Partitions - 1)
		var span Span
		span, *free = allocate(*free, total-t.Partitions, free.Lane() != lastLane)
		t.Spans, t.Partitions = append(slices.Clip(t.Spans), span), total
		return nil
	})
}

// Configure changes a topic's settings. edit gets a copy of them to change,
// and may be called more than once.
func (r *Registry) Configure(ctx context.Context, id ID, edit func(Config) error) error {
	return r.update(ctx, id, func(t *Topic, _ *Cell) error {
		config := Config{}
		maps.Copy(config, t.Config)
		if err := edit(config); err != nil {
			return err
		}
		t.Config = config
		return config.Validate()
	})
}

func (r *Registry) update(ctx context.Context, id ID, edit func(t *Topic, free *Cell) error) error {
	return r.change(ctx, func(s *Set, free *Cell) ([]catalog.Op, error) {
		if s.ByID(id) == nil {
			return nil, ErrNotFound
		}
		t := *s.ByID(id)
		err := edit(&t, free)
		return []catalog.Op{put(&t)}, err
	})
}

func put(t *Topic) catalog.Op { return catalog.Put(namePrefix+t.Name, topicFormat.Marshal(t)) }

// change commits what plan decides from the latest topics.
func (r *Registry) change(ctx context.Context, plan func(s *Set, free *Cell) ([]catalog.Op, error)) error {
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for backoff := time.Millisecond; ; backoff = min(2*backoff, maxBackoff) {
		if err := r.Sync(ctx); err != nil {
			return err
		}
		s := r.Current()
		free := s.free
		ops, err := plan(s, &free)
		if err != nil {
			return err
		}
		_, err = r.catalog.Commit(ctx, catalog.Txn{
			If:   append(r.cluster.Guard(cluster.NoObjects), catalog.Unchanged(freeKey, s.changed)),
			Then: append(ops, catalog.Put(freeKey, freeFormat.Marshal(free))),
		})
		if err == nil {
			_ = r.Sync(ctx) // the change is made; at worst the watch brings it
		}
		if !errors.Is(err, catalog.ErrConflict) {
			return err
		}
		time.Sleep(rand.N(backoff))
	}
}

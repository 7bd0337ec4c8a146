// Package compactor runs one compactor: it folds, commits, merges, expires and
// sweeps its share of the tables.
//
// A compactor has no disk and holds no lock. The shares are a hint, and two
// compactors that disagree about them only do some work twice.
package compactor

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/commit"
	"github.com/tarnhq/tarn/internal/table/fold"
)

// Config is what a Compactor needs.
type Config struct {
	Name        string // unique among the compactors, and the same after a restart
	Catalog     catalog.Catalog
	Store       objstore.Store
	Bucket      string
	Grace       time.Duration
	MemoryBytes int64

	// Now is the clock for retention. See expire.Apply.
	Now func() time.Time

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Compactor is one node.
type Compactor struct {
	cfg     Config
	working atomic.Bool
}

// New returns a Compactor that does nothing until it is Run.
func New(cfg Config) *Compactor { return &Compactor{cfg: cfg} }

// Ready returns nil once the compactor has joined its cluster.
func (c *Compactor) Ready(context.Context) error {
	if !c.working.Load() {
		return errors.New("waiting for the catalog and the store")
	}
	return nil
}

// Run works until ctx ends. It fails only if trying again cannot help.
func (c *Compactor) Run(ctx context.Context) error {
	cfg := c.cfg
	membership, topics, err := c.join(ctx)
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}

	store := &watchedStore{Store: cfg.Store}
	crew := newCrew(cfg.Name, cfg.Catalog, membership, topics)
	committer := commit.New(commit.Config{
		Catalog: cfg.Catalog, Store: store, Bucket: cfg.Bucket, Cluster: membership, Topics: topics,
		Index: index.NewReader(store, int(cfg.MemoryBytes/16)), Grace: cfg.Grace, Owns: crew.OwnsTable, Now: cfg.Now,
		Logger: cfg.Logger, Registerer: cfg.Registerer,
	})
	folder := fold.New(fold.Config{
		Catalog: cfg.Catalog, Store: store, Cluster: membership, Topics: topics,
		MemoryBytes: cfg.MemoryBytes / 4, Proposed: committer.Nudge, Logger: cfg.Logger, Registerer: cfg.Registerer,
	})
	bands := newBands(crew, folder, cfg.Registerer)

	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	for _, run := range []func(context.Context){topics.Run, crew.Run, committer.Run, bands.Run} {
		wg.Go(func() { run(ctx) })
	}
	wg.Go(func() { store.whileAnswering(ctx, cfg.Logger, crew.Announce) })
	c.working.Store(true)
	defer c.working.Store(false)
	return membership.Run(ctx)
}

// join waits for the catalog and the store.
func (c *Compactor) join(ctx context.Context) (*cluster.Cluster, *topic.Registry, error) {
	backoff := catalog.Backoff{Min: 100 * time.Millisecond, Max: 2 * time.Second}
	for {
		var topics *topic.Registry
		membership, err := cluster.Join(ctx, c.cfg.Catalog, c.cfg.Store)
		if err == nil {
			topics, err = topic.Open(ctx, c.cfg.Catalog, membership, c.cfg.Logger)
		}
		if err == nil || errors.Is(err, cluster.ErrMismatch) || backoff.Wait(ctx) != nil {
			return membership, topics, err
		}
		c.cfg.Logger.Warn("cannot join the cluster yet", "error", err)
	}
}

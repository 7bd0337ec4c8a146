// Package latest keeps the last row of each key, for the topics that have table.latest.
//
// Each band of such a topic has a row of small table files, its extracts. Together they are
// what the band's chain would be if compaction had left neither a superseded row nor a tombstone.
// A new file of the table adds an extract, and those that lose rows to it are written again.
// Files are read as soon as they are proposed, so extracts are ready by the table's commit.
//
// Invariant: the extracts follow from the table alone. So they are thrown away at any doubt,
// any number of Keepers may work on a band, and any may stop at any point: a batch takes effect
// with one compare-and-swap of the band's index.Latest. Package live makes Iceberg tables of them.
// See journal/latest.md.
package latest

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// pollEvery is how often a band looks for what nobody nudges it about: expiry, erasure and new columns.
	// It is longer where the whole cluster would otherwise read the catalog more than maxPollsPerS.
	pollEvery    = time.Second
	maxPollsPerS = 50
	// pollsPerAudit is how often it also reads one extract, to find out if they are lost.
	pollsPerAudit = 15

	minRetry, maxRetry = 100 * time.Millisecond, 5 * time.Second
	// tooLargeRetry is how long a band rests that has found no room.
	tooLargeRetry = 10 * time.Minute

	// These are for all bands together.
	maxBatches  = 4
	maxGets     = 64
	maxGetBytes = 64 << 20
)

// Config is what a Keeper needs.
type Config struct {
	Catalog catalog.Reader
	Store   objstore.Store
	Cluster *cluster.Cluster
	Topics  *topic.Registry
	Index   *index.Reader
	// MemoryBytes bounds the keys that it holds.
	MemoryBytes int64
	// Owns is the hint that says which bands to keep.
	Owns func(index.Band) bool

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Keeper keeps the extracts of the bands that it owns up to date.
type Keeper struct {
	Config
	gatherer *objstore.Gatherer
	// Processors are limited so that a long history leaves some for folding.
	batches, processors *semaphore.Weighted

	extractRows, batchBytes int64 // only tests change these

	heldKeys, ownBands, allBands atomic.Int64

	mu    sync.Mutex
	bands map[topic.ID]map[index.Band]*band

	readRows, writtenRows, failures prometheus.Counter
	seconds                         prometheus.Histogram
}

// New returns a Keeper.
func New(cfg Config) *Keeper {
	metrics := promauto.With(cfg.Registerer)
	counter := func(name, help string) prometheus.Counter {
		return metrics.NewCounter(prometheus.CounterOpts{Name: "tarn_latest_" + name, Help: help})
	}
	k := &Keeper{
		Config: cfg, gatherer: objstore.NewGatherer(cfg.Store, maxGets, maxGetBytes),
		batches:     semaphore.NewWeighted(maxBatches * maxBatchBytes),
		processors:  semaphore.NewWeighted(int64(max(2, runtime.GOMAXPROCS(0)/2))),
		extractRows: extractRows, batchBytes: maxBatchBytes,
		bands:       map[topic.ID]map[index.Band]*band{},
		readRows:    counter("read_rows_total", "Rows of tables that were read for the namespace latest."),
		writtenRows: counter("written_rows_total", "Rows that were written to its files."),
		failures:    counter("failures_total", "Times that a band of latest could not be brought up to date."),
		seconds: metrics.NewHistogram(prometheus.HistogramOpts{
			Name: "tarn_latest_refresh_seconds", Help: "Time to bring a band of latest up to date.", Buckets: prometheus.ExponentialBuckets(0.125, 2, 10),
		}),
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "tarn_latest_keys", Help: "Keys of latest that this compactor holds in memory."},
		func() float64 { return float64(k.heldKeys.Load()) })
	return k
}

// Nudge says that a table has new proposals, sooner than polling would.
func (k *Keeper) Nudge(id topic.ID) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, b := range k.bands[id] {
		select {
		case b.nudges <- struct{}{}:
		default:
		}
	}
}

// Run works until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	var set *topic.Set
	var wanted []*topic.Topic
	for backoff.Sleep(ctx, pollEvery/4) == nil {
		if now := k.Topics.Current(); now != set {
			set = now
			wanted = nil
			for _, t := range set.All() {
				if t.Config.KeepsLatest() {
					wanted = append(wanted, t)
				}
			}
		}
		k.assign(ctx, wanted, &running)
	}
}

// assign starts the bands of some topics that are this node's, and stops all others.
func (k *Keeper) assign(ctx context.Context, topics []*topic.Topic, running *sync.WaitGroup) {
	k.mu.Lock()
	defer k.mu.Unlock()
	before := k.bands
	k.bands = map[topic.ID]map[index.Band]*band{}
	var own, all int64
	for _, t := range topics {
		k.bands[t.ID] = map[index.Band]*band{}
		for _, id := range index.BandsOf(t) {
			all++
			if !k.Owns(id) {
				continue
			}
			own++
			b := before[t.ID][id]
			delete(before[t.ID], id)
			if b == nil {
				b = k.newBand(t.ID, id)
				var working context.Context
				working, b.stop = context.WithCancel(ctx)
				running.Go(func() { b.run(working) })
			}
			k.bands[t.ID][id] = b
		}
	}
	k.ownBands.Store(own)
	k.allBands.Store(all)
	for _, bands := range before {
		for _, b := range bands {
			b.stop()
		}
	}
}

func (b *band) run(ctx context.Context) {
	defer b.forget()
	retry := backoff.Backoff{Min: minRetry, Max: maxRetry}
	var patience catalog.Patience
	for polls := 1; ctx.Err() == nil; polls++ {
		err := b.refresh(ctx, polls%pollsPerAudit == 0)
		worthReporting := patience.Exhausted(err)
		if err == nil {
			retry.Reset()
			b.rest(ctx)
			continue
		}
		if ctx.Err() == nil && !errors.Is(err, catalog.ErrConflict) {
			b.failures.Inc()
			if worthReporting {
				b.Logger.Warn("cannot bring a table of latest up to date; will retry", "topic_id", b.topic, "band", b.id, "error", err)
			}
		}
		// The loop ends if ctx does. A commit also conflicts if this node has missed generations.
		if errors.Is(err, errTooLarge) {
			_ = backoff.Sleep(ctx, tooLargeRetry)
		}
		_ = retry.Wait(ctx)
		_ = b.Cluster.Sync(ctx)
	}
}

func (b *band) rest(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-b.nudges:
	case <-time.After(max(pollEvery, time.Duration(b.allBands.Load())*time.Second/maxPollsPerS)):
	}
}

// compute does work that needs only a processor.
func (k *Keeper) compute(ctx context.Context, work func() error) error {
	if err := k.processors.Acquire(ctx, 1); err != nil {
		return err
	}
	defer k.processors.Release(1)
	return work()
}

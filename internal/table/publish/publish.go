// Package publish keeps the tables in an outside catalog, by pointing that at each one's newest metadata.json.
//
// It runs beside the commits, and none waits for it. An outside catalog compares nothing that
// would stop a publisher that was paused, so every pointer is read back, and mended if it is old.
// See docs/use/catalogs.md and journal/publishing-tables.md.
package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/loading"
	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/published"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// Rounds come eight times a grace period, within these bounds.
	minPause, maxPause = time.Second, time.Minute
	// readBackRounds is how many rounds apart a table that has not changed is read back.
	readBackRounds = 5
	// A compactor works on tablesAtOnce, and asks an outside catalog about at most tablesPerSecond.
	tablesAtOnce, tablesPerSecond = 4, 5
	tableTimeout                  = 30 * time.Second
	// proofLife is how long it is taken for proven that the outside catalog can only read.
	proofLife = 10 * time.Minute
)

// A Pointer is what an outside catalog is told of a table.
type Pointer struct {
	Location, Metadata string // URLs
	SchemaID           int
	// Columns reads the store.
	Columns func(context.Context) ([]column.Column, error)
}

// An Entry is what an outside catalog has under a name.
type Entry struct {
	Metadata string // its URL, which is empty unless it is an Iceberg table
	glue     *glueTable
}

// A Target is one namespace of an outside catalog.
type Target interface {
	// Kind is stored, and tells the targets of one cluster apart.
	Kind() string
	// Get returns nil if there is no such table.
	Get(ctx context.Context, table string) (*Entry, error)
	// Set makes the table, and its namespace, unless Get has returned old.
	Set(ctx context.Context, table string, old *Entry, p Pointer) error
	// Remove asks for no file to be deleted.
	Remove(ctx context.Context, table string) error
}

// Outside says where tables are published. The zero value is nowhere.
type Outside struct {
	Targets []Target
	// CheckReadsOnly is that of the objstore.Guest as which those reach the bucket.
	CheckReadsOnly func(ctx context.Context, existing, unneeded string) error
}

// Config is what Run needs.
type Config struct {
	Outside
	Catalog catalog.Reader
	Store   objstore.Store
	Bucket  string
	Cluster *cluster.Cluster
	Topics  *topic.Registry
	Grace   time.Duration
	// Owns tells whether a job is this node's. It is a hint.
	Owns func(key string) bool

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Run publishes this node's share of the tables until ctx ends.
func (cfg Config) Run(ctx context.Context) {
	failing := promauto.With(cfg.Registerer).NewGaugeVec(prometheus.GaugeOpts{
		Name: "tarn_publish_failing_tables", Help: "Tables that this compactor's last round could not bring up to date in an outside catalog.",
	}, []string{"catalog"})
	// A series that is missing could not be told from a compactor that is not scraped.
	for _, target := range []Target{new(REST), new(Glue)} {
		failing.WithLabelValues(target.Kind())
	}
	var targets sync.WaitGroup
	for _, target := range cfg.Targets {
		targets.Go(func() { newPublisher(cfg, target, failing.WithLabelValues(target.Kind())).run(ctx) })
	}
	targets.Wait()
}

// A publisher serves one Target.
type publisher struct {
	Config
	target    Target
	snapshots snapshot.Reader
	pace      *rate.Limiter
	proof     *loading.Cache[struct{}, proof]

	failing    prometheus.Gauge
	complaints rate.Sometimes
	settled    map[topic.ID]*settlement
}

// A proof is the outcome of CheckReadsOnly.
type proof struct {
	err  error
	made time.Time
}

// A settlement is the last time that a table was read back, and was up to date.
type settlement struct {
	root   catalog.Revision
	rounds int // since then
}

func newPublisher(cfg Config, target Target, failing prometheus.Gauge) *publisher {
	return &publisher{
		Config: cfg, target: target, snapshots: snapshot.NewReader(cfg.Store, cfg.Bucket), pace: rate.NewLimiter(tablesPerSecond, tablesAtOnce),
		proof: loading.NewCache[struct{}](1, func(proof) int { return 1 }), failing: failing, complaints: rate.Sometimes{Interval: maxPause},
	}
}

func (p *publisher) run(ctx context.Context) {
	pause := min(max(p.Grace/8, minPause), maxPause)
	for wait := minPause; backoff.Sleep(ctx, wait) == nil; {
		began := time.Now()
		p.round(ctx)
		wait = max(pause-time.Since(began), minPause)
	}
}

// round returns how many tables have failed.
func (p *publisher) round(ctx context.Context) int {
	if last, made := p.proof.Find(struct{}{}); made && (last.err != nil || time.Since(last.made) > proofLife) {
		p.proof.Forget(struct{}{})
	}
	// A round of timeouts is long, so failures show before it ends.
	var failures atomic.Int64
	var work errgroup.Group
	work.SetLimit(tablesAtOnce)
	do := func(what string, job func(context.Context) error) {
		work.Go(func() error {
			briefly, cancel := context.WithTimeout(ctx, tableTimeout)
			defer cancel()
			if err := job(briefly); err != nil && ctx.Err() == nil {
				p.failing.Set(float64(failures.Add(1)))
				p.complaints.Do(func() {
					p.Logger.Warn("cannot publish a table; will retry", "catalog", p.target.Kind(), "topic", what, "error", err)
				})
			}
			return nil
		})
	}

	// These come first, since a topic that is made again needs its old table's name.
	deleted, err := p.deletedTopics(ctx)
	if err != nil {
		do("deleted ones", func(context.Context) error { return err })
	}
	for _, id := range deleted {
		do(id.String(), func(ctx context.Context) error { return p.withdraw(ctx, id) })
	}
	_ = work.Wait() // jobs report their own errors

	topics := p.Topics.Current()
	due, err := p.dueTopics(ctx, topics)
	if err != nil {
		do("all", func(context.Context) error { return err })
	}
	for _, t := range due {
		do(t.Name, func(ctx context.Context) error { return p.publish(ctx, t.ID, topics.TableOf(t), p.settled[t.ID]) })
	}
	_ = work.Wait()
	p.failing.Set(float64(failures.Load()))
	return int(failures.Load())
}

// dueTopics returns those of this node's share whose tables have changed, or must be read back.
func (p *publisher) dueTopics(ctx context.Context, topics *topic.Set) (due []*topic.Topic, _ error) {
	var own []*topic.Topic
	var roots []catalog.Range
	for _, t := range topics.All() {
		if p.Owns(published.Prefix + t.ID.String()) {
			own = append(own, t)
			roots = append(roots, catalog.Range{Start: index.RootKey(t.ID), KeysOnly: true})
		}
	}
	if len(own) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	view, err := p.Catalog.Read(ctx, catalog.Latest, roots...)
	if err != nil {
		return nil, err
	}
	settled := map[topic.ID]*settlement{}
	for i, t := range own {
		s := cmp.Or(p.settled[t.ID], &settlement{})
		settled[t.ID] = s
		s.rounds++
		if root := view.First(i).Revision; root != s.root || root != 0 && s.rounds >= readBackRounds {
			due = append(due, t)
		}
	}
	p.settled = settled
	return due, nil
}

// deletedTopics returns those that still have a record, if it is this node's turn to look.
func (p *publisher) deletedTopics(ctx context.Context) (ids []topic.ID, _ error) {
	if !p.Owns(published.Prefix) {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	keys := catalog.Prefix(published.Prefix)
	keys.KeysOnly = true
	view, err := p.Catalog.Read(ctx, catalog.Latest, keys)
	if err != nil {
		return nil, err
	}
	// Only topics that are newer than the records tell one that is deleted from one that is new.
	if err := p.Topics.Sync(ctx); err != nil {
		return nil, err
	}
	topics := p.Topics.Current()
	for _, item := range view.Ranges[0] {
		id, kind, err := published.ParseKey(item.Key)
		if err == nil && kind == p.target.Kind() && topics.ByID(id) == nil && topics.Damage() == nil {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

var errUnproven = errors.New("nothing is published, since the catalog's role may be able to destroy the only copy of events")

// prove must succeed before the outside catalog is told anything. One check serves many tables.
func (p *publisher) prove(ctx context.Context, id topic.ID, metadata string) error {
	result, err := p.proof.Get(ctx, struct{}{}, func() (proof, error) {
		// If the object is written after all, the sweep takes it like any other that nothing names.
		return proof{p.CheckReadsOnly(ctx, metadata, index.FileName(id, p.Cluster.NewName())), time.Now()}, nil
	})
	if err = cmp.Or(err, result.err); err != nil {
		return fmt.Errorf("%w: %w", errUnproven, err)
	}
	return nil
}

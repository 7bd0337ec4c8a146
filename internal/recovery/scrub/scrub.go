// Package scrub reads stored objects back at a bounded rate, so that damage is
// found before a reader needs the data, and if possible while the objects from
// which it can be repaired still exist. It repairs nothing itself but hole maps.
//
// A compactor scrubs the bands that it owns. Each band has two passes. The quick
// one reads the lanes' checkpoints and unfolded blocks, and the indexes, and
// sees that every table file is there. The slow one reads
// those. They get equal shares of the rate, since on a large cluster
// the slow one takes weeks.
//
// Iceberg metadata is left to package commit, which audits it and can rebuild it.
//
// Where the passes are, and what they have found, is kept in the catalog. That is
// a hint: losing it, or two compactors writing it, only costs some reads.
package scrub

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// minEvery keeps a small cluster from being read over and over.
	minEvery = 10 * time.Second
	// idlePause is how often a Scrubber with nothing to do looks for something.
	idlePause = time.Second
	// retryPause follows a step that the store or the catalog did not answer.
	retryPause = 5 * time.Second
	// saveEvery bounds both the writes to the catalog and the work that a restart repeats.
	saveEvery = 10 * time.Second
	// recheckEvery is how soon, at the latest, a repair clears a finding.
	recheckEvery = time.Minute
	// maxFindings bounds what a band remembers. Further damage is only logged.
	maxFindings = 64
)

// Config is what a Scrubber needs.
type Config struct {
	Catalog catalog.Reader
	Store   objstore.Store
	Cluster *cluster.Cluster
	Topics  *topic.Registry
	Index   *index.Reader // for finding table files; the index itself is read past it

	// BytesPerSecond bounds the reads. With zero, nothing is scrubbed.
	BytesPerSecond int64
	// Every is the least time from the beginning of a pass to that of the next.
	Every time.Duration

	// Owns is the hint that says which bands to scrub.
	Owns func(index.Band) bool
	// Busy reports whether folding needs the node.
	Busy func() bool
	// Borrow waits for memory in which to hold a table file.
	Borrow func(ctx context.Context, bytes int64) (release func(), err error)
	// TableDamaged, if set, is told each time that a topic's index or list of files is found damaged.
	TableDamaged func(topic string)

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Scrubber is one compactor's.
type Scrubber struct {
	cfg     Config
	catalog inspect.Catalog
	store   inspect.Store
	pacer   *pacer

	bands map[index.Band]*band
	// spent is what each job has read, in bytes, since it last had nothing to do.
	spent [jobs]int64

	checked, passes *prometheus.CounterVec
	damaged         *prometheus.GaugeVec
	passSeconds     prometheus.Gauge
}

// A job is a kind of work. The one that has read least goes next.
type job int

const (
	recheck job = iota
	quickPass
	filesPass
	jobs
)

// A band is the progress of one, while this compactor owns it.
type band struct {
	progress
	id        index.Band
	changed   bool // since it was saved
	savedAt   time.Time
	steppedAt [jobs]time.Time

	unchecked []finding // of the recheck that is under way
	checkedAt time.Time
}

// New returns a Scrubber.
func New(cfg Config) *Scrubber {
	cfg.Every = max(cfg.Every, minEvery)
	auto := promauto.With(cfg.Registerer)
	read := auto.NewCounter(prometheus.CounterOpts{Name: "tarn_scrub_read_bytes_total", Help: "Bytes that scrubbing has read from the store."})
	pacer := &pacer{Store: cfg.Store, bytesPerSecond: cfg.BytesPerSecond, read: read}
	s := &Scrubber{
		cfg: cfg, catalog: inspect.Catalog{Reader: cfg.Catalog}, store: inspect.Store{Store: pacer}, pacer: pacer, bands: map[index.Band]*band{},
		checked: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tarn_scrub_checked_total", Help: "What scrubbing has checked, by kind: lane, table (its index) or file.",
		}, []string{"kind"}),
		damaged: auto.NewGaugeVec(prometheus.GaugeOpts{
			Name: "tarn_scrub_damaged", Help: "Lanes, tables and files of this compactor's bands that are known to be damaged. Run `tarn repair`.",
		}, []string{"kind"}),
		passes: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tarn_scrub_passes_total", Help: "Passes over a band that were completed, by kind: quick or files.",
		}, []string{"kind"}),
		passSeconds: auto.NewGauge(prometheus.GaugeOpts{
			Name: "tarn_scrub_pass_seconds", Help: "For how long the oldest unfinished pass over a band's table files has run.",
		}),
	}
	s.report()
	return s
}

// Run scrubs until ctx ends.
func (s *Scrubber) Run(ctx context.Context) {
	if s.cfg.BytesPerSecond <= 0 {
		return
	}
	for ctx.Err() == nil {
		worked, err := s.step(ctx)
		s.report()
		switch {
		case err != nil:
			// An outage, which the compactor's other parts report.
			s.cfg.Logger.Debug("cannot scrub; will try again", "error", err)
			_ = backoff.Sleep(ctx, retryPause)
		case !worked:
			_ = backoff.Sleep(ctx, idlePause)
		}
	}
}

// step checks one lane, table or file, if any is due.
func (s *Scrubber) step(ctx context.Context) (worked bool, _ error) {
	if err := s.followOwnership(ctx); err != nil {
		return false, err
	}
	defer s.save(ctx)
	if s.cfg.Busy() {
		return false, nil
	}
	j, b := s.choose()
	if b == nil {
		return false, nil
	}
	b.steppedAt[j] = time.Now()
	before := s.pacer.charged.Load()
	defer func() { s.spent[j] += s.pacer.charged.Load() - before }()
	// The catalog is not paced by itself, so each step costs what a request does.
	if err := s.pacer.wait(ctx, requestBytes); err != nil {
		return false, err
	}
	if j == recheck {
		return true, s.recheck(ctx, b)
	}
	return true, s.advance(ctx, b, j)
}

// followOwnership loads the progress of the bands that have become this compactor's.
func (s *Scrubber) followOwnership(ctx context.Context) error {
	maps.DeleteFunc(s.bands, func(id index.Band, _ *band) bool { return !s.cfg.Owns(id) })
	for _, id := range index.BandsInUse(s.cfg.Topics.Current()) {
		if s.bands[id] != nil || !s.cfg.Owns(id) {
			continue
		}
		item, err := catalog.Get(ctx, s.catalog, progressKey(id))
		if err != nil {
			return err
		}
		b := &band{id: id}
		if b.progress, err = decodeProgress(item.Value); err != nil {
			// There is none, or it is damaged. All that a new band has is new, so it can wait.
			now := s.cfg.Cluster.Generation()
			b.progress = progress{Quick: pass{Began: now}, Files: pass{Began: now}}
			b.changed = true
		}
		s.bands[id] = b
	}
	return nil
}

// choose returns the job that has had least of the rate, and the band that has
// waited longest for it.
func (s *Scrubber) choose() (next job, chosen *band) {
	var due [jobs]*band
	for j := range jobs {
		for _, b := range s.bands {
			if s.isDue(b, j) && (due[j] == nil || b.steppedAt[j].Before(due[j].steppedAt[j])) {
				due[j] = b
			}
		}
		if due[j] != nil && (chosen == nil || s.spent[j] < s.spent[next]) {
			next, chosen = j, due[j]
		}
	}
	// A job saves nothing up while it is idle, or it would later stop the others.
	for j := range jobs {
		if due[j] == nil {
			s.spent[j] = max(s.spent[j], s.spent[next])
		}
	}
	return next, chosen
}

func (s *Scrubber) isDue(b *band, j job) bool {
	if j == recheck {
		return len(b.unchecked) > 0 || len(b.Findings) > 0 && time.Since(b.checkedAt) >= min(s.cfg.Every, recheckEvery)
	}
	p := b.pass(j)
	return p.At != nil || s.cfg.Cluster.Generation() >= p.Began.After(s.cfg.Every)
}

func (b *band) pass(j job) *pass {
	if j == quickPass {
		return &b.Quick
	}
	return &b.Files
}

// advance checks the next unit of a pass, or ends the pass.
func (s *Scrubber) advance(ctx context.Context, b *band, j job) error {
	p := b.pass(j)
	if p.At == nil {
		p.Began = s.cfg.Cluster.Generation()
	}
	find, name := s.nextQuick, "quick"
	if j == filesPass {
		find, name = s.nextFile, "files"
	}
	next, err := find(ctx, b.id, p.At)
	if err != nil {
		return err
	}
	if next == nil {
		s.passes.WithLabelValues(name).Inc()
	} else if err := s.check(ctx, b, next.unit); err != nil {
		return err
	}
	p.At = next
	b.changed = true
	return nil
}

// recheck checks one of a band's findings again, so that a repair clears it.
func (s *Scrubber) recheck(ctx context.Context, b *band) error {
	if len(b.unchecked) == 0 {
		b.unchecked = slices.Clone(b.Findings)
	}
	if err := s.check(ctx, b, b.unchecked[0].unit); err != nil {
		return err
	}
	b.unchecked = b.unchecked[1:]
	b.checkedAt = time.Now()
	return nil
}

// check verifies a unit and notes the result. It fails only if it has none.
func (s *Scrubber) check(ctx context.Context, b *band, u unit) error {
	damage, err := s.judge(ctx, b.id, u)
	if err != nil {
		return err
	}
	s.checked.WithLabelValues(string(u.Kind)).Inc()

	known := slices.IndexFunc(b.Findings, func(f finding) bool { return f.unit == u })
	if damage != nil {
		s.cfg.Logger.Error("found damage in the bucket; run `"+s.remedy(u)+"`", "in", s.describe(u), "error", damage)
		if t := s.cfg.Topics.Current().ByID(u.Topic); u.Kind == tableKind && t != nil && s.cfg.TableDamaged != nil {
			s.cfg.TableDamaged(t.Name)
		}
	}
	switch {
	case damage == nil && known >= 0:
		s.cfg.Logger.Info("damage that was found is gone", "in", s.describe(u))
		b.Findings = slices.Delete(b.Findings, known, known+1)
	case damage != nil && known < 0 && len(b.Findings) < maxFindings:
		b.Findings = append(b.Findings, finding{u, damage.Error()})
		b.checkedAt = time.Now()
	default:
		return nil
	}
	b.changed = true
	b.savedAt = time.Time{} // at once
	return nil
}

// save writes the progress that has changed, unless it was written a moment ago.
func (s *Scrubber) save(ctx context.Context) {
	for _, b := range s.bands {
		if !b.changed || time.Since(b.savedAt) < saveEvery {
			continue
		}
		b.savedAt = time.Now()
		saving, cancel := context.WithTimeout(ctx, saveEvery)
		_, err := s.cfg.Cluster.Commit(saving, cluster.NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Put(progressKey(b.id), b.encode())}})
		cancel()
		b.changed = err != nil
	}
}

func (s *Scrubber) report() {
	damaged := map[kind]int{laneKind: 0, tableKind: 0, fileKind: 0}
	now := s.cfg.Cluster.Generation()
	oldest := now
	for _, b := range s.bands {
		for _, f := range b.Findings {
			damaged[f.Kind]++
		}
		if b.Files.At != nil {
			oldest = min(oldest, b.Files.Began)
		}
	}
	for kind, n := range damaged {
		s.damaged.WithLabelValues(string(kind)).Set(float64(n))
	}
	s.passSeconds.Set((time.Duration(now-oldest) * cluster.Tick).Seconds())
}

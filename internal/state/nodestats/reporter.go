package nodestats

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// maxAsksWaiting is more than arrive while one report is being written.
	maxAsksWaiting = 16
	// idleStep takes the place of Step while nobody looks.
	idleStep = 10 * time.Second
	// relistSteps of those pass before a node that could not list itself tries again.
	relistSteps = 6
)

// A Reporter speaks for one node.
type Reporter struct {
	Identity
	Catalog catalog.Reader
	Cluster *cluster.Cluster
	// Metrics are the node's own. Without them it is not listed.
	Metrics prometheus.Gatherer
	// Ready returns nil, or why the node should not be sent work.
	Ready func(context.Context) error
}

// Run samples and answers until ctx ends. The node is listed from then on, and
// until Run returns, so one that crashes unseen is still missed by the next look.
func (r Reporter) Run(ctx context.Context) {
	if r.Metrics == nil {
		return
	}
	life := &life{Reporter: r, process: rand.Uint64(), began: time.Now()}
	life.totals = life.gather()
	asks := make(chan ask, maxAsksWaiting)
	var listening sync.WaitGroup
	listening.Go(func() { r.listen(ctx, asks) })
	life.answer(ctx, asks)
	listening.Wait()
	write(context.WithoutCancel(ctx), r.Cluster, catalog.Delete(catalog.Key(r.key())))
}

// listen never polls. An ask that a watch loses is repeated within seconds.
func (r Reporter) listen(ctx context.Context, asks chan<- ask) {
	retry := backoff.Backoff{Min: 100 * time.Millisecond, Max: Step}
	for ctx.Err() == nil {
		if view, err := r.Catalog.Read(ctx, catalog.Latest, catalog.Key(askKey)); err == nil {
			_ = r.Catalog.Watch(ctx, catalog.Key(askKey), view.Revision, func(changes []catalog.Change) {
				for _, c := range changes {
					var a ask
					if askFormat.Unmarshal(c.Value, &a) == nil && len(asks) < cap(asks) {
						asks <- a
					}
				}
			})
		}
		_ = retry.Wait(ctx)
	}
}

// A life is one process's samples.
type life struct {
	Reporter
	process uint64
	began   time.Time
	totals  figures
	samples []sample
}

func (l *life) answer(ctx context.Context, asks <-chan ask) {
	ticker := time.NewTicker(idleStep)
	defer ticker.Stop()
	var (
		listed  = l.send(ctx, 0)
		steps   = 1
		asked   time.Time
		history <-chan time.Time
		unsent  int // samples since the last report that is known to be written
	)
	wanted := func() bool { return time.Since(asked) < askLife }
	// Each node starts at a different count, so that their reports are spread out.
	for count := rand.IntN(windowSteps); ; {
		select {
		case <-ctx.Done():
			return
		case a := <-asks:
			if history == nil && (a.History || !wanted()) {
				history = time.After(rand.N(time.Duration(min(max(a.SpreadMs, 1), askLife.Milliseconds())) * time.Millisecond))
			}
			asked, steps = time.Now(), max(a.Steps, 1)
		case <-history:
			l.sample()
			ticker.Reset(Step)
			if history, unsent = nil, windowSteps; l.send(ctx, unsent) {
				unsent = 0
			}
		case <-ticker.C:
			l.sample()
			switch count, unsent = count+1, unsent+1; {
			case !wanted():
				ticker.Reset(idleStep)
				listed = listed || count%relistSteps == 0 && l.send(ctx, 0)
			// The last report's samples go again, in case a watch lost it.
			case count%steps == 0 && l.send(ctx, unsent+steps):
				unsent = 0
			}
		}
	}
}

func (l *life) gather() figures {
	families, _ := l.Metrics.Gather() // one broken collector spoils only its own metrics
	return totals(families)
}

func (l *life) sample() {
	now := l.gather()
	s := sample{endMs: time.Since(l.began).Milliseconds(), figures: now.since(l.totals)}
	if n := len(l.samples); n > 0 {
		s.startMs = l.samples[n-1].endMs
	}
	if s.endMs > s.startMs {
		l.samples, l.totals = newest(append(l.samples, s), windowSteps), now
	}
	for len(l.samples) > 0 && s.endMs-l.samples[0].endMs > (Window+askLife).Milliseconds() {
		l.samples = l.samples[1:]
	}
}

func newest(samples []sample, n int) []sample { return samples[max(len(samples)-n, 0):] }

// send reports the newest n samples.
func (l *life) send(ctx context.Context, n int) bool {
	r := report{Identity: l.Identity, process: l.process, samples: newest(l.samples, n)}
	if err := l.Ready(ctx); err != nil {
		r.trouble = err.Error()
	}
	r.ageMs = time.Since(l.began).Milliseconds()
	return write(ctx, l.Cluster, catalog.Put(l.key(), r.encode()))
}

// write is guarded like any other. Revisions added to an empty or rolled-back
// catalog would help it to pass for the right one.
func write(ctx context.Context, c *cluster.Cluster, op catalog.Op) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := c.Commit(ctx, cluster.NoObjects, catalog.Txn{Then: []catalog.Op{op}})
	return err == nil
}

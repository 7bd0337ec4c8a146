// Package rejoin gives a node a fresh set of parts for each run of the catalog.
//
// A catalog that has restarted may have been rolled back, and then gives the same revisions out
// again for other contents. No cache can tell, so none is kept: the node stops all its parts, and
// joins the cluster as it does when it starts. The process and its listening sockets stay.
package rejoin

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/state/cluster"
)

// A Run is a node's life within one run of the catalog.
type Run struct {
	// Registerer forgets its metrics when the run ends, so that the next run's parts can have the same.
	Registerer prometheus.Registerer
	// End is for cluster.StartConfig.OnRestart.
	End func()
	// Ended is done once End has been called.
	Ended context.Context
	// Process is for cluster.StartConfig, and the same in every run.
	Process *cluster.Process
}

// EachRun calls live until it returns for another reason than a restart of the catalog. live must have stopped all its parts by then.
func EachRun(ctx context.Context, metrics prometheus.Registerer, log *slog.Logger, live func(Run) error) error {
	process := new(cluster.Process)
	for {
		ended, cancel := context.WithCancel(context.WithoutCancel(ctx))
		endedAt := sync.OnceValue(time.Now)
		end := func() {
			endedAt()
			cancel()
		}
		scope := &scopedRegisterer{outer: metrics}
		err := live(Run{Registerer: scope, End: end, Ended: ended, Process: process})
		restarted := ended.Err() != nil
		end()
		switch {
		case !restarted:
			return err
		case ctx.Err() != nil:
			return nil
		}
		scope.unregisterAll()
		log.Info("the catalog has restarted; dropping all that was read from it, and joining again", "stopping_took", time.Since(endedAt()).Round(time.Millisecond))
	}
}

// Bound returns a context that ends with ctx or with the run.
func (r Run) Bound(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	release := context.AfterFunc(r.Ended, cancel)
	return ctx, func() {
		release()
		cancel()
	}
}

// A scopedRegisterer remembers what it has passed on. outer may be nil.
type scopedRegisterer struct {
	outer prometheus.Registerer

	mu         sync.Mutex
	collectors []prometheus.Collector
}

func (s *scopedRegisterer) Register(c prometheus.Collector) error {
	if s.outer == nil {
		return nil
	}
	if err := s.outer.Register(c); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.collectors = append(s.collectors, c)
	return nil
}

func (s *scopedRegisterer) MustRegister(collectors ...prometheus.Collector) {
	for _, c := range collectors {
		if err := s.Register(c); err != nil {
			panic(err)
		}
	}
}

func (s *scopedRegisterer) Unregister(c prometheus.Collector) bool {
	return s.outer != nil && s.outer.Unregister(c)
}

func (s *scopedRegisterer) unregisterAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.collectors {
		s.Unregister(c)
	}
	s.collectors = nil
}

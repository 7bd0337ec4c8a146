package compactor

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	checkEvery = time.Second
	// probeTimeout is long enough for a hedged request, however unlucky.
	probeTimeout = 4 * time.Second
	probeObject  = "probe" // never written: being told so is an answer too
)

// A watchedStore notices when the store stops answering this node. A compactor
// that reaches only the catalog would otherwise keep its bands, and fold none.
type watchedStore struct {
	objstore.Store
	waiting  atomic.Int64
	answered atomic.Bool // since the last check
}

func (s *watchedStore) Get(ctx context.Context, name string, r objstore.Range) (data []byte, err error) {
	s.waiting.Add(1)
	defer func() { s.done(err) }()
	return s.Store.Get(ctx, name, r)
}

func (s *watchedStore) Put(ctx context.Context, name string, data []byte) (err error) {
	s.waiting.Add(1)
	defer func() { s.done(err) }()
	return s.Store.Put(ctx, name, data)
}

func (s *watchedStore) done(err error) {
	if s.waiting.Add(-1); err == nil {
		s.answered.Store(true)
	}
}

func (s *watchedStore) probe(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := s.Store.Get(ctx, probeObject, objstore.Whole)
	return err == nil || errors.Is(err, objstore.ErrNotFound)
}

// whileAnswering keeps run going for as long as the store answers, until ctx ends.
func (s *watchedStore) whileAnswering(ctx context.Context, log *slog.Logger, run func(context.Context)) {
	tick := time.NewTicker(checkEvery)
	defer tick.Stop()
	await := func(condition func() bool) bool {
		for {
			select {
			case <-ctx.Done():
				return false
			case <-tick.C:
			}
			if condition() {
				return ctx.Err() == nil
			}
		}
	}
	for {
		running, stop := context.WithCancel(ctx)
		var wg sync.WaitGroup
		wg.Go(func() { run(running) })
		silent := await(func() bool {
			return !s.answered.Swap(false) && s.waiting.Load() > 0 && !s.probe(ctx) && !s.answered.Load()
		})
		stop()
		if wg.Wait(); !silent {
			return
		}
		log.Warn("the store does not answer; leaving this compactor's work to the others until it does")
		if !await(func() bool { return s.probe(ctx) }) {
			return
		}
		log.Info("the store answers again")
	}
}

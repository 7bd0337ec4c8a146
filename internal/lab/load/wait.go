package load

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

const awaitEvery = 100 * time.Millisecond

// crew is goroutines that are stopped together.
type crew struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

func newCrew(ctx context.Context) *crew {
	c := new(crew)
	c.ctx, c.cancel = context.WithCancel(ctx)
	return c
}

func (c *crew) start(work func(context.Context)) { c.running.Go(func() { work(c.ctx) }) }

func (c *crew) stop() {
	c.cancel()
	c.running.Wait()
}

// sleep reports false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// await waits until left returns 0. It gives up once that number has not
// changed for the run's timeout.
func (r *run) await(ctx context.Context, left func() int64) bool {
	last, changed := int64(-1), time.Now()
	for {
		now := left()
		if now == 0 {
			return true
		}
		if now != last {
			last, changed = now, time.Now()
		}
		if time.Since(changed) > r.config.StallTimeout || !sleep(ctx, awaitEvery) {
			return false
		}
	}
}

// persist tries until it succeeds or ctx ends, and backs off as stock clients do.
func persist[T any](ctx context.Context, r *run, what string, attempt func() (T, error)) (T, error) {
	for wait := retryBackoff; ; wait = min(2*wait, time.Second) {
		value, err := attempt()
		if err == nil || ctx.Err() != nil {
			return value, err
		}
		r.trouble(what, err)
		if !sleep(ctx, wait) {
			return value, err
		}
	}
}

// Trouble counts errors of one kind. Clients retry them, so they break no promise.
type Trouble struct {
	Kind  string `json:"kind"`
	Count int64  `json:"count"`
	Last  string `json:"last"`
}

func (r *run) trouble(what string, err error) {
	if code, ok := errors.AsType[*kerr.Error](err); ok {
		what += ": " + code.Message
	}
	r.troubleMu.Lock()
	defer r.troubleMu.Unlock()
	t := r.troubles[what]
	if t == nil {
		t = &Trouble{Kind: what}
		r.troubles[what] = t
	}
	t.Count++
	t.Last, _, _ = strings.Cut(err.Error(), "\n")
}

func (r *run) allTroubles() (all []Trouble) {
	r.troubleMu.Lock()
	defer r.troubleMu.Unlock()
	for t := range maps.Values(r.troubles) {
		all = append(all, *t)
	}
	slices.SortFunc(all, func(a, b Trouble) int { return strings.Compare(a.Kind, b.Kind) })
	return all
}

package catalog

import (
	"context"
	"sync"
	"time"
)

// Fresh lets concurrent callers share one call of a function without giving up
// linearizability: a caller shares a call only if it began after the caller
// arrived. Joining a call that is under way, as singleflight does, could miss
// a write that was acknowledged in between.
//
// One call runs at a time, unless f is Overlapping. All who arrive meanwhile share the next.
type Fresh[T any] struct {
	fn           func(context.Context) (T, error)
	overlapAfter time.Duration

	mu      sync.Mutex
	running bool
	next    *freshCall[T] // not yet begun
}

type freshCall[T any] struct {
	ctx     context.Context
	cancel  context.CancelFunc
	waiters int // guarded by Fresh.mu
	done    chan struct{}
	value   T
	err     error
}

// NewFresh returns a Fresh that calls fn. The context of a call ends when all
// who waited for it have given up.
func NewFresh[T any](fn func(context.Context) (T, error)) *Fresh[T] {
	return &Fresh[T]{fn: fn}
}

// Overlapping lets the next call begin once one has taken so long. It returns f, and must come before any Get.
func (f *Fresh[T]) Overlapping(after time.Duration) *Fresh[T] {
	f.overlapAfter = after
	return f
}

// Get returns the result of a call that began after Get did. Others may hold
// the same value.
func (f *Fresh[T]) Get(ctx context.Context) (T, error) {
	f.mu.Lock()
	if f.next == nil {
		f.next = &freshCall[T]{done: make(chan struct{})}
		f.next.ctx, f.next.cancel = context.WithCancel(context.WithoutCancel(ctx))
	}
	call := f.next
	call.waiters++
	if !f.running {
		f.running = true
		go f.run()
	}
	f.mu.Unlock()

	select {
	case <-call.done:
		return call.value, call.err
	case <-ctx.Done():
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if call.waiters--; call.waiters == 0 {
		call.cancel()
		if f.next == call {
			f.next = nil
		}
	}
	var zero T
	return zero, ctx.Err()
}

// run makes calls for as long as somebody waits for one.
func (f *Fresh[T]) run() {
	for {
		f.mu.Lock()
		call := f.next
		f.next, f.running = nil, call != nil
		f.mu.Unlock()
		if call == nil {
			return
		}
		var relief *time.Timer
		if f.overlapAfter > 0 {
			relief = time.AfterFunc(f.overlapAfter, f.run)
		}
		call.value, call.err = f.fn(call.ctx)
		call.cancel()
		close(call.done)
		if relief != nil && !relief.Stop() {
			return // another goroutine makes the further calls
		}
	}
}

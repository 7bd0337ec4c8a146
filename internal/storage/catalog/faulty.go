package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

var errInjected = errors.New("catalog: injected fault")

// Faults says how a Faulty misbehaves. Each float is a chance from 0 to 1,
// drawn for each call or delivery. The zero value is no faults.
type Faults struct {
	Latency    time.Duration // each request and each reply takes up to this long
	FailBefore float64       // a Read or Commit fails without reaching the catalog
	LoseReply  float64       // a Commit reaches the catalog and reports ErrUnknown
	LandLate   float64       // a Commit reports ErrUnknown and reaches the catalog afterwards
	LateBy     time.Duration // by up to this much; five seconds if zero
	DropWatch  float64       // a delivery is silently left out
	BreakWatch float64       // the watch ends in place of a delivery
	WatchDelay time.Duration // each delivery waits up to this long
}

// A Hook stands between a Commit and the catalog. Calling send applies txn,
// even if ctx has ended. So a hook can pause a commit, refuse it, lose its
// reply, or keep send and let the commit land much later.
type Hook func(ctx context.Context, txn Txn, send func() (Result, error)) (Result, error)

// Faulty is one node's unreliable connection to a Catalog.
type Faulty struct {
	inner  Catalog
	closed context.Context
	close  context.CancelFunc
	late   sync.WaitGroup

	mu      sync.Mutex
	rand    *rand.Rand
	faults  Faults
	hook    Hook
	cut     bool
	changed chan struct{} // closed and replaced when cut changes
}

// NewFaulty wraps inner. If commits may land late, call Close at the end.
func NewFaulty(inner Catalog, seed uint64, faults Faults) *Faulty {
	f := &Faulty{inner: inner, rand: rand.New(rand.NewPCG(seed, 0)), faults: faults, changed: make(chan struct{})}
	f.closed, f.close = context.WithCancel(context.Background())
	return f
}

// Close drops the commits that have yet to land.
func (f *Faulty) Close() {
	f.mu.Lock()
	f.close()
	f.mu.Unlock()
	f.late.Wait()
}

// SetFaults replaces the faults.
func (f *Faulty) SetFaults(faults Faults) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.faults = faults
}

// SetHook replaces the hook. Nil removes it.
func (f *Faulty) SetHook(hook Hook) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hook = hook
}

// CutOff cuts or heals the connection. While it is cut, reads wait, commits
// time out, watches fall silent and announced keys expire.
func (f *Faulty) CutOff(cut bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cut = cut
	close(f.changed)
	f.changed = make(chan struct{})
}

// Read implements Catalog.
func (f *Faulty) Read(ctx context.Context, at Revision, ranges ...Range) (View, error) {
	faults, _ := f.settings()
	if err := f.await(ctx, false); err != nil {
		return View{}, err
	}
	_ = backoff.Sleep(ctx, f.upTo(faults.Latency))
	if f.chance(faults.FailBefore) {
		return View{}, errInjected
	}
	view, err := f.inner.Read(ctx, at, ranges...)
	if err := backoff.Sleep(ctx, f.upTo(faults.Latency)); err != nil {
		return View{}, err
	}
	return view, err
}

// Commit implements Catalog.
func (f *Faulty) Commit(ctx context.Context, txn Txn) (Result, error) {
	if err := txn.check(); err != nil {
		return Result{}, err
	}
	unknown := fmt.Errorf("%w: %w", ErrUnknown, errInjected)
	faults, hook := f.settings()
	connect, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if f.await(connect, false) != nil || backoff.Sleep(ctx, f.upTo(faults.Latency)) != nil || f.chance(faults.FailBefore) {
		return Result{}, unknown
	}

	// The caller may reuse its buffers once Commit returns.
	txn = txn.clone()
	send := func() (Result, error) { return f.inner.Commit(context.WithoutCancel(ctx), txn) }
	if hook != nil {
		direct := send
		send = func() (Result, error) { return hook(ctx, txn, direct) }
	}
	if f.chance(faults.LandLate) {
		f.landLate(faults.LateBy, send)
		return Result{}, unknown
	}
	result, err := send()
	if backoff.Sleep(ctx, f.upTo(faults.Latency)) != nil || f.chance(faults.LoseReply) {
		return Result{}, unknown
	}
	return result, err
}

func (f *Faulty) landLate(by time.Duration, send func() (Result, error)) {
	if by == 0 {
		by = 5 * time.Second
	}
	delay := f.upTo(by)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed.Err() == nil {
		f.late.Go(func() {
			if backoff.Sleep(f.closed, delay) == nil {
				_, _ = send() // nobody is left to hear the outcome
			}
		})
	}
}

// Watch implements Catalog.
func (f *Faulty) Watch(ctx context.Context, r Range, after Revision, deliver func([]Change)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := f.inner.Watch(ctx, r, after, func(changes []Change) {
		faults, _ := f.settings()
		switch {
		case f.await(ctx, false) != nil || backoff.Sleep(ctx, f.upTo(faults.WatchDelay)) != nil:
		case f.chance(faults.BreakWatch):
			cancel(errWatchBroken)
		case !f.chance(faults.DropWatch):
			deliver(changes)
		}
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// Announce implements Catalog.
func (f *Faulty) Announce(ctx context.Context, key string, value []byte, ttl time.Duration) {
	for f.await(ctx, false) == nil {
		lease, expire := context.WithCancel(ctx)
		var wg sync.WaitGroup
		wg.Go(func() { f.inner.Announce(lease, key, value, ttl) })
		for healed := true; healed && f.await(ctx, true) == nil; {
			grace, cancel := context.WithTimeout(ctx, ttl)
			healed = f.await(grace, false) == nil
			cancel()
		}
		expire()
		wg.Wait()
	}
}

// await returns nil once the connection is cut, or healed, as asked.
func (f *Faulty) await(ctx context.Context, cut bool) error {
	for ctx.Err() == nil {
		f.mu.Lock()
		now, changed := f.cut, f.changed
		f.mu.Unlock()
		if now == cut {
			return nil
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
	return ctx.Err()
}

func (f *Faulty) settings() (Faults, Hook) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.faults, f.hook
}

func (f *Faulty) chance(p float64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return p > 0 && f.rand.Float64() < p
}

func (f *Faulty) upTo(d time.Duration) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Duration(f.rand.Int64N(int64(d) + 1))
}

func (t Txn) clone() Txn {
	conds := func(in []Cond) (out []Cond) {
		for _, c := range in {
			c.value = cloneValue(c.value)
			out = append(out, c)
		}
		return out
	}
	ops := func(in []Op) (out []Op) {
		for _, op := range in {
			op.value = cloneValue(op.value)
			out = append(out, op)
		}
		return out
	}
	out := Txn{If: conds(t.If), Then: ops(t.Then)}
	for _, p := range t.Parts {
		out.Parts = append(out.Parts, Part{If: conds(p.If), Then: ops(p.Then), Else: p.Else})
	}
	return out
}

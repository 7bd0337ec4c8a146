package objstore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"time"
)

// ErrInjected is the error of every failure that a Faulty store makes up.
var ErrInjected = errors.New("objstore: injected fault")

// An Op is a kind of request.
type Op string

// The kinds of request.
const (
	OpPut    Op = "put"
	OpGet    Op = "get"
	OpList   Op = "list"
	OpDelete Op = "delete"
)

// A Call is one use of a Store, as a Hook sees it.
type Call struct {
	Op    Op
	Name  string   // the object; for a list, the prefix; for a delete, the first name
	Names []string // all the names of a delete
	Range Range    // of a get
}

// A Hook stands in the way of every call. It may block, to pause the caller,
// and may return an error with or without having called do, which performs the
// call. do ignores the caller's context: a request that has left a node can
// land at any later time.
type Hook func(ctx context.Context, c Call, do func() error) error

// Faults are the chances, from 0 to 1, that a call goes wrong in each way.
type Faults struct {
	FailBefore float64 // fails, and does not act
	FailAfter  float64 // acts, then fails
	LandLate   float64 // fails, then acts up to MaxLate later

	MinDelay, MaxDelay time.Duration // every call waits for a time between these
	MaxLate            time.Duration
}

// Faulty wraps a Store with seeded faults and a hook. Give each simulated node
// its own, around a shared Memory, to pause or cut off one node alone.
type Faulty struct {
	inner Store
	late  sync.WaitGroup

	mu     sync.Mutex
	rand   *rand.Rand
	faults Faults
	hook   Hook
}

// NewFaulty wraps inner. It behaves well until SetFaults or SetHook is called.
func NewFaulty(inner Store, seed uint64) *Faulty {
	return &Faulty{inner: inner, rand: rand.New(rand.NewPCG(seed, 0))}
}

// SetFaults applies to the calls that begin after it.
func (f *Faulty) SetFaults(faults Faults) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.faults = faults
}

// SetHook applies to the calls that begin after it. Nil removes the hook.
func (f *Faulty) SetHook(h Hook) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hook = h
}

// Wait returns once every call that lands late has landed.
func (f *Faulty) Wait() { f.late.Wait() }

// Put implements Store.
func (f *Faulty) Put(ctx context.Context, name string, data []byte) error {
	return f.run(ctx, Call{Op: OpPut, Name: name}, func(ctx context.Context) error {
		return f.inner.Put(ctx, name, data)
	})
}

// Get implements Store.
func (f *Faulty) Get(ctx context.Context, name string, r Range) ([]byte, error) {
	var data []byte
	err := f.run(ctx, Call{Op: OpGet, Name: name, Range: r}, func(ctx context.Context) (err error) {
		data, err = f.inner.Get(ctx, name, r)
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

// List implements Store. A listing that fails after acting yields half of its
// objects first.
func (f *Faulty) List(ctx context.Context, prefix string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		var found []Object
		err := f.run(ctx, Call{Op: OpList, Name: prefix}, func(ctx context.Context) error {
			for o, err := range f.inner.List(ctx, prefix) {
				if err != nil {
					return err
				}
				found = append(found, o)
			}
			return nil
		})
		if err != nil {
			found = found[:len(found)/2]
		}
		for _, o := range found {
			if !yield(o, nil) {
				return
			}
		}
		if err != nil {
			yield(Object{}, err)
		}
	}
}

// Delete implements Store.
func (f *Faulty) Delete(ctx context.Context, names ...string) error {
	if len(names) == 0 {
		return nil
	}
	names = append([]string(nil), names...) // a late landing outlives the caller's slice
	return f.run(ctx, Call{Op: OpDelete, Name: names[0], Names: names}, func(ctx context.Context) error {
		return f.inner.Delete(ctx, names...)
	})
}

func (f *Faulty) run(ctx context.Context, c Call, act func(context.Context) error) error {
	f.mu.Lock()
	faults, hook := f.faults, f.hook
	fate := f.rand.Float64()
	delay := faults.MinDelay + time.Duration(f.rand.Float64()*float64(max(faults.MaxDelay-faults.MinDelay, 0)))
	lateness := time.Duration(f.rand.Float64() * float64(faults.MaxLate))
	f.mu.Unlock()

	if err := sleep(ctx, delay); err != nil {
		return fmt.Errorf("%s %s: %w", c.Op, c.Name, err)
	}
	do := func() error { return act(context.WithoutCancel(ctx)) }
	if hook != nil {
		unhooked := do
		do = func() error { return hook(ctx, c, unhooked) }
	}
	switch {
	case fate < faults.FailBefore:
	case fate < faults.FailBefore+faults.FailAfter:
		_ = do() // the reply is lost
	case fate < faults.FailBefore+faults.FailAfter+faults.LandLate:
		if c.Op == OpPut || c.Op == OpDelete {
			f.late.Go(func() {
				time.Sleep(lateness)
				_ = do() // nobody is waiting for the reply
			})
		}
	default:
		return do()
	}
	return fmt.Errorf("%s %s: %w", c.Op, c.Name, ErrInjected)
}

// ProveDates implements Store.
func (f *Faulty) ProveDates(ctx context.Context) { f.inner.ProveDates(ctx) }

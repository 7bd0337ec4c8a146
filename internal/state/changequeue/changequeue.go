// Package changequeue commits a node's changes to one registry, such as the topics, in shared transactions.
// See journal/changes-of-topics.md.
//
// Every change to a registry compares one key, so two that are under way at once collide. To make them
// one after another costs three round trips each, and lets one that must wait hold up all behind it.
//
// So changes are made in rounds. A round reads the registry, plans each waiting change on a draft that
// has those before it, and commits them together. Each keeps its own context: its vetoes
// (cluster.WithVeto) stop only itself, and its caller can leave at any time.
package changequeue

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// The rest of a transaction is for the registry's own keys, and for the list of those that are written.
	maxOps   = catalog.MaxOps - 8
	maxBytes = catalog.MaxBytes / 3

	// The pauses after a collision with another node.
	minPause, maxPause = time.Millisecond, 100 * time.Millisecond
)

// A Registry is what a Queue changes. D is its draft. Its methods are called by one goroutine at a time.
type Registry[D any] struct {
	// Draft reads the latest state.
	Draft func(context.Context) (D, error)
	// Commit writes ops, and fails with catalog.ErrConflict if the state is no longer the one that the draft began with.
	Commit func(_ context.Context, _ D, ops []catalog.Op) error
	// Committed, if set, is called before the callers hear of their success, unless they stop waiting.
	Committed func(context.Context)
}

// A Change is planned anew in each round, until it is made or refused.
type Change[D any] struct {
	Context context.Context
	// Plan must leave the draft as it is. It is never called once Do has returned.
	Plan func(D) (Edit, error)
}

// An Edit is what a Change writes. The zero Edit is for one that finds nothing to do.
type Edit struct {
	Ops []catalog.Op // of single keys
	// Apply enters it into the draft, if the round has room for it.
	Apply func()
}

// Later is the error of a Plan that wants to be asked again after so long. Other changes go ahead meanwhile.
type Later time.Duration

func (l Later) Error() string { return "the change must wait " + time.Duration(l).String() }

// A Queue has a goroutine only while somebody waits. Its callers bound how many do.
type Queue[D any] struct {
	registry Registry[D]
	arrived  chan struct{}
	turn     chan struct{} // keeps a goroutine that is ending from the next

	mu      sync.Mutex
	waiting []*entry[D] // in order of arrival
	stop    context.CancelFunc
}

// New returns an empty Queue.
func New[D any](r Registry[D]) *Queue[D] {
	return &Queue[D]{registry: r, arrived: make(chan struct{}, 1), turn: make(chan struct{}, 1)}
}

// An entry is a Change that has not ended.
type entry[D any] struct {
	Change[D]
	due time.Time // only the Queue's goroutine uses it

	// lock is held while the caller's code runs, and guards the rest. It is a channel, since that code may wait.
	lock  chan struct{}
	sent  bool // a commit that has it may be under way
	made  bool // that commit has succeeded
	ended chan struct{}
	err   error
}

// with calls do, unless e has ended.
func (e *entry[D]) with(do func()) (called bool) {
	e.lock <- struct{}{}
	defer func() { <-e.lock }()
	select {
	case <-e.ended:
		return false
	default:
		do()
		return true
	}
}

// Do makes one change. If it fails with catalog.ErrUnknown, the change may still have been made.
func (q *Queue[D]) Do(ctx context.Context, plan func(D) (Edit, error)) error {
	return q.DoAll(Change[D]{ctx, plan})[0]
}

// DoAll is Do for changes that are planned in this order, unless one asks for Later.
func (q *Queue[D]) DoAll(changes ...Change[D]) []error {
	entries := make([]*entry[D], len(changes))
	for i, change := range changes {
		entries[i] = &entry[D]{Change: change, lock: make(chan struct{}, 1), ended: make(chan struct{})}
	}
	q.enter(entries)

	errs := make([]error, len(changes))
	for i, e := range entries {
		select {
		case <-e.ended:
		case <-e.Context.Done():
			e.with(func() { q.end(e, e.givenUp()) })
		}
		errs[i] = e.err
	}
	for _, err := range errs {
		if p, panicked := errors.AsType[panicError](err); panicked {
			panic(p)
		}
	}
	return errs
}

// A panicError takes a Plan's panic to its caller's goroutine, where it costs only one request.
type panicError string

func (p panicError) Error() string { return string(p) }

func (e *entry[D]) plan(draft D) (_ Edit, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = panicError(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
		}
	}()
	return e.Plan(draft)
}

func (e *entry[D]) givenUp() error {
	switch {
	case e.made:
		return nil
	case e.sent:
		return errors.Join(catalog.ErrUnknown, e.Context.Err())
	}
	return e.Context.Err()
}

func (q *Queue[D]) enter(entries []*entry[D]) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 && len(entries) > 0 {
		var ctx context.Context
		ctx, q.stop = context.WithCancel(context.Background())
		go q.run(ctx)
	}
	q.waiting = append(q.waiting, entries...)
	wake.Notify(q.arrived)
}

// end gives e its outcome. The caller holds e's lock.
func (q *Queue[D]) end(e *entry[D], err error) {
	q.mu.Lock()
	q.waiting = slices.DeleteFunc(q.waiting, func(other *entry[D]) bool { return other == e })
	if len(q.waiting) == 0 {
		q.stop()
	}
	q.mu.Unlock()
	e.err = err
	close(e.ended)
}

func (q *Queue[D]) endAll(entries []*entry[D], err error) {
	for _, e := range entries {
		e.with(func() { q.end(e, err) })
	}
}

// run makes rounds until nobody waits, which ends ctx.
func (q *Queue[D]) run(ctx context.Context) {
	q.turn <- struct{}{}
	defer func() { <-q.turn }()
	pause := backoff.Backoff{Min: minPause, Max: maxPause}
	for ctx.Err() == nil {
		entries, next := q.due(ctx)
		switch {
		case len(entries) == 0:
			select {
			case <-q.arrived:
			case <-time.After(time.Until(next)):
			case <-ctx.Done():
			}
		case q.makeRound(ctx, entries):
			_ = pause.Wait(ctx) // the loop ends with ctx
		default:
			pause.Reset()
		}
	}
}

// due returns the entries for a round, and when the first of the others is due.
func (q *Queue[D]) due(ctx context.Context) (entries []*entry[D], next time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if ctx.Err() != nil {
		return nil, next // those who wait now are the next goroutine's
	}
	now := time.Now()
	for _, e := range q.waiting {
		if !e.due.After(now) {
			entries = append(entries, e)
		} else if next.IsZero() || e.due.Before(next) {
			next = e.due
		}
	}
	return entries, next
}

// makeRound ends those entries whose outcome it learns. The others go on waiting.
func (q *Queue[D]) makeRound(ctx context.Context, entries []*entry[D]) (collided bool) {
	// All came before this read began, so none is answered from an older state.
	draft, err := q.registry.Draft(ctx)
	if err != nil {
		q.endAll(entries, err)
		return false
	}
	r := &round[D]{queue: q, draft: draft, written: map[string]bool{}, answers: map[*entry[D]]error{}}
	for _, e := range entries {
		e.with(func() { r.plan(e) })
		if r.full {
			break
		}
	}
	if len(r.writers) == 0 {
		return false
	}

	err = q.registry.Commit(cluster.WithVeto(ctx, r.veto), draft, r.ops)
	unknown := errors.Is(err, catalog.ErrUnknown)
	collided = !unknown && errors.Is(err, catalog.ErrConflict)
	switch {
	case err == nil:
		r.succeed(ctx)
	case collided, !unknown && errors.Is(err, errVetoed):
		r.withdraw()
	default:
		q.endAll(r.writers, err)
	}
	return collided
}

package live

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/table/fold"

	"github.com/tarnhq/tarn/internal/state/topic"
)

// A caller cannot share a load that began before it came. So it waits for the next, and on a slow store
// it could spend half of its time before that even begins. The next load therefore begins after overlapAfter at
// the latest. It takes over what the last one has folded or is folding, and folds only the rest.
// See journal/overlapping-union-reads.md.

// overlapAfter is far above a usual load. With the time that a request may take, it bounds one table's loads at once.
const overlapAfter = 4 * time.Second

// unions makes the loads of one table of the namespace "live".
type unions struct {
	*Loader
	id      topic.ID
	held    *holding // counts what a load keeps
	callers *callers
	// grower is set if these loads have a private layout, and must fold all their parts on this broker.
	grower *fold.Grower

	// mu guards these three, and each write to what a later load inherits of a union.
	mu      sync.Mutex
	newest  *union
	running []*union // in the order in which they began
	private *unions  // takes over while the layout that the tail needs is not stored
}

// privateFor returns the loads with a private layout that has grown from m's. If there are none,
// it returns nil unless they are needed.
func (us *unions) privateFor(m *moment, needed bool) *unions {
	us.mu.Lock()
	defer us.mu.Unlock()
	if us.private != nil && !us.private.grower.BeganWith(m.Table) {
		us.private = nil
	}
	if us.private == nil && needed {
		us.private = &unions{Loader: us.Loader, id: us.id, held: us.held, callers: us.callers, grower: us.layouts.Private(m.topic, m.Table)}
		us.newest = nil // held counts only one load
	}
	return us.private
}

// begin returns a new load, with its own copy of the last one's work so far.
func (us *unions) begin() *union {
	us.mu.Lock()
	defer us.mu.Unlock()
	u := &union{unions: us}
	if us.newest != nil {
		*u = *us.newest
		u.pieces = slices.Clone(u.pieces)
		u.folds = slices.Clone(u.folds)
	}
	us.newest = u
	us.running = append(us.running, u)
	return u
}

// end sees to it that a load which has failed does not hide the work of one that goes on.
func (us *unions) end(u *union, err error) {
	us.mu.Lock()
	defer us.mu.Unlock()
	us.running = slices.DeleteFunc(us.running, func(other *union) bool { return other == u })
	if err != nil && us.newest == u && len(us.running) > 0 {
		us.newest = us.running[len(us.running)-1]
	}
}

// update runs a function that changes what a later load inherits.
func (us *unions) update(change func()) {
	us.mu.Lock()
	defer us.mu.Unlock()
	change()
}

// A folding is a part that a load has set out to get.
type folding struct {
	part   *part
	done   chan struct{}
	result *result // once it is done, and nil if that load has given up

	earlier *folding // of the same part, in the load before
}

// get returns the earlier load's result, or else has the part folded.
func (f *folding) get(ctx context.Context, foldPart func(part) (*result, error)) (_ *result, err error) {
	defer close(f.done)
	if f.earlier != nil {
		select {
		case <-f.earlier.done:
			f.result = f.earlier.result
		case <-ctx.Done():
		}
		f.earlier = nil
	}
	if f.result == nil && ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if f.result == nil {
		f.result, err = foldPart(*f.part)
	}
	return f.result, err
}

// planFolds returns what fills some gaps: new parts first, and then those of running that lie wholly within the gaps.
func planFolds(gaps []gap, running []*folding, wanted int, minBytes int64) (folds []*folding) {
	var inherited []*folding
	for _, f := range running {
		if rest, within := without(gaps, f.part); within {
			gaps = rest
			inherited = append(inherited, &folding{part: f.part, done: make(chan struct{}), earlier: f})
		}
	}
	for _, p := range cutParts(gaps, wanted, minBytes) {
		folds = append(folds, &folding{part: p, done: make(chan struct{})})
	}
	return append(folds, inherited...)
}

// without returns what a part leaves of some gaps, which are in order. It reports false if the part has any other entry.
func without(gaps []gap, p *part) (rest []gap, within bool) {
	rest = slices.Clone(gaps)
	for _, s := range p.Spans {
		i := slices.IndexFunc(rest, func(g gap) bool { return g.Lane == s.Lane && g.From <= s.From && s.To <= g.To })
		if i < 0 {
			return nil, false
		}
		g := rest[i]
		sides := slices.DeleteFunc([]gap{g.cut(g.From, s.From), g.cut(s.To, g.To)}, func(g gap) bool { return g.From == g.To })
		rest = slices.Replace(rest, i, i+1, sides...)
	}
	for i := range slices.Backward(rest) {
		rest[i].rank = 0
		if i+1 < len(rest) && rest[i+1].Lane == rest[i].Lane {
			rest[i].rank = rest[i+1].rank + 1
		}
	}
	return rest, true
}

package changequeue

import (
	"context"
	"errors"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A round is the changes of one transaction.
type round[D any] struct {
	queue *Queue[D]
	draft D

	writers []*entry[D]
	ops     []catalog.Op
	written map[string]bool
	bytes   int
	full    bool

	// answers are for those that write nothing. They may rest on the writers before them, so they hold only if the commit succeeds.
	answers map[*entry[D]]error
	vetoes  map[*entry[D]]error
}

// plan adds e to the round. The caller holds e's lock.
func (r *round[D]) plan(e *entry[D]) {
	if err := e.Context.Err(); err != nil {
		r.queue.end(e, err)
		return
	}
	edit, err := e.plan(r.draft)
	later, waits := errors.AsType[Later](err)
	switch {
	case waits:
		e.due = time.Now().Add(time.Duration(later))
	case err == nil && edit.Apply != nil:
		r.add(e, edit)
	case len(r.writers) == 0:
		r.queue.end(e, err)
	default:
		r.answers[e] = err
	}
}

// add takes any edit as the first, so that one which is too large fails by itself.
func (r *round[D]) add(e *entry[D], edit Edit) {
	bytes, repeats := r.bytes, false
	for _, op := range edit.Ops {
		bytes += op.Bytes()
		repeats = repeats || r.written[op.Keys().Start]
	}
	// A transaction cannot write a key twice.
	r.full = len(r.writers) > 0 && (repeats || len(r.ops)+len(edit.Ops) > maxOps || bytes > maxBytes)
	if r.full {
		return
	}
	edit.Apply()
	r.writers = append(r.writers, e)
	r.ops = append(r.ops, edit.Ops...)
	r.bytes = bytes
	for _, op := range edit.Ops {
		r.written[op.Keys().Start] = true
	}
}

func (r *round[D]) succeed(ctx context.Context) {
	for _, e := range r.writers {
		e.with(func() { e.made = true })
	}
	if committed := r.queue.registry.Committed; committed != nil {
		committed(ctx)
	}
	r.queue.endAll(r.writers, nil)
	for e, answer := range r.answers {
		e.with(func() { r.queue.end(e, answer) })
	}
}

// withdraw follows a commit that is sure not to have applied. Those that were not vetoed are planned again.
func (r *round[D]) withdraw() {
	for _, e := range r.writers {
		e.with(func() {
			e.sent = false
			if r.vetoes[e] != nil {
				r.queue.end(e, r.vetoes[e])
			}
		})
	}
}

var errVetoed = errors.New("a change that shared the transaction was given up")

// veto is asked just before each sending. If it fails, the next round does without the changes that caused that.
func (r *round[D]) veto(context.Context) error {
	r.vetoes = map[*entry[D]]error{}
	var failed error
	for _, e := range r.writers {
		present := e.with(func() {
			err := e.Context.Err()
			if err == nil {
				err = cluster.Vetoed(e.Context)
			}
			if err != nil {
				r.vetoes[e] = err
			}
			e.sent = e.sent || err == nil
		})
		if !present || r.vetoes[e] != nil {
			failed = errVetoed
		}
	}
	return failed
}

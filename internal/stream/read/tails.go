package read

import (
	"context"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
)

// A tailReader reads the entries of a band's lanes together. The catalog and the spills hold them
// by band, so each lane by itself would read the same bytes again.
type tailReader struct {
	log lane.Log

	mu      sync.Mutex
	pending map[lane.Band]*tailRead
}

type tailRead struct {
	queries []lane.Query

	done  chan struct{} // the rest may be read once it is closed
	tails []lane.Tail
	err   error
}

func (r *tailReader) read(ctx context.Context, q lane.Query) (lane.Tail, error) {
	band := q.Lane.Band()
	r.mu.Lock()
	joint := r.pending[band]
	if joint == nil || !joint.isNear(q) {
		joint = &tailRead{done: make(chan struct{})}
		r.pending[band] = joint
	}
	place := len(joint.queries)
	joint.queries = append(joint.queries, q)
	r.mu.Unlock()

	if place == 0 {
		time.Sleep(joinTime)
		r.mu.Lock()
		if r.pending[band] == joint {
			delete(r.pending, band)
		}
		r.mu.Unlock()
		joint.tails, joint.err = r.log.Tails(ctx, 0, joint.queries...)
		close(joint.done)
	}
	select {
	case <-joint.done:
	case <-ctx.Done():
		return lane.Tail{}, ctx.Err()
	}
	if joint.err == nil {
		return joint.tails[place], nil
	}
	if len(joint.queries) == 1 {
		return lane.Tail{}, joint.err
	}

	// The failure may be another lane's damage, or another's deadline.
	tails, err := r.log.Tails(ctx, 0, q)
	if err != nil {
		return lane.Tail{}, err
	}
	return tails[0], nil
}

// isNear reports whether q may join. That bounds what a read returns, and keeps queries for distant entries apart.
func (t *tailRead) isNear(q lane.Query) bool {
	a, b := t.queries[0].Folded[0], q.Folded[0]
	return len(t.queries) < lane.BandLanes && max(a, b)-min(a, b) < pageEntries
}

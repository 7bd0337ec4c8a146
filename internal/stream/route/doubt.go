package route

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A broker that the store does not answer should leave the routing, unless the
// store answers nobody. Then leaving would only herd all clients onto whichever
// brokers notice last. So it asks:
//
//  1. It writes doubtKey.
//  2. Any broker that sees the key tries the store, and deletes it on an answer.
//  3. It tries the store once more, in case that was the end of an outage.
//
// While the store is down for all, the key stays and nothing more is written.
const (
	doubtKey = prefix + "doubt"

	// doubtAfter can be short, because a needless doubt moves nothing.
	doubtAfter = time.Second
	// Brokers take up a doubt at random within turnTime for each of them, so that
	// only a few do, however many there are.
	turnTime = 50 * time.Millisecond
)

// awaitCutOff returns once the store answers another broker and not this one. It
// fails only if ctx ends.
func (r *Router) awaitCutOff(ctx context.Context) error {
	for r.cfg.Store.AwaitSilence(ctx, doubtAfter) == nil {
		if r.doubt(ctx) == nil && !r.cfg.Store.Answers(ctx, objstore.Patience) {
			break
		}
	}
	return ctx.Err()
}

// doubt returns nil once the store has answered some broker.
func (r *Router) doubt(ctx context.Context) error {
	err := r.commit(ctx, []catalog.Cond{catalog.Unchanged(doubtKey, 0)}, catalog.Put(doubtKey, nil))
	if errors.Is(err, catalog.ErrConflict) && !r.cfg.Cluster.ReadOnly() {
		err = nil // somebody has asked already
	}
	if err == nil {
		err = r.Sync(ctx)
	}
	if err != nil {
		return err
	}
	raised := r.news.Load()
	for latest := raised; latest.doubt != 0 && latest.doubt == raised.doubt; latest = r.news.Load() {
		select {
		case <-latest.old:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// settleDoubts answers every broker's doubts, this one's too, until ctx ends.
func (r *Router) settleDoubts(ctx context.Context) {
	for ctx.Err() == nil {
		latest := r.news.Load()
		if latest.doubt == 0 {
			select {
			case <-latest.old:
			case <-ctx.Done():
			}
			continue
		}
		_ = backoff.Sleep(ctx, turnTime+rand.N(turnTime*time.Duration(1+len(latest.announced))))
		if r.news.Load().doubt == latest.doubt && r.cfg.Store.Answers(ctx, objstore.Patience) {
			_ = r.commit(ctx, []catalog.Cond{catalog.Unchanged(doubtKey, latest.doubt)}, catalog.Delete(catalog.Key(doubtKey)))
		}
	}
}

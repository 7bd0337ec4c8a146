package route

import (
	"context"
	"errors"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A broker that the store does not answer should leave the routing, unless the
// store answers nobody. Then leaving would only herd all clients onto whichever
// brokers notice last. So it asks:
//
//  1. It writes storeCheckKey.
//  2. A few brokers at a time try the store, and delete the key on an answer.
//  3. It tries the store once more, in case that was the end of an outage.
//
// While the store is down for all, the key stays and nothing more is written.
const (
	storeCheckKey = prefix + "doubt"

	// askAfter can be short, because a needless check moves nothing.
	askAfter = time.Second
	// Brokers try the store in turns of so many, however many there are. A turn outlasts its probes.
	brokersPerTurn = 3
	turnTime       = objstore.SilenceTimeout + time.Second
	// A broker allows itself peerTimes as long as the others took to be answered, on top of the usual timeout.
	peerTimes = 3
)

// awaitCutOff returns once the store answers another broker and not this one. It
// fails only if ctx ends.
func (r *Router) awaitCutOff(ctx context.Context) error {
	for r.cfg.Store.AwaitSilence(ctx, askAfter) == nil {
		asked := time.Now()
		if r.askPeers(ctx) != nil {
			continue
		}
		// Where answers take seconds, it is luck who gets one first.
		timeout := min(objstore.SilenceTimeout+peerTimes*time.Since(asked), objstore.MaxSilenceTimeout)
		if !r.cfg.Store.Answers(ctx, timeout) {
			break
		}
	}
	return ctx.Err()
}

// askPeers returns nil once the store has answered some broker.
func (r *Router) askPeers(ctx context.Context) error {
	err := r.commit(ctx, []catalog.Cond{catalog.Unchanged(storeCheckKey, 0)}, catalog.Put(storeCheckKey, nil))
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
	for latest := raised; latest.storeCheck != 0 && latest.storeCheck == raised.storeCheck; latest = r.news.Load() {
		select {
		case <-latest.old:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// answerStoreChecks answers every broker's question, this one's too, until ctx ends.
func (r *Router) answerStoreChecks(ctx context.Context) {
	var storeCheck catalog.Revision
	var nextTurn time.Time
	for ctx.Err() == nil {
		latest := r.news.Load()
		first, turns := r.turnFor(latest)
		if latest.storeCheck != storeCheck {
			storeCheck = latest.storeCheck
			nextTurn = time.Now().Add(time.Duration(first) * turnTime)
		}
		var due <-chan time.Time
		if storeCheck != 0 {
			due = time.After(time.Until(nextTurn))
		}
		select {
		case <-due:
			nextTurn = time.Now().Add(time.Duration(turns) * turnTime)
			if r.cfg.Store.Answers(ctx, objstore.SilenceTimeout) {
				_ = r.commit(ctx, []catalog.Cond{catalog.Unchanged(storeCheckKey, storeCheck)}, catalog.Delete(catalog.Key(storeCheckKey)))
			}
		case <-latest.old:
		case <-ctx.Done():
		}
	}
}

// turnFor returns which turn is this broker's for the present check, from 0, and how many
// turns there are. The order differs for each check, so no broker is always waited for.
func (r *Router) turnFor(latest *news) (own, turns int) {
	if latest.storeCheck == 0 {
		return 0, 1
	}
	rank := func(b Broker) uint64 { return mix(mix(uint64(latest.storeCheck)) ^ uint64(b.ID)) }
	ahead := 0
	for b := range latest.announced {
		if rank(b) < rank(r.cfg.Self) {
			ahead++
		}
	}
	return ahead / brokersPerTurn, max((len(latest.announced)+brokersPerTurn-1)/brokersPerTurn, 1)
}

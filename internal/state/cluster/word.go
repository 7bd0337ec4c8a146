package cluster

import (
	"context"
	"sync/atomic"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A Word tells whoever rolls forward what this node knows. Its commit applies only until the next era
// begins. It is tried again if it fails, and must make all calls under ctx, like a RollForward.
type Word func(ctx context.Context, commit CommitFunc) error

// A speaker is a node that gives a Word.
type speaker struct {
	word       Word
	signOfLife catalog.Op
	signed     atomic.Bool
}

// GiveWordWith has c call word each time that an era has ended. When c meets a new run of the
// catalog it first writes signOfLife there, since the word must wait until the node has joined again.
func (c *Cluster) GiveWordWith(word Word, signOfLife catalog.Op) {
	c.eras.speaker.Store(&speaker{word: word, signOfLife: signOfLife})
}

// giveSignOfLife does so once, if e is of a run that ends c's. It needs no store, and so is far quicker than a Word.
func (c *Cluster) giveSignOfLife(ctx context.Context, e evidence) {
	s := c.eras.speaker.Load()
	if s == nil || s.signed.Load() || e.seal.Revision != 0 || !c.verifier.current().endsRun(e.incarnation.Value) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, checkerTimeout)
	defer cancel()
	// Commit would wait for the check of the new run. This write is no stamp, so it covers nothing up.
	_, _ = c.catalog.Commit(ctx, catalog.Txn{ // without it the node has as long as a dead one
		If:   []catalog.Cond{c.stored.Load().holds(), catalog.Unchanged(SealKey, 0)},
		Then: []catalog.Op{s.signOfLife},

		Replaces: true,
	})
	s.signed.Store(true)
}

// giveWord does so once for each token of rollingKey, and again after a disconnect. The caller holds busy.
func (c *Cluster) giveWord(ctx context.Context, token []byte) {
	q, s := &c.eras.quest, c.eras.speaker.Load()
	if s == nil || q.spoke && q.spokeFor == string(token) {
		return
	}
	err := s.word(ctx, func(ctx context.Context, oldest Generation, txn catalog.Txn) (catalog.Result, error) {
		txn.If = append([]catalog.Cond{catalog.Equal(rollingKey, token)}, txn.If...)
		txn.Replaces = true
		return c.Commit(ctx, oldest, txn)
	})
	q.spoke = err == nil
	q.spokeFor = string(token)
}

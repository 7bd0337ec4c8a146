package cluster

import (
	"context"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A Word tells whoever rolls forward what this node knows. Its commit applies only until the next era
// begins. It is tried again if it fails, and must make all calls under ctx, like a RollForward.
type Word func(ctx context.Context, commit CommitFunc) error

// GiveWordWith has c call word each time that an era has ended.
func (c *Cluster) GiveWordWith(word Word) { c.eras.word.Store(&word) }

// giveWord does so once for each token of rollingKey, and again after a lapse. The caller holds busy.
func (c *Cluster) giveWord(ctx context.Context, token []byte) {
	q, word := &c.eras.quest, c.eras.word.Load()
	if word == nil || q.spoke && q.spokeFor == string(token) {
		return
	}
	err := (*word)(ctx, func(ctx context.Context, oldest Generation, txn catalog.Txn) (catalog.Result, error) {
		txn.If = append([]catalog.Cond{catalog.Equal(rollingKey, token)}, txn.If...)
		txn.Replaces = true
		return c.Commit(ctx, oldest, txn)
	})
	q.spoke = err == nil
	q.spokeFor = string(token)
}

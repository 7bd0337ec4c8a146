package index

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// maxProposeTries bounds the tries that fail because topics are being deleted.
const maxProposeTries = 3

// An Offer is a Proposal with its table.
type Offer struct {
	Topic topic.ID
	*Proposal
}

// Propose writes offers to the catalog, but for those whose topic is deleted.
// After an error any of them may have been written, or may still be. That does
// no harm: a commit takes only what fits.
func Propose(ctx context.Context, c *cluster.Cluster, topics *topic.Registry, offers []Offer) error {
	for try := 1; len(offers) > 0; {
		txn, oldest, n := proposeTxn(topics.Current(), offers)
		_, err := c.Commit(ctx, oldest, txn)
		switch {
		case err == nil:
			offers = offers[n:]
		case !errors.Is(err, catalog.ErrConflict):
			return err
		case try == maxProposeTries:
			return fmt.Errorf("the files took so long that the sweep may have deleted them: %w", err)
		default:
			try++
			if err := errors.Join(topics.Sync(ctx), c.Sync(ctx)); err != nil {
				return err
			}
		}
	}
	return nil
}

// proposeTxn takes the first n offers, as many as fit. oldest is the generation
// of the oldest file among them.
func proposeTxn(set *topic.Set, offers []Offer) (txn catalog.Txn, oldest cluster.Generation, n int) {
	oldest = cluster.NoObjects
	size := 0
	for ; n < len(offers) && len(txn.Then) < catalog.MaxOps/2; n++ {
		o := offers[n]
		if set.ByID(o.Topic) == nil {
			continue
		}
		value := o.encode()
		if size += len(value); size > catalog.MaxBytes/2 && len(txn.Then) > 0 {
			break
		}
		oldest = min(oldest, o.Generation())
		txn.Then = append(txn.Then, catalog.Put(bandPrefix(o.Topic, o.Band)+path.Base(o.Object), value))
	}
	txn.If = []catalog.Cond{set.Guard()}
	return txn, oldest, n
}

// Generation returns that of p's file.
func (p *Proposal) Generation() cluster.Generation {
	g, _ := cluster.GenerationOf(p.Object) // zero, the oldest, for a name that has none
	return g
}

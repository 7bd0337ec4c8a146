package gc

// A term's last claims have no later one in their term to say that they were committed. The next term's
// first claim says so, and a restore without log objects has nothing else to go by. So that claim's segment
// stays for as long as its band has earlier events that a table lacks. See journal/witnesses.md.

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const trailersAtOnce = 64

// withoutOpenings returns the names of those segments that begin no term after an unfolded entry.
// It reads trailers only while some table lags behind the horizon.
func (s *Sweeper) withoutOpenings(ctx context.Context, segments []objstore.Object, needed *nameSet) ([]string, error) {
	oldest := needed.oldestUnfolded()
	names := namesOf(segments)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(trailersAtOnce)
	for i, object := range segments {
		// Writers' generations differ a little, so a later claim's segment may seem the older.
		if generation, _ := cluster.GenerationOf(object.Name); generation+lateLead < oldest {
			continue
		}
		reads.Go(func() error {
			carried, err := claims.In(ctx, s.cfg.Store, object)
			if slices.ContainsFunc(carried, needed.opensTermAfterUnfolded) {
				names[i] = ""
			}
			if damage.Is(err) {
				return nil // it could tell a restore nothing either
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" }), nil
}

func namesOf(objects []objstore.Object) []string {
	names := make([]string, len(objects))
	for i, object := range objects {
		names[i] = object.Name
	}
	return names
}

// noteUnfolded takes an entry that a table lacks.
func (n *nameSet) noteUnfolded(e *lane.Entry) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if first, known := n.firstUnfolded[e.Lane.Band()]; !known || e.Position < first {
		n.firstUnfolded[e.Lane.Band()] = e.Position
	}
}

func (n *nameSet) opensTermAfterUnfolded(claim *lane.BandEntry) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	first, lags := n.firstUnfolded[claim.Band]
	return lags && first < claim.Term && claim.Position == claim.Term+1
}

// oldestUnfolded returns cluster.NoObjects if every segment is folded.
func (n *nameSet) oldestUnfolded() cluster.Generation {
	n.mu.Lock()
	defer n.mu.Unlock()
	oldest := cluster.NoObjects
	for generation := range n.unfolded {
		oldest = min(oldest, generation)
	}
	return oldest
}

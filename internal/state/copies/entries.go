package copies

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	maxParallelTrails = 32
	// readTries tells a trail that is damaged from a read that went wrong.
	readTries = 3
)

// A Gap bounds the entries that a lane's known ones leave out.
type Gap struct {
	After    lane.Position      // they are all later
	From, To cluster.Generation // of the objects that are worth reading, inclusive
}

// A Seeker gathers one lane's entries. Its functions are called by one goroutine at a time.
type Seeker struct {
	Lane  lane.ID
	Trail lane.Extent // of its newest checkpoint
	// Missing reports false once it has all that it needs.
	Missing func() (Gap, bool)
	// Add is given committed entries in no order, and also some that it has already.
	Add func(*lane.Entry)
}

// Proofs tell the claims that were committed from those that were cut. A term has one claim for a position,
// and commits them in order, so an entry proves all earlier claims of its term. The zero value
// proves nothing. It is safe for concurrent use.
type Proofs struct {
	mu     sync.Mutex
	newest map[term]lane.Position
}

type term struct {
	band   lane.Band
	era    uint64
	opener lane.Position
}

func termOf(e *lane.BandEntry) term { return term{e.Band, e.Era, e.Term} }

// Add takes entries that are known to have been committed.
func (p *Proofs) Add(entries ...*lane.BandEntry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.newest == nil {
		p.newest = map[term]lane.Position{}
	}
	for _, e := range entries {
		if e.Kind == lane.KindClaim {
			p.newest[termOf(e)] = max(p.newest[termOf(e)], e.Position)
		}
	}
}

func (p *Proofs) prove(claim *lane.BandEntry) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return claim.Position <= p.newest[termOf(claim)]
}

// FindEntries gives seekers the entries that they miss, as far as the bucket has them. It is for those that
// the catalog, the spills and the log objects lack: it reads the trails, and if that is not enough, the trailers of segments.
func FindEntries(ctx context.Context, store objstore.Store, proofs *Proofs, seekers ...Seeker) error {
	trails, walking := errgroup.WithContext(ctx)
	trails.SetLimit(maxParallelTrails)
	for _, s := range seekers {
		trails.Go(func() error { return s.followTrail(walking, lane.Log{Store: store}, proofs) })
	}
	if err := trails.Wait(); err != nil {
		return err
	}
	return addClaims(ctx, store, proofs, seekers)
}

func (s Seeker) followTrail(ctx context.Context, log lane.Log, proofs *Proofs) error {
	gap, misses := s.Missing()
	for at := s.Trail; misses && at.Object != ""; {
		if generation, _ := cluster.GenerationOf(at.Object); generation < gap.From {
			break
		}
		previous, entries, err := s.readTrail(ctx, log, at, proofs)
		if damage.Is(err) {
			break // as a rule the sweep has had it
		} else if err != nil {
			return err
		}
		for _, e := range entries {
			s.Add(e)
		}
		misses = len(entries) > 0 && entries[0].Position > gap.After+1
		at = previous
	}
	return nil
}

func (s Seeker) readTrail(ctx context.Context, log lane.Log, at lane.Extent, proofs *Proofs) (lane.Extent, []*lane.Entry, error) {
	for try := 1; ; try++ {
		previous, ofBand, err := log.ReadBandTrail(ctx, s.Lane, at)
		if err == nil {
			proofs.Add(ofBand...)
			return previous, s.Lane.In(ofBand), nil
		} else if !damage.Is(err) {
			return lane.Extent{}, nil, err
		}
		// It may be from before level 4.
		previous, ofLane, err := log.ReadTrail(ctx, s.Lane, at)
		if !damage.Is(err) || try == readTries {
			return previous, ofLane, err
		}
	}
}

// addClaims reads each trailer once, however many seekers need it.
func addClaims(ctx context.Context, store objstore.Store, proofs *Proofs, seekers []Seeker) error {
	type need struct {
		Seeker
		after lane.Position
	}
	needs := map[lane.Band][]need{}
	from, to := cluster.NoObjects, cluster.Generation(0)
	for _, s := range seekers {
		if gap, misses := s.Missing(); misses {
			needs[s.Lane.Band()] = append(needs[s.Lane.Band()], need{s, gap.After})
			from = min(from, gap.From)
			to = max(to, gap.To)
		}
	}
	if from > to {
		return nil
	}

	found, err := claims.Between(ctx, store, from, to, func(c *lane.BandEntry) bool {
		isNeeded := slices.ContainsFunc(needs[c.Band], func(n need) bool { return c.Position > n.after })
		return isNeeded && proofs.prove(c)
	})
	for _, c := range found {
		for _, n := range needs[c.Band] {
			if c.Position > n.after {
				n.Add(c.Lane(n.Lane))
			}
		}
	}
	return err
}

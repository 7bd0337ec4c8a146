package backup

// If a segment is lost together with the catalog's last commits, claims make that look like a crash. But a broker
// that saw such a commit knows better. So a roll-forward is held against the statements of brokers that have
// stopped, and each running broker holds every new era against its own memory. See package witness.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/state/witness"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// maxParallelStatements lets those of a large cluster be read in one round.
	maxParallelStatements = 256
	// witnessEvery is how soon a running broker notices a new era. Until there is one it reads nothing.
	witnessEvery = 100 * time.Millisecond
)

// heldAgainst returns a cluster.RollForward that fails unless the catalog ends up with all that brokers saw committed. own may be nil.
func (r roller) heldAgainst(own *witness.Log) cluster.RollForward {
	return func(ctx context.Context, era cluster.Era, commit cluster.CommitFunc) error {
		if err := r.roll(ctx, era, commit); err != nil {
			return err
		}
		// These come last, since brokers store them as they leave the catalog's earlier run.
		stated, err := r.readStatements(ctx, era)
		if err != nil {
			return err
		}
		return requireCommitted(ctx, r.cluster.Catalog(), append(stated, own.Unverified(era+1)...))
	}
}

// readStatements returns each band's newest claim that a statement has from an era on.
func (r roller) readStatements(ctx context.Context, era cluster.Era) (stated []*lane.BandEntry, _ error) {
	view, err := r.cluster.Catalog().Read(ctx, catalog.Latest, cluster.Keys)
	if err != nil {
		return nil, err
	}
	from := cluster.DecodeFence(view.Ranges[0]).OldestSegment()

	var mu sync.Mutex
	newest := map[lane.Band]*lane.BandEntry{}
	reads, reading := errgroup.WithContext(objstore.Foreground(ctx))
	reads.SetLimit(maxParallelStatements)
	for object, err := range claims.ListGenerations(reading, r.store, lane.Folder, from, cluster.NoObjects) {
		if err != nil {
			return nil, errors.Join(fmt.Errorf("listing the brokers' statements: %w", err), reads.Wait())
		}
		if !witness.IsStatement(object.Name) {
			continue
		}
		reads.Go(func() error {
			s, err := ReadStatement(reading, r.store, object.Name)
			if damage.Is(err) {
				return nil // damage alone must not call for a restore
			} else if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			for _, claim := range s.Committed {
				of := cluster.Era(claim.Era)
				isNewest := newest[claim.Band] == nil || claim.Position > newest[claim.Band].Position
				if of.Epoch() == era.Epoch() && of >= era && isNewest {
					newest[claim.Band] = claim
				}
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	for _, claim := range newest {
		stated = append(stated, claim)
	}
	return stated, nil
}

// ReadStatement reads one that a broker has left.
func ReadStatement(ctx context.Context, store objstore.Store, object string) (s *witness.Statement, _ error) {
	err := Insist(ctx, func() error {
		data, err := store.Get(ctx, object, objstore.Whole)
		if err == nil {
			s, err = witness.Decode(data)
		}
		return err
	})
	return s, err
}

// requireCommitted returns cluster.ErrLacksEntries if the catalog shows that it has lost one of some claims.
func requireCommitted(ctx context.Context, cat catalog.Reader, witnessed []*lane.BandEntry) error {
	if len(witnessed) == 0 {
		return nil
	}
	ranges := make([]catalog.Range, len(witnessed))
	for i, claim := range witnessed {
		ranges[i] = claim.Band.After(claim.Position - 1)
		ranges[i].Limit = 1
	}
	view, err := cat.Read(ctx, catalog.Latest, ranges...)
	if err != nil {
		return err
	}
	var lacking []*lane.BandEntry
	for i, claim := range witnessed {
		if len(view.Ranges[i]) == 0 || isInPlaceOf(view.Ranges[i][0], claim) {
			lacking = append(lacking, claim)
		}
	}
	if len(lacking) == 0 {
		return nil
	}

	// The topics are read after the entries, so they show every deletion that has taken a band's entries away.
	view, err = cat.Read(ctx, catalog.Latest, topic.Keys)
	if err != nil {
		return err
	}
	topics := topic.ReadableSet(view.Ranges[0])
	lacking = slices.DeleteFunc(lacking, func(claim *lane.BandEntry) bool { return isDropped(topics, claim.Band, claims.Head{}) })
	if len(lacking) == 0 {
		return nil
	}
	return fmt.Errorf("a broker saw entry %d of band %d committed: %w", lacking[0].Position, lacking[0].Band, cluster.ErrLacksEntries)
}

// isInPlaceOf reports whether a sequencer has given a claim's position to another entry.
func isInPlaceOf(item catalog.Item, claim *lane.BandEntry) bool {
	e, err := lane.DecodeBandItem(item)
	if err != nil || e.Position != claim.Position || e.Broker == lane.Nobody {
		return false // it is damaged, trimmed, or a repair's
	}
	return e.Era != claim.Era || e.Term != claim.Term
}

// VerifyWitnessed seals the catalog and stops c if an era has begun without a claim that this broker saw committed.
// It keeps trying while the catalog cannot be read.
func VerifyWitnessed(ctx context.Context, c *cluster.Cluster, own *witness.Log) error {
	retry := backoff.Backoff{Min: witnessEvery, Max: 2 * time.Second}
	for {
		era, _ := c.CurrentEra()
		witnessed := own.Unverified(era)
		err := requireCommitted(ctx, c.Catalog(), witnessed)
		switch {
		case err == nil:
			own.Verified(witnessed)
			return nil
		case errors.Is(err, cluster.ErrLacksEntries):
			return c.Abandon(ctx, err)
		case isFatal(err), retry.Wait(ctx) != nil:
			return err
		}
	}
}

// KeepVerifyingWitnessed calls VerifyWitnessed in each new era, until ctx ends or that fails.
func KeepVerifyingWitnessed(ctx context.Context, c *cluster.Cluster, own *witness.Log) {
	var verified cluster.Era
	for backoff.Sleep(ctx, witnessEvery) == nil {
		era, _ := c.CurrentEra()
		if era == verified {
			continue
		}
		if VerifyWitnessed(ctx, c, own) != nil {
			return // c has stopped, and says why
		}
		verified = era
	}
}

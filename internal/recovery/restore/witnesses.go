package restore

// Brokers that outlive their catalog leave statements, which settle what the bucket alone cannot: see package witness.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/witness"
)

// readStatements takes those about the catalog that is brought back.
func (b *builder) readStatements(ctx context.Context) error {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(b.objects)), func(name string) bool { return !witness.IsStatement(name) })
	statements := make([]*witness.Statement, len(names))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxParallel)
	for i, name := range names {
		reads.Go(func() (err error) {
			statements[i], err = b.readStatement(ctx, name)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	b.statements = slices.DeleteFunc(statements, func(s *witness.Statement) bool {
		return s == nil || s.Era.Epoch() != b.Root.Cluster.Epoch
	})

	hasNewerLogObject := func(s *witness.Statement) bool { return s.LogObject > b.Root.Revision }
	// A file is given for want of log objects, and damage that made the restore go back is told already.
	if !b.mayLackLogObjects() && slices.ContainsFunc(b.statements, hasNewerLogObject) {
		b.Damaged = append(b.Damaged, errors.New("a broker knew of newer log objects than the bucket shows, so CONFIRMED CHANGES MAY BE UNDONE; "+
			"if the store may be hiding them, do not accept this, and restore into an empty catalog when it is well"))
	}
	return nil
}

// readStatement returns nil for one that is lost.
func (b *builder) readStatement(ctx context.Context, name string) (*witness.Statement, error) {
	s, err := backup.ReadStatement(ctx, b.store, name)
	if damage.Is(err) {
		b.report(fmt.Errorf("%s, in which a broker told of the catalog's last moments, cannot be read: %w", name, err))
		return nil, nil
	}
	return s, err
}

// hasNewStatements reports whether a broker has left one since the bucket was surveyed.
func (b *builder) hasNewStatements(ctx context.Context) (bool, error) {
	listed, err := sizes(ctx, b.store, lane.Folder)
	for name := range listed {
		if witness.IsStatement(name) && !b.exists(name) {
			return true, err
		}
	}
	return false, err
}

// witnessed returns the claims that brokers saw committed.
func (b *builder) witnessed() (committed []*lane.BandEntry) {
	for _, s := range b.statements {
		committed = append(committed, s.Committed...)
	}
	return committed
}

// dropDisproved leaves no hole for the stranded claims that their sequencer never sent.
func (b *builder) dropDisproved(sequels map[lane.Band]*claims.Sequel, anchored cluster.Era) {
	// An era ends with a node that commits the stored claims in their sequencers' place.
	newest := anchored
	for _, s := range b.statements {
		newest = max(newest, s.Era)
	}
	for _, sequel := range sequels {
		for _, claim := range sequel.Stranded {
			newest = max(newest, cluster.Era(claim.Era))
		}
	}

	for _, s := range b.statements {
		for _, term := range s.Terms {
			// If a claim that was sent is missing, the unsent ones behind it are all that bounds its offsets.
			if sequel := sequels[term.Band]; sequel != nil && term.Era == newest && term.LastSent() <= sequel.End {
				sequel.Stranded = slices.DeleteFunc(sequel.Stranded, term.Disproves)
			}
		}
	}
}

// boundWitnessed has the offsets skipped that a broker saw committed, and of which the bucket has no trace.
func (b *builder) boundWitnessed(context.Context) error {
	for _, claim := range b.witnessed() {
		if b.passesAllElse(claim) {
			b.strand(claim, true)
			b.lacksClaims = true
		}
	}
	return nil
}

// passesAllElse reports whether a partition ends later in a claim than in any entry or file.
func (b *builder) passesAllElse(claim *lane.BandEntry) bool {
	for _, id := range claim.Band.Lanes() {
		l, ends := b.lanes[id], claim.Ends(id)
		for _, tenant := range b.logged.Tenants(id) {
			for _, slot := range tenant.Partitions() {
				if ends[slot] > max(l.given[slot], l.Ends[slot]) {
					return true
				}
			}
		}
	}
	return false
}

package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/base/phases"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// maxRolledEntries and maxRolledBytes bound one transaction, and maxRolledBands those under way.
	maxRolledEntries = catalog.MaxOps / 2
	maxRolledBytes   = catalog.MaxBytes / 2
	maxRolledBands   = 16
	// rolledLogObjectTimeout keeps a store that takes no writes from stopping all reads.
	rolledLogObjectTimeout = 5 * time.Second
)

// A roller gives a catalog the commits that it may have lost since the last log object. It runs between two eras,
// when no sequencer can append (see cluster.RollForward).
//
// Invariants:
//
//   - A band is only ever extended, from its newest entry on, and on the condition that no later one exists. So
//     nodes that roll forward side by side cannot commit a claim twice.
//   - It appends only claims, and never makes up an entry. If the bucket proves any other lost commit, it fails
//     with cluster.ErrLacksEntries, and the catalog is sealed for a restore.
//   - Damage alone proves no loss. It is passed over, and left to a repair.
type roller struct {
	cluster *cluster.Cluster
	store   objstore.Store
	log     *slog.Logger
}

// roll commits what the bucket has and the catalog lacks. It reports whether it has changed bands or the ledger of
// transactions, which the caller must then record.
//
// A claim beyond a band's newest entry was either committed and lost, or never committed. Nobody can tell which. To
// commit it is right in both cases, since its producers have never been told "not written".
func (r roller) roll(ctx context.Context, era cluster.Era, commit cluster.CommitFunc, timer *phases.Timer) (changed bool, _ error) {
	// A segment or an offset record that was never confirmed may have reached only one log bucket.
	ctx = objstore.Lasting(ctx)
	// First find where the catalog ends in each band. All that was acknowledged beyond that has a claim in a segment.
	anchor, damaged, err := r.readAnchor(ctx, era)
	if err != nil {
		return false, err
	}
	timer.End("heads")
	// Offset commits and the ledger of transactions have objects of their own. Nothing is served until both searches
	// have ended, so they run side by side.
	var records []objstore.Object
	var search errgroup.Group
	search.Go(func() (err error) {
		records, err = r.searchOffsetRecords(ctx, era)
		return err
	})
	// A listing may be stale. So this also asks for the names that each writer would have used next.
	found, err := claims.FollowByName(ctx, r.cluster, r.store, anchor)
	if err := cmp.Or(search.Wait(), err); err != nil {
		return false, err
	}
	timer.End("search")
	// Damage alone must not call for a restore. If the catalog has lost such a segment's commit, later claims prove it.
	if len(found.Unreadable) > 0 {
		r.log.Warn("cannot read the claims of some segments; going on without them", "error", fmt.Sprintf("%.1000v", errors.Join(found.Unreadable...)))
	}
	// The topics are read after the heads, so they show every deletion that has taken a band's entries away.
	view, err := r.cluster.Catalog().Read(ctx, catalog.Latest, topic.Keys)
	if err != nil {
		return false, err
	}
	topics := topic.ReadableSet(view.Ranges[0])
	ledgerExtended, err := r.rollOffsetRecords(ctx, era, topics, records, commit)
	if err != nil {
		return false, err
	}

	// Every band is judged before any gets an entry, so none gets one if another proves that a restore is needed.
	var lacking [][]*lane.BandEntry
	for band, sequel := range found.Bands {
		head := anchor.Heads[band]
		switch {
		// Either the band's end is unknown, or its entries are not wanted any more.
		case damaged[band], isDropped(topics, band, head):
		case sequel.IsProvenBeyond(head):
			return false, fmt.Errorf("band %d ends at position %d: %w", band, head.Position, cluster.ErrLacksEntries)
		case len(sequel.Entries) > 0:
			lacking = append(lacking, sequel.Entries)
		}
	}
	r.log.Info("no running node could confirm the catalog, so it was checked against the newest segments", "bands_behind", len(lacking))
	if len(lacking) == 0 && !ledgerExtended {
		return false, nil
	}
	err = commitClaims(ctx, lacking, func(ctx context.Context, part catalog.Part) error {
		// The horizon stands still between two eras, so there is no need to compare it.
		_, err := commit(ctx, cluster.NoObjects, catalog.Txn{If: append(part.If, topics.Guard()), Then: part.Then})
		return err
	})
	return true, err
}

// readAnchor also returns the bands whose newest entry is damaged. Those serve nothing until a repair.
func (r roller) readAnchor(ctx context.Context, era cluster.Era) (_ claims.Anchor, damaged map[lane.Band]bool, _ error) {
	view, err := r.cluster.Catalog().Read(ctx, catalog.Latest, catalog.Key(cluster.CheckedHorizonKey), cluster.Keys)
	if err != nil {
		return claims.Anchor{}, nil, err
	}
	// The search for claims begins at the horizon. Too high a one would overlook claims, and too low a one would
	// adopt some whose blocks are being deleted.
	fence := cluster.DecodeFence(view.Ranges[1])
	fence.Horizon = cmp.Or(cluster.DecodeCheckedHorizon(view.First(0)), fence.Horizon)
	horizon := fence.OldestSegment()
	newest, err := lastOfEachBand(ctx, r.cluster.Catalog(), 1, false)
	if err != nil {
		return claims.Anchor{}, nil, err
	}
	anchor := claims.Anchor{Era: era, Horizon: horizon, Heads: map[lane.Band]claims.Head{}}
	damaged = map[lane.Band]bool{}
	for _, item := range newest {
		if e, err := lane.DecodeBandItem(item); err == nil {
			anchor.Heads[e.Band] = claims.HeadOf(e)
		} else if band, _, err := lane.ParseBandKey(item.Key); err == nil {
			damaged[band] = true
		}
	}
	return anchor, damaged, nil
}

// isDropped reports whether a band's entries are to go, or may have gone, because its topics were deleted.
func isDropped(topics *topic.Set, band lane.Band, head claims.Head) bool {
	const allSlots = 1<<lane.Slots - 1
	for _, id := range band.Lanes() {
		// While a topic's key is damaged no lane counts as dead, not even one that was.
		if !topics.Dead(id) && (head.Position > 0 || topics.Unclaimed(id) != allSlots) {
			return false
		}
	}
	return true
}

// commitClaims appends each band's entries, in order.
func commitClaims(ctx context.Context, bands [][]*lane.BandEntry, commit func(context.Context, catalog.Part) error) error {
	commits, ctx := errgroup.WithContext(ctx)
	commits.SetLimit(maxRolledBands)
	for _, entries := range bands {
		commits.Go(func() error {
			// Each transaction follows the one before, and fails if the band has got further meanwhile. So a
			// roll-forward that is cut short leaves no gap, and the next one goes on from there.
			for len(entries) > 0 {
				encoded := encodeSome(entries)
				if err := commit(ctx, entries[0].Band.Append(entries[0].Position-1, encoded)); err != nil {
					return err
				}
				entries = entries[len(encoded):]
			}
			return nil
		})
	}
	return commits.Wait()
}

// encodeSome returns the first of some entries, and as many more as fit a transaction.
func encodeSome(entries []*lane.BandEntry) (encoded [][]byte) {
	bytes := 0
	for _, e := range entries[:min(len(entries), maxRolledEntries)] {
		bytes += e.Size()
		if bytes > maxRolledBytes && len(encoded) > 0 {
			break
		}
		encoded = append(encoded, e.Encode())
	}
	return encoded
}

// record stores a log object before anybody is served. A claim of a lost term may still
// land, and a restore would then take that term's opener in place of what was rolled forward.
func (r roller) record(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, rolledLogObjectTimeout)
	defer cancel()
	// The node's own Recorder is waiting for this call to end.
	err := cataloglog.RecordOnce(ctx, cataloglog.Config{Catalog: r.cluster.Catalog(), Store: r.store, Cluster: r.cluster, Logger: r.log})
	if err == nil || cataloglog.IsFatal(err) {
		return err
	}
	r.log.Warn("cannot back up the catalog; will try again", "error", err)
	return nil
}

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
	// rolledImageTimeout keeps a store that takes no writes from stopping all reads.
	rolledImageTimeout = 5 * time.Second
)

// A roller gives a catalog the entries that it may have lost since the last Image.
type roller struct {
	cluster *cluster.Cluster
	store   objstore.Store
	log     *slog.Logger
}

// roll reports whether it has changed the catalog, which the caller must then record.
// Whether the catalog has lost a claim or never had it, nobody can tell.
// To commit it is right in both cases, since its producers have never been told "not written".
func (r roller) roll(ctx context.Context, era cluster.Era, commit cluster.CommitFunc, timer *phases.Timer) (changed bool, _ error) {
	anchor, damaged, err := r.readAnchor(ctx, era)
	if err != nil {
		return false, err
	}
	timer.End("heads")
	var notes []objstore.Object
	var search errgroup.Group
	search.Go(func() (err error) {
		notes, err = r.searchNotes(ctx, era)
		return err
	})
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
	ledgerExtended, err := r.rollNotes(ctx, era, topics, notes, commit)
	if err != nil {
		return false, err
	}

	var lacking [][]*lane.BandEntry
	for band, sequel := range found.Bands {
		head := anchor.Heads[band]
		switch {
		case damaged[band], isDropped(topics, band, head):
		case sequel.IsProvenBeyond(head):
			return false, fmt.Errorf("band %d ends at position %d: %w", band, head.Position, cluster.ErrLacksEntries)
		case len(sequel.Entries) > 0:
			lacking = append(lacking, sequel.Entries)
		}
	}
	r.log.Info("no running node could vouch for the catalog, so it was checked against the newest segments", "bands_behind", len(lacking))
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
	// Too high a horizon would overlook claims, and too low a one would adopt some whose blocks are being deleted.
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

// record stores an Image before anybody is served. A claim of a lost term may still
// land, and a restore would then take that term's opener in place of what was rolled forward.
func (r roller) record(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, rolledImageTimeout)
	defer cancel()
	// The node's own Recorder is waiting for this call to end.
	err := newRecorder(Config{Catalog: r.cluster.Catalog(), Store: r.store, Cluster: r.cluster, Logger: r.log}).Record(ctx)
	if err == nil || isFatal(err) {
		return err
	}
	r.log.Warn("cannot back up the catalog; will try again", "error", err)
	return nil
}

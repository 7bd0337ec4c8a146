// Package lanetest writes to bands for tests that need entries, but no sequencer.
package lanetest

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Commit appends one segment's blocks, whose batches have no producers, and returns each lane's entry.
func Commit(ctx context.Context, cat catalog.Catalog, blocks map[lane.ID]lane.Offer) (map[lane.ID]*lane.Entry, error) {
	lanes := map[lane.Band][]lane.ID{}
	for id := range blocks {
		lanes[id.Band()] = append(lanes[id.Band()], id)
	}
	var txn catalog.Txn
	views := map[lane.ID]*lane.Entry{}
	nowMs := time.Now().UnixMilli()
	for _, band := range slices.Sorted(maps.Keys(lanes)) {
		head, err := lane.Log{Catalog: cat}.ReadNewest(ctx, band)
		if err != nil {
			return nil, err
		}
		var encoded [][]byte
		if head == nil || head.Broker == lane.Nobody {
			head = band.Opener(head, 0, nowMs)
			encoded = append(encoded, head.Encode())
		}
		var entries []*lane.Entry
		for _, id := range lanes[band] {
			sequenced, _ := lane.WithoutProducers(head.Lane(id)).Sequence([]lane.Offer{blocks[id]}, nil, nowMs)
			entries = append(entries, sequenced...)
			views[id] = sequenced[0]
		}
		claim, err := head.Claim(0, entries[0].Block.Segment, nowMs, entries)
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, claim.Encode())
		txn.Parts = append(txn.Parts, band.Append(claim.Position-lane.Position(len(encoded)), encoded))
	}
	_, err := cat.Commit(ctx, txn)
	return views, err
}

// Checkpoint writes one for a lane's band, and returns the lane's.
func Checkpoint(ctx context.Context, cat catalog.Catalog, log lane.Log, id lane.ID, folded *[lane.BandLanes]lane.Folded, newName func() string) (*lane.Checkpoint, error) {
	band, err := log.ReadBand(ctx, id.Band())
	if err != nil {
		return nil, err
	}
	var lanes [lane.BandLanes]lane.Staged
	for i, id := range band.Band.Lanes() {
		lanes[i].Folded = folded[i]
		base, entries := band.Lane(id)
		if state, err := log.Restore(ctx, id, base, entries); err == nil {
			lanes[i].Image = state.Image(base)
		}
	}
	next, txn, err := log.StageBand(ctx, band, &lanes, newName)
	if err != nil {
		return nil, err
	}
	_, err = cat.Commit(ctx, txn)
	return next[id.InBand()], err
}

// SplitBands gives each lane that has offsets its own entries in the place of its band's, as before level 4.
func SplitBands(ctx context.Context, cat catalog.Catalog) error {
	view, err := cat.Read(ctx, catalog.Latest, catalog.Prefix(lane.BandPrefix))
	if err != nil {
		return err
	}
	entries, err := lane.DecodeBandEntries(view.Ranges[0])
	if err != nil {
		return err
	}
	for _, e := range entries {
		ops := []catalog.Op{catalog.Delete(catalog.Key(e.Band.Key(e.Position)))}
		for _, id := range e.Band.Lanes() {
			if own := e.Lane(id); own.End(^lane.SlotSet(0)) > 0 {
				ops = append(ops, catalog.Put(id.After(e.Position-1).Start, own.Encode()))
			}
		}
		if _, err := cat.Commit(ctx, catalog.Txn{Then: ops}); err != nil {
			return err
		}
	}
	return nil
}

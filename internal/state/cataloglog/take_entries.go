package cataloglog

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// maxWholeBytes bounds the entries of a backup that keep their producers. The others
// shrink as they are copied, so a backlog is never in memory as it is stored.
const maxWholeBytes = 32 << 20

// isShort reports whether an order may stay without a checkpoint for ever. It is then kept whole
// besides maxWholeBytes, since the catalog log of its entries will be deleted.
func (o *order) isShort() bool { return o.newest-min(o.checkpoint, o.newest) < lane.QuietEntries }

// An order is what a backup needs to know of one commit order: a band's, or up to level 3 a lane's.
type order struct {
	after  func(lane.Position) catalog.Range
	folded map[lane.ID]*lane.Folded
	// allFolded is how far every table has got, and checkpoint every lane's checkpoint.
	allFolded, checkpoint lane.Position
	checkpointedAt        catalog.Revision

	newest      lane.Position
	newestBytes int
	whole       bool // its entries since checkpoint keep their producers
}

// A storedEntry is one of either kind of order.
type storedEntry struct {
	filled     func(lane.ID) lane.SlotSet
	hasOffsets bool
	isLean     bool
	forReading func() []byte
}

// addEntries adds those that a restore can use:
//
//   - Those that the backup's tables lack.
//   - Each order's newest, which tells where its tables end if their index is lost too.
//   - Whole, all since an order's checkpoint, which tell of its producers. See chooseWhole.
func (obj *LogObject) addEntries(ctx context.Context, cat catalog.Reader, at catalog.Revision) error {
	orders, err := obj.readOrders(ctx, cat, at)
	if err != nil {
		return err
	}
	// The backups of level 1 stay as its programs made them.
	if obj.Level >= firstWithCatalogLog {
		if err := obj.readNewest(ctx, cat, at, orders); err != nil {
			return err
		}
		if !obj.lean {
			chooseWhole(orders)
		}
	}

	var ranges []catalog.Range
	for _, key := range slices.Sorted(maps.Keys(orders)) {
		ranges = append(ranges, orders[key].wanted())
	}
	entries, err := pinEntries(ctx, cat, at, ranges)
	if err != nil {
		return err
	}
	// chooseWhole only estimates, and an order of which one entry does not fit has no use for the others.
	room := 2 * maxWholeBytes
	return readPages(ctx, entries, at, entries.ranges, func(item catalog.Item) error {
		key, position := placeOf(item.Key)
		o := orders[key]
		e, err := decodeStored(item)
		switch {
		case err != nil && o != nil && position <= o.allFolded:
			return nil // a backup is better without an entry that every table has than not taken
		case err != nil:
			return err
		case position == o.newest && position <= o.checkpoint:
			// No checkpoint trims the newest entry from the catalog, so a repair may need it whole.
		case o.whole && position > o.checkpoint && o.isShort():
		case o.whole && position > o.checkpoint && room > 0:
			room -= len(item.Value)
		case position == o.newest, o.lacks(e, position):
			item.Value = e.forReading()
		default:
			return nil
		}
		obj.Items = append(obj.Items, item)
		return nil
	})
}

// readOrders returns those of the lanes in use, by the key of their first position.
func (obj *LogObject) readOrders(ctx context.Context, cat catalog.Reader, at catalog.Revision) (map[string]*order, error) {
	topics, tables, err := obj.Tables()
	if err != nil {
		return nil, err
	}
	// In the middle of an upgrade a catalog has both kinds.
	ownEntry, err := lane.FirstOwnEntry(ctx, cat, at, laneEntryKeys)
	if err != nil {
		return nil, err
	}
	checkpointOf := lane.CheckpointPositions(obj.In(checkpointKeys))
	checkpointedAt := map[lane.ID]catalog.Revision{}
	for _, item := range obj.In(checkpointKeys) {
		if id, _, err := lane.CheckpointIn(item); err == nil {
			checkpointedAt[id] = item.Revision
		}
	}

	orders := map[string]*order{}
	add := func(id lane.ID, after func(lane.Position) catalog.Range) {
		key := after(0).Start
		if orders[key] == nil {
			orders[key] = &order{after: after, folded: map[lane.ID]*lane.Folded{}, allFolded: lane.AllFolded, checkpoint: lane.AllFolded}
		}
		o, folded := orders[key], index.FoldedIn(topics, tables, id)
		o.folded[id] = &folded
		o.allFolded = min(o.allFolded, slices.Min(folded[:]))
		o.checkpoint = min(o.checkpoint, checkpointOf(id))
		o.checkpointedAt = max(o.checkpointedAt, checkpointedAt[id])
	}
	for _, id := range topics.LanesInUse() {
		if obj.Level >= firstWithClaims {
			add(id, id.Band().After)
		}
		if ownEntry != "" {
			add(id, id.After)
		}
	}
	return orders, nil
}

// readNewest notes each order's newest entry, and gives the backup its Anchor.
func (obj *LogObject) readNewest(ctx context.Context, cat catalog.Reader, at catalog.Revision, orders map[string]*order) error {
	var ranges []catalog.Range
	for _, o := range orders {
		newest := o.after(0)
		newest.Reverse = true
		newest.Limit = 1
		ranges = append(ranges, newest)
	}
	view, err := cat.Read(ctx, at, append(ranges, anchorRanges...)...)
	if err != nil {
		return err
	}

	anchor, isSound := anchorIn(view, obj.Cluster.Epoch), true
	for _, item := range slices.Concat(view.Ranges[:len(orders)]...) {
		if key, position := placeOf(item.Key); orders[key] != nil {
			orders[key].newest = position
			orders[key].newestBytes = len(item.Value)
		}
		if e, err := decodeBandEntry(item); err == nil {
			anchor.Heads[e.Band] = claims.HeadOf(e)
		} else if entryKeys.Contains(item.Key) {
			isSound = false
		}
	}
	if obj.Level >= firstWithClaims && isSound {
		obj.Anchor = anchor
	}
	return nil
}

// chooseWhole marks the orders whose entries since their checkpoints a backup keeps whole. If
// not all fit, those come first that have gone longest without a checkpoint. The catalog log of their
// entries is the first to be deleted, and a busy band checkpoints far more often than that happens.
func chooseWhole(orders map[string]*order) {
	keys := slices.Sorted(maps.Keys(orders))
	slices.SortStableFunc(keys, func(a, b string) int { return cmp.Compare(orders[a].checkpointedAt, orders[b].checkpointedAt) })
	left := maxWholeBytes
	for _, key := range keys {
		o := orders[key]
		count := int(o.newest - min(o.checkpoint, o.newest))
		if o.isShort() {
			o.whole = true
		} else if bytes := count * o.newestBytes; bytes <= left {
			o.whole = true
			left -= bytes
		}
	}
}

// wanted returns the keys of the entries that a backup may keep.
func (o *order) wanted() catalog.Range {
	after := o.allFolded
	if o.newest > 0 {
		after = min(after, o.newest-1)
	}
	if o.whole {
		after = min(after, o.checkpoint)
	}
	return o.after(after)
}

// lacks reports whether an entry has records that are not folded.
func (o *order) lacks(e storedEntry, position lane.Position) bool {
	for id, folded := range o.folded {
		filled := e.filled(id)
		for slot, through := range folded {
			if position > through && filled.Has(lane.Slot(slot)) {
				return true
			}
		}
	}
	return false
}

// placeOf returns the key of the first position in an entry's order, and the entry's own position. Both are zero for any other key.
func placeOf(key string) (first string, _ lane.Position) {
	if band, position, err := lane.ParseBandKey(key); err == nil {
		return band.After(0).Start, position
	}
	if id, position, err := lane.ParseEntryKey(key); err == nil {
		return id.After(0).Start, position
	}
	return "", 0
}

func decodeStored(item catalog.Item) (storedEntry, error) {
	if laneEntryKeys.Contains(item.Key) {
		e, err := decodeLaneEntry(item)
		return storedEntry{
			filled:     func(lane.ID) lane.SlotSet { return e.Filled() },
			hasOffsets: err == nil && e.Filled() != 0,
			forReading: func() []byte { return e.ForReading().Encode() },
		}, err
	}
	e, err := decodeBandEntry(item)
	if err != nil {
		return storedEntry{}, err
	}
	return storedEntry{filled: e.Filled, hasOffsets: e.HasOffsets(), isLean: e.Pointer != nil, forReading: func() []byte { return e.ForReading().Encode() }}, nil
}

// takeBackTo leaves out the bands' entries from after a revision. If the catalog was rolled back, they may
// not be those that anybody saw. Those that were are claims, which a restore then finds beyond the Anchor.
func (obj *LogObject) takeBackTo(revision catalog.Revision) {
	isLater := func(item catalog.Item) bool { return entryKeys.Contains(item.Key) && item.Revision > revision }
	if slices.ContainsFunc(obj.Items, isLater) {
		obj.Items = slices.DeleteFunc(obj.Items, isLater)
		obj.Anchor = nil
	}
}

package lane

// Before level 4 each lane had a commit order of its own. Upgrades and old backups still meet its keys.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// EntryPrefix is the catalog prefix of lanes' own entries, from before level 4.
const EntryPrefix = "entry/"

func (id ID) entryPrefix() string { return fmt.Sprintf("%s%08x/", EntryPrefix, uint32(id)) }

func (id ID) entryKey(p Position) string { return fmt.Sprintf("%s%012x", id.entryPrefix(), uint64(p)) }

// After returns the keys of the lane's own entries after position p. From level 4 there are none: see Band.After.
func (id ID) After(p Position) catalog.Range {
	return catalog.Range{Start: id.entryKey(p + 1), End: id.movedKey()}
}

// movedName sorts after every position.
const movedName = "moved"

// movedKey has no value. An upgrade leaves it in place of the lane's own entries. A broker of an earlier release
// that slept through the upgrade fails to read it as an entry, where it would otherwise take the lane for empty.
func (id ID) movedKey() string { return id.entryPrefix() + movedName }

// MarkMoved returns the write of the lane's movedKey.
func (id ID) MarkMoved() catalog.Op { return catalog.Put(id.movedKey(), nil) }

// IsMovedKey reports whether a key is what an upgrade has left in place of a lane's own entries.
func IsMovedKey(key string) bool {
	return strings.HasPrefix(key, EntryPrefix) && strings.HasSuffix(key, "/"+movedName)
}

// FirstOwnEntry returns the key of the first entry among some keys under EntryPrefix, or "" if there is none.
func FirstOwnEntry(ctx context.Context, cat catalog.Reader, at catalog.Revision, keys catalog.Range) (string, error) {
	const page = 500
	keys.Limit = page
	keys.KeysOnly = true
	for {
		view, err := cat.Read(ctx, at, keys)
		if err != nil {
			return "", err
		}
		items := view.Ranges[0]
		for _, item := range items {
			if !IsMovedKey(item.Key) {
				return item.Key, nil
			}
		}
		if len(items) < page {
			return "", nil
		}
		keys.Start = items[page-1].Key + "\x00"
	}
}

// LaneEntries returns the keys of the own entries of all the band's lanes.
func (b Band) LaneEntries() catalog.Range {
	return catalog.Range{Start: b.FirstLane().entryPrefix(), End: (b.FirstLane() + BandLanes - 1).After(0).End}
}

// ParseEntryKey returns the lane and position that a key under EntryPrefix names.
func ParseEntryKey(key string) (ID, Position, error) {
	id, p, err := parseKey(key, EntryPrefix)
	return ID(id), p, err
}

// DecodeEntries decodes items under EntryPrefix, and checks each against its key.
func DecodeEntries(items []catalog.Item) ([]*Entry, error) {
	entries := make([]*Entry, len(items))
	for i, item := range items {
		id, position, err := ParseEntryKey(item.Key)
		if err != nil {
			return nil, err
		}
		e, err := DecodeEntry(item.Value)
		if err == nil && (e.Lane != id || e.Position != position) {
			err = fmt.Errorf("%w: it holds entry %d of lane %d", envelope.ErrCorrupt, e.Position, e.Lane)
		}
		if err != nil {
			return nil, fmt.Errorf("catalog key %s: %w", item.Key, err)
		}
		entries[i] = e
	}
	return entries, nil
}

// EntriesIn decodes all that some items have for the lane: its own entries, and then its
// band's. The items are in key order. The entries are for reading only.
func (id ID) EntriesIn(items []catalog.Item) ([]*Entry, error) {
	entries, err := DecodeEntries(within(items, id.After(0)))
	if err != nil {
		return nil, err
	}
	for _, item := range within(items, id.Band().After(0)) {
		e, err := DecodeBandItem(item)
		if err != nil {
			return nil, err
		}
		entries = append(entries, e.LeanLane(id))
	}
	return entries, nil
}

// within returns those of some items in key order that lie in a range.
func within(items []catalog.Item, keys catalog.Range) []catalog.Item {
	start, _ := slices.BinarySearchFunc(items, keys.Start, compareKey)
	end, _ := slices.BinarySearchFunc(items, keys.End, compareKey)
	return items[start:end]
}

// StageUpgrade uploads the entries of a band's lanes under a name from Cluster.NewName, and returns the transaction
// that replaces them with the band's first. Nobody may be writing to those lanes. The caller adds the name's guard.
//
// The band begins after its longest lane, so each position that a table has folded keeps its meaning.
// Entries that a table lacks go into spills. No producers are read: lanes' Images are not used.
func (l Log) StageUpgrade(ctx context.Context, band Band, lanes *[BandLanes]Staged, name string) (catalog.Txn, error) {
	view, err := l.Catalog.Read(ctx, catalog.Latest, band.Checkpoints(), band.LaneEntries(), band.Newest())
	if err != nil {
		return catalog.Txn{}, err
	}
	var txn catalog.Txn
	for _, id := range band.Lanes() {
		txn.Then = append(txn.Then, catalog.Delete(id.After(0)), id.MarkMoved())
	}
	if len(view.Ranges[2]) > 0 {
		return txn, nil
	}
	txn.If = append(txn.If, catalog.Empty(band.After(0)))
	u := &upload{object: Folder + name}
	var next [BandLanes]*Checkpoint
	var head Position
	var timeMs int64
	for i, id := range band.Lanes() {
		stored := id.checkpointIn(view.Ranges[0])
		items := within(view.Ranges[1], id.After(0))
		txn.If = append(txn.If, catalog.Unchanged(id.checkpointKey(), stored.Revision))
		if lanes[i].Dead {
			txn.Then = append(txn.Then, id.dropCheckpoint())
		}
		if lanes[i].Dead || stored.Revision == 0 && len(items) == 0 {
			continue
		}
		next[i], err = u.upgrade(id, stored, items, &lanes[i].Folded)
		if err != nil {
			return catalog.Txn{}, err
		}
		head = max(head, next[i].Position)
		timeMs = max(timeMs, next[i].TimeMs)
	}
	if head == 0 {
		return txn, nil
	}

	first := band.first(head+1, KindUpgrade, timeMs)
	for i, id := range band.Lanes() {
		if c := next[i]; c != nil {
			first.set(emptyEntry(id, c.Ends))
			c.Position = first.Position
			c.Clock = c.at(timeMs)
			txn.Then = append(txn.Then, id.putCheckpoint(c))
		}
	}
	txn.Then = append(txn.Then, catalog.Put(band.Key(first.Position), first.Encode()))
	return txn, u.put(ctx, l.Store)
}

// upgrade returns a checkpoint that needs none of a lane's own entries to stay in the catalog.
func (u *upload) upgrade(id ID, checkpoint catalog.Item, items []catalog.Item, folded *Folded) (*Checkpoint, error) {
	base, err := decodeCheckpoint(checkpoint)
	if err != nil {
		return nil, err
	}
	entries, err := DecodeEntries(items)
	if err != nil {
		// The first entries may only serve to find old retries. No backup has checked those.
		entries, err = DecodeEntries(within(items, id.After(min(base.Position, slices.Min(folded[:])))))
	}
	if err != nil {
		return nil, err
	}
	next := u.carry(base, entries)
	lacked := slices.DeleteFunc(slices.Clone(entries), func(e *Entry) bool { return !folded.Lacks(e) })
	next.Spills = u.addSpill(base.Spills, lacked, folded)
	next.setTrail(u.add(encodeTrimmed(base.Trimmed, entries)))
	return next, nil
}

package cataloglog

import (
	"bytes"
	"context"
	"iter"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A Damaged is a catalog's item whose value fails its check.
type Damaged struct {
	catalog.Item
	Err error // names the key
}

// FindDamage checks every value in some ranges of OwnKeys, a page at a time. The result is in key order.
func FindDamage(ctx context.Context, cat catalog.Reader, ranges ...catalog.Range) (damaged []Damaged, _ error) {
	err := readPages(ctx, cat, catalog.Latest, slices.Clone(ranges), func(item catalog.Item) error {
		if err := check(item); err != nil {
			damaged = append(damaged, Damaged{item, err})
		}
		return nil
	})
	slices.SortFunc(damaged, func(a, b Damaged) int { return byKey(a.Item, b.Item) })
	return damaged, err
}

// Originals returns, by key, what was written to those of FindDamage's items that the bucket has.
// An older value will not do: it may lack partitions or a denial, or name what has been swept.
func Originals(ctx context.Context, c *cluster.Cluster, store objstore.Store, damaged []Damaged) (map[string][]byte, error) {
	originals := map[string][]byte{}
	for _, family := range recorded {
		wanted := slices.DeleteFunc(slices.Clone(damaged), func(d Damaged) bool { return !family.Contains(d.Key) || within(unrecorded, d.Key) })
		if err := findInLogObjects(ctx, c.Identity(), store, wanted, originals); err != nil {
			return nil, err
		}
	}
	unlogged := slices.DeleteFunc(slices.Clone(damaged), func(d Damaged) bool { return !entryKeys.Contains(d.Key) || originals[d.Key] != nil })
	return originals, findInClaims(ctx, c, store, unlogged, originals)
}

func findInLogObjects(ctx context.Context, id cluster.Identity, store objstore.Store, wanted []Damaged, originals map[string][]byte) error {
	if len(wanted) == 0 {
		return nil
	}
	all, err := list(ctx, store)
	if err != nil {
		return err
	}
	logObjects := Found{store: store, sources: slices.DeleteFunc(all, func(s source) bool { return s.epoch != id.Epoch })}
	keys := catalog.Range{Start: wanted[0].Key, End: wanted[len(wanted)-1].Key + "\x00"}
	return logObjects.walk(ctx, keys, func(past catalog.Item) error {
		i, isWanted := slices.BinarySearchFunc(wanted, past, func(d Damaged, past catalog.Item) int { return byKey(d.Item, past) })
		if isWanted && check(past) == nil && isOriginal(past, wanted[i].Item) {
			originals[past.Key] = slices.Clone(past.Value)
		}
		return nil
	})
}

func isOriginal(past, damaged catalog.Item) bool {
	// This finds a value that was written again as it was, as by an earlier repair.
	if envelope.HasChecksumOf(damaged.Value, past.Value) {
		return true
	}
	if !entryKeys.Contains(past.Key) && !laneEntryKeys.Contains(past.Key) {
		return past.Revision == damaged.Revision || txn.WrittenOnce(past.Key)
	}
	// An entry never changes, but backups store some without their producers.
	e, err := decodeStored(past)
	isWhole := err == nil && (!e.hasOffsets || e.isLean || !bytes.Equal(e.forReading(), past.Value))
	return isWhole || envelope.IsRemainsOf(damaged.Value, past.Value)
}

// findInClaims is for entries that were damaged before a log object had them. The sweep keeps their segments.
func findInClaims(ctx context.Context, c *cluster.Cluster, store objstore.Store, wanted []Damaged, originals map[string][]byte) error {
	if len(wanted) == 0 {
		return nil
	}
	item, err := catalog.Get(ctx, c.Catalog(), entriesCursorKey)
	if err != nil {
		return err
	}
	logged, err := entriesCursorIn(item, c.Identity().Epoch)
	if err != nil {
		return err
	}
	remains := map[string][]byte{}
	for _, d := range wanted {
		remains[d.Key] = d.Value
	}
	found, err := claims.Between(ctx, store, logged.Horizon, cluster.NoObjects, func(e *lane.BandEntry) bool {
		_, isWanted := remains[e.Band.Key(e.Position)]
		return isWanted
	})
	if err != nil {
		return err
	}
	for _, claim := range found {
		key := claim.Band.Key(claim.Position)
		// Not every claim was committed. A term commits its own in order, so the next entry may prove this one.
		item, err := catalog.Get(ctx, c.Catalog(), claim.Band.Key(claim.Position+1))
		if err != nil {
			return err
		}
		if next, err := lane.DecodeBandItem(item); err == nil && next.Era == claim.Era && next.Term == claim.Term {
			originals[key] = claim.Encode()
		}
		// So does what is left of the entry, which may have named any copy of the segment.
		for form := range committedForms(claim) {
			if encoded := form.Encode(); envelope.IsRemainsOf(remains[key], encoded) {
				originals[key] = encoded
				break
			}
		}
	}
	return nil
}

// committedForms yields each entry that a claim from a trailer can have become.
func committedForms(claim *lane.BandEntry) iter.Seq[*lane.BandEntry] {
	return func(yield func(*lane.BandEntry) bool) {
		carrier, _, _ := segment.ParseName(claim.FoundIn.Object)
		for number := range uint8(segment.Copies) {
			whole := claim.WithCopy(number)
			forms := []*lane.BandEntry{whole, whole.Lean(lane.Extent{Object: whole.Object(), Range: claim.FoundIn.Range})}
			if carrier != claim.Segment {
				for _, late := range segment.CopyNames(carrier) {
					forms = append(forms, whole.Lean(lane.Extent{Object: late}))
				}
			}
			for _, form := range forms {
				if !yield(form) {
					return
				}
			}
		}
	}
}

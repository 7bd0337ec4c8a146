package latest

// Finding the rows that events have taken with them, between one root and a later one.
// This runs beside a view's refreshes, so it touches nothing of the view that changes.

import (
	"context"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/eventkey"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// maxDepartedKeys is about how many are in memory at once. The table's earlier rows are read once for so many.
const maxDepartedKeys = 1 << 20

// left returns a floor's Left, which rises whenever a row expires or is compacted away.
func (k *Keeper) left(ctx context.Context, root *index.Root) (index.Offsets, error) {
	extents, err := k.extents(ctx, root)
	return leftOf(extents), err
}

func leftOf(extents map[int32]*extent) (left index.Offsets) {
	for id, e := range extents {
		left = left.Raised(id, e.first+record.Offset(e.compacted))
	}
	return left
}

func hasRisen(from, to index.Offsets) bool {
	for id, offset := range to {
		if offset > from.At(int32(id)) {
			return true
		}
	}
	return false
}

// floorAt returns the floor of a topic whose keys have moved. from may be nil.
func (v *view) floorAt(ctx context.Context, by rules, from *floor, root *index.Root) (floor, error) {
	extents, err := v.extents(ctx, root)
	if err != nil {
		return floor{}, err
	}
	f := floor{Moved: true, Root: encodeRoot(root), Left: leftOf(extents)}
	b := &burial{view: v, rules: by, extents: extents, departed: map[keyHash]spot{}, kinds: map[*eventkey.Kind]int64{}}
	if from != nil {
		f.Settled = slices.Clone(from.Settled)
	}
	for id, e := range extents {
		f.Settled = f.Settled.Raised(id, e.first)
		// With all that has expired, the set does not grow with the topic's age.
		b.buried = append(b.buried, erasure.Range{Partition: id, End: e.first})
	}
	if from != nil && from.Moved {
		b.buried = append(b.buried, from.Buried...)
		if hasRisen(from.Left, f.Left) {
			err = b.run(ctx, from, root)
		}
	}
	f.Buried = erasure.NewSet(b.buried...)
	f.Truncations = b.truncations
	for kind, ms := range b.kinds {
		f.Kinds = kinds(f.Kinds).with(index.KeyKind{Kind: *kind, LastMs: ms})
	}
	return f, err
}

func (k *Keeper) filesOf(ctx context.Context, root *index.Root) (files []*index.Node, _ error) {
	for file, err := range k.Index.Files(ctx, root) {
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}

// A burial is one call of floorAt.
type burial struct {
	view    *view
	rules   rules
	files   []*index.Node // of the later root
	extents map[int32]*extent

	departed   map[keyHash]spot // each key's latest event that has left
	isAhead    bool             // the later root may lack rows that are to be buried
	departedMs int64            // the latest of those
	buried     []erasure.Range

	// A view that has no room has not seen these.
	truncations []index.Truncation
	kinds       map[*eventkey.Kind]int64 // the last commit time of each
}

func (b *burial) run(ctx context.Context, from *floor, root *index.Root) (err error) {
	b.isAhead = from.AheadMs > 0
	if b.files, err = b.view.filesOf(ctx, root); err != nil {
		return err
	}
	earlierRoot, err := index.DecodeRoot(catalog.Item{Key: from.name, Value: from.Root, Revision: 1})
	if err != nil {
		return err
	}
	earlierFiles, err := b.view.filesOf(ctx, earlierRoot)
	if err != nil {
		return unaccounted(err)
	}
	replaced, written := without(earlierFiles, b.files), without(b.files, earlierFiles)
	compacted := compactedIn(written, replaced)
	lostRows := func(run index.Run) bool {
		first := max(run.First, from.Settled.At(run.Partition))
		return first < run.End && b.hasExpired(run.Partition, first) || compacted.Touches(run)
	}

	// Where the table has no earlier row left, as after most expiries, there is nothing to read.
	sources := slices.DeleteFunc(replaced, func(n *index.Node) bool {
		return !slices.ContainsFunc(n.Runs, lostRows) || len(upTo(b.files, n.MaxCommit)) == 0 && !b.isAhead
	})
	kept := map[spot]bool{} // the tombstones that compaction has spared
	written = slices.DeleteFunc(written, func(n *index.Node) bool { return !compacted.TouchesAny(n.Runs) })
	err = b.scan(ctx, written, func(s sighting) {
		if s.tombstone {
			kept[s.spot] = true
		}
	})
	if err != nil {
		return err
	}

	for i := range sources {
		err := b.scan(ctx, sources[i:i+1], func(s sighting) {
			// A row that compaction takes has a later one in its partition, which stands for it.
			removed := s.tombstone && compacted.Has(s.partition(), s.offset) && !kept[s.spot]
			if removed || b.hasExpired(s.partition(), s.offset) {
				b.depart(s)
			}
		})
		if err != nil {
			return unaccounted(err)
		}
		if len(b.departed) >= maxDepartedKeys || i == len(sources)-1 {
			if err := b.buryEarlier(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// unaccounted is for an error in reading what the table no longer has.
func unaccounted(err error) error {
	if damage.Is(err) {
		return cannotTell(fmt.Sprintf("their file is gone (%v)", err))
	}
	return err
}

func without(files, others []*index.Node) []*index.Node {
	names := map[string]bool{}
	for _, n := range others {
		names[n.Object] = true
	}
	return slices.DeleteFunc(slices.Clone(files), func(n *index.Node) bool { return names[n.Object] })
}

// compactedIn returns the runs of written files that have more of compaction's holes than those which they replace.
func compactedIn(written, replaced []*index.Node) erasure.Set {
	earlier := map[int32][]index.Run{}
	for _, n := range replaced {
		for _, run := range n.Runs {
			earlier[run.Partition] = append(earlier[run.Partition], run)
		}
	}
	var ranges []erasure.Range
	for _, n := range written {
		for _, run := range n.Runs {
			added := run.Holes.Of(hole.Compacted)
			for _, old := range earlier[run.Partition] {
				if run.First <= old.First && old.End <= run.End {
					added -= old.Holes.Of(hole.Compacted)
				}
			}
			if added > 0 {
				ranges = append(ranges, erasure.Range{Partition: run.Partition, First: run.First, End: run.End})
			}
		}
	}
	return erasure.NewSet(ranges...)
}

func (b *burial) hasExpired(partition int32, offset record.Offset) bool {
	e := b.extents[partition]
	return e != nil && offset < e.first
}

// upTo returns the files that may have a row which was committed by some time.
func upTo(files []*index.Node, ms int64) []*index.Node {
	return slices.DeleteFunc(slices.Clone(files), func(n *index.Node) bool { return n.MinCommit > ms || !n.HasObject() })
}

func (b *burial) depart(s sighting) {
	if other, found := b.departed[s.key]; !found || s.isAfter(other) {
		b.departed[s.key] = s.spot
	}
	b.departedMs = max(b.departedMs, s.commitMs())
	if s.kind != nil {
		b.kinds[s.kind] = max(b.kinds[s.kind], s.commitMs())
	}
}

// buryEarlier adds the rows that come before a departed event of their key, and forgets those events.
func (b *burial) buryEarlier(ctx context.Context) error {
	if len(b.departed) == 0 {
		return nil
	}
	var found []erasure.Range
	bury := func(s sighting) {
		if later, departed := b.departed[s.key]; !departed || s.tombstone || !later.isAfter(s.spot) {
			return
		}
		if last := len(found) - 1; last >= 0 && found[last].Partition == s.partition() && found[last].End == s.offset {
			found[last].End++
			return
		}
		found = append(found, erasure.Range{Partition: s.partition(), First: s.offset, End: s.offset + 1})
	}
	err := b.scan(ctx, upTo(b.files, b.departedMs), bury)
	if err == nil && b.isAhead {
		err = b.scanLate(ctx, b.departedMs, bury)
	}
	b.buried = erasure.NewSet(append(b.buried, found...)...)
	clear(b.departed)
	b.departedMs = 0
	return err
}

// scan shows visit each event of some files that has a key.
func (b *burial) scan(ctx context.Context, files []*index.Node, visit func(sighting)) error {
	found, err := b.view.scan(ctx, b.rules, files, visit)
	b.truncations = withTruncations(b.truncations, found...)
	return err
}

// scan also returns the files' truncations.
func (v *view) scan(ctx context.Context, by rules, files []*index.Node, visit func(sighting)) (truncations []index.Truncation, _ error) {
	sources := make([]source, len(files))
	for i, n := range files {
		sources[i].Node = n
	}
	for b, err := range v.batchesOf(ctx, v.errands, sources, func(int32) record.Offset { return 0 }) {
		if err != nil {
			return nil, err
		}
		sightings, found, err := v.sightAll(ctx, by, b.pieces)
		if err != nil {
			return nil, err
		}
		truncations = withTruncations(truncations, found...)
		for _, some := range sightings {
			for _, s := range some {
				if !by.isOvertaken(s.spot) {
					visit(s)
				}
			}
		}
	}
	return truncations, nil
}

package repair

// The sources of a compacted file have rows that compaction had dropped. A deleted key would come back
// for good if its tombstone has gone meanwhile, so no row is taken where a hole map has a hole.
//
// A file from before format level 5 has no map. Its rows are left out if some source has a later tombstone.

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// tombstones has the offset of the last one of each key.
type tombstones map[partitionKey]record.Offset

type partitionKey struct {
	partition int32
	key       string
}

// deletes reports whether a row has a later tombstone.
func (all tombstones) deletes(partition int32, r *row) bool {
	return len(all) > 0 && r.Key != nil && all[partitionKey{partition, string(r.Key)}] > r.offset
}

func isCompacted(run index.Run) bool { return run.Holes.Of(hole.Compacted) > 0 }

// compactedEnds returns where each partition's last run ends from which compaction has dropped a row.
// All tombstones beyond that are still in the table.
func (t *tableLook) compactedEnds() offsets {
	ends := offsets{}
	for _, chain := range t.chains {
		for _, s := range chain {
			for i := 0; s.node != nil && i < len(s.node.Runs); i++ {
				if run := s.node.Runs[i]; isCompacted(run) {
					ends[run.Partition] = run.End
				}
			}
		}
	}
	return ends
}

// findTombstones returns those of the sources that may delete rows of want, and may have left the table.
func (t *tableLook) findTombstones(ctx context.Context, want *index.Node, sources []*source) (tombstones, error) {
	ends, found := t.compactedEnds(), tombstones{}
	matters := func(run index.Run) bool {
		wanted, ok := want.Run(run.Partition)
		return ok && run.End > wanted.First && run.First < ends[run.Partition]
	}
	sources = slices.DeleteFunc(slices.Clone(sources), func(s *source) bool { return !slices.ContainsFunc(s.runs, matters) })
	for some := range slices.Chunk(sources, maxParallelReads) {
		loaded, err := loadAll(ctx, some)
		if err != nil {
			return nil, err
		}
		for _, all := range loaded {
			found.add(all, ends)
		}
	}
	return found, nil
}

// add takes the tombstones among some rows that lie before ends.
func (all tombstones) add(some rows, ends offsets) {
	for partition, of := range some {
		for _, r := range of {
			if r.Value == nil && r.Key != nil && r.offset < ends[partition] {
				key := partitionKey{partition, string(r.Key)}
				all[key] = max(all[key], r.offset)
			}
		}
	}
}

// droppedFrom returns the holes among a node's offsets, as far as maps tell.
func (t *tableLook) droppedFrom(ctx context.Context, n *index.Node) (index.HoleMap, error) {
	wasCompacted := n.Holes().Of(hole.Compacted) > 0
	if n.Object != "" && wasCompacted {
		own, err := t.readHoleMap(ctx, index.HoleMapName(n.Object))
		if err != nil || !own.IsZero() {
			return own, err
		}
	}
	// A restore from an old backup may name a file that has been compacted since, and swept with its map.
	_, exists := t.sizes[n.Object]
	if n.Object == "" || wasCompacted || !exists && t.topic.Config.Compacts() {
		return t.allDropped(ctx)
	}
	return index.HoleMap{}, nil
}

// readHoleMap returns an empty one in place of one that is lost.
func (t *tableLook) readHoleMap(ctx context.Context, object string) (holes index.HoleMap, _ error) {
	damage, err := confirm(ctx, func(ctx context.Context) error {
		data, err := t.store.Get(ctx, object, objstore.Whole)
		if err == nil {
			holes, err = index.DecodeHoleMap(data)
		}
		return err
	})
	if damage != nil {
		return index.HoleMap{}, nil
	}
	return holes, err
}

// allDropped returns the holes of all the table's maps. A compaction that was
// never committed counts too, since the rows that it dropped were superseded all the same.
func (t *tableLook) allDropped(ctx context.Context) (index.HoleMap, error) {
	forks, err := t.readForks(ctx)
	if err != nil {
		return index.HoleMap{}, err
	}
	if err := t.findingDonors.Acquire(ctx, 1); err != nil {
		return index.HoleMap{}, err
	}
	defer t.findingDonors.Release(1)
	if t.dropped != nil {
		return *t.dropped, nil
	}
	var all index.HoleMap
	var mu sync.Mutex
	err = each(slices.Collect(maps.Keys(t.sizes)), maxParallelReads, func(object string) error {
		file, isMap := index.FileOfHoleMap(object)
		if !isMap {
			return nil
		}
		holes, err := t.readHoleMap(ctx, object)
		if err != nil || holes.Unaccepted {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		all.Add(holes, func(partition int32) record.Offset {
			return t.sharedEnd(forks, file, index.Run{Partition: partition, End: math.MaxInt64})
		})
		return nil
	})
	if err == nil {
		t.dropped = &all
	}
	return all, err
}

// hasDroppedRows reports whether a file has fewer holes than are known among its offsets.
func hasDroppedRows(n *index.Node, dropped index.HoleMap) bool {
	return slices.ContainsFunc(n.Runs, func(run index.Run) bool {
		_, count := dropped.Within(run)
		return count > run.Holes.Total()
	})
}

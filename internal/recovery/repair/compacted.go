package repair

// The sources of a compacted file have rows that compaction had dropped, and the index does not
// say which. A superseded row does no harm: the chain is compacted again. But a deleted key
// would come back for good if its tombstone has gone meanwhile. The object that had the tombstone
// left the table after the one that had the row, so it is among the sources too.

import (
	"context"
	"slices"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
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

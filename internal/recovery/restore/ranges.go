package restore

// A file that is all holes has no object, so no footer tells of the offsets of events that were erased, aborted or
// compacted away. But every snapshot that has holes names its ranges, which say where each partition ends.

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
)

type partitionEnds = map[int32]record.Offset

// readStrayRanges reads those of the snapshots that may be newer than the log objects.
func (b *builder) readStrayRanges(ctx context.Context) error {
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(maxParallel)
	for object := range b.objects {
		id, ok := topicOf(object)
		if !ok || !snapshot.IsRanges(id, object) || !b.mayBeStray(object) {
			continue
		}
		work.Go(func() error {
			ranges, err := snapshot.NewReader(b.store, b.cfg.Bucket).RangesAt(ctx, object)
			if damage.Is(err) {
				b.report(fmt.Errorf("a snapshot's ranges cannot be read: %w", err))
			} else if err != nil {
				return err
			}

			b.mu.Lock()
			defer b.mu.Unlock()
			if b.rangeEnds[id] == nil {
				b.rangeEnds[id] = partitionEnds{}
			}
			for _, r := range ranges {
				b.rangeEnds[id][r.Partition] = max(b.rangeEnds[id][r.Partition], r.End)
			}
			return nil
		})
	}
	return work.Wait()
}

// endsOfFiles returns how far a table had got in each partition, by its stray files with or without an object.
func (b *builder) endsOfFiles(t *table) index.Offsets {
	fileless := strayFile{ends: partitionEnds{}}
	for partition, end := range b.rangeEnds[t.ID] {
		if t.Has(partition) && end > t.folded[partition] {
			fileless.ends[partition] = end
		}
	}
	return filedEnds(append([]strayFile{fileless}, b.strayFiles[t.ID]...))
}

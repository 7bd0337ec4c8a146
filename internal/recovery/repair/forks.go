package repair

import (
	"context"
	"slices"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/state/index"
)

// readForks returns where restores have left the history of earlier table files.
// Each attempt reads them anew, so that no loss is accepted because they were briefly missing.
func (t *tableAttempt) readForks(ctx context.Context) ([]backup.Fork, error) {
	if err := t.findingDonors.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.findingDonors.Release(1)
	if t.forks != nil {
		return t.forks, nil
	}
	forks, guessed, err := backup.ReadForks(inspect.Steadily(ctx), t.cluster, t.store)
	if err != nil {
		return nil, inspect.UnreachableError{Err: err}
	}
	t.forks = append([]backup.Fork{}, forks...)
	t.forksGuessed = guessed && len(forks) > 0
	return t.forks, nil
}

// restoredHoles returns a source that has no rows, and covers the holes that restores have made in the table.
func (t *tableAttempt) restoredHoles(ctx context.Context) (*source, error) {
	forks, err := t.readForks(ctx)
	s := &source{load: func(context.Context) (rows, error) { return rows{}, nil }}
	for _, fork := range forks {
		for _, h := range fork.Holes[t.topic.ID] {
			s.runs = append(s.runs, index.Run{Partition: h.Partition, First: h.First, End: h.End})
		}
	}
	return s, err
}

// markRestoredHoles gives the gaps among some stretches those holes, unless they have some already.
func (t *tableAttempt) markRestoredHoles(ctx context.Context, stretches []stretch) error {
	holes, err := t.restoredHoles(ctx)
	if err != nil {
		return err
	}
	byPartition := map[int32][]index.Run{}
	for _, h := range holes.runs {
		byPartition[h.Partition] = append(byPartition[h.Partition], h)
	}
	for _, s := range stretches {
		for i, run := range s.node.Runs {
			if !s.isGap() || !run.Holes.IsZero() {
				continue
			}
			var count int64
			for _, h := range byPartition[run.Partition] {
				count += int64(max(0, min(h.End, run.End)-max(h.First, run.First)))
			}
			s.node.Runs[i].Holes = hole.Count(hole.LostCatalog, count)
		}
	}
	return nil
}

// sharedEnd returns up to where a run of an object's rows lies before the forks that follow the object.
func (t *tableAttempt) sharedEnd(forks []backup.Fork, object string, run index.Run) record.Offset {
	end := run.End
	for _, fork := range forks {
		if fork.Follows(object) {
			end = min(end, fork.Ends[t.topic.ID].At(run.Partition))
		}
	}
	return end
}

// passesFork reports whether some of an object's runs reach beyond a fork that follows it.
func (t *tableAttempt) passesFork(forks []backup.Fork, object string, runs []index.Run) bool {
	return slices.ContainsFunc(runs, func(run index.Run) bool { return t.sharedEnd(forks, object, run) < run.End })
}

// beforeForks returns a source without its rows beyond the forks that follow it.
func (t *tableAttempt) beforeForks(forks []backup.Fork, s *source) *source {
	if !t.passesFork(forks, s.object, s.runs) {
		return s
	}
	shared, ends := &source{object: s.object, draft: s.draft}, offsets{}
	for _, run := range s.runs {
		if end := t.sharedEnd(forks, s.object, run); run.First < end {
			shared.runs = append(shared.runs, index.Run{Partition: run.Partition, First: run.First, End: end})
			ends[run.Partition] = max(ends[run.Partition], end)
		}
	}
	shared.load = func(ctx context.Context) (rows, error) {
		all, err := s.load(ctx)
		for partition, of := range all {
			all[partition] = slices.DeleteFunc(of, func(r row) bool { return r.offset >= ends[partition] })
		}
		return all, err
	}
	return shared
}

// startsBeforeForks lowers an object's log start offsets to the forks that follow it.
// Beyond those, they would hide other events than the ones that were deleted.
func (t *tableAttempt) startsBeforeForks(ctx context.Context, object string, starts index.Offsets) (index.Offsets, error) {
	forks, err := t.readForks(ctx)
	if err != nil {
		return nil, err
	}
	shared := make(index.Offsets, len(starts))
	for partition, start := range starts {
		shared[partition] = t.sharedEnd(forks, object, index.Run{Partition: int32(partition), End: start})
	}
	return shared, nil
}

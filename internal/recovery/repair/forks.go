package repair

import (
	"context"
	"slices"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// readForks returns where restores have left the history of earlier table files.
// Each attempt reads them anew, so that no loss is accepted because they were briefly missing.
func (t *tableLook) readForks(ctx context.Context) ([]backup.Fork, error) {
	if err := t.findingDonors.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.findingDonors.Release(1)
	id := t.cluster.Identity()
	if t.forks != nil || id.Restore == "" {
		return t.forks, nil
	}
	damage, err := confirm(ctx, func(ctx context.Context) error {
		data, err := t.store.Get(ctx, backup.ForksObject(id), objstore.Whole)
		if err == nil {
			t.forks, err = backup.DecodeForks(data)
		}
		return err
	})
	if damage == nil {
		return t.forks, err
	}
	// Any row of a kept file may then lie beyond the fork.
	kept, _, err := t.cluster.KeptFiles(ctx)
	if err != nil {
		return nil, err
	}
	t.forks = []backup.Fork{{Generation: kept}}
	t.forksGuessed = kept > 0
	return t.forks, nil
}

// sharedEnd returns up to where a run of an object's rows lies before the forks that follow the object.
func (t *tableLook) sharedEnd(forks []backup.Fork, object string, run index.Run) record.Offset {
	end := run.End
	for _, fork := range forks {
		if fork.Follows(object) {
			end = min(end, fork.Ends[t.topic.ID].At(run.Partition))
		}
	}
	return end
}

// passesFork reports whether some of an object's runs reach beyond a fork that follows it.
func (t *tableLook) passesFork(forks []backup.Fork, object string, runs []index.Run) bool {
	return slices.ContainsFunc(runs, func(run index.Run) bool { return t.sharedEnd(forks, object, run) < run.End })
}

// beforeForks returns a source without its rows beyond the forks that follow it.
func (t *tableLook) beforeForks(forks []backup.Fork, s *source) *source {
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
func (t *tableLook) startsBeforeForks(ctx context.Context, object string, starts index.Offsets) (index.Offsets, error) {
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

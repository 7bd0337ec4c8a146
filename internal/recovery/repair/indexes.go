package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// Indexes rebuilds the damaged indexes of cfg.Topics, for a compactor that cannot read them.
//
// Nobody watches it, so it does less than Run. It waits for a second look even though it gives
// nothing up, and it writes only an index that has exactly the files of the table's snapshot.
// It reads no events, and keeps cacheBytes of pages.
func Indexes(ctx context.Context, cfg Config, cacheBytes int) (*Report, error) {
	r := newRun(cfg)
	r.onlyIndexes = true
	r.turn = make(chan struct{}, 1)
	r.index = index.NewReader(r.store, cacheBytes)
	err := r.repairIndexes(ctx)
	r.report.finish(false)
	return &r.report, err
}

func (r *run) repairIndexes(ctx context.Context) (err error) {
	if err := r.join(ctx); err != nil {
		return err
	}
	if r.allTopics, err = r.readTopics(ctx); err != nil {
		return err
	}
	unnamed := func(t *topic.Topic) bool { return !slices.Contains(r.Topics, t.Name) }
	return each(slices.DeleteFunc(slices.Clone(r.allTopics.All()), unnamed), maxParallelSubjects, func(t *topic.Topic) error {
		r.turn <- struct{}{}
		defer func() { <-r.turn }()
		return r.repairTable(ctx, t, nil)
	})
}

// planIndex is planTable for Indexes.
func (t *tableAttempt) planIndex(ctx context.Context) error {
	t.plan.Chains = map[index.Band]index.RepairedChain{}
	if err := t.readIndex(ctx); err != nil {
		return err
	}
	startsLost, err := t.readStarts(ctx)
	if err != nil {
		return err
	}
	if startsLost {
		t.unrepaired("the log start offsets are lost; run `tarn repair`")
		return nil
	}
	if !t.indexSound {
		if err := t.planChains(ctx); err != nil || t.stuck {
			return err
		}
	}
	if len(t.done.Repaired) == 0 || !t.settled(ctx) {
		return nil
	}
	for _, m := range t.done.Repaired {
		t.forgone = append(t.forgone, m.Object)
	}
	t.commit = t.committing(t.plan, func(context.Context, *index.Edit, *index.Root) (snapshot.State, error) {
		return t.table.Root.Iceberg, nil
	})
	return nil
}

// planChains plans the chains that have lost a part, or sets stuck.
func (t *tableAttempt) planChains(ctx context.Context) error {
	for _, step := range []func(context.Context) error{t.completeTails, t.readSnapshot, t.list} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	if !t.allRead {
		t.unrepaired("its index and its Iceberg metadata are both damaged; run `tarn repair`")
		t.putOff("it waits for `tarn repair`")
		return nil
	}
	rebuilt, err := t.fillIndex(ctx, false)
	if err != nil {
		return err
	}
	if !t.filledAsListed() {
		t.putOff("not all of its files were found; run `tarn repair`")
		return nil
	}
	for _, band := range slices.Sorted(maps.Keys(rebuilt)) {
		whole, err := t.repairChain(ctx, band, true)
		if err != nil {
			return err
		}
		// Rows that turn up for a hole would have to go into the snapshot too.
		unlisted := func(n *index.Node) bool { return n.HasObject() && t.listed[n.Object] == nil }
		if !whole || slices.ContainsFunc(t.plan.Chains[band].Files, unlisted) {
			t.putOff("its holes are not as the snapshot has them; run `tarn repair`")
			return nil
		}
	}
	return nil
}

// filledAsListed reports whether the filled index has the snapshot's files, and nothing else but holes.
func (t *tableAttempt) filledAsListed() bool {
	files := 0
	for _, chain := range t.chains {
		for _, s := range chain {
			switch {
			case s.lost == "" && s.node.HasObject() && t.listed[s.node.Object] != nil:
				files++
			case s.node.Rows() > 0:
				return false
			}
		}
	}
	return files == len(t.listed)
}

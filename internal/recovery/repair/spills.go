package repair

import (
	"context"
	"errors"
	"fmt"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Spills writes some lanes' damaged spills again from their copies or the catalog log, for a compactor that
// cannot read them. It cannot wait for an operator, since the catalog log soon forgets them.
// It gives nothing up, and leaves alone a spill that it cannot prove to have whole.
func Spills(ctx context.Context, cfg Config, lanes []lane.ID) (*Report, error) {
	r := newRun(cfg)
	if err := r.join(ctx); err != nil {
		return &r.report, err
	}
	var err error
	// One lane at a time, so that only one's past is in memory.
	for _, id := range lanes {
		look := func(ctx context.Context, a *attempt) error {
			return (&laneAttempt{run: r, attempt: a, id: id}).lookAtSpills(ctx)
		}
		err = errors.Join(err, r.settle(ctx, subject{name: fmt.Sprint("lane ", id), look: look}))
	}
	r.report.finish(false)
	return &r.report, err
}

func (l *laneAttempt) lookAtSpills(ctx context.Context) (err error) {
	if l.topics, err = l.readTopics(ctx); err != nil || len(l.topics.Tenants(l.id)) == 0 {
		return err
	}
	if err := l.read(ctx); err != nil {
		return err
	}
	folded, ends, err := l.readProgress(ctx)
	if err != nil {
		return err
	}
	var lost []lane.Spill
	for _, spill := range l.checkpoint.Spills {
		if !folded.LacksSpill(spill) {
			continue
		}
		sound, err := l.readSpills(ctx, []lane.Spill{spill})
		if err != nil {
			return err
		}
		if len(sound) == 0 {
			l.suspect(spill.Object)
			lost = append(lost, spill)
		}
	}
	if len(lost) == 0 || l.unsure {
		return nil
	}

	items, err := l.pastOfBoth(ctx, l.id.Band().After(0), l.id.After(0))
	if err != nil {
		return err
	}
	past, err := l.id.EntriesIn(items)
	if err != nil {
		return err
	}
	copies, err := l.readCopies(ctx, l.id, lost)
	if err != nil {
		return err
	}
	l.fix = lane.NewRepair(l.id, l.band)
	for _, spill := range lost {
		if entries, copied := copies[spill]; copied {
			l.fix.ReplaceSpill(spill, entries)
			l.repaired(spill.Object, "wrote a spill again, from its copy")
			l.commit = l.install
		} else if l.fix.Respill(spill, past, &folded, ends) {
			l.repaired(spill.Object, "wrote a spill again, from the catalog log")
			l.commit = l.install
		} else {
			l.unrepaired("%s is damaged, and the catalog log does not have all of its entries", spill.Object)
		}
	}
	return nil
}

// readProgress returns how far the lane's tables have come, by position and by offset.
func (l *laneAttempt) readProgress(ctx context.Context) (folded lane.Folded, ends [lane.Slots]record.Offset, _ error) {
	folded, err := index.ReadFolded(ctx, l.catalog, l.topics, l.id)
	if err != nil {
		return folded, ends, err
	}
	for _, tenant := range l.topics.Tenants(l.id) {
		roots, _, err := index.ReadRoots(ctx, l.catalog, catalog.Latest, tenant.Topic.ID)
		if err != nil {
			return folded, ends, err
		}
		for partition, slot := range tenant.Partitions() {
			if ends[slot], err = l.index.End(ctx, roots[0], partition); err != nil {
				return folded, ends, err
			}
		}
	}
	return folded, ends, nil
}

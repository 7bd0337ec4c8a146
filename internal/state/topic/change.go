package topic

// How changes are committed. Those that wait in one node share a transaction: see package changequeue.

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/changelist"
	"github.com/tarnhq/tarn/internal/state/changequeue"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	changeLists = changelist.Chain("topics")

	// guardGap is the least time between two moves of the guard, whoever makes them and
	// through whichever node. Each fails the writes that all nodes have under way, and
	// those need time to be made again.
	guardGap = 20 * time.Millisecond
	// Where the catalog is far away, that takes longer: some round trips, up to maxGuardGap.
	guardGapRoundTrips = 5
	maxGuardGap        = 500 * time.Millisecond
)

// A draft is the latest topics, with the changes that are planned for one transaction.
type draft struct {
	*Set
	isCopy  bool // Set is its own
	deletes bool
	// committed is the transaction's revision, once that has succeeded.
	committed catalog.Revision
}

// replace returns the edit that puts one topic in another's place, and moves the first free cell. Either topic may be nil.
func (d *draft) replace(old, next *Topic, free Cell) changequeue.Edit {
	var op catalog.Op
	if next != nil {
		op = put(next)
	} else {
		op = catalog.Delete(Key(old.Name))
	}
	apply := func() {
		if !d.isCopy {
			d.Set = d.clone()
			d.isCopy = true
		}
		if old != nil {
			d.remove(old)
		}
		if next != nil {
			d.add(next)
		}
		d.free = free
		d.deletes = d.deletes || next == nil
	}
	return changequeue.Edit{Ops: []catalog.Op{op}, Apply: apply}
}

func put(t *Topic) catalog.Op { return catalog.Put(namePrefix+t.Name, topicFormat.Marshal(t)) }

func (r *Registry) newQueue() *changequeue.Queue[*draft] {
	// Callers expect to find their change in Current. At worst the watch brings it.
	show := func(ctx context.Context) { _ = r.Sync(ctx) }
	return changequeue.New(changequeue.Registry[*draft]{Draft: r.newDraft, Commit: r.commit, Committed: show})
}

func (r *Registry) newDraft(ctx context.Context) (*draft, error) {
	began := time.Now()
	if err := r.Sync(ctx); err != nil {
		return nil, err
	}
	r.noteRoundTrip(time.Since(began))
	s := r.Current()
	return &draft{Set: s}, s.unreadable[freeKey]
}

func (r *Registry) commit(ctx context.Context, d *draft, ops []catalog.Op) error {
	if d.deletes {
		ops = append(ops, catalog.Put(deletedKey, nil))
	}
	ops = append(ops, changeLists.Note(d.changed, ops)...)
	result, err := r.cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(freeKey, d.changed)},
		Then: append(ops, catalog.Put(freeKey, freeFormat.Marshal(d.free))),
	})
	d.committed = result.Revision
	return err
}

// guardGapLeft returns how long no topic may be deleted yet, if that is positive. If another
// node moves the guard meanwhile, the commit conflicts, so the gap holds for the whole cluster.
func (r *Registry) guardGapLeft() time.Duration {
	moved := r.guardMoved.Load()
	if moved == nil {
		return 0
	}
	median := slices.Sorted(slices.Values(r.roundTrips))[len(r.roundTrips)/2]
	gap := min(max(guardGap, guardGapRoundTrips*median), maxGuardGap)
	return gap - time.Since(*moved)
}

func (r *Registry) noteRoundTrip(took time.Duration) {
	const kept = 16
	r.roundTrips = append(r.roundTrips, took)
	if len(r.roundTrips) > kept {
		r.roundTrips = r.roundTrips[1:]
	}
}

package restore

// An erasure's order is in the bucket for as long as any object has its events. So a restore
// obeys the erasures that its log objects have never heard of, before anything is served.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// readOrders fails if one is damaged, since its events would be served before anybody has read the account.
func (b *builder) readOrders(ctx context.Context) error {
	b.orders = map[topic.ID][]erasure.Order{}
	found := map[string]bool{}
	err := erasure.EachOrder(ctx, b.store, erasure.OpenFolder, nil, func(o erasure.Order) error {
		b.orders[o.TopicID] = append(b.orders[o.TopicID], o)
		found[o.ID] = true
		b.banErased(o)
		return nil
	})
	if err != nil {
		return err
	}

	b.hidden = map[string]bool{}
	for _, item := range b.Root.In(erasure.Keys) {
		r, err := erasure.DecodeRecord(item)
		if err != nil {
			continue // its order is obeyed, and compactors begin it anew
		}
		b.hidden[r.ID] = r.Stage.IsHidden() && r.Epoch == b.Root.Cluster.Epoch
		if found[r.ID] {
			continue
		}
		if err := r.RequireOrder(ctx, b.store); errors.Is(err, erasure.ErrLostOrder) {
			b.report(fmt.Errorf("%w; ERASE THEM AGAIN after accepting", err))
			b.banSalvage(r.TopicID, anyPartition, r.Generation())
		} else if err != nil {
			return err
		}
	}
	return nil
}

// unconfirmedOrders returns those of a table that the log objects do not call hidden. The lost catalog may have, and no
// other object need show that log objects are missing.
func (b *builder) unconfirmedOrders(t *table) []erasure.Order {
	return slices.DeleteFunc(slices.Clone(b.orders[t.ID]), func(o erasure.Order) bool { return b.hidden[o.ID] })
}

// mayReviveErased reports whether t's root and entries may lead to events that have been erased since.
// Advancing the table leaves those out.
func (b *builder) mayReviveErased(t *table) bool {
	return b.mayLackLogObjects() && len(b.orders[t.ID]) > 0 || len(b.unconfirmedOrders(t)) > 0
}

// orderedEnds raises where t's files end to where its orders do. No file may be left with
// those offsets, and the orders would erase any new events that got them.
func (b *builder) orderedEnds(t *table, ends index.Offsets) index.Offsets {
	if !b.mayReviveErased(t) {
		return ends
	}
	ends = append(ends, make(index.Offsets, max(int(t.Partitions)-len(ends), 0))...)
	for _, r := range erasure.Banned(b.orders[t.ID]) {
		if t.Has(r.Partition) {
			ends[r.Partition] = max(ends[r.Partition], r.End)
		}
	}
	return ends
}

// alignOrderedEnds has an order advance a table only as a fold would: by whole entries, since a lane cannot
// go on from the middle of one, and not into an entry with an open transaction, whose events it would give up.
// No erasure is hidden before the table has passed its offsets, so compactors can carry out the rest.
func (b *builder) alignOrderedEnds(context.Context) error {
	for _, t := range b.tables {
		if !b.mayReviveErased(t) {
			continue
		}
		for _, share := range t.Shares() {
			for partition, slot := range share.Partitions() {
				t.filed[partition] = b.alignedEnd(b.lanes[share.Lane], slot, t.filed[partition])
			}
		}
	}
	return nil
}

func (b *builder) alignedEnd(l *laneTail, slot lane.Slot, end record.Offset) record.Offset {
	isOpen := func(s lane.Span) bool { return !b.ledger.isBehind && b.ledger.Fate(s.Ticket) == lane.Undecided }
	aligned, firstOpen := end, record.Offset(math.MaxInt64)
	for _, e := range l.entries {
		run := e.Runs[slot]
		if run.First < end && end < run.End {
			aligned = run.End
		}
		if run.End > l.Ends[slot] && slices.ContainsFunc(e.SpansOf(slot), isOpen) {
			firstOpen = min(firstOpen, run.First)
		}
	}
	return min(aligned, firstOpen)
}

func (b *builder) sayErasures(p *page) {
	for _, stored := range b.topics.All() {
		t := b.tables[stored.ID]
		for _, o := range b.unconfirmedOrders(t) {
			if !t.advanced {
				p.say("\nErasure %s of %s could NOT be carried out, so ITS EVENTS ARE SERVED until compactors have done it.", o.ID, t.Name)
				continue
			}
			p.say(`
Erasure %s of %s was not hidden at the time above, so the restore has taken its events out,
up to any open transaction. If its receipt had said hidden, the newest log objects are missing:
repeat any other change since then.`, o.ID, t.Name)
		}
	}
}

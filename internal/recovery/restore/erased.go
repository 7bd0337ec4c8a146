package restore

// An erasure's order is in the bucket for as long as any object has its events. So a restore
// obeys the erasures that its log objects have never heard of, before anything is served.

import (
	"context"
	"slices"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

func (b *builder) readOrders(ctx context.Context) error {
	b.orders = map[topic.ID][]erasure.Order{}
	return erasure.EachOrder(ctx, b.store, erasure.OpenFolder, nil, func(o erasure.Order) error {
		b.orders[o.TopicID] = append(b.orders[o.TopicID], o)
		return nil
	})
}

// mayReviveErased reports whether t's root and entries may lead to events that have been erased since.
// Advancing the table leaves those out.
func (b *builder) mayReviveErased(t *table) bool {
	return b.mayLackLogObjects() && len(b.orders[t.ID]) > 0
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

// mayHoldErased reports whether a stray block's slot is of a partition from which events were erased after its upload.
// Its events have no offsets, so the erased ones, and producers' retries of them, cannot be told from the others.
func (b *builder) mayHoldErased(segment string, id lane.ID, slot lane.Slot) bool {
	uploaded, _ := cluster.GenerationOf(segment)
	for _, tenant := range b.topics.Tenants(id) {
		if tenant.Slots().Has(slot) {
			partition := tenant.FirstPartition + int32(slot-tenant.FirstSlot)
			return slices.ContainsFunc(b.orders[tenant.Topic.ID], func(o erasure.Order) bool {
				return uploaded <= o.Generation() && o.Offsets.HasPartition(partition)
			})
		}
	}
	return false
}

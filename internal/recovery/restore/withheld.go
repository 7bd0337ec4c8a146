package restore

// A stray block's events have no offsets. So those that were erased or deleted, and producers' retries of them, cannot
// be told from the others, and no block that may have one is salvaged. Events in doubt have offsets, and are judged one by one.

import (
	"context"
	"slices"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// anyPartition stands for all of a topic's.
const anyPartition = -1

type topicPartition struct {
	topic     topic.ID
	partition int32
}

// bans have the newest generation whose blocks may have such events.
type bans struct {
	placed map[topicPartition]cluster.Generation
	slots  map[laneSlot]cluster.Generation // that orders and starts tell
	// unplaced is for all partitions whose slots nothing tells. It counts only with anyUnplaced.
	unplaced    cluster.Generation
	anyUnplaced bool

	starts map[topicPartition]start    // the highest that any object has
	places map[topicPartition]laneSlot // as those objects tell them

	vague map[topic.ID]bool // an order or some starts cannot be read, so no offset is known to be clear
}

// A start is a partition's log start offset, which no block reaches below that was uploaded after a generation.
type start struct {
	offset record.Offset
	since  cluster.Generation
}

func newBans() bans {
	return bans{
		slots: map[laneSlot]cluster.Generation{}, placed: map[topicPartition]cluster.Generation{},
		starts: map[topicPartition]start{}, places: map[topicPartition]laneSlot{}, vague: map[topic.ID]bool{},
	}
}

// banErased goes by an order's slots, unless a restore may have given its partitions new ones.
func (b *builder) banErased(o erasure.Order) {
	if len(o.Slots) == 0 || o.Epoch != b.Root.Cluster.Epoch {
		for _, r := range erasure.Banned([]erasure.Order{o}) {
			b.banSalvage(o.TopicID, r.Partition, o.Generation())
		}
		return
	}
	for id, slots := range o.Slots {
		for slot := range lane.Slot(lane.Slots) {
			if slots.Has(slot) {
				b.banSlot(laneSlot{id, slot}, o.Generation())
			}
		}
	}
}

// banSlot is banSalvage for a partition whose slot is known.
func (b *builder) banSlot(at laneSlot, through cluster.Generation) {
	b.bans.slots[at] = max(b.bans.slots[at], through+namingLag)
}

// banSalvage withholds a partition's blocks up to a generation.
func (b *builder) banSalvage(id topic.ID, partition int32, through cluster.Generation) {
	// The block's writer may have known a later one.
	through += namingLag
	at := topicPartition{id, partition}
	b.bans.placed[at] = max(b.bans.placed[at], through)
	if partition == anyPartition {
		b.bans.vague[id] = true
	}
	if t := b.logged.ByID(id); t == nil || !t.Has(partition) {
		b.bans.unplaced = max(b.bans.unplaced, through)
		b.bans.anyUnplaced = true
	}
}

// mayHoldErased reports whether events may have been erased or deleted from a block's slot after its upload.
func (b *builder) mayHoldErased(segment string, id lane.ID, slot lane.Slot) bool {
	uploaded, _ := cluster.GenerationOf(segment)
	if through, isBanned := b.bans.slots[laneSlot{id, slot}]; isBanned && uploaded <= through {
		return true
	}
	// A revived partition's slot need not be the one that it had.
	for _, tenant := range b.logged.Tenants(id) {
		if tenant.Slots().Has(slot) {
			return slices.ContainsFunc([]int32{tenant.FirstPartition + int32(slot-tenant.FirstSlot), anyPartition}, func(partition int32) bool {
				through, isBanned := b.bans.placed[topicPartition{tenant.Topic.ID, partition}]
				return isBanned && uploaded <= through
			})
		}
	}
	return b.bans.anyUnplaced && uploaded <= b.bans.unplaced
}

// removals are what is known to have left one topic, by offset.
type removals struct {
	erased erasure.Set
	starts index.Offsets // of the restored table
	filed  index.Offsets // where any table file ends
}

func (b *builder) removalsOf(ctx context.Context, t *table) (*removals, error) {
	r := &removals{erased: erasure.Banned(b.orders[t.ID]), filed: b.endsOfFiles(t)}
	err := damage.Insist(ctx, func() (err error) {
		r.starts, err = b.index.Starts(ctx, t.root)
		return err
	})
	if damage.Is(err) {
		return r, nil // limitStarts reports it, and readStrayStart has banned the topic if they were new
	}
	return r, err
}

// mayBeErased returns mayHoldErased for each offset of a span.
func (b *builder) mayBeErased(s placedSpan, r *removals) func(record.Offset) bool {
	isSuspect := b.mayHoldErased(firstCopy(s.entry.Block).Segment, s.entry.Lane, s.Slot)
	// A revived partition's slot may have been another's, whose offsets these would then be.
	logged := b.logged.ByID(s.table.ID)
	isPlaced := logged != nil && logged.Has(s.partition)
	if isSuspect && (!isPlaced || b.bans.vague[s.table.ID]) {
		return func(record.Offset) bool { return true }
	}

	from := max(r.starts.At(s.partition), b.bans.starts[topicPartition{s.table.ID, s.partition}].offset)
	if isSuspect {
		// An erasure's search finds aborted events only until they are folded, so its order may lack some below there.
		from = max(from, r.filed.At(s.partition))
	}
	return func(offset record.Offset) bool { return offset < from || r.erased.Has(s.partition, offset) }
}

// noteStarts takes those of an object. The caller holds b.mu.
func (b *builder) noteStarts(id topic.ID, object string, starts index.Offsets, shares []topic.Share) {
	for _, share := range shares {
		for partition, slot := range share.Partitions() {
			if starts.At(partition) > 0 {
				b.bans.places[topicPartition{id, partition}] = laneSlot{share.Lane, slot}
			}
		}
	}
	written, _ := cluster.GenerationOf(object)
	for partition, offset := range starts {
		at := topicPartition{id, int32(partition)}
		if known := b.bans.starts[at]; offset > known.offset || offset == known.offset && written < known.since {
			b.bans.starts[at] = start{offset, written}
		}
	}
}

// banDeleted comes after noteStarts. A block that is newer than a file lies beyond it, which clears those of a partition
// whose start only follows its retention.
func (b *builder) banDeleted(ctx context.Context) error {
	noteFile := func(at topicPartition, object string, end record.Offset) {
		written, ours := cluster.GenerationOf(object)
		if known, moved := b.bans.starts[at]; moved && ours && end >= known.offset {
			b.bans.starts[at] = start{known.offset, min(known.since, written)}
		}
	}
	moved := map[topic.ID]bool{}
	for at := range b.bans.starts {
		moved[at.topic] = true
	}
	for id := range moved {
		for _, file := range b.strayFiles[id] {
			for partition, end := range file.ends {
				noteFile(topicPartition{id, partition}, file.object, end)
			}
		}
		if b.tables[id] == nil {
			continue
		}
		for file, err := range b.index.Files(ctx, b.tables[id].root) {
			if damage.Is(err) {
				break // it is reported already
			} else if err != nil {
				return err
			}
			for _, run := range file.Runs {
				noteFile(topicPartition{id, run.Partition}, file.Object, run.End)
			}
		}
	}
	for at, s := range b.bans.starts {
		// A restore that is passed over may have given a partition another slot.
		if place, known := b.bans.places[at]; known && len(b.passedOver) == 0 {
			b.banSlot(place, s.since)
		} else {
			b.banSalvage(at.topic, at.partition, s.since)
		}
	}
	return nil
}

package restore

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// SalvagePrefix, followed by the new epoch, names the topic of salvaged events.
const SalvagePrefix = access.SalvagePrefix

// The headers that follow a salvaged event's own.
const (
	// StatusHeader is always Unconfirmed. A segment cannot tell which of its events
	// were acknowledged, and which were refused or repeated.
	StatusHeader = "tarn.salvage.status"
	Unconfirmed  = "perhaps-never-acknowledged"
	// TopicHeader and PartitionHeader are null if the partition was lost too.
	TopicHeader     = "tarn.salvage.topic"
	PartitionHeader = "tarn.salvage.partition"
	// SlotHeader is "<lane>/<slot>". It tells lost partitions apart.
	SlotHeader = "tarn.salvage.slot"
)

const (
	// salvageSuffix keeps a later restore from taking these segments for stray ones.
	salvageSuffix       = ".salvage"
	salvageSegmentBytes = 4 << 20
)

// A salvage is the side topic in the making. It has one partition.
type salvage struct {
	topic    *topic.Topic // nil until there is an event
	events   record.Offset
	withheld record.Offset // left in their segments, since some may be erased
	unknown  record.Offset // of partitions that the restore does not know

	state   *lane.State
	rebuild lane.Rebuild
	uploads errgroup.Group

	// The next segment.
	records record.Builder
	batch   lane.Batch
}

// salvageUnlessErased is for batches of a segment that have no offsets. It returns how many records they have.
func (b *builder) salvageUnlessErased(ctx context.Context, segment string, id lane.ID, slot lane.Slot, batches []byte) (record.Offset, error) {
	if b.mayHoldErased(segment, id, slot) {
		return b.withholdRecords(ctx, id, slot, batches)
	}
	return b.salvageRecords(ctx, id, slot, batches)
}

// salvageRecords adds one slot's batches, none of whose events may be erased, and returns how many records they have.
func (b *builder) salvageRecords(ctx context.Context, id lane.ID, slot lane.Slot, batches []byte) (count record.Offset, _ error) {
	s := &b.salvage
	if s.topic == nil {
		if err := b.beginSalvage(ctx); err != nil {
			return 0, err
		}
	}
	origin, known := b.origin(id, slot)
	var wire []byte
	err := record.Scan(batches, func(_ record.Offset, r *record.Record) error {
		wire = append(append(wire[:0], r.Headers.Wire...), origin.Wire...)
		s.records.Add(&record.Record{
			Timestamp: r.Timestamp, Key: r.Key, Value: r.Value,
			Headers: record.Headers{Count: r.Headers.Count + origin.Count, Wire: wire},
		})
		if s.batch.Count == 0 || r.Timestamp > s.batch.MaxTimestamp {
			s.batch.MaxTimestamp = r.Timestamp
		}
		s.batch.Count++
		count++
		if s.records.Len() < salvageSegmentBytes {
			return nil
		}
		return b.flushSalvage(ctx)
	})
	s.events += count
	if !known {
		s.unknown += count
	}
	return count, err
}

// withholdRecords is salvageRecords for those that must not be served. It only counts them.
func (b *builder) withholdRecords(_ context.Context, _ lane.ID, _ lane.Slot, batches []byte) (count record.Offset, _ error) {
	err := record.Scan(batches, func(record.Offset, *record.Record) error {
		count++
		return nil
	})
	b.salvage.withheld += count
	return count, err
}

// origin returns the headers that say where a slot's events were sent to.
func (b *builder) origin(id lane.ID, slot lane.Slot) (headers record.Headers, known bool) {
	var name, partition []byte
	for _, tenant := range b.logged.Tenants(id) {
		if tenant.Slots().Has(slot) {
			name = []byte(tenant.Topic.Name)
			partition = fmt.Append(nil, tenant.FirstPartition+int32(slot-tenant.FirstSlot))
		}
	}
	headers.Add([]byte(StatusHeader), []byte(Unconfirmed))
	headers.Add([]byte(TopicHeader), name)
	headers.Add([]byte(PartitionHeader), partition)
	headers.Add([]byte(SlotHeader), fmt.Appendf(nil, "%d/%d", id, slot))
	return headers, name != nil
}

func (b *builder) beginSalvage(ctx context.Context) error {
	// The events stay until somebody has looked at them, and deletes the topic.
	spec := topic.Spec{Name: fmt.Sprint(SalvagePrefix, b.epoch.Identity().Epoch), Partitions: 1, Config: topic.Config{topic.RetentionMs: "-1"}}
	// The values are of many topics, so they are kept whole.
	spec.Config[topic.TableColumns] = topic.ColumnsNone
	if b.topics.CheckName(spec.Name) != nil {
		spec.Name += "_" + b.epoch.Identity().Restore
	}
	t, ops, err := b.topics.Plan(spec, b.nowMs())
	if err != nil {
		return err
	}
	id, slot := t.Place(0)
	s := &b.salvage
	s.topic = t
	s.state = lane.NewState(id)
	s.rebuild = lane.Rebuild{Lane: id, Folded: lane.FoldedTo(1<<slot, 0)}
	s.batch = lane.Batch{Producer: record.NoProducer, Slot: slot}
	s.uploads.SetLimit(maxParallel)
	return b.write(ctx, ops...)
}

// flushSalvage makes a segment and an entry, as a broker would.
func (b *builder) flushSalvage(ctx context.Context) error {
	s := &b.salvage
	block := &segment.Block{Lane: uint32(s.state.Lane), Data: s.records.Finish(), Ends: make([]int, lane.Slots)}
	for slot := s.batch.Slot; slot < lane.Slots; slot++ {
		block.Ends[slot] = len(block.Data)
	}
	name, data := segment.Folder+b.epoch.NewName()+salvageSuffix, segment.Append(nil, block, segment.MinLZ)
	s.uploads.Go(func() error { return b.store.Put(ctx, name, data) })

	offer := lane.Offer{Block: segment.Ref{Segment: name, Length: int64(len(data))}, BlockBytes: len(block.Data), Batches: []lane.Batch{s.batch}}
	entries, _ := s.state.Sequence([]lane.Offer{offer}, nil, b.nowMs())
	s.rebuild.Extend(entries[0])
	s.records = record.NewBuilder(nil, 0)
	s.batch.Count = 0
	return s.state.Apply(entries[0])
}

func (b *builder) finishSalvage(ctx context.Context) error {
	s := &b.salvage
	if s.topic == nil {
		return nil
	}
	if s.batch.Count > 0 {
		if err := b.flushSalvage(ctx); err != nil {
			return err
		}
	}
	return s.uploads.Wait()
}

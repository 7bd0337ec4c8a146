package latest

// Events that their database had superseded by the time of their commit.
//
// A key moves to another partition when its bytes change, or the topic grows. An event that is still on its way to the
// old one may then be committed after its successor. Debezium's envelopes tell, so such an event is listed in the
// floor, and counts as never sent. All others go by their commits.

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/tarnhq/tarn/internal/format/change"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/index"
)

// An overtaking is an event that was committed after a successor. It counts again if that is erased.
type overtaking struct {
	Late position `json:"late"`
	By   position `json:"by"`
}

type position struct {
	Partition int32         `json:"p"`
	Offset    record.Offset `json:"o"`
}

func (s spot) position() position { return position{s.partition(), s.offset} }

func lateIn(overtakings []overtaking) erasure.Set {
	var ranges []erasure.Range
	for _, o := range overtakings {
		ranges = append(ranges, erasure.Range{Partition: o.Late.Partition, First: o.Late.Offset, End: o.Late.Offset + 1})
	}
	return erasure.NewSet(ranges...)
}

// changeOvertakings publishes the floor with some more, and without those that have ended, if that is any change.
func (v *view) changeOvertakings(ctx context.Context, more []overtaking, hasEnded func(overtaking) bool) error {
	var f floor
	if v.floor != nil {
		f = *v.floor
	}
	kept := slices.DeleteFunc(append([]overtaking{}, f.Overtakings...), hasEnded)
	if len(more) == 0 && len(kept) == len(f.Overtakings) {
		return nil
	}
	f.Overtakings = append(kept, more...)
	v.rules.overtaken = lateIn(f.Overtakings)
	return v.publishFloor(ctx, v.floorName(), f)
}

// A contest has the keys that were in two partitions at about the same time, and the commit times between which they were.
type contest struct {
	keys         map[keyHash]bool
	fromMs, toMs int64
}

// contestOf compares some events that are about to be seen with each other, and with their keys' last ones.
func (k *keys) contestOf(sightings [][]sighting) contest {
	c := contest{keys: map[keyHash]bool{}, fromMs: math.MaxInt64}
	compare := func(s sighting, among map[keyHash]spot) {
		other, found := among[s.key]
		earlierMs, laterMs := min(s.commitMs(), other.commitMs()), max(s.commitMs(), other.commitMs())
		if found && other.partition() != s.partition() && laterMs-earlierMs <= maxReordering.Milliseconds() {
			c.keys[s.key] = true
			c.fromMs = min(c.fromMs, earlierMs)
			c.toMs = max(c.toMs, laterMs)
		}
	}
	inBatch := map[keyHash]spot{}
	for _, some := range sightings {
		for _, s := range some {
			compare(s, k.current)
			compare(s, k.tombstones)
			compare(s, inBatch)
			inBatch[s.key] = s.spot
		}
	}
	return c
}

// A contender is an event of a key in a contest.
type contender struct {
	spot
	place   index.Truncation
	deletes bool
	isNull  bool
}

// findOvertaken lists the events that have been overtaken among the keys of a batch, and drops those that it has taken in.
func (v *view) findOvertaken(ctx context.Context, sightings [][]sighting) error {
	c := v.keys.contestOf(sightings)
	if len(c.keys) == 0 {
		return nil
	}
	v.keys.moved = true
	contenders, err := v.contendersIn(ctx, c)
	if err != nil {
		return err
	}
	var found []overtaking
	for key, events := range contenders {
		for late, by := range overtakenAmong(events) {
			if !v.rules.isOvertaken(late) {
				found = append(found, overtaking{late.position(), by.position()})
			}
			v.keys.dropIf(key, func(row spot) bool { return row == late })
			if v.keys.tombstones[key] == late {
				delete(v.keys.tombstones, key)
			}
		}
	}
	return v.changeOvertakings(ctx, found, func(o overtaking) bool { return o.Late.Offset < v.keys.first(o.Late.Partition) })
}

func (v *view) contendersIn(ctx context.Context, c contest) (map[keyHash][]contender, error) {
	// A tombstone has no envelope, so the delete before it is read too.
	fromMs, toMs := c.fromMs-tombstoneLife.Milliseconds(), c.toMs+maxReordering.Milliseconds()
	files, err := v.files(ctx, func(n *index.Node) bool { return n.MaxCommit >= fromMs && n.MinCommit <= toMs })
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	contenders := map[keyHash][]contender{}
	by := v.rules
	by.inspect = func(e *tablefile.Event, s sighting, reader *change.Reader) {
		if !c.keys[s.key] || s.commitMs() < fromMs || s.commitMs() > toMs {
			return
		}
		found := contender{spot: s.spot, place: placeOf(e, reader.OriginOf(e)), deletes: s.tombstone, isNull: e.Value == nil}
		mu.Lock()
		defer mu.Unlock()
		contenders[s.key] = append(contenders[s.key], found)
	}
	for b, err := range v.batchesOf(ctx, v.errands, files, v.keys.first) {
		if err == nil {
			_, _, err = v.sightAll(ctx, by, b.pieces)
		}
		if err != nil {
			return nil, err
		}
	}
	return contenders, nil
}

// areOfOneTable trusts a tombstone whose delete has been compacted away. The time at which it was sent then tells its order.
func areOfOneTable(a, b contender) bool {
	ofA, ofB := a.place.Origin.Table, b.place.Origin.Table
	return ofA != "" && (ofA == ofB || ofB == "" && b.isNull) || ofB != "" && ofA == "" && a.isNull
}

// overtakenAmong returns those of one key's events that were committed after a successor, each with that.
func overtakenAmong(events []contender) (overtaken map[spot]spot) {
	overtaken = map[spot]spot{}
	slices.SortFunc(events, func(a, b contender) int { return a.compare(b.spot) })
	last := map[int32]contender{} // in each partition so far
	for _, e := range events {
		if before := last[e.partition()]; e.isNull && before.deletes {
			e.place.Origin = before.place.Origin
		}
		for partition, other := range last {
			if partition != e.partition() && areOfOneTable(e, other) && comesBefore(e.place, other.place) {
				overtaken[e.spot] = other.spot
				break
			}
		}
		last[e.partition()] = e
	}
	return overtaken
}

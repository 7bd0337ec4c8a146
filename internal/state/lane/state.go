package lane

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
)

// IdleAfter is how long a lane must have been busy without a producer before
// that producer may leave memory. The entry in which it returns repeats its
// whole state, so applying an entry never has to look in the store. That makes
// this a part of the stored format.
const IdleAfter = 3 * time.Minute

// A Clock is a lane's time, by its entries.
type Clock struct {
	TimeMs int64
	// BusyMs leaves out the lane's pauses. Idleness is measured by it, or after
	// an outage every producer would return at once and flood the catalog.
	BusyMs int64
}

const longestBusyGapMs = 1000

// at returns the clock at an entry that is made at nowMs.
func (c Clock) at(nowMs int64) Clock {
	gap := max(0, nowMs-c.TimeMs)
	return Clock{c.TimeMs + gap, c.BusyMs + min(gap, longestBusyGapMs)}
}

// State is what a writer must know to extend a lane: the result of applying
// every entry up to Head.
//
// A producer that is not in hot has its latest state in cold, or has none.
type State struct {
	Lane ID
	Head Position
	Clock
	Ends [Slots]record.Offset

	hot  map[record.ProducerID]*Producer
	cold []ColdRun
}

// NewState returns the state of a lane that has no entries.
func NewState(id ID) *State {
	return &State{Lane: id, hot: map[record.ProducerID]*Producer{}}
}

// An entry's progress is a list of returning producers with their states, and
// then one item for each accepted batch, in offset order. An item is the
// difference from the previous producer id, under these flags. It has no
// sequence number: that can only be the producer's next.
const (
	itemHasCount = 1 << iota // a record count follows; otherwise it is 1
	itemRestarts             // an epoch follows, and the sequence starts at 0
	itemFarID                // the id follows whole; the difference is unused
	itemFlagBits = iota
)

func appendItem(b []byte, previous record.ProducerID, batch *Batch, v verdict) []byte {
	var item uint64
	if d := int64(batch.Producer - previous); d == int64(int32(d)) {
		item = uint64(d<<1^d>>63) << itemFlagBits
	} else {
		item = itemFarID
	}
	if batch.Count != 1 {
		item |= itemHasCount
	}
	if v == restart {
		item |= itemRestarts
	}
	b = binary.AppendUvarint(b, item)
	if item&itemFarID != 0 {
		b = binary.AppendVarint(b, int64(batch.Producer))
	}
	if item&itemHasCount != 0 {
		b = binary.AppendUvarint(b, uint64(batch.Count))
	}
	if item&itemRestarts != 0 {
		b = binary.AppendUvarint(b, uint64(batch.Epoch))
	}
	return b
}

// Apply moves s past e, which must be the entry after Head. After an error s
// is unusable.
func (s *State) Apply(e *Entry) error {
	r := envelope.NewReader(e.progress)
	if e.Lane != s.Lane || e.Position != s.Head+1 || e.TimeMs < s.TimeMs {
		r.Fail()
	}
	s.Clock = s.at(e.TimeMs)
	for range r.Count() {
		id := record.ProducerID(r.Varint())
		s.hot[id] = readProducer(r)
	}
	var id record.ProducerID
	for slot, run := range e.Runs {
		offset := s.Ends[slot]
		for offset < run.End && r.Len() > 0 {
			var count int32
			id, count = s.applyItem(r, id, Slot(slot), offset)
			offset += record.Offset(count)
		}
		if run.First != s.Ends[slot] || run.End != offset {
			r.Fail()
		}
		s.Ends[slot] = run.End
	}
	if err := r.Close(); err != nil {
		return fmt.Errorf("entry %d of lane %d does not follow entry %d: %w", e.Position, e.Lane, s.Head, err)
	}
	s.Head = e.Position
	return nil
}

func (s *State) applyItem(r *envelope.Reader, id record.ProducerID, slot Slot, offset record.Offset) (record.ProducerID, int32) {
	item, count := r.Uvarint(), int32(1)
	if d := item >> itemFlagBits; item&itemFarID == 0 {
		id += record.ProducerID(int64(d>>1) ^ -int64(d&1))
	} else {
		id = record.ProducerID(r.Varint())
	}
	if item&itemHasCount != 0 {
		count = int32(r.AtMost(math.MaxInt32))
	}
	if id == record.NoProducer {
		return id, count
	}
	producer := s.hot[id]
	pair := producer.find(slot)
	if producer != nil && item&itemRestarts != 0 {
		pair = producer.reset(slot)
		pair.epoch = int16(r.AtMost(math.MaxInt16))
	}
	if pair == nil || count == 0 {
		r.Fail()
		return id, count
	}
	pair.accept(offset, count)
	producer.last = s.Clock
	return id, count
}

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
	TimeMs int64 `json:"TimeMs"`
	// BusyMs leaves out the lane's pauses. Idleness is measured by it, or after
	// an outage every producer would return at once and flood the catalog.
	BusyMs int64 `json:"BusyMs"`
}

const longestBusyGapMs = 1000

// at returns the clock at an entry that is made at nowMs.
func (c Clock) at(nowMs int64) Clock {
	gap := max(0, nowMs-c.TimeMs)
	return Clock{c.TimeMs + gap, c.BusyMs + min(gap, longestBusyGapMs)}
}

// after returns the clock once e is applied. A lane is not busy before its first offset.
// So until then it needs no checkpoint: any of its band's entries tells its whole state.
func (c Clock) after(e *Entry) Clock {
	if e.isUnused() {
		return Clock{TimeMs: e.TimeMs, BusyMs: c.BusyMs}
	}
	return c.at(e.TimeMs)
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

	hot   map[record.ProducerID]*Producer
	pairs int // of all in hot
	cold  []ColdRun
	hold  Hold
	gaps  [Slots]record.Offset // see Checkpoint.Gaps

	rationed     SlotSet // see Ration
	ration       int     // how many producers those slots take in one call of Sequence
	rationsPairs bool    // a producer's start in one more slot counts as one

	// partial makes Apply pass over the batches of producers that are not in hot.
	partial bool
	// tentative, if set, is told what Apply is about to change.
	tentative *Tentative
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
	for slot, run := range e.Runs {
		if s.Ends[slot] != run.First {
			r.Fail()
		}
	}
	s.Clock = s.after(e)
	if e.IsHole() {
		s.Ends = e.ends()
	} else {
		s.applyProgress(r, e)
	}
	for slot, run := range e.Runs {
		if s.Ends[slot] != run.End {
			r.Fail()
		}
	}
	if err := r.Close(); err != nil {
		return fmt.Errorf("entry %d of lane %d does not follow entry %d: %w", e.Position, e.Lane, s.Head, err)
	}
	s.Head = e.Position
	return nil
}

// applyProgress moves the producers and the slots' ends past each batch of e.
func (s *State) applyProgress(r *envelope.Reader, e *Entry) {
	for range r.Count() {
		id := record.ProducerID(r.Varint())
		returning := readProducer(r)
		s.tentative.noteReturn(s, id)
		s.pairs += returning.width() - s.hot[id].width()
		s.hot[id] = returning
	}
	d := drafts.Get().(*draft) // for its buffers
	defer d.release()
	d.accepted = readItems(d.accepted[:0], r, e)
	if e.giveFingerprints(d.accepted) != nil {
		r.Fail()
	}
	d.owners = s.owners(d.owners[:0], d.accepted)
	for i := range d.accepted {
		if !s.accept(&d.accepted[i], d.owners[i]) {
			r.Fail()
		}
	}
}

// readItems appends the batches that e accepted. The Sequence of each is 0 if it
// restarts its pair, and otherwise -1.
func readItems(batches []Batch, r *envelope.Reader, e *Entry) []Batch {
	var id record.ProducerID
	for slot, run := range e.Runs {
		for offset := run.First; offset < run.End && r.Len() > 0; {
			item := r.Uvarint()
			if d := item >> itemFlagBits; item&itemFarID == 0 {
				id += record.ProducerID(int64(d>>1) ^ -int64(d&1))
			} else {
				id = record.ProducerID(r.Varint())
			}
			b := Batch{Producer: id, Slot: Slot(slot), Count: 1, Sequence: -1}
			if item&itemHasCount != 0 {
				b.Count = int32(r.AtMost(math.MaxInt32))
			}
			if item&itemRestarts != 0 && id != record.NoProducer {
				b.Sequence = 0
				b.Epoch = int16(r.AtMost(math.MaxInt16))
			}
			batches = append(batches, b)
			offset += record.Offset(b.Count)
		}
	}
	return batches
}

// giveFingerprints completes the batches that readItems has found.
func (e *Entry) giveFingerprints(batches []Batch) error {
	if len(e.fingerprints) == 0 {
		return nil
	}
	r := envelope.NewReader(e.fingerprints)
	for i := range batches {
		if batches[i].Producer != record.NoProducer {
			batches[i].Fingerprint = readFingerprint(r)
		}
	}
	return r.Close()
}

// accept adds b to the end of its slot, and reports whether it can be there.
func (s *State) accept(b *Batch, producer *Producer) bool {
	offset := s.Ends[b.Slot]
	s.Ends[b.Slot] += record.Offset(b.Count)
	if b.Producer == record.NoProducer {
		return true
	}
	if producer == nil && s.partial {
		return true
	}
	pair := producer.find(b.Slot)
	s.tentative.notePair(producer, b.Slot, pair)
	if producer != nil && b.Sequence == 0 {
		if pair == nil {
			s.pairs++
		}
		pair = producer.reset(b.Slot)
		pair.epoch = b.Epoch
	}
	if pair == nil || b.Count == 0 {
		return false
	}
	pair.accept(offset, b)
	producer.last = s.Clock
	return true
}

// owners appends each batch's producer, or nil if it is not in memory.
//
// A broker has millions of pairs, so reaching one misses the processor's cache
// three times in a row. Here each step is taken for all batches together, and
// their misses overlap.
func (s *State) owners(dst []*Producer, batches []Batch) []*Producer {
	for i := range batches {
		dst = append(dst, s.hot[batches[i].Producer])
	}
	warm(dst, batches)
	return dst
}

//go:noinline
func warm(owners []*Producer, batches []Batch) (sum int64) {
	for _, p := range owners {
		if p != nil {
			sum += p.last.TimeMs + int64(len(p.pairs))
		}
	}
	for i, p := range owners {
		if pair := p.find(batches[i].Slot); pair != nil {
			sum += int64(pair.offsets[0]) + int64(pair.counts[0]) + int64(pair.fingerprints[remembered-1])
		}
	}
	return sum
}

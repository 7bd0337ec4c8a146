package lane

import (
	"math/bits"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
)

// ration is how many producers one call of Sequence brings into memory through the slots that
// are rationed. It is not zero, because only a lane that commits lets its idle producers go.
const ration = 16

// Producers returns how many are in memory. One that writes several slots counts as more,
// since each further slot takes half as much memory as the producer did with its first.
func (s *State) Producers() int { return (len(s.hot) + s.pairs) / 2 }

func (s *State) countPairs() {
	s.pairs = 0
	for _, p := range s.hot {
		s.pairs += p.width()
	}
}

// Ration slows the growth of a lane that has more than most producers in memory. Clients
// can make up ids, or ask for new ones, without end. It holds until the next call, for the slots
// that have more than their share, so the lane's other topics take new producers as before.
func (s *State) Ration(most int) {
	s.rationed, s.ration, s.rationsPairs = 0, ration, false
	if len(s.hot) <= most {
		return
	}
	var counts [Slots]int
	for _, p := range s.hot {
		for rest := uint32(p.slots); rest != 0; rest &= rest - 1 {
			counts[bits.TrailingZeros32(rest)]++
		}
	}
	for slot, count := range counts {
		if count > most/Slots {
			s.rationed |= 1 << slot
		}
	}
}

// RationAll is Ration for a broker that has no memory to spare: each call of Sequence
// brings at most count producers into memory, whatever their slots. One that is there
// already counts too if it starts in another slot, and one that returns as all that it brings.
func (s *State) RationAll(count int) {
	s.rationed, s.ration, s.rationsPairs = 1<<Slots-1, count, true
}

// HasNewcomer reports whether the offers have a producer that is not in memory, or new to its slot.
func (s *State) HasNewcomer(offers []Offer) bool {
	for _, offer := range offers {
		for i := range offer.Batches {
			if b := &offer.Batches[i]; b.Producer != record.NoProducer && !s.hot[b.Producer].find(b.Slot).known() {
				return true
			}
		}
	}
	return false
}

// leastProducerBytes is what a producer with one batch takes in a checkpoint.
// One that takes more needs more memory too, and counts as several.
const leastProducerBytes = 20

// ProducersAfter estimates how many producers Log.Restore would bring into memory.
func (c *Checkpoint) ProducersAfter(entries []*Entry) int64 {
	count := c.Hot.Range.Length / leastProducerBytes
	for _, e := range entries {
		if e.Position > c.Position {
			count += e.newcomers()
		}
	}
	return count
}

// newcomers estimates by how much e raises State.Producers.
func (e *Entry) newcomers() int64 {
	if e.Pointer != nil {
		return int64(e.Pointer.newcomers[e.Lane.InBand()])
	}
	r := envelope.NewReader(e.progress)
	halves := 0
	for range r.Count() {
		r.Varint()
		halves += 1 + readProducer(r).width()
	}
	d := drafts.Get().(*draft) // for its buffer
	defer d.release()
	d.accepted = readItems(d.accepted[:0], r, e)
	for i := range d.accepted {
		if d.accepted[i].Sequence == 0 {
			halves++
		}
	}
	return int64(halves+1) / 2
}

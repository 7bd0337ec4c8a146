package lane

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
)

// Why a batch is refused. None of these wrote anything.
var (
	ErrOutOfOrder      = errors.New("sequence number is neither the next nor one of the last five batches'")
	ErrStaleEpoch      = errors.New("producer epoch is older than one already seen")
	ErrUnknownProducer = errors.New("an unknown producer must start at sequence number 0, or resume")
	// ErrUsed is for a batch whose sequence numbers have all been given to stored events.
	// It may be a retry of which the lane no longer knows the offset.
	ErrUsed = fmt.Errorf("%w; it has been used", ErrOutOfOrder)
)

// remembered is how many batches of a producer can be retried, as in Kafka.
const remembered = 5

// A pair is what a lane remembers of one producer in one partition. Accepted
// batches have consecutive sequence numbers, so only the next is kept. The
// pair of an unknown producer has no batches.
type pair struct {
	offsets      [remembered]record.Offset // newest first
	counts       [remembered]int32         // zero past the oldest
	next         int32
	epoch        int16
	fingerprints [remembered]record.Fingerprint
}

type verdict uint8

const (
	refuse  verdict = iota
	repeat          // it has the numbers of a remembered batch
	extend          // the next batch
	restart         // the first batch of a producer or an epoch
)

// judge decides on b. The Outcome is for a repeat or a refusal.
func (p *pair) judge(b *Batch) (verdict, Outcome) {
	switch known := p.known(); {
	case known && b.Epoch < p.epoch:
		return refuse, refused(ErrStaleEpoch)
	case known && b.Epoch == p.epoch:
	case b.Sequence == 0:
		return restart, Outcome{}
	case known:
		return refuse, refused(ErrOutOfOrder)
	case b.Resumes && b.Epoch == p.epoch && b.Sequence == p.next:
		return extend, Outcome{} // see draft.expectResumers
	default:
		return refuse, refused(ErrUnknownProducer)
	}
	if b.Sequence == p.next {
		return extend, Outcome{}
	}

	// Sequence numbers wrap, so one that is over half their range behind is ahead.
	behind := (p.next - b.Sequence) & math.MaxInt32
	if behind < b.Count || behind >= math.MaxInt32/2 {
		return refuse, refused(ErrOutOfOrder)
	}

	// All its numbers have been used. Count back to the batch that had the first.
	used := refused(ErrUsed)
	for i, count := range p.counts {
		if count == 0 {
			break
		}
		if behind == count && count == b.Count {
			return repeat, Outcome{Offset: p.offsets[i], Repeats: true, Fingerprint: p.fingerprints[i]}
		}
		if behind <= count {
			used = refused(ErrUsed)
			used.Overlaps = StoredBatch{Offset: p.offsets[i], Count: count, Fingerprint: p.fingerprints[i], Within: count - behind}
			return refuse, used
		}
		behind -= count
		used.Oldest = p.offsets[i]
		used.Behind = behind
	}
	return refuse, used
}

// followsLoss reports whether b is ahead of p, and a restore may have lost the batches between them. If those
// were acknowledged they never come again, so the producer must be able to resume, like one that is unknown.
func (s *State) followsLoss(p *pair, b *Batch) bool {
	if !p.known() || p.offsets[0] >= s.gaps[b.Slot] || b.Epoch < p.epoch {
		return false
	}
	ahead := (b.Sequence - p.next) & math.MaxInt32
	return b.Epoch > p.epoch || 0 < ahead && ahead < math.MaxInt32/2
}

// takeBackTo makes p as it was before its batches from an offset on.
func (p *pair) takeBackTo(end record.Offset) {
	for p.known() && p.offsets[0] >= end {
		earlier := pair{epoch: p.epoch, next: (p.next - p.counts[0]) & math.MaxInt32}
		copy(earlier.offsets[:], p.offsets[1:])
		copy(earlier.counts[:], p.counts[1:])
		copy(earlier.fingerprints[:], p.fingerprints[1:])
		*p = earlier
	}
}

func (p *pair) known() bool { return p != nil && p.counts[0] > 0 }

func (p *pair) accept(offset record.Offset, b *Batch) {
	for i := remembered - 1; i > 0; i-- {
		p.offsets[i] = p.offsets[i-1]
		p.counts[i] = p.counts[i-1]
		p.fingerprints[i] = p.fingerprints[i-1]
	}
	p.offsets[0] = offset
	p.counts[0] = b.Count
	p.fingerprints[0] = b.Fingerprint
	p.next = (p.next + b.Count) & math.MaxInt32 // sequence numbers wrap to zero
}

// A Producer is what a lane remembers of one producer.
type Producer struct {
	last  Clock   // at its newest entry
	slots SlotSet // which slots have a pair
	pairs []pair  // in slot order
}

func (p *Producer) rank(slot Slot) int { return bits.OnesCount32(uint32(p.slots) & (1<<slot - 1)) }

// width returns how many slots p has written. A nil p has none.
func (p *Producer) width() int {
	if p == nil {
		return 0
	}
	return len(p.pairs)
}

// find returns nil if p is nil or has never written to slot.
func (p *Producer) find(slot Slot) *pair {
	if p == nil || !p.slots.Has(slot) {
		return nil
	}
	return &p.pairs[p.rank(slot)]
}

// clone returns a copy that shares nothing with p. A nil p is a producer with no history.
func (p *Producer) clone() *Producer {
	if p == nil {
		return &Producer{}
	}
	return &Producer{last: p.last, slots: p.slots, pairs: slices.Clone(p.pairs)}
}

// reset returns a zero pair for slot. Pairs are most of a broker's memory, so
// the slice grows to fit and does not double.
func (p *Producer) reset(slot Slot) *pair {
	i := p.rank(slot)
	if !p.slots.Has(slot) {
		grown := make([]pair, len(p.pairs)+1)
		copy(grown, p.pairs[:i])
		copy(grown[i+1:], p.pairs[i:])
		p.pairs = grown
		p.slots |= 1 << slot
	}
	p.pairs[i] = pair{}
	return &p.pairs[i]
}

// withFingerprints is set among a stored producer's slots if each of its batches has a fingerprint.
const withFingerprints = 1 << Slots

// hasFingerprints reports whether p needs the stored form that has them.
func (p *Producer) hasFingerprints() bool {
	if p == nil {
		return false
	}
	for i := range p.pairs {
		if p.pairs[i].fingerprints != [remembered]record.Fingerprint{} {
			return true
		}
	}
	return false
}

func appendFingerprint(b []byte, f record.Fingerprint) []byte {
	return binary.BigEndian.AppendUint32(b, uint32(f))
}

const fingerprintBytes = 4

func readFingerprint(r *envelope.Reader) record.Fingerprint {
	b := r.Take(fingerprintBytes)
	if len(b) < fingerprintBytes {
		return 0
	}
	return record.Fingerprint(binary.BigEndian.Uint32(b))
}

// appendTo encodes p. A nil p is a producer with no history.
func (p *Producer) appendTo(b []byte) []byte {
	if p == nil {
		p = &Producer{}
	}
	b = binary.AppendVarint(b, p.last.TimeMs)
	b = binary.AppendVarint(b, p.last.BusyMs)
	slots, fingerprinted := p.slots, p.hasFingerprints()
	if fingerprinted {
		slots |= withFingerprints
	}
	b = binary.AppendUvarint(b, uint64(slots))
	for i := range p.pairs {
		pair := &p.pairs[i]
		b = binary.AppendUvarint(b, uint64(pair.epoch))
		b = binary.AppendUvarint(b, uint64(pair.next))
		var newer record.Offset
		for j, count := range pair.counts {
			b = binary.AppendUvarint(b, uint64(count))
			if count == 0 {
				break
			}
			b = binary.AppendVarint(b, int64(pair.offsets[j]-newer))
			newer = pair.offsets[j]
			if fingerprinted {
				b = appendFingerprint(b, pair.fingerprints[j])
			}
		}
	}
	return b
}

func readProducer(r *envelope.Reader) *Producer {
	p := &Producer{last: Clock{r.Varint(), r.Varint()}, slots: SlotSet(r.AtMost(2*withFingerprints - 1))}
	fingerprinted := p.slots&withFingerprints != 0
	p.slots &^= withFingerprints
	p.pairs = make([]pair, bits.OnesCount32(uint32(p.slots)))
	for i := range p.pairs {
		pair := &p.pairs[i]
		pair.epoch = int16(r.AtMost(math.MaxInt16))
		pair.next = int32(r.AtMost(math.MaxInt32))
		var newer record.Offset
		for j := range pair.counts {
			pair.counts[j] = int32(r.AtMost(math.MaxInt32))
			if pair.counts[j] == 0 {
				break
			}
			newer += record.Offset(r.Varint())
			pair.offsets[j] = newer
			if fingerprinted {
				pair.fingerprints[j] = readFingerprint(r)
			}
		}
	}
	return p
}

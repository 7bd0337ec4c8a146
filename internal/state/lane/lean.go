package lane

// Which producer sent which batch is most of a claim, and only a lane's next sequencer, an old retry and a restore need it.
// So the catalog gets a large claim as a lean entry: all that readers need, and a Pointer to the claim in the bucket.
//
// Invariant: the sweep keeps the claim of every lean entry after its lanes' checkpoints. Any other stays for as long as a
// trail does, and a checkpoint puts it into one when it trims the entry. See journal/lean-entries.md.

import (
	"encoding/binary"
	"math"
	"path"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A Pointer says where a lean entry's claim is. It is never changed, and shares no memory with its entry.
type Pointer struct {
	// Trailer is in a copy of the entry's own segment, or else is the whole of a late one.
	Trailer Extent

	id    claimID
	bytes int // of the claim
	// newcomers is what Entry.newcomers says of each lane in the claim, for whoever must find room before reading that.
	newcomers [BandLanes]int32
}

// A claimID tells a claim from all others, also from those for the same segment and position in other terms.
type claimID struct {
	band     Band
	position Position
	segment  string
	checksum uint32 // of its envelope, as a trailer has it
}

func (e *BandEntry) claimID() claimID {
	return e.idIn(e.WithCopy(0).Encode())
}

func (e *BandEntry) idIn(encoded []byte) claimID {
	return claimID{e.Band, e.Position, e.Segment, binary.BigEndian.Uint32(encoded[len(encoded)-4:])}
}

// savedSuffix ends the name of a trailer that has outlived its segment.
const savedSuffix = ".claims"

// Saved returns the name under which the sweep stores the trailer before it deletes that segment.
func (p *Pointer) Saved() string { return SavedTrailer(p.Trailer.Object) }

// SavedTrailer is Pointer.Saved, given any copy of the segment.
func SavedTrailer(object string) string {
	first, _, _ := segment.ParseName(object)
	return Folder + path.Base(first) + savedSuffix
}

// Lean returns a claim as the catalog holds it, given the trailer that has it.
func (e *BandEntry) Lean(trailer Extent) *BandEntry {
	whole := e.WithCopy(0).Encode()
	lean := *e
	lean.Pointer = &Pointer{Trailer: trailer, id: e.idIn(whole), bytes: len(whole)}
	for i, id := range e.Band.Lanes() {
		if e.Filled(id) != 0 {
			view := e.Lane(id)
			lean.Pointer.newcomers[i] = int32(view.newcomers())
			lean.set(view.ForReading())
			// One late event, or two topics of very different lengths, can make the packed form the longer.
			if packed := view.packedPart(); packed != nil && len(packed) < len(lean.parts[i]) {
				lean.parts[i] = packed
			}
		}
	}
	return &lean
}

// ProducerBytes returns how many of e's bytes tell of its batches and their producers.
func (e *BandEntry) ProducerBytes() (size int) {
	for _, id := range e.Band.Lanes() {
		if e.Filled(id) != 0 {
			view := e.Lane(id)
			size += len(view.progress) + len(view.fingerprints)
		}
	}
	return size
}

// WholeBytes returns about the size of e, or of its claim if it is lean.
func (e *BandEntry) WholeBytes() int {
	if e.Pointer != nil {
		return e.Pointer.bytes
	}
	return e.PartBytes()
}

// ForReading returns a copy of e that is smaller, but whose lanes cannot be applied if they got offsets.
// A lean entry is that small already, and keeps its Pointer.
func (e *BandEntry) ForReading() *BandEntry {
	if e.Pointer != nil {
		return e
	}
	small := *e
	for _, id := range e.Band.Lanes() {
		if e.Filled(id) != 0 {
			small.set(e.Lane(id).ForReading())
		}
	}
	return &small
}

func (e *BandEntry) appendPointer(b []byte) []byte {
	p := e.Pointer
	late := p.Trailer.Object
	if late == e.Object() {
		late = ""
	}
	b = envelope.AppendBytes(b, late)
	b = binary.AppendUvarint(b, uint64(p.Trailer.Range.Offset))
	b = binary.AppendUvarint(b, uint64(p.Trailer.Range.Length))
	b = binary.AppendUvarint(b, uint64(p.id.checksum))
	b = binary.AppendUvarint(b, uint64(p.bytes))
	for _, count := range p.newcomers {
		b = binary.AppendUvarint(b, uint64(count))
	}
	return b
}

// readPointer comes after the entry's header.
func (e *BandEntry) readPointer(r *envelope.Reader) {
	p := &Pointer{Trailer: Extent{string(r.Bytes()), objstore.Range{Offset: r.AtMost(math.MaxInt32), Length: r.AtMost(math.MaxInt32)}}}
	if p.Trailer.Object == "" {
		p.Trailer.Object = e.Object()
	}
	p.id = claimID{e.Band, e.Position, e.Segment, uint32(r.AtMost(math.MaxUint32))}
	p.bytes = int(r.AtMost(math.MaxInt32))
	for i := range p.newcomers {
		p.newcomers[i] = int32(r.AtMost(math.MaxInt32))
	}
	e.Pointer = p
}

package lane

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

var bandEntryFormat = envelope.Format{Tag: "BE", Version: 4, Oldest: 1}

// The sections. An entry is written in the oldest version that has all that it needs.
const (
	committedSection = 1 // from version 2
	writersSection   = 2 // from version 3
	pointerSection   = 3 // from version 4
)

// Nobody is the Broker of an entry that no sequencer wrote.
const Nobody int32 = -1

// A Kind says why a BandEntry was written. Every kind but KindClaim begins a term.
type Kind uint8

// The kinds are part of the stored format.
const (
	KindClaim   Kind = iota // gives offsets to one segment's blocks
	KindOpener              // makes a broker the band's sequencer
	KindRest                // see BandLog.Rest
	KindRepair              // leaves a hole, or gives up a lane's producers
	KindRestore             // the first of a band that was rebuilt
	KindUpgrade             // the first of a band whose lanes each had an order of their own
)

// A BandEntry is one commit to a band. It is an Entry of each of the band's lanes: an
// empty one for those to which it adds nothing. See docs/internals/formats/entry.md.
//
// A claim is a BandEntry of KindClaim. It is stored in a segment's trailer before it is
// committed, and what is committed differs from that only in Copy, or by being Lean.
//
// A BandEntry is never changed, so goroutines may share it.
type BandEntry struct {
	Band     Band
	Position Position
	TimeMs   int64 // never less than the previous entry's
	Kind     Kind

	// Term is the position of the newest entry, up to this one, that is not a claim.
	Term Position
	// Base is below Term. No entry between the two is a claim, or gives out an offset.
	Base Position
	// Broker sequences the term, or is Nobody.
	Broker int32
	// Writers are as this entry leaves them. Each entry has them all, so trimming loses none.
	Writers Writers

	// Only a claim has these. It names its segment even if it adds no events.
	Era     uint64 // a cluster.Era
	Segment string // the name of copy 0
	Copy    uint8  // the copy that is known to be stored
	// Committed is a position that was committed before the claim was made, or zero.
	Committed Position
	// Pointer is nil unless the entry is lean.
	Pointer *Pointer

	// Revision is that of the commit, in an entry from DecodeBandEntries. It is not stored.
	Revision catalog.Revision
	// FoundIn is the trailer, in a claim that a search of the bucket has found. It is not stored.
	FoundIn Extent

	// parts are what appendPart wrote for each lane, and have been checked.
	parts  [BandLanes][]byte
	filled [BandLanes]SlotSet
}

// PartBytes returns the size of the lanes' parts, which are nearly all of an encoded entry.
func (e *BandEntry) PartBytes() (size int) {
	for _, part := range e.parts {
		size += len(part)
	}
	return size
}

// Opener returns the entry after previous that makes a broker the band's sequencer.
// previous is nil if the band has no entry.
func (b Band) Opener(previous *BandEntry, broker int32, nowMs int64) *BandEntry {
	e := b.next(previous, KindOpener, nowMs)
	e.Broker = broker
	return e
}

// Claim returns the claim that follows e in its term. entries are what Sequence made of
// one segment's blocks at nowMs, on states that have applied e. There is at most one for each lane.
func (e *BandEntry) Claim(era uint64, segmentName string, nowMs int64, entries []*Entry) (*BandEntry, error) {
	if e.Broker == Nobody {
		return nil, fmt.Errorf("band %d has no sequencer after entry %d", e.Band, e.Position)
	}
	claim := e.Band.next(e, KindClaim, nowMs)
	claim.Term = e.Term
	claim.Base = e.Base
	claim.Broker = e.Broker
	claim.Era = era
	claim.Segment = segmentName
	return claim, claim.add(entries)
}

// next returns the entry after previous, which may be nil. It adds nothing, and begins a term that is nobody's.
func (b Band) next(previous *BandEntry, kind Kind, nowMs int64) *BandEntry {
	if previous == nil {
		previous = &BandEntry{}
	}
	e := b.first(previous.Position+1, kind, max(previous.TimeMs, nowMs))
	// No batch is on its way for as long as a band takes to rest.
	if kind != KindRest {
		e.Writers = previous.Writers
	}
	if previous.Kind != KindClaim && !previous.HasOffsets() {
		e.Base = previous.Base
	}
	for i, id := range b.Lanes() {
		if isEmptyPart(previous.parts[i]) {
			// A copy, or a quiet lane would keep an old entry's bytes in memory.
			e.parts[i] = append(e.parts[i], previous.parts[i]...)
		} else {
			e.set(emptyEntry(id, previous.Ends(id)))
		}
	}
	return e
}

// first returns an entry that follows no other, and in which no lane has an offset yet.
func (b Band) first(p Position, kind Kind, timeMs int64) *BandEntry {
	return &BandEntry{Band: b, Position: p, TimeMs: timeMs, Kind: kind, Term: p, Base: p - 1, Broker: Nobody}
}

// add puts entries in the place of the empty ones of an entry in the making.
func (e *BandEntry) add(entries []*Entry) error {
	for _, in := range entries {
		placed := in.Lane.Band() == e.Band && in.Position == e.Position && in.TimeMs == e.TimeMs
		follows := e.Filled(in.Lane) == 0 && in.firsts() == e.Ends(in.Lane)
		if !placed || !follows || in.Filled() != 0 && in.Block.Segment != e.Segment {
			return fmt.Errorf("entry %d of lane %d does not belong in entry %d of band %d", in.Position, in.Lane, e.Position, e.Band)
		}
		e.set(in)
	}
	return nil
}

func (e *BandEntry) set(in *Entry) {
	const usualRunBytes = 8
	room := make([]byte, 0, usualRunBytes*Slots+len(in.progress)+len(in.fingerprints))
	e.parts[in.Lane.InBand()] = appendPart(room, in)
	e.filled[in.Lane.InBand()] = in.Filled()
}

// Witnessing returns the claim, saying that its band is committed up to a position.
// Only that tells a segment which is lost from one which was never stored.
func (e *BandEntry) Witnessing(committed Position) *BandEntry {
	witness := *e
	witness.Committed = committed
	return &witness
}

// WithWriters returns the claim, with the writers that its batches have made.
func (e *BandEntry) WithWriters(writers Writers) *BandEntry {
	changed := *e
	changed.Writers = writers
	return &changed
}

// WithCopy returns the claim as it is committed once that copy of its segment is stored.
func (e *BandEntry) WithCopy(number uint8) *BandEntry {
	named := *e
	named.Copy = number
	return &named
}

// Object returns the name of the copy that holds e's blocks, or "" if e is no claim.
func (e *BandEntry) Object() string { return segment.CopyName(e.Segment, e.Copy) }

// HasOffsets reports whether e gives out any.
func (e *BandEntry) HasOffsets() bool { return e.filled != [BandLanes]SlotSet{} }

// Filled returns the slots of one of the band's lanes that got offsets. It decodes nothing.
func (e *BandEntry) Filled(id ID) SlotSet { return e.filled[id.InBand()] }

// Ends returns where the slots of one of the band's lanes end after e.
func (e *BandEntry) Ends(id ID) [Slots]record.Offset {
	var view Entry
	_ = view.readPart(e.parts[id.InBand()]) // it has been checked
	return view.ends()
}

// Lane returns e as an entry of one of the band's lanes. It decodes only that
// lane's part. The Entry is the caller's, but aliases e's bytes until ForReading.
func (e *BandEntry) Lane(id ID) *Entry {
	view := &Entry{Lane: id, Position: e.Position, TimeMs: e.TimeMs}
	_ = view.readPart(e.parts[id.InBand()]) // it has been checked
	if e.Filled(id) != 0 && !view.IsHole() {
		view.Block.Segment = e.Object()
		view.Pointer = e.Pointer
	}
	return view
}

// LeanLane is Lane followed by Entry.ForReading.
func (e *BandEntry) LeanLane(id ID) *Entry {
	view := e.Lane(id)
	view.progress = nil
	view.fingerprints = nil
	view.Pointer = nil
	return view
}

// In returns some of its band's entries as the lane's own.
func (id ID) In(entries []*BandEntry) []*Entry {
	views := make([]*Entry, len(entries))
	for i, e := range entries {
		views[i] = e.Lane(id)
	}
	return views
}

// Size returns about how many bytes Encode gives, and no fewer.
func (e *BandEntry) Size() int {
	const mostHeaderBytes, mostWriterBytes, mostPointerBytes = 128, 40, 128
	size := mostHeaderBytes + len(e.Segment) + mostWriterBytes*len(e.Writers)
	if e.Pointer != nil {
		size += mostPointerBytes + len(e.Pointer.Trailer.Object)
	}
	for _, part := range e.parts {
		size += len(part)
	}
	return size
}

// version returns the oldest that can hold e.
func (e *BandEntry) version() byte {
	switch {
	case e.Pointer != nil:
		return 4
	case len(e.Writers) > 0:
		return 3
	case e.Committed != 0:
		return 2
	}
	return 1
}

// Encode returns the entry's stored form, for the catalog and for a trailer.
func (e *BandEntry) Encode() []byte {
	format := bandEntryFormat.At(e.version())
	b := format.Begin(make([]byte, 0, e.Size()))
	b = append(b, byte(e.Kind))
	b = binary.AppendUvarint(b, uint64(e.Band))
	b = binary.AppendUvarint(b, uint64(e.Position))
	b = binary.AppendVarint(b, e.TimeMs)
	b = binary.AppendUvarint(b, uint64(e.Position-e.Term))
	b = binary.AppendUvarint(b, uint64(e.Term-e.Base))
	b = binary.AppendUvarint(b, uint64(int64(e.Broker)+1))
	if e.Kind == KindClaim {
		b = binary.AppendUvarint(b, e.Era)
		b = envelope.AppendBytes(b, e.Segment)
		b = append(b, e.Copy)
	}
	for _, part := range e.parts {
		b = envelope.AppendBytes(b, part)
	}
	if e.Committed != 0 {
		b = envelope.AppendSection(b, committedSection, binary.AppendUvarint(nil, uint64(e.Position-1-e.Committed)))
	}
	if len(e.Writers) > 0 {
		b = envelope.AppendSection(b, writersSection, e.Writers.appendTo(nil, e.Position))
	}
	if e.Pointer != nil {
		b = envelope.AppendSection(b, pointerSection, e.appendPointer(nil))
	}
	return format.End(b, 0)
}

// DecodeBandEntry reverses Encode. The BandEntry aliases data.
func DecodeBandEntry(data []byte) (*BandEntry, error) {
	payload, version, err := bandEntryFormat.OpenVersion(data)
	if err != nil {
		return nil, err
	}
	r := envelope.NewReader(payload)
	e := readBandHeader(r)
	for i := range e.parts {
		e.parts[i] = r.Bytes()
		var view Entry
		if view.readPart(e.parts[i]) != nil {
			r.Fail()
		}
		e.filled[i] = view.Filled()
	}
	for tag, section := range r.Sections() {
		switch {
		case tag == writersSection:
			e.Writers = readWriters(section, e.Band, e.Position)
		case tag == pointerSection && e.Kind == KindClaim:
			e.readPointer(section)
		case tag == committedSection && e.Kind == KindClaim:
			e.Committed = e.Position - 1 - Position(section.AtMost(int64(e.Position-1)))
		}
	}
	if version != e.version() {
		r.Fail()
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	return e, nil
}

// DecodeBandHeader is DecodeBandEntry for only the fields that come before the lanes' parts. It is far cheaper.
func DecodeBandHeader(data []byte) (*BandEntry, error) {
	payload, _, err := bandEntryFormat.OpenVersion(data)
	if err != nil {
		return nil, err
	}
	r := envelope.NewReader(payload)
	e := readBandHeader(r)
	r.Take(r.Len())
	return e, r.Close()
}

func readBandHeader(r *envelope.Reader) *BandEntry {
	e := &BandEntry{
		Kind:     Kind(r.AtMost(int64(KindUpgrade))),
		Band:     Band(r.AtMost(math.MaxUint32 / BandLanes)),
		Position: Position(r.AtMost(int64(lastPosition))),
		TimeMs:   r.Varint(),
	}
	e.Term = e.Position - Position(r.AtMost(int64(e.Position)))
	e.Base = e.Term - Position(r.AtMost(int64(e.Term)))
	e.Broker = int32(r.AtMost(math.MaxInt32+1) - 1)
	if e.Base == e.Term || (e.Kind == KindClaim) == (e.Term == e.Position) {
		r.Fail()
	}
	if e.Kind == KindClaim {
		e.Era = r.Uvarint()
		e.Segment = string(r.Bytes())
		e.Copy = uint8(r.AtMost(segment.Copies - 1))
	}
	return e
}

// DecodeBandEntries decodes catalog items, and checks each against its key.
func DecodeBandEntries(items []catalog.Item) ([]*BandEntry, error) {
	entries := make([]*BandEntry, len(items))
	for i, item := range items {
		e, err := DecodeBandItem(item)
		if err != nil {
			return nil, err
		}
		entries[i] = e
	}
	return entries, nil
}

// DecodeBandItem is DecodeBandEntries for one.
func DecodeBandItem(item catalog.Item) (*BandEntry, error) {
	band, position, err := ParseBandKey(item.Key)
	if err != nil {
		return nil, err
	}
	e, err := DecodeBandEntry(item.Value)
	if err == nil && (e.Band != band || e.Position != position) {
		err = fmt.Errorf("%w: it holds entry %d of band %d", envelope.ErrCorrupt, e.Position, e.Band)
	}
	if err != nil {
		return nil, fmt.Errorf("catalog key %s: %w", item.Key, err)
	}
	e.Revision = item.Revision
	return e, nil
}

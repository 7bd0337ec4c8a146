package index

import (
	"encoding/binary"
	"math"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

var (
	pageFormat   = envelope.Format{Tag: "IP", Version: 4, Oldest: 1}
	startsFormat = envelope.Format{Tag: "IS", Version: 3, Oldest: 1}
)

// The sections of version 2, in a page or a proposal. One that needs none is
// written as version 1.
const (
	holesSection    = 1
	typingSection   = 2 // only in a page
	refillsSection  = 3 // only in a page of version 3
	cleaningSection = 4 // only in a section of the head, of version 4
)

const (
	bandPartitions = BandLanes * lane.Slots
	maxHeight      = 16
)

// A page is a list of Nodes in their chain's order. A band's section of the
// head is a page that also says where the chain ends, which its files no longer
// do once they have expired.
type page struct {
	nodes []*Node

	next     Serial
	ends     Offsets // from the band's first partition
	cleaning Cleaning

	// A starts object is cached as a page with the starts for its ends, and this. See HolesBeforeStarts.
	holesBefore Offsets

	stored []byte // kept for sections, which a commit copies if they are unchanged
}

// memory estimates what a cache pays for p.
func (p *page) memory() int {
	const nodeBytes, runBytes = 240, 40
	size := nodeBytes + len(p.stored) + 8*len(p.ends) + 8*len(p.holesBefore) + 8*len(p.cleaning.Clean.Offsets)*(1+len(p.cleaning.Marks))
	for _, n := range p.nodes {
		size += nodeBytes + runBytes*len(n.Runs)
	}
	return size
}

func (p *page) encode() []byte {
	format := pageFormat
	sections := appendHoles(nil, p.nodes)
	sections = appendTyping(sections, p.nodes)
	sections = appendRefills(sections, p.nodes)
	sections = appendCleaning(sections, p.cleaning)
	switch {
	case p.cleaning.Basis != "": // it needs the newest version
	case len(sections) == 0:
		format = format.At(1)
	case !hasRefills(p.nodes):
		format = format.At(2)
	default:
		format = format.At(3)
	}
	b := format.Begin(make([]byte, 0, p.memory()/5))
	b = appendOffsets(binary.AppendUvarint(b, uint64(p.next)), p.ends)
	b = binary.AppendUvarint(b, uint64(len(p.nodes)))
	var runs runCodec
	for _, n := range p.nodes {
		b = envelope.AppendBytes(b, n.Object)
		for _, v := range [...]int64{n.Size, n.Footer.Offset, n.Footer.Length, int64(n.Height), int64(n.Children), int64(n.From), int64(n.To)} {
			b = binary.AppendUvarint(b, uint64(v))
		}
		b = binary.AppendVarint(binary.AppendVarint(b, n.MinCommit), n.MaxCommit)
		b = runs.append(b, n.Runs, n.MaxCommit)
	}
	return format.End(append(b, sections...), 0)
}

func decodePage(data []byte) (*page, error) {
	payload, version, err := pageFormat.OpenVersion(data)
	if err != nil {
		return nil, err
	}
	in := envelope.NewReader(payload)
	p := &page{next: Serial(in.Uvarint()), ends: readOffsets(in)}
	var runs runCodec
	for left := in.Count(); left > 0 && in.Len() > 0; left-- {
		n := &Node{
			Object: string(in.Bytes()),
			Size:   in.AtMost(math.MaxInt64),
			Footer: objstore.Range{Offset: in.AtMost(math.MaxInt64), Length: in.AtMost(math.MaxInt64)},
			Height: int(in.AtMost(maxHeight)), Children: int(in.AtMost(math.MaxInt32)),
			From: Serial(in.Uvarint()), To: Serial(in.Uvarint()),
			MinCommit: in.Varint(), MaxCommit: in.Varint(),
		}
		n.Runs = runs.read(in, n.MaxCommit)
		p.nodes = append(p.nodes, n)
	}
	if version > 1 {
		for tag, section := range in.Sections() {
			switch tag {
			case holesSection:
				readHoles(section, p.nodes)
			case typingSection:
				readTyping(section, p.nodes)
			case refillsSection:
				readRefills(section, p.nodes)
			case cleaningSection:
				p.cleaning = readCleaning(section)
			}
		}
	}
	return p, in.Close()
}

// appendHoles appends the section with the holes of nodes, if they have any.
func appendHoles(sections []byte, nodes []*Node) []byte {
	if !hasHoles(nodes) {
		return sections
	}
	var list hole.List
	for _, n := range nodes {
		for _, run := range n.Runs {
			list.Add(run.Holes)
		}
	}
	return envelope.AppendSection(sections, holesSection, list.Bytes())
}

func readHoles(section *envelope.Reader, nodes []*Node) {
	runs := 0
	for _, n := range nodes {
		runs += len(n.Runs)
	}
	holes := hole.ReadList(section, runs)
	for _, n := range nodes {
		for i := range n.Runs {
			n.Runs[i].Holes = holes[i]
			if n.Runs[i].Rows() < 0 {
				section.Fail()
			}
		}
		holes = holes[len(n.Runs):]
	}
}

// A runCodec stores each run against its partition's run before, which it
// continues. A band's partitions are consecutive, so they do not collide.
type runCodec struct {
	ends [bandPartitions]record.Offset
}

func (c *runCodec) append(b []byte, runs []Run, timeMs int64) []byte {
	b = binary.AppendUvarint(b, uint64(len(runs)))
	var next int32
	for _, r := range runs {
		end := &c.ends[r.Partition%bandPartitions]
		b = binary.AppendUvarint(b, uint64(r.Partition-next))
		b = binary.AppendVarint(b, int64(r.First-*end))
		b = binary.AppendUvarint(b, uint64(r.End-r.First))
		b = binary.AppendVarint(b, r.MaxTimestamp-timeMs)
		next, *end = r.Partition+1, r.End
	}
	return b
}

func (c *runCodec) read(in *envelope.Reader, timeMs int64) []Run {
	runs := make([]Run, in.AtMost(bandPartitions))
	var next int32
	for i := range runs {
		r := &runs[i]
		r.Partition = next + int32(in.AtMost(topic.MaxPartitions))
		end := &c.ends[r.Partition%bandPartitions]
		r.First = *end + record.Offset(in.Varint())
		r.End = r.First + record.Offset(in.AtMost(math.MaxInt64))
		r.MaxTimestamp = in.Varint() + timeMs
		next, *end = r.Partition+1, r.End
	}
	return runs
}

// encodeStarts adds the topic's shares, if they are given. They tell a restore that lacks the topic which blocks the starts are about.
func encodeStarts(starts, holesBefore Offsets, shares []topic.Share) []byte {
	if shares == nil && holesBefore == nil {
		return startsFormat.At(1).Seal(appendOffsets(nil, starts))
	}
	b := binary.AppendUvarint(appendOffsets(nil, starts), uint64(len(shares)))
	for _, share := range shares {
		b = binary.AppendUvarint(b, uint64(share.Lane))
		b = binary.AppendUvarint(b, uint64(share.FirstSlot))
		b = binary.AppendUvarint(b, uint64(share.Count))
	}
	if holesBefore == nil {
		return startsFormat.At(2).Seal(b)
	}
	return startsFormat.Seal(appendOffsets(b, holesBefore))
}

// DecodeStarts reads a starts object. It may lack the shares.
func DecodeStarts(data []byte) (starts Offsets, shares []topic.Share, _ error) {
	p, shares, err := decodeStarts(data)
	if err != nil {
		return nil, nil, err
	}
	return p.ends, shares, nil
}

func decodeStarts(data []byte) (_ *page, shares []topic.Share, _ error) {
	payload, version, err := startsFormat.OpenVersion(data)
	if err != nil {
		return nil, nil, err
	}
	in := envelope.NewReader(payload)
	p := &page{ends: readOffsets(in)}
	if version == 1 {
		return p, nil, in.Close()
	}
	var partition int32
	for range in.Count() {
		share := topic.Share{Lane: lane.ID(in.AtMost(math.MaxInt32)), FirstPartition: partition}
		share.FirstSlot = lane.Slot(in.AtMost(lane.Slots - 1))
		share.Count = int32(in.AtMost(lane.Slots - int64(share.FirstSlot)))
		shares = append(shares, share)
		partition += share.Count
	}
	if version > 2 {
		p.holesBefore = readOffsets(in)
	}
	return p, shares, in.Close()
}

func appendOffsets(b []byte, offsets Offsets) []byte {
	b = binary.AppendUvarint(b, uint64(len(offsets)))
	for _, o := range offsets {
		b = binary.AppendUvarint(b, uint64(o))
	}
	return b
}

func readOffsets(in *envelope.Reader) (offsets Offsets) {
	for range in.Count() {
		offsets = append(offsets, record.Offset(in.AtMost(math.MaxInt64)))
	}
	return offsets
}

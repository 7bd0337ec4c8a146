// Package segment is the format of the shared write-ahead log's objects.
//
// A segment is a row of blocks, one for each lane. A block holds Kafka batches
// for each of the lane's slots, numbered from zero: offsets are decided later,
// in the catalog, and the bytes are never rewritten. Each block is compressed
// and checksummed by itself, so any run of blocks can be read with one ranged
// GET. See docs/formats/segment.md.
package segment

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/minio/minlz"

	"github.com/tarnhq/tarn/internal/format/envelope"
)

// Folder is where segments live in the bucket.
const Folder = "log/"

// MaxBlockBytes bounds a block's uncompressed size.
const MaxBlockBytes = 256 << 20

const maxSlots = 64

var format = envelope.Format{Tag: "SG", Version: 1}

// A Codec says how a block is compressed.
type Codec byte

const (
	Plain Codec = iota
	MinLZ
)

// A Ref locates one block.
type Ref struct {
	Segment        string // the object's name
	Offset, Length int64
}

func (r Ref) String() string {
	return fmt.Sprintf("%s (bytes %d to %d)", r.Segment, r.Offset, r.Offset+r.Length)
}

// A Block is one lane's share of a segment.
type Block struct {
	Lane uint32
	Data []byte
	Ends []int // where each slot's batches end in Data
}

// Slot returns the batches of one slot.
func (b *Block) Slot(slot int) []byte {
	switch {
	case slot >= len(b.Ends):
		return nil
	case slot == 0:
		return b.Data[:b.Ends[0]]
	}
	return b.Data[b.Ends[slot-1]:b.Ends[slot]]
}

// Append encodes b onto the end of a segment.
func Append(segment []byte, b *Block, codec Codec) []byte {
	if len(b.Data) > minlz.MaxBlockSize {
		codec = Plain
	}
	start := len(segment)
	segment = format.Begin(segment)
	atLength := len(segment)
	segment = append(segment, 0, 0, 0, 0, byte(codec))
	segment = binary.AppendUvarint(segment, uint64(b.Lane))
	segment = binary.AppendUvarint(segment, uint64(len(b.Ends)))
	for slot := range b.Ends {
		segment = binary.AppendUvarint(segment, uint64(len(b.Slot(slot))))
	}
	if codec == MinLZ {
		segment = slices.Grow(segment, minlz.MaxEncodedLen(len(b.Data)))
		packed, err := minlz.AppendEncoded(segment, b.Data, minlz.LevelSuperFastSIMD)
		if err != nil {
			return Append(segment[:start], b, Plain)
		}
		segment = packed
	} else {
		segment = append(segment, b.Data...)
	}
	binary.BigEndian.PutUint32(segment[atLength:], uint32(len(segment)-atLength))
	return format.End(segment, start)
}

// Decode checks and decodes the bytes of one Ref. It decompresses into scratch
// if that is large enough. The Block aliases scratch or stored.
func Decode(stored, scratch []byte) (*Block, error) {
	payload, err := format.Open(stored)
	if err != nil {
		return nil, err
	}
	r := envelope.NewReader(payload)
	r.Take(4) // the length, for tools that walk a segment without its entries
	codec := Codec(r.AtMost(int64(MinLZ)))
	b := &Block{Lane: uint32(r.AtMost(1<<32 - 1)), Ends: make([]int, r.AtMost(maxSlots))}
	size := 0
	for slot := range b.Ends {
		size += int(r.AtMost(int64(MaxBlockBytes - size)))
		b.Ends[slot] = size
	}
	b.Data = r.Take(r.Len())
	if err := r.Close(); err != nil {
		return nil, err
	}
	if codec == MinLZ {
		if n, err := minlz.DecodedLen(b.Data); err != nil || n != size {
			return nil, fmt.Errorf("%w: block has the wrong length", envelope.ErrCorrupt)
		}
		if b.Data, err = minlz.Decode(scratch[:cap(scratch)], b.Data); err != nil {
			return nil, fmt.Errorf("%w: %v", envelope.ErrCorrupt, err)
		}
	}
	if len(b.Data) != size {
		return nil, fmt.Errorf("%w: block has the wrong length", envelope.ErrCorrupt)
	}
	return b, nil
}

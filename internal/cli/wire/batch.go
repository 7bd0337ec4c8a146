package wire

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/bits"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
)

// Places in a record batch's header.
const (
	lengthAt      = 8
	leaderEpochAt = 12
	magicAt       = 16
	crcAt         = 17
	attributesAt  = 21
	lastDeltaAt   = 23
	firstTimeAt   = 27
	lastTimeAt    = 35
	producerAt    = 43
	epochAt       = 51
	sequenceAt    = 53
	countAt       = 57
	headerBytes   = 61

	codecMask = 7
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Batch is an uncompressed record batch under construction.
type Batch struct {
	Count           int32
	FirstMs, LastMs int64
	records         []byte
}

// BatchIn returns an empty batch that keeps its records at the start of room, while they fit.
func BatchIn(room []byte) Batch { return Batch{records: room[:0]} }

// Size is the batch's length on the wire.
func (b *Batch) Size() int { return headerBytes + len(b.records) }

// Add appends an event, which must not be older than the last.
func (b *Batch) Add(e *larkfield.Event) {
	if b.Count == 0 {
		b.FirstMs = e.TimestampMs
	}
	b.LastMs = e.TimestampMs
	delay := e.TimestampMs - b.FirstMs

	size := 1 + varintLen(int(delay)) + varintLen(int(b.Count)) + fieldLen(e.Key) + fieldLen(e.Value) + varintLen(len(e.Headers))
	for i := range e.Headers {
		size += fieldLen(e.Headers[i].Key) + fieldLen(e.Headers[i].Value)
	}
	out := append(binary.AppendVarint(b.records, int64(size)), 0)
	out = binary.AppendVarint(binary.AppendVarint(out, delay), int64(b.Count))
	out = appendField(appendField(out, e.Key), e.Value)
	out = binary.AppendVarint(out, int64(len(e.Headers)))
	for i := range e.Headers {
		out = appendField(appendField(out, e.Headers[i].Key), e.Headers[i].Value)
	}
	b.records = out
	b.Count++
}

func varintLen(v int) int { return (bits.Len(uint(v<<1^v>>63)|1) + 6) / 7 }

func fieldLen(v []byte) int { return varintLen(len(v)) + len(v) }

func appendField(dst, v []byte) []byte {
	size := int64(len(v))
	if v == nil {
		size = -1
	}
	return append(binary.AppendVarint(dst, size), v...)
}

// Identity is what InitProducerId gives an idempotent producer.
type Identity struct {
	ID    int64
	Epoch int16
}

// AppendTo appends the batch as a producer sends it.
func (b *Batch) AppendTo(dst []byte, from Identity, sequence int32) []byte {
	start := len(dst)
	dst = append(dst, make([]byte, headerBytes)...)
	header, be := (*[headerBytes]byte)(dst[start:]), binary.BigEndian
	be.PutUint32(header[lengthAt:], uint32(b.Size()-lengthAt-4))
	be.PutUint32(header[leaderEpochAt:], math.MaxUint32) // -1
	header[magicAt] = 2
	be.PutUint32(header[lastDeltaAt:], uint32(b.Count-1))
	be.PutUint64(header[firstTimeAt:], uint64(b.FirstMs))
	be.PutUint64(header[lastTimeAt:], uint64(b.LastMs))
	be.PutUint64(header[producerAt:], uint64(from.ID))
	be.PutUint16(header[epochAt:], uint16(from.Epoch))
	be.PutUint32(header[sequenceAt:], uint32(sequence))
	be.PutUint32(header[countAt:], uint32(b.Count))
	dst = append(dst, b.records...)
	binary.BigEndian.PutUint32(dst[start+crcAt:], crc32.Checksum(dst[start+attributesAt:], castagnoli))
	return dst
}

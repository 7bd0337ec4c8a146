package record

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/bits"
)

// Where the fields of a batch's header begin.
const (
	atLength          = 8
	atLeaderEpoch     = 12
	atMagic           = 16
	atChecksum        = 17
	atAttributes      = 21
	atLastOffsetDelta = 23
	atBaseTimestamp   = 27
	atMaxTimestamp    = 35
	atProducer        = 43
	atEpoch           = 51
	atSequence        = 53
	atCount           = 57

	// HeaderBytes is the size of a batch without its records.
	HeaderBytes = 61
)

// TargetBatchBytes is the size at which a Builder starts another batch. A
// fetch returns whole batches, so this is how finely its limits can be met.
const TargetBatchBytes = 128 << 10

// maxOffsetDelta leaves room for the clients that add one to it in 32 bits.
const maxOffsetDelta = math.MaxInt32 - 1

var be = binary.BigEndian

// A Builder appends uncompressed batches, without a producer. Its records have
// consecutive offsets, unless it is told to skip some. Every batch begins and
// ends with a record.
type Builder struct {
	buf   []byte
	next  Offset
	start int // of the open batch in buf
	count int // records in the open batch; zero if none is open

	first, last Offset // of the open batch's records

	baseTimestamp, maxTimestamp int64
	otherTimestampType          bool // of all the open batch's records

	anySize bool
}

// NewBuilder returns a Builder that appends to dst, starting at offset first.
func NewBuilder(dst []byte, first Offset) Builder { return Builder{buf: dst, next: first} }

// AnySize lets batches grow past TargetBatchBytes.
func (b *Builder) AnySize() { b.anySize = true }

// SkipTo gives the next record a later offset than it would have had.
func (b *Builder) SkipTo(offset Offset) { b.next = offset }

// Add appends a copy of r.
func (b *Builder) Add(r *Record) {
	b.begin(r.Timestamp, r.OtherTimestampType, nullableSize(r.Key)+nullableSize(r.Value)+
		varintSize(int64(r.Headers.Count))+len(r.Headers.Wire))
	b.buf = appendNullable(b.buf, r.Key)
	b.buf = appendNullable(b.buf, r.Value)
	b.buf = binary.AppendVarint(b.buf, int64(r.Headers.Count))
	b.buf = append(b.buf, r.Headers.Wire...)
}

// AddBatch appends every record of a batch that Parse accepted.
func (b *Builder) AddBatch(batch *Batch) {
	for at := 0; at < len(batch.Records); {
		var body []byte
		body, at = nullableAt(batch.Records, at)
		delta, rest := varintAt(body, 1)
		_, rest = varintAt(body, rest)
		b.begin(batch.BaseTimestamp+delta, batch.OtherTimestampType, len(body)-rest)
		b.buf = append(b.buf, body[rest:]...)
	}
}

// Len returns the length of the buffer so far.
func (b *Builder) Len() int { return len(b.buf) }

// Finish closes the open batch and returns the buffer.
func (b *Builder) Finish() []byte {
	if b.count == 0 {
		return b.buf
	}
	batch := b.buf[b.start:]
	be.PutUint64(batch, uint64(b.first))
	for i := atProducer; i < atCount; i++ {
		batch[i] = 0xff // producer, epoch and sequence are all -1
	}
	seal(batch, b.count, b.last-b.first, b.baseTimestamp, b.maxTimestamp)
	b.count = 0
	return b.buf
}

// seal completes the header of a batch that has its records and its producer.
func seal(batch []byte, count int, lastDelta Offset, baseTimestamp, maxTimestamp int64) {
	be.PutUint32(batch[atLength:], uint32(len(batch)-atLeaderEpoch))
	be.PutUint32(batch[atLeaderEpoch:], math.MaxUint32)
	batch[atMagic] = 2
	be.PutUint32(batch[atLastOffsetDelta:], uint32(lastDelta))
	be.PutUint64(batch[atBaseTimestamp:], uint64(baseTimestamp))
	be.PutUint64(batch[atMaxTimestamp:], uint64(maxTimestamp))
	be.PutUint32(batch[atCount:], uint32(count))
	be.PutUint32(batch[atChecksum:], crc32.Checksum(batch[atAttributes:], castagnoli))
}

// begin writes a record up to its key. restBytes will follow.
func (b *Builder) begin(timestamp int64, otherTimestampType bool, restBytes int) {
	if b.count > 0 {
		full := !b.anySize && len(b.buf)-b.start+restBytes > TargetBatchBytes
		alike := near(b.baseTimestamp, timestamp) && otherTimestampType == b.otherTimestampType
		if full || b.next-b.first > maxOffsetDelta || !alike {
			b.Finish()
		}
	}
	if b.count == 0 {
		b.first = b.next
		b.start, b.baseTimestamp, b.maxTimestamp = len(b.buf), timestamp, timestamp
		b.buf = append(b.buf, make([]byte, HeaderBytes)...)
		b.otherTimestampType = otherTimestampType
		if otherTimestampType {
			b.buf[b.start+atAttributes] = otherTimestampTypeMask
		}
	}
	timeDelta, offsetDelta := timestamp-b.baseTimestamp, int64(b.next-b.first)
	b.buf = binary.AppendVarint(b.buf, int64(1+varintSize(timeDelta)+varintSize(offsetDelta)+restBytes))
	b.buf = append(b.buf, 0)
	b.buf = binary.AppendVarint(b.buf, timeDelta)
	b.buf = binary.AppendVarint(b.buf, offsetDelta)
	b.maxTimestamp = max(b.maxTimestamp, timestamp)
	b.count++
	b.last = b.next
	b.next++
}

// near reports whether two timestamps can share a batch. Some clients keep
// the difference in 32 bits, and some turn an absent base into a zero time.
func near(base, t int64) bool {
	return base == t || base >= 0 && t >= 0 && max(base-t, t-base) <= math.MaxInt32
}

func varintSize(v int64) int {
	return (bits.Len64(uint64(v<<1^v>>63)|1) + 6) / 7
}

package wire

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/lab/larkfield"
)

// Places in a record batch's header.
const (
	lengthAt     = 8
	magicAt      = 16
	crcAt        = 17
	attributesAt = 21
	firstTimeAt  = 27
	countAt      = 57
	headerBytes  = 61

	codecMask = 7
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Batch is an uncompressed record batch under construction.
type Batch struct {
	Count           int32
	FirstMs, LastMs int64
	records         []byte
}

// Reset empties the batch and keeps its memory.
func (b *Batch) Reset() { b.Count, b.records = 0, b.records[:0] }

// Warm reads each cache line of the records, and returns a sum of no meaning.
func (b *Batch) Warm() (sum byte) {
	const lineBytes = 64
	for at := 0; at < len(b.records); at += lineBytes {
		sum += b.records[at]
	}
	return sum
}

// Size is the batch's length on the wire.
func (b *Batch) Size() int { return headerBytes + len(b.records) }

// Add appends an event, which must not be older than the last.
func (b *Batch) Add(e *larkfield.Event) {
	if b.Count == 0 {
		b.FirstMs = e.TimestampMs
	}
	b.LastMs = e.TimestampMs
	delay := e.TimestampMs - b.FirstMs

	sized := func(v []byte) int { return kbin.VarintLen(int32(len(v))) + len(v) }
	size := 1 + kbin.VarlongLen(delay) + kbin.VarintLen(b.Count) + sized(e.Key) + sized(e.Value) + kbin.VarintLen(int32(len(e.Headers)))
	for _, h := range e.Headers {
		size += sized(h.Key) + sized(h.Value)
	}
	out := append(kbin.AppendVarint(b.records, int32(size)), 0)
	out = kbin.AppendVarint(kbin.AppendVarlong(out, delay), b.Count)
	out = kbin.AppendVarintBytes(kbin.AppendVarintBytes(out, e.Key), e.Value)
	out = kbin.AppendVarint(out, int32(len(e.Headers)))
	for _, h := range e.Headers {
		out = kbin.AppendVarintBytes(kbin.AppendVarintBytes(out, h.Key), h.Value)
	}
	b.records = out
	b.Count++
}

// Identity is what InitProducerId gives an idempotent producer.
type Identity struct {
	ID    int64
	Epoch int16
}

// AppendTo appends the batch as a producer sends it.
func (b *Batch) AppendTo(dst []byte, from Identity, sequence int32) []byte {
	start := len(dst)
	dst = kbin.AppendInt64(dst, 0)
	dst = kbin.AppendInt32(dst, int32(b.Size()-lengthAt-4))
	dst = kbin.AppendInt32(dst, -1)        // leader epoch
	dst = append(dst, 2, 0, 0, 0, 0, 0, 0) // magic, room for the CRC, attributes
	dst = kbin.AppendInt32(dst, b.Count-1)
	dst = kbin.AppendInt64(kbin.AppendInt64(dst, b.FirstMs), b.LastMs)
	dst = kbin.AppendInt16(kbin.AppendInt64(dst, from.ID), from.Epoch)
	dst = kbin.AppendInt32(kbin.AppendInt32(dst, sequence), b.Count)
	dst = append(dst, b.records...)
	binary.BigEndian.PutUint32(dst[start+crcAt:], crc32.Checksum(dst[start+attributesAt:], castagnoli))
	return dst
}

// Scanner reads fetched batches. The zero value is ready.
type Scanner struct {
	event        larkfield.Event
	decompressor kgo.Decompressor
}

// Scan visits the records of all whole batches in data. As in Kafka, the last
// batch may be cut short. The event is valid only during the visit.
func (s *Scanner) Scan(data []byte, visit func(offset int64, e *larkfield.Event)) error {
	for len(data) >= lengthAt+4 {
		size := lengthAt + 4 + int(binary.BigEndian.Uint32(data[lengthAt:]))
		if size > len(data) {
			break
		}
		if err := s.scanBatch(data[:size], visit); err != nil {
			return fmt.Errorf("%w: batch at offset %d: %w", ErrMalformed, binary.BigEndian.Uint64(data), err)
		}
		data = data[size:]
	}
	return nil
}

func (s *Scanner) scanBatch(batch []byte, visit func(int64, *larkfield.Event)) (err error) {
	if len(batch) < headerBytes || batch[magicAt] != 2 {
		return fmt.Errorf("not a version 2 batch")
	}
	if crc32.Checksum(batch[attributesAt:], castagnoli) != binary.BigEndian.Uint32(batch[crcAt:]) {
		return fmt.Errorf("wrong CRC")
	}
	records := batch[headerBytes:]
	if codec := batch[attributesAt+1] & codecMask; codec != 0 {
		if s.decompressor == nil {
			s.decompressor = kgo.DefaultDecompressor()
		}
		if records, err = s.decompressor.Decompress(records, kgo.CompressionCodecType(codec)); err != nil {
			return err
		}
	}
	baseOffset := int64(binary.BigEndian.Uint64(batch))
	firstMs := int64(binary.BigEndian.Uint64(batch[firstTimeAt:]))
	all, e := kbin.Reader{Src: records}, &s.event
	for i := range binary.BigEndian.Uint32(batch[countAt:]) {
		r := kbin.Reader{Src: all.VarintBytes()}
		r.Int8()
		e.TimestampMs = firstMs + r.Varlong()
		offset := baseOffset + int64(r.Varint())
		e.Key, e.Value, e.Headers = r.VarintBytes(), r.VarintBytes(), e.Headers[:0]
		for range r.VarintArrayLen() {
			e.Headers = append(e.Headers, larkfield.Header{Key: r.VarintBytes(), Value: r.VarintBytes()})
		}
		if !r.Ok() || len(r.Src) > 0 {
			return fmt.Errorf("record %d has the wrong length", i)
		}
		visit(offset, e)
	}
	if len(all.Src) > 0 {
		return fmt.Errorf("bytes after the last record")
	}
	return nil
}

package wire

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
)

// Scanner reads fetched batches. The zero value is ready.
type Scanner struct {
	// End is where a consumer goes on after the batches of the last Scan, or zero if
	// there were none. After a hole, that is more than one past the last record.
	End int64

	event        larkfield.Event
	decompressor kgo.Decompressor
}

// Scan visits the records of all whole batches in data. As in Kafka, the last
// batch may be cut short. The event is valid only during the visit.
func (s *Scanner) Scan(data []byte, visit func(offset int64, e *larkfield.Event)) error {
	s.End = 0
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
	const lastDeltaAt, controlBit = attributesAt + 2, 0x20
	baseOffset := int64(binary.BigEndian.Uint64(batch))
	s.End = baseOffset + int64(binary.BigEndian.Uint32(batch[lastDeltaAt:])) + 1
	if binary.BigEndian.Uint32(batch[countAt:]) == 0 {
		return fmt.Errorf("it is empty, which some clients cannot get past")
	}
	if batch[attributesAt+1]&controlBit != 0 {
		return nil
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
	firstMs := int64(binary.BigEndian.Uint64(batch[firstTimeAt:]))
	for i := range binary.BigEndian.Uint32(batch[countAt:]) {
		record, end := field(records, 0)
		delay, delta, ok := parseRecord(record, &s.event)
		if !ok {
			return fmt.Errorf("record %d has the wrong length", i)
		}
		s.event.TimestampMs, records = firstMs+delay, records[end:]
		visit(baseOffset+delta, &s.event)
	}
	if len(records) > 0 {
		return fmt.Errorf("bytes after the last record")
	}
	return nil
}

func parseRecord(record []byte, e *larkfield.Event) (delayMs, offsetDelta int64, ok bool) {
	if len(record) == 0 {
		return 0, 0, false
	}
	delayMs, n := kbin.Varlong(record[1:]) // after the attributes
	if n <= 0 {
		return 0, 0, false
	}
	delta, at := varint(record, 1+n)
	e.Key, at = field(record, at)
	e.Value, at = field(record, at)
	count, at := varint(record, at)
	headers := e.Headers[:0]
	for ; count > 0 && at != unreadable; count-- {
		var h larkfield.Header
		h.Key, at = field(record, at)
		h.Value, at = field(record, at)
		headers = append(headers, h)
	}
	e.Headers = headers
	return delayMs, int64(delta), at == len(record)
}

// unreadable is the place after something that could not be read. Nothing can be read there.
const unreadable = -1

// varint returns the 32-bit number at a place in b, and the place after it.
func varint(b []byte, at int) (v, next int) {
	if uint(at) >= uint(len(b)) {
		return 0, unreadable
	}
	if u := int(b[at]); u < 0x80 {
		return u>>1 ^ -(u & 1), at + 1
	}
	long, n := kbin.Varint(b[at:])
	if n <= 0 {
		return 0, unreadable
	}
	return int(long), at + n
}

// field returns the bytes at a place in b, or nil for a negative length, and the place after them.
func field(b []byte, at int) (_ []byte, next int) {
	if uint(at) < uint(len(b)) && b[at]&0x81 == 0 {
		if next = at + 1 + int(b[at]>>1); next <= len(b) {
			return b[at+1 : next : next], next
		}
	}
	size, at := varint(b, at)
	switch {
	case at == unreadable || size > len(b)-at:
		return nil, unreadable
	case size < 0:
		return nil, at
	}
	return b[at : at+size : at+size], at + size
}

// Package record reads and writes Kafka's record batches (magic 2).
//
// Parse checks a producer's batch once, at the door. Builder joins records
// into the large, plain batches that segments hold and consumers get, and Scan
// takes those apart again.
package record

import (
	"encoding/binary"
	"iter"
)

// An Offset is an event's place in its partition.
type Offset int64

// NoTimestamp is the timestamp of a record that has none.
const NoTimestamp = -1

// A Record is one event. A nil key or value is Kafka's null, and differs from
// an empty one.
type Record struct {
	Timestamp  int64 // milliseconds, exactly as produced: any value can occur
	Key, Value []byte
	Headers    Headers
	// OtherTimestampType says that the type of Timestamp is not the one that the topic had first.
	// Hash leaves it out, so that a retry is recognised across a change of the type.
	OtherTimestampType bool
}

// Headers holds a record's headers in their wire form, without the count.
// They have an order, keys may repeat, and a key need not be valid UTF-8.
type Headers struct {
	Count int
	Wire  []byte
}

// Add appends a header to h.Wire. A nil value is null.
func (h *Headers) Add(key, value []byte) {
	h.Count++
	h.Wire = append(binary.AppendVarint(h.Wire, int64(len(key))), key...)
	h.Wire = appendNullable(h.Wire, value)
}

// All yields each header's key and value.
func (h Headers) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		at := 0
		for range h.Count {
			var key, value []byte
			key, at = nullableAt(h.Wire, at)
			value, at = nullableAt(h.Wire, at)
			if at < 0 || !yield(key, value) {
				return
			}
		}
	}
}

func appendNullable(dst, b []byte) []byte {
	if b == nil {
		return append(dst, 1) // -1, zigzagged
	}
	return append(binary.AppendVarint(dst, int64(len(b))), b...)
}

func nullableSize(b []byte) int { return varintSize(int64(len(b))) + len(b) }

// The readers below take a position and return the next. A negative position
// means "malformed" and passes through, so a caller checks only the last.

func varintAt(b []byte, at int) (int64, int) {
	if uint(at) >= uint(len(b)) {
		return 0, -1
	}
	if c := b[at]; c < 0x80 {
		return int64(c>>1) ^ -int64(c&1), at + 1
	}
	// Most lengths of records and values take two bytes.
	if at+1 < len(b) && b[at+1] < 0x80 {
		u := int64(b[at]&0x7f) | int64(b[at+1])<<7
		return u>>1 ^ -(u & 1), at + 2
	}
	v, n := binary.Varint(b[at:])
	if n <= 0 {
		return 0, -1
	}
	return v, at + n
}

func nullableAt(b []byte, at int) ([]byte, int) {
	n, at := varintAt(b, at)
	if at < 0 || n < -1 || n > int64(len(b)-at) {
		return nil, -1
	}
	if n == -1 {
		return nil, at
	}
	end := at + int(n)
	return b[at:end:end], end
}

// recordAt reads the record at b[at]. Its timestamp and offset are deltas, and
// its headers are delimited but not checked.
func recordAt(b []byte, at int, r *Record) (offsetDelta int64, next int) {
	body, next := nullableAt(b, at)
	var count int64
	r.Timestamp, at = varintAt(body, 1) // after the unused attributes
	offsetDelta, at = varintAt(body, at)
	r.Key, at = nullableAt(body, at)
	r.Value, at = nullableAt(body, at)
	count, at = varintAt(body, at)
	if at < 0 || count < 0 || count > int64(len(body)-at) {
		return 0, -1
	}
	r.Headers = Headers{Count: int(count), Wire: body[at:]}
	return offsetDelta, next
}

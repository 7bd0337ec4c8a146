package envelope

import (
	"encoding/binary"
	"fmt"
)

// A Reader takes fields off the front of a payload. After a failure every
// method returns zero, so a decoder checks once, with Close.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader reads payload.
func NewReader(payload []byte) *Reader { return &Reader{rest: payload} }

// Uvarint reads an unsigned varint.
func (r *Reader) Uvarint() uint64 {
	if len(r.rest) > 0 && r.rest[0] < 0x80 {
		v := r.rest[0]
		r.rest = r.rest[1:]
		return uint64(v)
	}
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Varint reads a zigzag varint.
func (r *Reader) Varint() int64 {
	v := r.Uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// AtMost reads an unsigned varint that must not exceed limit.
func (r *Reader) AtMost(limit int64) int64 {
	v := r.Uvarint()
	if limit < 0 || v > uint64(limit) {
		r.Fail()
		return 0
	}
	return int64(v)
}

// Count reads the length of a list whose elements take a byte or more each,
// so that a forged length cannot cause a large allocation.
func (r *Reader) Count() int { return int(r.AtMost(int64(len(r.rest)))) }

// Bytes reads what AppendBytes wrote. The result aliases the payload.
func (r *Reader) Bytes() []byte { return r.Take(r.Count()) }

// Take reads n bytes. The result aliases the payload.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail()
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Fail marks the payload as malformed.
func (r *Reader) Fail() { r.rest, r.failed = nil, true }

// Close returns ErrCorrupt if a read failed or bytes are left over.
func (r *Reader) Close() error {
	if r.failed || len(r.rest) > 0 {
		return fmt.Errorf("%w: malformed payload", ErrCorrupt)
	}
	return nil
}

// AppendBytes appends b with its length.
func AppendBytes[T ~string | ~[]byte](dst []byte, b T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

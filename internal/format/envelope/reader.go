package envelope

import (
	"encoding/binary"
	"iter"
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

// Close returns ErrMalformed if a read failed or bytes are left over.
func (r *Reader) Close() error {
	if r.failed || len(r.rest) > 0 {
		return ErrMalformed
	}
	return nil
}

// AppendBytes appends b with its length.
func AppendBytes[T ~string | ~[]byte](dst []byte, b T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// AppendSection appends an optional part of a payload. Sections come last, so
// that a format can gain one without moving what it had. Append them in the
// order of their tags.
func AppendSection(dst []byte, tag uint64, body []byte) []byte {
	return AppendBytes(binary.AppendUvarint(dst, tag), body)
}

// Sections reads the rest of the payload as what AppendSection wrote. The caller
// must read each section to its end, or r fails. So a section with a tag that the
// caller does not know is an error, unless it is empty: skipping one could drop
// something that changes the meaning of the rest.
func (r *Reader) Sections() iter.Seq2[uint64, *Reader] {
	return func(yield func(uint64, *Reader) bool) {
		var least uint64 // a tag may not repeat
		for r.Len() > 0 {
			tag := r.Uvarint()
			section := NewReader(r.Bytes())
			if r.failed || tag < least {
				r.Fail()
				return
			}
			least = tag + 1
			if !yield(tag, section) {
				return
			}
			if section.Close() != nil {
				r.Fail()
			}
		}
	}
}

// Package codec reads and writes Kafka's frames and primitive types. It knows no request's meaning.
//
// Most requests are decoded by kmsg, once an Outline has shown that they are not too large. Produce,
// Fetch and Metadata are the hot ones, and are read or written field by field, without copies.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/twmb/franz-go/pkg/kbin"
)

var be = binary.BigEndian

// After either of these a connection cannot go on.
var (
	ErrMalformed = errors.New("malformed")
	ErrOversized = errors.New("oversized")
)

var errCutShort = fmt.Errorf("%w: a request's fields overrun its frame", ErrMalformed)

// A Decoder reads Kafka's primitive types in either of their two forms, without
// copying. After a failure every read gives zero, so a caller checks Err once, at the end.
type Decoder struct {
	kbin.Reader
	Flexible bool // lengths are varints, and there are tagged fields
}

// NewDecoder starts at the first byte of src.
func NewDecoder(src []byte, flexible bool) Decoder { return Decoder{kbin.Reader{Src: src}, flexible} }

// Err is ErrMalformed if any read has failed.
func (d *Decoder) Err() error {
	if !d.Ok() {
		return errCutShort
	}
	return nil
}

func (d *Decoder) fail() { d.Span(-1) }

// take returns the next n bytes, or nil for a negative n, which is Kafka's null.
func (d *Decoder) take(n int) []byte {
	if n < 0 {
		return nil
	}
	return d.Span(n)
}

// Length reads that of an array or of bytes. It is negative for null.
func (d *Decoder) Length() int {
	if d.Flexible {
		return int(d.Uvarint()) - 1
	}
	return int(d.Int32())
}

// Count reads the length of an array whose elements take at least eachBytes.
func (d *Decoder) Count(eachBytes int) int {
	n := d.Length()
	if n > len(d.Src)/eachBytes {
		d.fail()
		return 0
	}
	return max(n, 0)
}

// RawBytes returns a part of the input, or nil for null.
func (d *Decoder) RawBytes() []byte { return d.take(d.Length()) }

// RawString is RawBytes for a string.
func (d *Decoder) RawString() []byte {
	if !d.Flexible {
		return d.take(int(d.Int16()))
	}
	n := int(d.Uvarint()) - 1
	if n > math.MaxInt16 {
		d.fail()
	}
	return d.take(n)
}

// SkipTags returns how many there were.
func (d *Decoder) SkipTags() (skipped int) {
	if !d.Flexible {
		return 0
	}
	for n := d.Uvarint(); n > 0 && d.Ok(); n-- {
		d.Uvarint()
		d.take(int(d.Uvarint()))
		skipped++
	}
	return skipped
}

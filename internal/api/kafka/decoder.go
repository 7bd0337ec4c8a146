package kafka

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/tarnhq/tarn/internal/state/topic"
)

var be = binary.BigEndian

var errCutShort = fmt.Errorf("%w: a request's fields overrun its frame", dropMalformed)

// A decoder reads Kafka's primitive types without copying. After a failure
// every read gives zero, so a caller checks err once, at the end.
type decoder struct {
	src      []byte
	flexible bool
	failed   bool
}

func (d *decoder) err() error {
	if d.failed {
		return errCutShort
	}
	return nil
}

func (d *decoder) fail() { d.src, d.failed = nil, true }

// take returns the next n bytes, or nil for a negative n, which is Kafka's null.
func (d *decoder) take(n int) []byte {
	if n < 0 {
		return nil
	}
	if n > len(d.src) {
		d.fail()
		return nil
	}
	b := d.src[:n:n]
	d.src = d.src[n:]
	return b
}

func (d *decoder) int16() int16 {
	if b := d.take(2); b != nil {
		return int16(be.Uint16(b))
	}
	return 0
}

func (d *decoder) int32() int32 {
	if b := d.take(4); b != nil {
		return int32(be.Uint32(b))
	}
	return 0
}

func (d *decoder) int64() int64 {
	if b := d.take(8); b != nil {
		return int64(be.Uint64(b))
	}
	return 0
}

func (d *decoder) uvarint() int {
	v, n := binary.Uvarint(d.src)
	if n <= 0 || n > binary.MaxVarintLen32 || v > math.MaxUint32 {
		d.fail()
		return 0
	}
	d.src = d.src[n:]
	return int(v)
}

func (d *decoder) length() int {
	if d.flexible {
		return d.uvarint() - 1
	}
	return int(d.int32())
}

// count reads the length of an array whose elements take at least eachBytes.
func (d *decoder) count(eachBytes int) int {
	n := d.length()
	if n > len(d.src)/eachBytes {
		d.fail()
		return 0
	}
	return max(n, 0)
}

func (d *decoder) bytes() []byte { return d.take(d.length()) }

func (d *decoder) string() []byte {
	if !d.flexible {
		return d.take(int(d.int16()))
	}
	n := d.uvarint() - 1
	if n > math.MaxInt16 {
		d.fail()
	}
	return d.take(n)
}

// topicRef reads a topic's id or name. A name that known has is not copied.
func (d *decoder) topicRef(byID bool, known *topic.Set) (ref topicRef) {
	if byID {
		ref.byID = true
		copy(ref.id[:], d.take(len(ref.id)))
		return ref
	}
	name := d.string()
	if t := known.ByName(string(name)); t != nil {
		return topicRef{name: t.Name}
	}
	return topicRef{name: string(name)}
}

func (d *decoder) skipTags() {
	if !d.flexible {
		return
	}
	for n := d.uvarint(); n > 0 && !d.failed; n-- {
		d.uvarint()
		d.take(d.uvarint())
	}
}

package kafka

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/twmb/franz-go/pkg/kbin"

	"github.com/tarnhq/tarn/internal/state/topic"
)

var be = binary.BigEndian

var errCutShort = fmt.Errorf("%w: a request's fields overrun its frame", dropMalformed)

// A decoder reads Kafka's primitive types in either of their two forms, without
// copying. After a failure every read gives zero, so a caller checks err once, at the end.
type decoder struct {
	kbin.Reader
	flexible bool
}

func newDecoder(src []byte, flexible bool) decoder { return decoder{kbin.Reader{Src: src}, flexible} }

func (d *decoder) err() error {
	if !d.Ok() {
		return errCutShort
	}
	return nil
}

func (d *decoder) fail() { d.Span(-1) }

// take returns the next n bytes, or nil for a negative n, which is Kafka's null.
func (d *decoder) take(n int) []byte {
	if n < 0 {
		return nil
	}
	return d.Span(n)
}

func (d *decoder) length() int {
	if d.flexible {
		return int(d.Uvarint()) - 1
	}
	return int(d.Int32())
}

// count reads the length of an array whose elements take at least eachBytes.
func (d *decoder) count(eachBytes int) int {
	n := d.length()
	if n > len(d.Src)/eachBytes {
		d.fail()
		return 0
	}
	return max(n, 0)
}

func (d *decoder) bytes() []byte { return d.take(d.length()) }

func (d *decoder) string() []byte {
	if !d.flexible {
		return d.take(int(d.Int16()))
	}
	n := int(d.Uvarint()) - 1
	if n > math.MaxInt16 {
		d.fail()
	}
	return d.take(n)
}

// topicRef reads a topic's id or name. A name that known has is not copied.
func (d *decoder) topicRef(byID bool, known *topic.Set) topicRef {
	if byID {
		return topicRef{id: d.Uuid(), byID: true}
	}
	name := d.string()
	if t := known.ByName(string(name)); t != nil {
		return topicRef{name: t.Name}
	}
	return topicRef{name: string(name)}
}

// skipTags returns how many there were.
func (d *decoder) skipTags() (skipped int) {
	if !d.flexible {
		return 0
	}
	for n := d.Uvarint(); n > 0 && d.Ok(); n-- {
		d.Uvarint()
		d.take(int(d.Uvarint()))
		skipped++
	}
	return skipped
}

// readTags is skipTags, and visits each.
func (d *decoder) readTags(visit func(tag uint32, value []byte)) {
	if !d.flexible {
		return
	}
	for n := d.Uvarint(); n > 0 && d.Ok(); n-- {
		tag := d.Uvarint()
		visit(tag, d.take(int(d.Uvarint())))
	}
}

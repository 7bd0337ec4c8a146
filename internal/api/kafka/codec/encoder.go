package codec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"reflect"

	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// MinSharedBytes is the size from which it is cheaper to give the kernel one
	// more piece to gather than to copy.
	MinSharedBytes = 2 << 10
	// KeptBufferBytes is the largest buffer that an Encoder keeps for its next user, who may
	// be a long poll. A reply that is known to need more borrows a frame.
	KeptBufferBytes = 16 << 10
)

// An Encoder writes replies in Kafka's primitive types. Large immutable pieces,
// such as batches of records, go to the socket from where they lie.
type Encoder struct {
	Flexible bool // lengths are varints, and there are tagged fields

	buf         []byte
	shared      []sharedPiece
	sharedBytes int
	borrowed    *Frame

	vector, unsent net.Buffers
}

// A sharedPiece belongs before buf[at].
type sharedPiece struct {
	at    int
	bytes []byte
}

// A Mark is a place in an Encoder's output.
type Mark struct{ buf, shared, sharedBytes int }

// Reset empties e for its next user.
func (e *Encoder) Reset() {
	e.Truncate(Mark{})
	clear(e.vector)
	e.vector = e.vector[:0]
	e.unsent = nil
	if e.borrowed != nil {
		e.borrowed.Recycle()
		e.borrowed = nil
		e.buf = nil
	}
	if cap(e.buf) > KeptBufferBytes {
		e.buf = nil
	}
}

// Reserve makes room for about so many bytes that are not shared.
func (e *Encoder) Reserve(bytes int) {
	if bytes > KeptBufferBytes && e.borrowed == nil {
		e.borrowed = NewFrame(len(e.buf) + bytes)
		e.buf = append(e.borrowed.Bytes[:0], e.buf...)
	}
}

// Cost is the memory that the output takes. See Detach.
func (e *Encoder) Cost() int { return cap(e.buf) + e.sharedBytes }

// Size is the length of the output.
func (e *Encoder) Size() int { return len(e.buf) + e.sharedBytes }

// BeginFrame leaves room for a frame's size, which EndFrame fills in.
func (e *Encoder) BeginFrame() Mark {
	start := Mark{len(e.buf), len(e.shared), e.sharedBytes}
	e.Int32(0)
	return start
}

// EndFrame completes the frame that began at start.
func (e *Encoder) EndFrame(start Mark) {
	be.PutUint32(e.buf[start.buf:], uint32(e.Size()-start.buf-start.sharedBytes-SizeBytes))
}

// Truncate drops the output after a Mark.
func (e *Encoder) Truncate(to Mark) {
	clear(e.shared[to.shared:])
	e.buf = e.buf[:to.buf]
	e.shared = e.shared[:to.shared]
	e.sharedBytes = to.sharedBytes
}

// Pieces returns the output in order.
func (e *Encoder) Pieces() *net.Buffers {
	from := 0
	for _, piece := range e.shared {
		e.vector = append(e.vector, e.buf[from:piece.at], piece.bytes)
		from = piece.at
	}
	e.vector = append(e.vector, e.buf[from:])
	e.unsent = e.vector
	return &e.unsent
}

// Shares reports whether the output has pieces that lie elsewhere.
func (e *Encoder) Shares() bool { return len(e.shared) > 0 }

// Detach replaces what is left of Pieces with a copy, and lets go of all else.
// A shared piece keeps the whole of what it is a part of in memory, which may be far more than Cost.
func (e *Encoder) Detach() {
	if !e.Shares() {
		return
	}
	rest := bytes.Join(e.unsent, nil)
	e.Reset()
	e.unsent = net.Buffers{rest}
}

// Unshared returns the output, if nothing has been shared.
func (e *Encoder) Unshared() []byte { return e.buf }

// UUID adds a topic's id.
func (e *Encoder) UUID(id [16]byte) { e.buf = append(e.buf, id[:]...) }

// Share adds bytes that will never change.
func (e *Encoder) Share(b []byte) {
	if len(b) < MinSharedBytes {
		e.buf = append(e.buf, b...)
		return
	}
	e.shared = append(e.shared, sharedPiece{len(e.buf), b})
	e.sharedBytes += len(b)
}

// Message adds the body of a reply that kmsg encodes.
func (e *Encoder) Message(resp kmsg.Response) error {
	buf := resp.AppendTo(e.buf)
	if buf == nil {
		return fmt.Errorf("%w: a field of the reply to %s is too long", ErrOversized, kmsg.NameForKey(resp.Key()))
	}
	e.buf = buf
	return nil
}

func (e *Encoder) Int8(v int8)   { e.buf = append(e.buf, byte(v)) }
func (e *Encoder) Int16(v int16) { e.buf = be.AppendUint16(e.buf, uint16(v)) }
func (e *Encoder) Int32(v int32) { e.buf = be.AppendUint32(e.buf, uint32(v)) }
func (e *Encoder) Int64(v int64) { e.buf = be.AppendUint64(e.buf, uint64(v)) }

// Length starts an array or bytes. -1 is null.
func (e *Encoder) Length(n int) {
	if e.Flexible {
		e.buf = binary.AppendUvarint(e.buf, uint64(n+1))
	} else {
		e.Int32(int32(n))
	}
}

func (e *Encoder) StringLength(n int) {
	if e.Flexible {
		e.Length(n)
	} else {
		e.Int16(int16(n))
	}
}

func (e *Encoder) String(s string) {
	e.StringLength(len(s))
	e.buf = append(e.buf, s...)
}

// StringOrNull writes an empty s as null.
func (e *Encoder) StringOrNull(s string) {
	if s == "" {
		e.StringLength(-1)
	} else {
		e.String(s)
	}
}

// NoTags ends a structure.
func (e *Encoder) NoTags() {
	if e.Flexible {
		e.Int8(0)
	}
}

// MostEncodedBytes bounds what a reply takes on the wire, in any version.
func MostEncodedBytes(resp kmsg.Response) int { return mostEncodedBytes(reflect.ValueOf(resp)) }

func mostEncodedBytes(v reflect.Value) (size int) {
	const lengthBytes = 5
	switch v.Kind() {
	case reflect.Pointer:
		if v.IsNil() {
			return lengthBytes
		}
		return mostEncodedBytes(v.Elem())
	case reflect.String:
		return lengthBytes + v.Len()
	case reflect.Slice:
		if v.Type().Elem().Kind() == reflect.Uint8 {
			return lengthBytes + v.Len()
		}
		for i := range v.Len() {
			size += mostEncodedBytes(v.Index(i))
		}
		return lengthBytes + size
	case reflect.Struct:
		for i := range v.NumField() {
			size += mostEncodedBytes(v.Field(i))
		}
		return size
	}
	return int(v.Type().Size())
}

package kafka

import (
	"encoding/binary"
	"fmt"
	"net"
	"sync"

	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// minSharedBytes is the size from which it is cheaper to give the kernel one
	// more piece to gather than to copy.
	minSharedBytes = 2 << 10
	// keptBufferBytes is the largest buffer that an encoder keeps for its next user, who may
	// be a long poll. A reply that is known to need more borrows a frame.
	keptBufferBytes = 16 << 10
)

// An encoder writes replies in Kafka's primitive types. Large immutable pieces,
// such as batches of records, go to the socket from where they lie.
type encoder struct {
	buf         []byte
	shared      []sharedPiece
	sharedBytes int
	flexible    bool
	memory      claim
	borrowed    *frame

	vector, unsent net.Buffers
}

// A sharedPiece belongs before buf[at].
type sharedPiece struct {
	at    int
	bytes []byte
}

// A mark is a place in an encoder's output.
type mark struct{ buf, shared, sharedBytes int }

var encoders = sync.Pool{New: func() any { return new(encoder) }}

func (e *encoder) recycle() {
	e.memory.release()
	e.truncate(mark{})
	e.vector, e.unsent = emptied(e.vector), nil
	if e.borrowed != nil {
		e.borrowed.recycle()
		e.borrowed, e.buf = nil, nil
	}
	if cap(e.buf) > keptBufferBytes {
		e.buf = nil
	}
	encoders.Put(e)
}

// reserve makes room for about so many bytes that are not shared.
func (e *encoder) reserve(bytes int) {
	if bytes > keptBufferBytes && e.borrowed == nil {
		e.borrowed = newFrame(len(e.buf) + bytes)
		e.buf = append(e.borrowed.bytes[:0], e.buf...)
	}
}

// cost is the memory that the output keeps alive.
func (e *encoder) cost() int { return cap(e.buf) + e.sharedBytes }

func (e *encoder) size() int { return len(e.buf) + e.sharedBytes }

func (e *encoder) beginFrame(r *request) mark {
	start := mark{len(e.buf), len(e.shared), e.sharedBytes}
	e.flexible = r.flexible()
	e.int32(0)
	e.int32(r.correlation)
	if r.api.key != kmsg.ApiVersions { // which any client must be able to read
		e.noTags()
	}
	return start
}

func (e *encoder) endFrame(start mark) {
	be.PutUint32(e.buf[start.buf:], uint32(e.size()-start.buf-start.sharedBytes-sizeBytes))
}

func (e *encoder) truncate(to mark) {
	clear(e.shared[to.shared:])
	e.buf, e.shared, e.sharedBytes = e.buf[:to.buf], e.shared[:to.shared], to.sharedBytes
}

// pieces returns the output in order.
func (e *encoder) pieces() *net.Buffers {
	from := 0
	for _, piece := range e.shared {
		e.vector = append(e.vector, e.buf[from:piece.at], piece.bytes)
		from = piece.at
	}
	e.vector = append(e.vector, e.buf[from:])
	e.unsent = e.vector
	return &e.unsent
}

// share adds bytes that will never change.
func (e *encoder) share(b []byte) {
	if len(b) < minSharedBytes {
		e.buf = append(e.buf, b...)
		return
	}
	e.shared = append(e.shared, sharedPiece{len(e.buf), b})
	e.sharedBytes += len(b)
}

func (e *encoder) message(resp kmsg.Response) error {
	buf := resp.AppendTo(e.buf)
	if buf == nil {
		return fmt.Errorf("%w: a field of the reply to %s is too long", dropOversized, kmsg.NameForKey(resp.Key()))
	}
	e.buf = buf
	return nil
}

func (e *encoder) int8(v int8)   { e.buf = append(e.buf, byte(v)) }
func (e *encoder) int16(v int16) { e.buf = be.AppendUint16(e.buf, uint16(v)) }
func (e *encoder) int32(v int32) { e.buf = be.AppendUint32(e.buf, uint32(v)) }
func (e *encoder) int64(v int64) { e.buf = be.AppendUint64(e.buf, uint64(v)) }

// length starts an array or bytes. -1 is null.
func (e *encoder) length(n int) {
	if e.flexible {
		e.buf = binary.AppendUvarint(e.buf, uint64(n+1))
	} else {
		e.int32(int32(n))
	}
}

func (e *encoder) stringLength(n int) {
	if e.flexible {
		e.length(n)
	} else {
		e.int16(int16(n))
	}
}

func (e *encoder) string(s string) {
	e.stringLength(len(s))
	e.buf = append(e.buf, s...)
}

// stringOrNull writes an empty s as null.
func (e *encoder) stringOrNull(s string) {
	if s == "" {
		e.stringLength(-1)
	} else {
		e.string(s)
	}
}

func (e *encoder) topicRef(ref topicRef) {
	if ref.byID {
		e.buf = append(e.buf, ref.id[:]...)
	} else {
		e.string(ref.name)
	}
}

func (e *encoder) noTags() {
	if e.flexible {
		e.int8(0)
	}
}

package kafka

// What the server adds to package codec: topics, the headers of replies, and their memory.

import (
	"encoding/binary"
	"sync"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/admission"
	"github.com/tarnhq/tarn/internal/api/kafka/codec"
	"github.com/tarnhq/tarn/internal/state/topic"
)

var be = binary.BigEndian

// readTopicRef reads a topic's id or name. A name that known has is not copied.
func readTopicRef(in *codec.Decoder, byID bool, known *topic.Set) topicRef {
	if byID {
		return topicRef{id: in.Uuid(), byID: true}
	}
	name := in.RawString()
	if t := known.ByName(string(name)); t != nil {
		return topicRef{name: t.Name}
	}
	return topicRef{name: string(name)}
}

// An encoder holds a connection's replies until they are written.
type encoder struct {
	codec.Encoder
	memory admission.Reservation // for those that are large
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

func (e *encoder) recycle() {
	e.memory.Release()
	e.Reset()
	encoders.Put(e)
}

// beginFrame writes the header of the reply to r.
func (e *encoder) beginFrame(r *request) codec.Mark {
	e.Flexible = r.flexible()
	start := e.BeginFrame()
	e.Int32(r.correlation)
	if r.api.key != kmsg.ApiVersions { // which any client must be able to read
		e.NoTags()
	}
	return start
}

func (e *encoder) topicRef(ref topicRef) {
	if ref.byID {
		e.UUID(ref.id)
	} else {
		e.String(ref.name)
	}
}

// emptied returns s for reuse, without what it pointed to.
func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

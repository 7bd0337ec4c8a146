package larkfield

import "encoding/binary"

const (
	otherSerializerPercent = 5
	unfitOneIn             = 1000
	// unknownSchemaID is far above any id that a registry has handed out.
	unknownSchemaID = 0x7fff_fff0
)

// Feed is one topic's traffic under one seed. It never changes, so all
// producers can share it.
type Feed struct {
	Topic    Topic
	Seal     Seal
	schemaID uint32
	keys     zipf
}

// NewFeed returns the topic's traffic. Framed values carry schemaID.
func NewFeed(topic Topic, seed uint64, schemaID int) *Feed {
	return &Feed{
		Topic:    topic,
		Seal:     NewSeal(seed, topic.Name),
		schemaID: uint32(schemaID),
		keys:     newZipf(topic.keys, topic.hotShare),
	}
}

// Source holds the buffers in which one goroutine makes events. The zero value is ready.
type Source struct {
	rng
	event   Event
	value   []byte
	scratch []byte
	id      [idHeaderBytes]byte
	origin  []byte

	loose bool // JSON comes from the other serializer
	first bool // the next JSON member is its object's first
}

var (
	idKey          = []byte(IDHeader)
	originKey      = []byte("origin")
	contentTypeKey = []byte("content-type")
	contentTypes   = [...][]byte{
		Text:       []byte("text/plain"),
		JSON:       []byte("application/json"),
		FramedJSON: []byte("application/json"),
		Avro:       []byte("avro/binary"),
		Protobuf:   []byte("application/x-protobuf"),
	}
)

// Make returns the event with the given ID and time. The same arguments
// always give the same bytes. The event is valid until the next call.
func (s *Source) Make(f *Feed, id ID, timestampMs int64) *Event {
	s.rng = rng(mix(uint64(f.Seal) + id.Hash()))
	t, e := &f.Topic, &s.event

	owner := mix(uint64(f.Seal) ^ f.keys.rank(&s.rng))
	e.Key = t.key(e.Key[:0], owner)
	e.Partition = Partition(e.Key, t.Partitions)
	e.TimestampMs = timestampMs

	s.loose = s.percent(otherSerializerPercent)
	s.frame(t.Format, f.schemaID)
	t.value(s, owner, timestampMs)
	if t.Format != Text && s.below(unfitOneIn) == 0 {
		s.spoil(t.Format)
	}
	e.Value = s.value

	s.origin = appendHex(append(s.origin[:0], "pod-"...), uint32(mix(uint64(id.Producer))))
	e.Headers = append(e.Headers[:0],
		Header{idKey, s.id[:]},
		Header{contentTypeKey, contentTypes[t.Format]},
		Header{originKey, s.origin})
	f.Seal.stamp(id, e)
	return e
}

// frame starts a value with the registry's wire prefix, where the format has one.
func (s *Source) frame(format Format, schemaID uint32) {
	s.value = s.value[:0]
	if format == Text || format == JSON {
		return
	}
	s.value = binary.BigEndian.AppendUint32(append(s.value, 0), schemaID)
	if format == Protobuf {
		s.value = append(s.value, 0) // the file's first message
	}
}

// spoil turns a good value into one that does not fit its schema.
func (s *Source) spoil(format Format) {
	switch cutShort := s.percent(50); {
	case cutShort && format == Protobuf:
		// A cut between two fields would leave a good message.
		s.value = append(s.value, 0x0a, 0x7f, 'x')
	case cutShort:
		s.value = s.value[:len(s.value)/2]
	case format == Avro || format == Protobuf:
		binary.BigEndian.PutUint32(s.value[1:], unknownSchemaID)
	default:
		// Both JSON schemas end with the integer "seq".
		end := len(s.value) - 1
		for s.value[end] != ':' {
			end--
		}
		s.value = append(s.value[:end], `:"unknown"}`...)
	}
}

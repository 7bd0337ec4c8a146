package larkfield

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"github.com/zeebo/xxh3"
)

// IDHeader is the header that names and seals an event. Its 16 bytes look
// random, as a real event id does, so the check gives compression no help.
const IDHeader = "event-id"

const idHeaderBytes = 16

// ID names an event: the Nth that one producer made, counted from 0.
type ID struct {
	Producer uint32
	N        uint32
}

func (id ID) String() string { return fmt.Sprintf("event %d of producer %d", id.N, id.Producer) }

// Header is a Kafka record header.
type Header struct{ Key, Value []byte }

// Event is a Kafka record and the partition that it belongs to.
type Event struct {
	Partition   int32
	TimestampMs int64
	Key, Value  []byte
	Headers     []Header
}

// Seal ties events to one topic of one run.
type Seal uint64

// NewSeal returns the seal of the topic's events under a seed.
func NewSeal(seed uint64, topic string) Seal {
	return Seal(mix(mix(seed) ^ xxhash.Sum64String(topic)))
}

// Open returns the event's ID. It reports false unless the partition,
// timestamp, key, value and headers are exactly as a Source made them.
func (s Seal) Open(e *Event) (ID, bool) {
	if len(e.Headers) == 0 || string(e.Headers[0].Key) != IDHeader || len(e.Headers[0].Value) != idHeaderBytes {
		return ID{}, false
	}
	id, sum := parseIDHeader(e.Headers[0].Value)
	return id, sum == s.sum(id, e)
}

// ReadID returns the ID in the value of an IDHeader, without checking the
// event's other bytes.
func ReadID(value []byte) (ID, bool) {
	if len(value) != idHeaderBytes {
		return ID{}, false
	}
	id, _ := parseIDHeader(value)
	return id, true
}

func parseIDHeader(value []byte) (id ID, sum uint64) {
	sum = binary.LittleEndian.Uint64(value)
	packed := binary.LittleEndian.Uint64(value[8:]) ^ mix(sum)
	return ID{Producer: uint32(packed >> 32), N: uint32(packed)}, sum
}

// stamp fills the event's first header.
func (s Seal) stamp(id ID, e *Event) {
	sum := s.sum(id, e)
	binary.LittleEndian.PutUint64(e.Headers[0].Value, sum)
	binary.LittleEndian.PutUint64(e.Headers[0].Value[8:], id.packed()^mix(sum))
}

func (s Seal) sum(id ID, e *Event) uint64 {
	h := stir(stir(mix(uint64(s)^id.packed()), uint64(e.Partition)), uint64(e.TimestampMs))
	h = stir(stir(h, hashNullable(e.Key)), hashNullable(e.Value))
	for i := 1; i < len(e.Headers); i++ {
		h = stir(stir(h, xxh3.Hash(e.Headers[i].Key)), hashNullable(e.Headers[i].Value))
	}
	return mix(h)
}

// stir is one to one in each argument, so it hides no change in a single part.
func stir(h, part uint64) uint64 { return bits.RotateLeft64((h^part)*golden, 32) }

// hashNullable tells null from empty, as Kafka does.
func hashNullable(b []byte) uint64 {
	if b == nil {
		return 1
	}
	return xxh3.Hash(b)
}

func (id ID) packed() uint64 { return uint64(id.Producer)<<32 | uint64(id.N) }

// Hash spreads IDs evenly over 64 bits.
func (id ID) Hash() uint64 { return mix(id.packed()) }

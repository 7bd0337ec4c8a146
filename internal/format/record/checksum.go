package record

// Kafka's checksum covers a batch, and Tarn takes batches apart: to join them at
// the door, to put them into columns, and to build them again for consumers. So
// what is carried from one form to the next is a hash of each record.
// See docs/concepts/durability.md.

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/zeebo/xxh3"
)

// Hash returns a hash of all that a consumer gets of r. It is part of the format
// of table files.
func (r *Record) Hash() uint64 {
	var words [32]byte
	binary.LittleEndian.PutUint64(words[0:], uint64(r.Timestamp))
	binary.LittleEndian.PutUint64(words[8:], hashNullable(r.Key))
	binary.LittleEndian.PutUint64(words[16:], hashNullable(r.Value))
	if r.Headers.Count > 0 {
		binary.LittleEndian.PutUint64(words[24:], xxh3.Hash(r.Headers.Wire))
	}
	return xxh3.Hash(words[:])
}

func hashNullable(b []byte) uint64 {
	if b == nil {
		return 0
	}
	return xxh3.Hash(b)
}

// A Digest stands for some records in their order. Only its Fingerprint is stored.
type Digest uint64

// digestFactor is odd, so that no earlier bit is shifted out.
const digestFactor = 0x9e3779b97f4a7c15

// Add appends a record.
func (d *Digest) Add(r *Record) {
	*d = *d*digestFactor + Digest(r.Hash())
}

// intact reports whether b passes Kafka's checksum. Whatever gives its records a
// new checksum asks this after it has copied them, or it could bless damage.
func (b Built) intact() bool {
	return crc32.Checksum(b[atAttributes:], castagnoli) == be.Uint32(b[atChecksum:])
}

// spoil makes b fail its checksum, so that its reader refuses it.
func (b Built) spoil() { b[atChecksum] ^= 0xff }

// holds reports whether batches has exactly the records of a digest.
func holds(batches []byte, want Digest) bool {
	var got Digest
	err := Scan(batches, func(_ Offset, r *Record) error {
		got.Add(r)
		return nil
	})
	return err == nil && got == want
}

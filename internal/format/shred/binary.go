package shred

import (
	"encoding/binary"
	"math"

	"github.com/tarnhq/tarn/internal/format/column"
)

// What Avro and Protobuf have in common. Once the walk has stopped, the
// readers return zeros.

const cutShort = "cut short or malformed"

func (s *Shredder) uvarint(f *field) uint64 {
	if s.at < len(s.in) && s.in[s.at] < 0x80 {
		s.at++
		return uint64(s.in[s.at-1])
	}
	n, size := binary.Uvarint(s.in[s.at:])
	if size <= 0 {
		s.stop(f, cutShort)
		return 0
	}
	s.at += size
	return n
}

func (s *Shredder) zigzag(f *field) int64 {
	n := s.uvarint(f)
	return int64(n>>1) ^ -int64(n&1)
}

func (s *Shredder) bytes(f *field, size uint64) []byte {
	if size > uint64(len(s.in)-s.at) {
		s.stop(f, cutShort)
		return nil
	}
	s.at += int(size)
	return s.in[s.at-int(size) : s.at]
}

// fixed reads a field of four or eight bytes.
func (s *Shredder) fixed(f *field, rep uint8) {
	start, code, size := s.at, opFixed64, uint64(8)
	if f.Wire == WireFixed32 {
		code, size = opFixed32, 4
	}
	switch b := s.bytes(f, size); {
	case s.broken:
		f.addNull(rep)
		return
	case f.Wire == WireFixed64:
		f.addInteger(rep, le.Uint64(b))
	case f.Kind == column.Float:
		code = opFloat32
		f.vector.AddFloat(rep, float64(math.Float32frombits(le.Uint32(b))))
	case f.Kind == column.Int:
		f.addInteger(rep, uint64(int32(le.Uint32(b))))
	default:
		f.addInteger(rep, uint64(le.Uint32(b)))
	}
	if s.emit(code, f, start, s.at); code == opFloat32 || f.node.HoldsBytes {
		s.confirm(code, 0, f, start, s.at)
	}
}

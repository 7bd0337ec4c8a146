package shred

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tarnhq/tarn/internal/format/column"
)

// The seconds that a google.protobuf.Timestamp may have: the years 1 to 9999.
const (
	minTimestampSeconds = -62135596800
	maxTimestampSeconds = 253402300799
)

// protobufNumber cuts a varint down to its field's size, as parsers do, and gives the row an error.
// A borrowed field is not cut, since its sender may have had a wider type for it.
func (s *Shredder) protobufNumber(f *field, rep uint8) {
	start, code := s.at, opVarint
	n := s.uvarint(f)
	raw := n
	if !f.holdsVarint(n) {
		s.noteLack(f.path, "too large")
	}
	switch {
	case s.broken:
		f.addNull(rep)
		return
	case s.declines && !f.holdsVarint(n) && f.borrowedAncestor() != nil:
		s.reject(f, rep, "too large")
		return
	case f.Wire == WireEnum && s.addSymbol(f, rep, int32(n)):
		s.emit(opVarintEnum, f, start, s.at)
		s.argument(uint32(f.Enum))
		s.require(s.shortest(start) && uint64(int32(n)) == raw)
		return
	case f.Wire == WireEnum: // from a newer schema, so it is not an error
		f.vector.AddBytes(rep, s.foreignSymbol(f, int32(n)))
		s.emit(opSkip, f, start, start)
		return
	case f.Wire == WireZigzag:
		if f.Kind == column.Int {
			n = uint64(uint32(n))
		}
		n, code = uint64(protowire.DecodeZigZag(n)), opZigzag
	case f.Wire == WireUint32:
		n = uint64(uint32(n))
	case f.Kind == column.Int:
		n = uint64(int32(n))
	case f.Kind == column.Boolean:
		n = min(n, 1)
	}
	f.addInteger(rep, n)
	if s.emit(code, f, start, s.at); n != raw || code != opVarint || f.node.HoldsBytes || !s.shortest(start) {
		s.confirm(code, 0, f, start, s.at)
	}
}

// holdsVarint reports whether f's type takes n without cutting it down.
func (f *field) holdsVarint(n uint64) bool {
	switch {
	case f.Kind == column.Boolean:
		return n <= 1
	case f.Wire == WireUint32, f.Wire == WireZigzag && f.Kind == column.Int:
		return n == uint64(uint32(n))
	case f.Wire == WireEnum, f.Kind == column.Int:
		return n == uint64(int32(n))
	}
	return true
}

func (s *Shredder) protobufBytes(f *field, rep uint8) {
	start := s.at
	size := s.uvarint(f)
	shortest := s.broken || s.shortest(start)
	switch b := s.bytes(f, size); {
	case s.broken:
		f.addNull(rep)
	case f.Wire == WireEmpty:
		f.vector.AddNumber(rep, 1)
		s.emit(opSkip, f, start, start)
		if len(b) > 0 && s.extra.column != nil { // all its fields are unknown
			s.at = start
			outer := s.enter(f)
			s.message(f, rep)
			s.leave(outer)
		}
	case f.Wire == WireTimestamp:
		s.timestampMessage(f, rep, start, b)
	case f.isMessageInOneColumn():
		s.messageAsText(f, rep, start, b)
	case s.addBytes(f, rep, b):
		s.emit(opVarintBytes, f, start, s.at)
		s.require(shortest)
	}
}

// isMessageInOneColumn reports whether f is one of the wellKnownMessages.
func (f *Field) isMessageInOneColumn() bool {
	switch f.Wire {
	case WireTimestamp, WireDecimalMessage, WireStruct, WireValue, WireList:
		return true
	}
	return false
}

// messageAsText adds such a message b, which with its length is at in[start:s.at].
func (s *Shredder) messageAsText(f *field, rep uint8, start int, b []byte) {
	if f.Wire == WireDecimalMessage {
		s.decimalMessage(f, rep, s.at-len(b))
	} else {
		s.structMessage(f, rep, start, b)
	}
}

// timestampMessage leaves any but the usual encoding to a literal.
func (s *Shredder) timestampMessage(f *field, rep uint8, start int, b []byte) {
	seconds, nanos, ok := parseTimestampMessage(b)
	if !ok {
		s.reject(f, rep, "not a timestamp")
		return
	}
	micros, rest := seconds*1e6+nanos/1000, uint32(nanos%1000)
	f.vector.AddNumber(rep, micros)
	if rest != 0 {
		s.keepExactTime(f, seconds, nanos)
	}
	if s.scratch = appendTimestampMessage(s.scratch[:0], micros, rest); !bytes.Equal(s.scratch, s.in[start:s.at]) {
		s.emit(opSkip, f, start, start)
		return
	}
	s.emit(opTimestamp, f, start, s.at)
	s.argument(rest)
}

func parseTimestampMessage(b []byte) (seconds, nanos int64, ok bool) {
	ok = eachWireField(b, func(w wireField) bool {
		switch {
		case w.wireType == protowire.VarintType && w.number == 1:
			seconds = int64(w.integer)
		case w.wireType == protowire.VarintType && w.number == 2:
			nanos = int64(int32(w.integer))
		}
		return true
	})
	inRange := minTimestampSeconds <= seconds && seconds <= maxTimestampSeconds && 0 <= nanos && nanos < 1e9
	return seconds, nanos, ok && inRange
}

// A wireField is one field of an encoded message.
type wireField struct {
	number   protowire.Number
	wireType protowire.Type
	integer  uint64 // of a varint or a fixed64
	bytes    []byte
	end      int // in the message
}

func (w wireField) isBytes(number protowire.Number) bool {
	return w.number == number && w.wireType == protowire.BytesType
}

// eachWireField reports false if the message is malformed, or once visit does.
func eachWireField(message []byte, visit func(wireField) bool) bool {
	for at := 0; at < len(message); {
		number, wireType, tagSize := protowire.ConsumeTag(message[at:])
		if tagSize < 0 {
			return false
		}
		w := wireField{number: number, wireType: wireType}
		var size int
		switch rest := message[at+tagSize:]; wireType {
		case protowire.VarintType:
			w.integer, size = protowire.ConsumeVarint(rest)
		case protowire.Fixed64Type:
			w.integer, size = protowire.ConsumeFixed64(rest)
		case protowire.BytesType:
			w.bytes, size = protowire.ConsumeBytes(rest)
		default:
			size = protowire.ConsumeFieldValue(number, wireType, rest)
		}
		at += tagSize + size
		w.end = at
		if size < 0 || !visit(w) {
			return false
		}
	}
	return true
}

package shred

import (
	"math"
	"math/big"
	"strconv"
	"unicode/utf8"

	"github.com/tarnhq/tarn/internal/format/column"
)

func (s *Shredder) avroRoot(root *field) {
	if s.avroValue(root, 0); s.at < len(s.in) {
		s.misfit(nil, "bytes follow the value")
	}
}

// avroValue leaves a union's index and a block's count to the shape, which
// already tells nulls and lengths apart.
func (s *Shredder) avroValue(f *field, rep uint8) {
	if s.broken {
		f.addNull(rep)
		return
	}
	if f.usual == usualText && s.shortText(f, rep) {
		return
	}
	start := s.at
	switch f.Wire {
	case WireNatural:
		if f.Kind != column.Struct {
			s.avroBlocks(f, rep)
			return
		}
		for _, child := range f.children {
			s.avroValue(child, rep)
		}
		s.endStruct(f, rep)
	case WireSpare:
		s.avroSpare(f)
	case WireNull:
		f.addNull(rep)
	case WireEmpty:
		f.vector.AddNumber(rep, 1)
		s.emit(opSkip, f, start, start)
	case WireOptional, WireUnion:
		s.avroUnion(f, rep)
	case WireFixed32, WireFixed64:
		s.fixed(f, rep)
	case WireBytes, WireFixed:
		s.avroBytes(f, rep)
	case WireDigits, WireScaledDigits:
		s.avroDecimalText(f, rep)
	case WireNanos:
		s.avroNanos(f, rep)
	case WireClock:
		s.avroClock(f, rep)
	default:
		values := len(f.vector.Numbers)
		s.avroNumber(f, rep)
		if f.roundedBy != nil {
			s.keepIfRounded(f, values)
		}
	}
}

// shortText is avroBytes for ASCII whose length is one byte. It reports false,
// having done nothing, for anything else.
func (s *Shredder) shortText(f *field, rep uint8) bool {
	in, start := s.in, s.at
	if start >= len(in) || in[start]&0x81 != 0 {
		return false
	}
	end := start + 1 + int(in[start]>>1)
	if end > len(in) || !column.IsASCII(in[start+1:end]) {
		return false
	}
	s.at = end
	s.emit(opZigzagBytes, f, start, end)
	f.vector.AddBytes(rep, in[start+1:end])
	return true
}

func (s *Shredder) avroUnion(f *field, rep uint8) {
	index := s.zigzag(f)
	if uint64(index) >= uint64(len(f.children)) {
		s.stop(f, "the union has no such branch")
	}
	if s.broken {
		f.addNull(rep)
		return
	}
	branch := f.children[index]
	if s.avroValue(branch, rep); branch.node == f.node {
		return
	}
	for _, other := range f.children {
		if other != branch && other.node != f.node {
			other.addNull(rep)
		}
	}
	s.endStruct(f, rep)
}

func (s *Shredder) avroBlocks(f *field, rep uint8) {
	f.count = 0
	for n := s.zigzag(f); n != 0; n = s.zigzag(f) {
		if n < 0 {
			n = -n
			s.zigzag(f) // the block's size in bytes
		}
		for ; n != 0 && !s.broken; n-- {
			rep := s.beginEntry(f, rep)
			if s.avroValue(f.children[0], rep); f.Kind == column.Map {
				s.avroValue(f.children[1], rep)
				s.endMapEntry(f)
			}
		}
	}
	f.endList(rep)
}

func (s *Shredder) avroNumber(f *field, rep uint8) {
	start := s.at
	raw := s.uvarint(f)
	n, code := int64(raw>>1)^-int64(raw&1), opZigzag
	count, fits := n, !s.broken
	s.require(fits && s.shortest(start))
	switch {
	case f.Wire == WireEnum:
		if fits = fits && n == int64(int32(n)) && s.addSymbol(f, rep, int32(n)); fits {
			s.emit(opZigzagEnum, f, start, s.at)
			s.argument(uint32(f.Enum))
			return
		}
	case f.Wire == WireMillis:
		fits = fits && isOfYears1To9999(n, 1e3)
		n, code = n*1000, opZigzagMillis
	case f.Wire == WireVarint:
		n, code, fits = int64(raw), opVarint, fits && raw <= 1
	case f.Kind == column.Timestamp || f.Kind == column.TimestampTZ:
		fits = fits && isOfYears1To9999(n, 1e6)
	case f.Kind == column.Date:
		fits = fits && n == int64(int32(n)) && isOfYears1To9999(n*secondsPerDay, 1)
	case f.Kind == column.Int:
		fits = fits && n == int64(int32(n))
	}
	if !fits {
		s.avroOutOfRange(f, rep, count, start)
		return
	}
	f.vector.AddNumber(rep, n)
	s.emit(code, f, start, s.at)
}

// avroOutOfRange is for a number, read from start up to here, that f's column does not hold.
func (s *Shredder) avroOutOfRange(f *field, rep uint8, count int64, start int) {
	far, hasMeaning := farCount(f.Kind, count)
	if s.broken || !IsTime(f.Kind) || !hasMeaning {
		s.reject(f, rep, "out of range")
		return
	}
	s.addFarTime(f, rep, far)
	s.emit(opSkip, f, start, start)
	s.scratch = strconv.AppendInt(s.scratch[:0], count, 10)
	s.keepBeside(f, s.scratch)
}

func (s *Shredder) avroBytes(f *field, rep uint8) {
	start, size, code, shortest := s.at, int64(f.Size), opVerbatim, true
	hasLength := f.Wire == WireBytes && !f.Rest
	if f.Rest {
		s.noteLength(f)
		size = int64(len(s.in) - start)
	} else if hasLength {
		size, code = s.zigzag(f), opZigzagBytes
		shortest = s.broken || s.shortest(start)
	}
	switch b := s.bytes(f, uint64(size)); {
	case s.broken:
		f.addNull(rep)
	case IsTime(f.Kind):
		s.avroTimeInText(f, rep, b)
	case f.Kind != column.Decimal:
		if s.addBytes(f, rep, b) {
			s.emit(code, f, start, s.at)
			s.require(shortest)
		}
	case !f.addDecimal(rep, column.TrimSign(b)):
		s.reject(f, rep, "not a decimal of its precision")
	case hasLength && len(column.TrimSign(b)) == len(b):
		s.emit(opDecimal, f, start, s.at)
		s.argument(0)
		s.confirm(opDecimal, 0, f, start, s.at)
	default:
		s.emit(opDecimal, f, s.at-len(b), s.at)
		s.argument(uint32(len(b)))
		s.confirm(opDecimal, uint32(len(b)), f, s.at-len(b), s.at)
	}
}

// avroTimeInText is given a string, which has been passed. Its length and its zone are literals.
func (s *Shredder) avroTimeInText(f *field, rep uint8, text []byte) {
	start := s.at - len(text)
	micros, arg, size, isTime := parseTime(text)
	far, isFar := farText(text)
	if isTime && !isOfYears1To9999(micros, 1e6) {
		far, isFar = farTime{isLate: micros > 0}, true
	}
	switch {
	case isFar && utf8.Valid(text):
		s.addFarTime(f, rep, far)
		s.emit(opSkip, f, start, start)
	case isTime:
		f.vector.AddNumber(rep, micros)
		s.emitRecoded(recodeTimeInText.with(int(arg)), f, start, start+size)
	default:
		s.reject(f, rep, jsonExpectations[f.Kind])
		return
	}
	if isFar || isFinerThanMicros(text) {
		s.keepBeside(f, appendEscaped(nil, text, 0))
	}
}

func (s *Shredder) avroDecimalText(f *field, rep uint8) {
	scale, size := int64(f.Decimals), int64(f.Size)
	if f.Wire == WireScaledDigits {
		scale = s.zigzag(f)
	}
	if f.Rest {
		s.noteLength(f)
		size = int64(len(s.in) - s.at)
	} else if size == 0 {
		size = s.zigzag(f)
	}
	switch b := s.bytes(f, uint64(size)); {
	case s.broken:
		f.addNull(rep)
	case len(b) == 0:
		s.reject(f, rep, "not a decimal")
	default:
		s.addDecimalText(f, rep, s.at-len(b), s.at, scale)
	}
}

func (s *Shredder) avroClock(f *field, rep uint8) {
	start := s.at
	count := s.zigzag(f)
	if s.broken {
		f.addNull(rep)
		return
	}
	s.scratch = appendClock(s.scratch[:0], count, f.Decimals)
	f.vector.AddBytes(rep, s.scratch)
	s.emitRecoded(recodeClock.with(f.Decimals), f, start, s.at)
}

// avroNanos cuts a timestamp to microseconds. If that loses digits, _kafka_extra has the number.
func (s *Shredder) avroNanos(f *field, rep uint8) {
	start := s.at
	nanos := s.zigzag(f)
	if s.broken {
		f.addNull(rep)
		return
	}
	micros, lost := floorDivide(nanos, 1000)
	f.vector.AddNumber(rep, micros)
	if lost == 0 || s.extra.column == nil {
		s.emitRecoded(recodeNanos.with(0), f, start, s.at)
		return
	}
	s.require(s.shortest(start))
	s.emit(opExtra, f, start, s.at)
	s.scratch = strconv.AppendInt(s.scratch[:0], nanos, 10)
	i := s.placeOf(f)
	s.extra.places[i].spelled = true
	s.keep(i, formZigzag, s.spell(s.scratch))
	s.emit(opSkip, f, s.at, s.at)
}

// addDecimal reports false if b has more digits than f's column.
func (f *field) addDecimal(rep uint8, b []byte) bool {
	var buf [16]byte
	if len(b) == 0 || len(b) > max(8, f.node.Width) {
		return false
	}
	if f.node.Width == 0 {
		n, limit := int64(unsigned(0, column.ExtendSign(buf[:0], b, 8))), int64(math.Pow10(f.node.Precision))
		if n <= -limit || n >= limit {
			return false
		}
		f.vector.AddNumber(rep, n)
		return true
	}
	if len(b) == f.node.Width { // anything shorter is under the limit
		n := new(big.Int).SetBytes(b)
		if int8(b[0]) < 0 {
			n.Sub(new(big.Int).Lsh(big.NewInt(1), uint(8*len(b))), n)
		}
		if len(n.String()) > f.node.Precision {
			return false
		}
	}
	f.vector.AddBytes(rep, column.ExtendSign(buf[:0], b, f.node.Width))
	return true
}

package shred

import "github.com/tarnhq/tarn/internal/format/column"

// Kafka Connect's converter for JSON Schema sends a time as an integer, and names its type in "title".

// isCountedTime reports whether a JSON field is one of those.
func (f *Field) isCountedTime() bool {
	return f.Wire == WireCount || f.Wire == WireMillis || f.Wire == WireNanos
}

// jsonCountedTime is jsonNumber for such a field, once n has been read.
func (s *Shredder) jsonCountedTime(f *field, rep uint8, n *number) bool {
	start := s.at - len(n.text)
	count, _, fits := n.integer()
	if !fits {
		return false
	}
	cell, lost := count, int64(0)
	code, arg := opInteger, uint32(0)
	switch {
	case f.Wire == WireMillis:
		fits = isOfYears1To9999(count, 1e3)
		cell = count * 1000
		code, arg = opRecoded, recodeMillisInJSON.with(0)
	case f.Wire == WireNanos:
		cell, lost = floorDivide(count, 1000)
		code, arg = opRecoded, recodeNanosInJSON.with(0)
	case f.Kind == column.Date:
		fits = firstDay <= count && count <= lastDay
	default:
		fits = isOfYears1To9999(count, 1e6)
	}
	if !fits {
		far, ok := farCount(f.Kind, count)
		if ok {
			s.jsonFarTime(f, rep, far, start)
		}
		return ok
	}

	f.vector.AddNumber(rep, cell)
	switch {
	case lost != 0 && s.extra.column != nil:
		s.keepExact(f, start)
	case s.renders(code, arg, f, start, s.at):
		s.emitJSON(code, f, start, s.at)
		if code == opRecoded {
			s.argument(arg)
		}
	default:
		s.emitJSON(opSkip, f, start, start)
	}
	return true
}

// jsonTime reads a time that is text. It reports false, having added nothing, if f cannot hold what comes next.
func (s *Shredder) jsonTime(f *field, rep uint8) bool {
	start := s.at
	text, _, _, ok := s.text()
	if !ok || !IsTime(f.Kind) {
		return false
	}
	if days, ok := parseDate(text); ok && len(text) == dateBytes {
		s.jsonDate(f, rep, days, start)
		return true
	}
	if f.Kind == column.TimestampTZ && s.jsonTimestamp(f, rep, text, start) {
		return true
	}
	far, ok := farText(text)
	if ok {
		s.jsonFarTime(f, rep, far, start)
	}
	return ok
}

// jsonDate adds a date. Among times it is the moment at which it begins.
func (s *Shredder) jsonDate(f *field, rep uint8, days int64, start int) {
	if f.Kind != column.Date {
		f.vector.AddNumber(rep, days*microsPerDay)
		s.emitJSON(opSkip, f, start, start)
		return
	}
	f.vector.AddNumber(rep, days)
	s.emitJSON(opDate, f, start, start+1+dateBytes)
	s.confirm(opDate, 0, f, start, start+1+dateBytes)
}

func (s *Shredder) jsonTimestamp(f *field, rep uint8, text []byte, start int) bool {
	micros, arg, size, ok := parseTime(text)
	if !ok {
		return false
	}
	// A zone can take the first or the last day out of its year.
	if !isOfYears1To9999(micros, 1e6) {
		s.jsonFarTime(f, rep, farTime{isLate: micros > 0}, start)
		return true
	}
	f.vector.AddNumber(rep, micros)
	switch {
	case isFinerThanMicros(text) && s.extra.column != nil:
		s.keepExact(f, start)
	case size == 0: // the op cannot spell it
		s.emitJSON(opSkip, f, start, start)
	default:
		s.emitJSON(opTime, f, start, start+1+size)
		s.argument(arg)
		s.confirm(opTime, arg, f, start, start+1+size)
	}
	return true
}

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
	cell, lost := count, int64(0)
	code, arg := opInteger, uint32(0)
	switch {
	case f.Wire == WireMillis:
		fits = fits && isOfYears1To9999(count, 1e3)
		cell = count * 1000
		code, arg = opRecoded, recodeMillisInJSON.with(0)
	case f.Wire == WireNanos:
		cell, lost = floorDivide(count, 1000)
		code, arg = opRecoded, recodeNanosInJSON.with(0)
	case f.Kind == column.Date:
		fits = fits && count == int64(int32(count)) && isOfYears1To9999(count*secondsPerDay, 1)
	default:
		fits = fits && isOfYears1To9999(count, 1e6)
	}
	if !fits {
		return false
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

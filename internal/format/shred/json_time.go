package shred

import "github.com/tarnhq/tarn/internal/format/column"

// Kafka Connect's converter for JSON Schema sends a time as an integer, and names its type in "title".

// countedTime returns the Field for an integer of that title, or nil if it is no such time.
func countedTime(title string) *Field {
	f, ok := timeTypes["long "+title]
	if !ok {
		f, ok = timeTypes["int "+title]
	}
	// Avro's logical types are there too, but as a title "date" is only a word.
	if !ok || !isConnectName(title) {
		return nil
	}
	if f.Wire == wireClock { // a time of day stays a number, with a column for each unit
		return &Field{Kind: column.Long, Decimals: f.Decimals, nuance: nuance{unit: title}}
	}
	if f.Wire == wireZigzag {
		f.Wire = wireCount
	}
	return &f
}

// isCountedTime reports whether a JSON field is one of those.
func (f *Field) isCountedTime() bool {
	return f.Wire == wireCount || f.Wire == wireMillis || f.Wire == wireNanos
}

// jsonCountedTime is jsonNumber for such a field, once n has been read.
func (s *Shredder) jsonCountedTime(f *field, rep uint8, n *number) bool {
	start := s.at - len(n.text)
	count, _, fits := n.integer()
	cell, lost := count, int64(0)
	code, arg := opInteger, uint32(0)
	switch {
	case f.Wire == wireMillis:
		fits = fits && isOfYears1To9999(count, 1e3)
		cell = count * 1000
		code, arg = opRecoded, recodeMillisInJSON.with(0)
	case f.Wire == wireNanos:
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

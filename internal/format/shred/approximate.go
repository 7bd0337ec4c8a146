package shred

import (
	"encoding/binary"
	"strconv"
	"time"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A cell that is not exactly what was sent never passes for it. Its row shows that in one of two ways:
//
//   - The column is too coarse, as for nanoseconds, or has digits for a symbol that is not known yet: _kafka_extra has the exact value.
//   - The cell is one reading of a value that breaks its schema, or that has two readings: the row has an error.
//
// The cell keeps its value in each case. See journal/inexact-cells.md.

// isFinerThanMicros reports whether a time that parseTime has read has more than its result: nanoseconds, or a leap second.
func isFinerThanMicros(text []byte) bool {
	const microsEnd = timeBytes + len(".123456")
	if len(text) < timeBytes || text[minuteBytes] != ':' {
		return false
	}
	if text[minuteBytes+1] == '6' {
		return true
	}
	if len(text) <= microsEnd || !isDigit(text[microsEnd]) {
		return false
	}
	for i := timeBytes + 1; i < len(text) && isDigit(text[i]); i++ {
		if i >= microsEnd && text[i] != '0' {
			return true
		}
	}
	return false
}

// keepExactTime puts a google.protobuf.Timestamp into _kafka_extra, as Protobuf's own JSON has it.
func (s *Shredder) keepExactTime(f *field, seconds, nanos int64) {
	s.scratch = time.Unix(seconds, nanos).UTC().AppendFormat(append(s.scratch[:0], '"'), time.RFC3339Nano)
	s.scratch = append(s.scratch, '"')
	s.keepBeside(f, s.scratch)
}

// keepBeside puts some JSON into _kafka_extra for f's newest value. The shape does not use it.
func (s *Shredder) keepBeside(f *field, text []byte) {
	if s.extra.column == nil {
		return
	}
	i := s.placeOf(f)
	p := &s.extra.places[i]
	p.text = s.spell(text)
	p.spelled = true
	p.filled = true
}

// noteCoerced follows jsonDrifted. Only a type that the value's own schema declares makes its reading an error.
func (s *Shredder) noteCoerced(f *field, value []byte) {
	if f.Borrowed || f.Adopted || s.undeclared || s.isLenient() || f.allows(value) || s.isUnnamed(f) {
		return
	}
	if _, size := nonFiniteAt(value); size > 0 && f.OrNumber {
		return
	}
	s.noteLack(f.path, jsonExpectations[f.Kind])
}

// noteLength flags the value of a schema that is only bytes, if it begins with the length of its own rest.
// Most serializers write such a value bare, but some write Avro's length first.
func (s *Shredder) noteLength(f *field) {
	rest := s.in[s.at:]
	length, size := binary.Varint(rest)
	isPossible := length > 0 || f.Kind == column.Binary // no decimal is empty
	if size > 0 && length == int64(len(rest)-size) && isPossible {
		s.noteLack(f.path, "it may begin with its length, which some serializers write and others do not")
	}
}

// watchSource has the field under root that f copies look out for the integers that f would round.
func (f *fill) watchSource(root *field) {
	if f.Exact || !IsInteger(f.from.Kind) || !IsFloating(f.to.Kind) && f.Factor != fromNanos {
		return
	}
	// An optional comes before its branch.
	for source := root.find(f.from); source != nil; source = source.find(f.from) {
		source.roundedBy = append(source.roundedBy, f)
		source.usual = unusual
	}
}

// keepIfRounded follows the reading of such a field, whose leaf had so many values before.
func (s *Shredder) keepIfRounded(f *field, values int) {
	if len(f.vector.Numbers) == values {
		return
	}
	n := f.vector.Numbers[values]
	for _, by := range f.roundedBy {
		isExact := n%nanosPerMicro == 0
		if by.Factor != fromNanos {
			isExact = isExactIn(by.to.Kind, n)
		}
		if !isExact {
			s.scratch = strconv.AppendInt(s.scratch[:0], n, 10)
			s.keepBeside(f, s.scratch)
			return
		}
	}
}

// Factor returns the Factor for numbers in the unit of a time that is so encoded.
func (w Wire) Factor() int64 {
	switch w {
	case WireMillis:
		return microsPerMilli
	case WireNanos:
		return fromNanos
	}
	return 1
}

// AmbiguousUnits returns the columns that have plain numbers as times of one unit, though some version has another.
// That may be a correction or a real change, so those numbers have two readings. l's Fills must not be packed.
func (l Layout) AmbiguousUnits() map[int]bool {
	ambiguous := map[int]bool{}
	for _, f := range l.Fills {
		if f.Factor == 0 {
			continue
		}
		for _, p := range l.Plans {
			if own := FieldOf(p.Root, f.Column); own != nil && !own.isAlwaysNull() && own.Value().Wire.Factor() != f.Factor {
				ambiguous[f.Column] = true
			}
		}
	}
	return ambiguous
}

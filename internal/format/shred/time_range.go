package shred

import (
	"math"
	"regexp"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Engines take the years 1 to 9999, and a single time beyond them makes every query of its column fail.
// Such a time is still earlier or later than all others, which a null is not. So its cell has the first or
// the last time of that range, and _kafka_extra has the exact value. Unless it is an infinity, its row has an error too.

const (
	firstDay, lastDay     = minTimestampSeconds / secondsPerDay, maxTimestampSeconds / secondsPerDay
	firstMicro, lastMicro = minTimestampSeconds * 1e6, maxTimestampSeconds*1e6 + 999_999
	microsPerDay          = secondsPerDay * 1e6
)

// A farTime lies beyond that range.
type farTime struct{ isLate, isInfinite bool }

var infinitelyLate, infinitelyEarly = farTime{isLate: true, isInfinite: true}, farTime{isInfinite: true}

// cell returns the nearest time that a column holds.
func (t farTime) cell(kind column.Kind) int64 {
	switch {
	case kind == column.Date && t.isLate:
		return lastDay
	case kind == column.Date:
		return firstDay
	case t.isLate:
		return lastMicro
	}
	return firstMicro
}

// infiniteTimestamps are the counts, in any unit, that stand for PostgreSQL's infinities.
var infiniteTimestamps = map[int64]farTime{
	math.MaxInt64: infinitelyLate, 9223372036825200000: infinitelyLate,
	math.MinInt64: infinitelyEarly, -9223372036832400000: infinitelyEarly,
}

// infiniteDates are the same for days. Debezium's have overflowed 32 bits, so their signs tell nothing.
// They differ with its version, between snapshots and streaming, and by a day with its time zone.
var infiniteDates = map[int64]farTime{
	math.MaxInt32: infinitelyLate, 2146033979: infinitelyLate, -2147472692: infinitelyLate, -622191234: infinitelyLate, -622191233: infinitelyLate,
	math.MinInt32: infinitelyEarly, -2147472691: infinitelyEarly, -625821272: infinitelyEarly,
}

// PostgreSQL's finite dates run from 4714 BC to the year 5874897.
const firstFiniteDay, lastFiniteDay = -2440588, 2145042905

// farCount reads a count of days or of fractions of a second that is out of range. It reports false for one that means nothing.
func farCount(kind column.Kind, count int64) (t farTime, ok bool) {
	infinities := infiniteTimestamps
	if kind == column.Date {
		infinities = infiniteDates
	}
	if t, ok := infinities[count]; ok {
		return t, true
	}
	return farTime{isLate: count > 0}, kind != column.Date || firstFiniteDay <= count && count <= lastFiniteDay
}

// expandedYear matches how ISO 8601 begins a date that is after the year 9999, or before the year 1.
var expandedYear = regexp.MustCompile(`^(\+[1-9]\d{4,8}|-\d{4,9}|0000)-(0[1-9]|1[0-2])-(0[1-9]|[12]\d|3[01])($|T\d\d:\d\d)`)

// farText is farCount for text.
func farText(text []byte) (t farTime, ok bool) {
	switch strings.ToLower(string(text)) {
	case "infinity", "+infinity":
		return infinitelyLate, true
	case "-infinity":
		return infinitelyEarly, true
	}
	if !expandedYear.Match(text) {
		return t, false
	}
	return farTime{isLate: text[0] == '+'}, true
}

// addFarTime adds t's cell.
func (s *Shredder) addFarTime(f *field, rep uint8, t farTime) {
	f.vector.AddNumber(rep, t.cell(f.Kind))
	if !t.isInfinite && !s.isUnnamed(f) {
		s.noteLack(f.path, "out of range")
	}
}

// jsonFarTime is addFarTime for the JSON from start up to here.
func (s *Shredder) jsonFarTime(f *field, rep uint8, t farTime, start int) {
	s.addFarTime(f, rep, t)
	if s.extra.column == nil {
		s.emitJSON(opSkip, f, start, start)
		return
	}
	s.keepExact(f, start)
}

package tablefile

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/format/column"
)

const (
	maxParquetBoundBytes = 64 // a longer bound is left out
	maxIcebergBoundBytes = 16 // a longer bound is cut
)

// A summary holds the statistics of one column of a page, a row group or a file.
type summary struct {
	size, entries, values, nans int64

	// The bounds of the values, if the column is bounded. A float's are held
	// as ordered gives them.
	low, high           int64
	lowBytes, highBytes []byte
}

// bounded reports whether any filter could use a column's bounds.
func bounded(leaf *column.Node) bool { return leaf.Rep == 0 && leaf.Kind != column.Binary }

func floating(leaf *column.Node) bool { return leaf.Kind == column.Float || leaf.Kind == column.Double }

// ordered maps a double's bits to an integer of the same order, and back.
func ordered(n int64) int64 { return n ^ int64(uint64(n>>63)>>1) }

func isNaN(n int64) bool { return math.IsNaN(math.Float64frombits(uint64(n))) }

// summarize describes a column that has the given numbers of entries and values.
// distinct holds each value at least once, and its NaNs are the ones counted.
func summarize(entries, values int, distinct *column.Vector) summary {
	s, leaf := summary{entries: int64(entries), values: int64(values), low: math.MaxInt64, high: math.MinInt64}, distinct.Leaf
	switch {
	case floating(leaf):
		for _, n := range distinct.Numbers {
			if isNaN(n) {
				s.nans++
			}
			s.low, s.high = min(s.low, ordered(n)), max(s.high, ordered(n))
		}
	case s.values == 0 || !bounded(leaf):
	case leaf.HoldsBytes:
		low, high := extremes(distinct)
		s.lowBytes, s.highBytes = keptBound(low), keptBound(high)
	default:
		s.low, s.high = slices.Min(distinct.Numbers), slices.Max(distinct.Numbers)
	}
	return s
}

// keptBound copies as much of a bound as any statistic needs, and enough to tell that it is too long for Parquet's.
func keptBound(bound []byte) []byte {
	return bytes.Clone(bound[:min(len(bound), maxParquetBoundBytes+1)])
}

// extremes settles nearly every comparison by the first eight bytes.
func extremes(v *column.Vector) (low, high []byte) {
	low, high = v.At(0), v.At(0)
	above, below := uint64(math.MaxUint64), uint64(0) // a head between these is neither
	for i := range v.Values() {
		b := v.At(i)
		if len(b) >= 8 && above < binary.BigEndian.Uint64(b) && binary.BigEndian.Uint64(b) < below {
			continue
		}
		if less(v.Leaf, b, low) {
			low = b
		} else if less(v.Leaf, high, b) {
			high = b
		} else {
			continue
		}
		if v.Leaf.Kind == column.String {
			above, below = head(low), head(high)
		}
	}
	return low, high
}

func head(b []byte) uint64 {
	var padded [8]byte
	copy(padded[:], b)
	return binary.BigEndian.Uint64(padded[:])
}

func less(leaf *column.Node, a, b []byte) bool {
	if len(a) == 0 || len(b) == 0 || a[0] == b[0] {
		return bytes.Compare(a, b) < 0
	}
	if leaf.Kind == column.Decimal {
		return int8(a[0]) < int8(b[0])
	}
	return a[0] < b[0]
}

func (s *summary) add(leaf *column.Node, more summary) {
	if more.values > 0 {
		if s.values == 0 {
			s.low, s.high, s.lowBytes, s.highBytes = more.low, more.high, more.lowBytes, more.highBytes
		}
		s.low, s.high = min(s.low, more.low), max(s.high, more.high)
		if less(leaf, more.lowBytes, s.lowBytes) {
			s.lowBytes = more.lowBytes
		}
		if less(leaf, s.highBytes, more.highBytes) {
			s.highBytes = more.highBytes
		}
	}
	s.size, s.entries, s.values, s.nans = s.size+more.size, s.entries+more.entries, s.values+more.values, s.nans+more.nans
}

// bounds returns the bounds in Parquet's plain encoding. There are none with a
// NaN, because engines disagree on where it sorts.
func (s *summary) bounds(leaf *column.Node) (low, high []byte, ok bool) {
	if s.values == 0 || s.nans > 0 || !bounded(leaf) {
		return nil, nil, false
	}
	if leaf.HoldsBytes {
		return s.lowBytes, s.highBytes, true
	}
	lowest, highest := s.low, s.high
	if floating(leaf) {
		// Some engines put -0 before +0, so a bound at zero must admit both.
		const negativeZero = math.MinInt64
		if lowest = ordered(lowest); lowest == 0 {
			lowest = negativeZero
		}
		if highest = ordered(highest); highest == negativeZero {
			highest = 0
		}
	}
	return appendNumber(nil, physicalType(leaf), lowest), appendNumber(nil, physicalType(leaf), highest), true
}

func (s *summary) parquet(leaf *column.Node) format.Statistics {
	stats := format.Statistics{NullCount: s.entries - s.values}
	if low, high, ok := s.bounds(leaf); ok && len(low) > 0 && max(len(low), len(high)) <= maxParquetBoundBytes {
		stats.MinValue, stats.MaxValue = low, high
	}
	return stats
}

func (s *summary) iceberg(leaf *column.Node) column.Stats {
	stats := column.Stats{ID: leaf.ID, Bytes: s.size, Values: s.entries, Nulls: s.entries - s.values, NaNs: s.nans}
	low, high, ok := s.bounds(leaf)
	switch {
	case !ok:
	case leaf.Kind == column.String:
		stats.Lower, stats.Upper = cutLower(low), cutUpper(high)
	case leaf.Kind == column.Decimal:
		if !leaf.HoldsBytes {
			low, high = binary.BigEndian.AppendUint64(nil, uint64(s.low)), binary.BigEndian.AppendUint64(nil, uint64(s.high))
		}
		stats.Lower, stats.Upper = column.TrimSign(low), column.TrimSign(high)
	default:
		stats.Lower, stats.Upper = low, high
	}
	return stats
}

// cutLower returns a short string that is at most s, or nil for the empty one.
func cutLower(s []byte) []byte {
	n := min(len(s), maxIcebergBoundBytes)
	for 0 < n && n < len(s) && !utf8.RuneStart(s[n]) {
		n--
	}
	return append([]byte(nil), s[:n]...)
}

// cutUpper returns a short string that is at least s, or nil.
func cutUpper(s []byte) []byte {
	if len(s) <= maxIcebergBoundBytes {
		return cutLower(s)
	}
	for s = cutLower(s); len(s) > 0; {
		r, size := utf8.DecodeLastRune(s)
		if s = s[:len(s)-size]; utf8.ValidRune(r + 1) {
			return utf8.AppendRune(s, r+1)
		}
	}
	return nil
}

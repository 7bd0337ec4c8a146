package query

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
)

// A filter reports whether a file may hold a row that passes. DuckDB applies
// the real one, so whatever is not understood here only costs time.
type filter func(*iceberg.DataFile) bool

func everything(*iceberg.DataFile) bool { return true }

func allOf(filters []filter) filter {
	return func(file *iceberg.DataFile) bool {
		return !slices.ContainsFunc(filters, func(f filter) bool { return !f(file) })
	}
}

func anyOf(filters []filter) filter {
	return func(file *iceberg.DataFile) bool {
		return slices.ContainsFunc(filters, func(f filter) bool { return f(file) })
	}
}

// parseFilter reads a scan's filters as EXPLAIN prints them: one a line, and
// every comparison, AND and OR in its own brackets.
func parseFilter(text string, columns fields) filter {
	if slices.ContainsFunc(tokens(text), func(token string) bool { return strings.Contains(token, "\n") }) {
		return everything // a line break in a string
	}
	var filters []filter
	for line := range strings.Lines(text) {
		filters = append(filters, parseCondition(tokens(strings.TrimPrefix(line, "optional: ")), columns))
	}
	return allOf(filters)
}

func parseCondition(words []string, columns fields) filter {
	words, ok := unbracket(words)
	if !ok {
		return everything
	}
	each := func(parts [][]string) (filters []filter) {
		for _, part := range parts {
			filters = append(filters, parseCondition(part, columns))
		}
		return filters
	}
	if parts := split(words, "OR"); len(parts) > 1 {
		return anyOf(each(parts))
	}
	if parts := split(words, "AND"); len(parts) > 1 {
		return allOf(each(parts))
	}
	var path []string
	for dotted := true; dotted && len(words) > 2; words = words[2:] {
		name, _ := unquote(words[0], `"`)
		path, dotted = append(path, name), words[1] == "."
		if f := columns.find(path); f != nil && !dotted {
			return parseComparison(f, words[1], words[2:])
		}
	}
	return everything
}

func parseComparison(f *field, op string, rest []string) filter {
	if list, ok := unbracket(rest); ok && op == "IN" {
		var filters []filter
		for _, literal := range split(list, ",") {
			filters = append(filters, parseComparison(f, "=", literal))
		}
		return anyOf(filters)
	}
	if op == "IS" && slices.Equal(rest, []string{"NOT", "NULL"}) {
		return byStats(f, func(s column.Stats) bool { return s.Values == 0 || s.Nulls < s.Values })
	}
	compare := parseLiteral(column.Kind(f.Type.Type), rest)
	limits, known := map[string][2]int{"=": {0, 0}, "<": {-1, -1}, "<=": {0, -1}, ">": {1, 1}, ">=": {1, 0}}[op]
	if compare == nil || !known {
		return everything
	}
	// The lower bound must compare at most as limits[0], and the upper at least as limits[1].
	return byStats(f, func(s column.Stats) bool {
		lower, hasLower := compare(s.Lower)
		upper, hasUpper := compare(s.Upper)
		return s.NaNs > 0 || (!hasLower || lower <= limits[0]) && (!hasUpper || upper >= limits[1])
	})
}

func byStats(f *field, passes func(column.Stats) bool) filter {
	return func(file *iceberg.DataFile) bool {
		i := slices.IndexFunc(file.Stats, func(s column.Stats) bool { return s.ID == f.ID })
		return i < 0 || passes(file.Stats[i])
	}
}

// A comparer compares a bound with a literal. It reports false for no bound.
type comparer func(bound []byte) (int, bool)

var timeLayouts = map[column.Kind][]string{
	column.Date:        {time.DateOnly},
	column.Timestamp:   {time.DateTime},
	column.TimestampTZ: {time.DateTime + "-07", time.DateTime + "-07:00"},
}

// casts are the names under which EXPLAIN prints the literals of a kind.
var casts = map[column.Kind]string{column.Date: "DATE", column.Timestamp: "TIMESTAMP", column.TimestampTZ: "TIMESTAMP WITH TIME ZONE"}

// parseLiteral returns nil for all but a plain literal of the given kind.
func parseLiteral(kind column.Kind, words []string) comparer {
	if len(words) == 0 {
		return nil
	}
	text, quoted := unquote(words[0], "'")
	switch {
	case kind == column.String && quoted && len(words) == 1:
		return func(bound []byte) (int, bool) { return bytes.Compare(bound, []byte(text)), len(bound) > 0 }
	case kind == column.Int || kind == column.Long:
		if n, err := strconv.ParseInt(strings.Join(words, ""), 10, 64); err == nil {
			return compareInteger(n)
		}
	case kind == column.Double:
		if x, err := strconv.ParseFloat(strings.Join(words, ""), 64); err == nil && !math.IsNaN(x) {
			return compareDouble(x)
		}
	case quoted && strings.Join(words[1:], " ") == ":: "+casts[kind]:
		for _, layout := range timeLayouts[kind] {
			if t, err := time.Parse(layout, text); err == nil && kind == column.Date {
				return compareInteger(t.Unix() / (24 * 60 * 60))
			} else if err == nil {
				return compareInteger(t.UnixMicro())
			}
		}
	}
	return nil
}

// compareInteger takes bounds of four bytes too: an old file may have the
// column from before it was widened.
func compareInteger(n int64) comparer {
	return func(bound []byte) (int, bool) {
		switch len(bound) {
		case 4:
			return cmp.Compare(int64(int32(binary.LittleEndian.Uint32(bound))), n), true
		case 8:
			return cmp.Compare(int64(binary.LittleEndian.Uint64(bound)), n), true
		}
		return 0, false
	}
}

func compareDouble(x float64) comparer {
	return func(bound []byte) (int, bool) {
		switch len(bound) {
		case 4:
			return cmp.Compare(float64(math.Float32frombits(binary.LittleEndian.Uint32(bound))), x), true
		case 8:
			return cmp.Compare(math.Float64frombits(binary.LittleEndian.Uint64(bound)), x), true
		}
		return 0, false
	}
}

// unbracket returns what is inside a pair of brackets that encloses all words.
func unbracket(words []string) ([]string, bool) {
	depth := 0
	for i, word := range words {
		if depth += nesting(word); depth <= 0 {
			if i > 0 && i == len(words)-1 && words[0] == "(" {
				return words[1:i], true
			}
			break
		}
	}
	return nil, false
}

// split cuts words at each separator that is outside all brackets.
func split(words []string, separator string) (parts [][]string) {
	depth, start := 0, 0
	for i, word := range words {
		if depth += nesting(word); depth == 0 && word == separator {
			parts, start = append(parts, words[start:i]), i+1
		}
	}
	return append(parts, words[start:])
}

func nesting(word string) int {
	switch word {
	case "(", "[", "{", "CASE":
		return 1
	case ")", "]", "}", "END":
		return -1
	}
	return 0
}

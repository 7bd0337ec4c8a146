package query

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"math"
	"math/big"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
)

// Everything here errs on one side: what is not understood may match. DuckDB
// applies every filter again, so a needless file costs only time.

const commitTimeColumn = "_kafka_commit_time"

// A filter is a condition on one primitive column.
type filter struct {
	column    *column.Column
	condition condition
}

// condition is a table filter, as json_serialize_plan writes it.
type condition struct {
	Type       string `json:"filter_type"`
	Comparison string `json:"comparison_type"`
	Constant   constant
	Values     []constant
	Child      *condition  `json:"child_filter"`
	Children   []condition `json:"child_filters"`
}

type constant struct {
	Type   planType
	IsNull bool `json:"is_null"`
	Value  json.RawMessage
}

type planType struct {
	ID   string
	Info struct{ Width, Scale int } `json:"type_info"`
}

func (t planType) is(c *column.Column) bool {
	return t.ID == sqlTypes[c.Kind] && t.Info.Width == c.Precision && t.Info.Scale == c.Scale
}

// choose returns the files that any of the scans needs.
func choose(scans []scan, entries []iceberg.Entry) (files []iceberg.DataFile) {
	// A LIMIT is met most cheaply by small files.
	slices.SortStableFunc(entries, func(a, b iceberg.Entry) int { return cmp.Compare(a.Size, b.Size) })
	var rows int64
	for _, e := range entries {
		needs := func(s scan) bool { return (s.rows == 0 || rows < s.rows) && s.mayMatch(e.Stats) }
		if e.Status != iceberg.Deleted && slices.ContainsFunc(scans, needs) {
			files, rows = append(files, e.DataFile), rows+e.Rows
		}
	}
	// Names begin with a generation, so unordered results come roughly oldest first.
	slices.SortFunc(files, func(a, b iceberg.DataFile) int { return cmp.Compare(a.Object, b.Object) })
	return files
}

// mayNeed judges a whole manifest by the hours of its rows.
func (t *table) mayNeed(m iceberg.Manifest) bool {
	stats := m.TimeStats()
	return m.Live() > 0 && slices.ContainsFunc(t.scans, func(s scan) bool { return s.mayMatch(stats) })
}

func (s scan) mayMatch(stats []column.Stats) bool {
	for _, f := range s.filters {
		i := slices.IndexFunc(stats, func(s column.Stats) bool { return s.ID == f.column.ID })
		if i >= 0 && !f.condition.mayMatch(f.column, &stats[i]) {
			return false
		}
	}
	return true
}

func (c condition) mayMatch(col *column.Column, s *column.Stats) bool {
	switch c.Type {
	case "LEGACY_CONSTANT_COMPARISON":
		return c.Constant.mayMatch(c.Comparison, col, s)
	case "LEGACY_IN_FILTER":
		return slices.ContainsFunc(c.Values, func(k constant) bool { return k.mayMatch("COMPARE_EQUAL", col, s) })
	case "LEGACY_IS_NULL":
		return s.Nulls > 0
	case "LEGACY_IS_NOT_NULL":
		return s.Nulls < s.Values
	case "LEGACY_CONJUNCTION_AND":
		return !slices.ContainsFunc(c.Children, func(c condition) bool { return !c.mayMatch(col, s) })
	case "LEGACY_CONJUNCTION_OR":
		return slices.ContainsFunc(c.Children, func(c condition) bool { return c.mayMatch(col, s) })
	case "LEGACY_OPTIONAL_FILTER": // implied by a filter higher in the plan
		return c.Child == nil || c.Child.mayMatch(col, s)
	}
	return true
}

// mayMatch reports whether some value of the column could compare with k as asked.
func (k constant) mayMatch(comparison string, col *column.Column, s *column.Stats) bool {
	if k.IsNull || !k.Type.is(col) || s.NaNs > 0 {
		return true
	}
	// An unknown bound lies beyond every constant.
	lower, upper := k.order(col.Kind, s.Lower, -1), k.order(col.Kind, s.Upper, +1)
	anyValue := s.Nulls < s.Values
	switch comparison {
	case "COMPARE_EQUAL":
		return anyValue && lower <= 0 && upper >= 0
	case "COMPARE_NOTEQUAL":
		return anyValue && (lower != 0 || upper != 0)
	case "COMPARE_LESSTHAN":
		return anyValue && lower < 0
	case "COMPARE_LESSTHANOREQUALTO":
		return anyValue && lower <= 0
	case "COMPARE_GREATERTHAN":
		return anyValue && upper > 0
	case "COMPARE_GREATERTHANOREQUALTO":
		return anyValue && upper >= 0
	}
	return true
}

// order compares a bound with k, or returns unknown. A file from before its
// column was widened has bounds of the narrow type.
func (k constant) order(kind column.Kind, bound []byte, unknown int) int {
	if len(bound) == 0 {
		return unknown
	}
	switch little := binary.LittleEndian; kind {
	case column.Int, column.Long, column.Date, column.Timestamp, column.TimestampTZ:
		if n, ok := as[int64](k); ok && len(bound) == 4 {
			return cmp.Compare(int64(int32(little.Uint32(bound))), n)
		} else if ok && len(bound) == 8 {
			return cmp.Compare(int64(little.Uint64(bound)), n)
		}
	case column.Float, column.Double:
		x, ok := as[float64](k)
		if kind == column.Float {
			x = float64(float32(x))
		}
		if ok && len(bound) == 4 {
			return cmp.Compare(float64(math.Float32frombits(little.Uint32(bound))), x)
		} else if ok && len(bound) == 8 {
			return cmp.Compare(math.Float64frombits(little.Uint64(bound)), x)
		}
	case column.Decimal:
		if unscaled, ok := as[int64](k); ok {
			n := new(big.Int).SetBytes(bound)
			if int8(bound[0]) < 0 {
				n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(bound))))
			}
			return n.Cmp(big.NewInt(unscaled))
		}
	case column.String:
		if s, ok := as[string](k); ok {
			return bytes.Compare(bound, []byte(s))
		}
	}
	return unknown
}

func as[T any](k constant) (value T, ok bool) {
	err := json.Unmarshal(k.Value, &value)
	return value, err == nil
}

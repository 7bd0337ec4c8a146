package scanplan

// Everything here errs on one side: what is not understood may match. The engine
// applies the whole filter again, so a needless file costs only time. But see hours.go.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/format/column"
)

// An Expression is a filter as Iceberg's REST protocol writes it. The nil one passes every row.
// It stays text until its plan has the memory to decode it, which may be fifty times as much.
type Expression struct{ text []byte }

// UnmarshalJSON implements json.Unmarshaler.
func (e *Expression) UnmarshalJSON(data []byte) error {
	e.text = bytes.Clone(data)
	return nil
}

// memory is the most that e takes, decoded and bound.
func (e *Expression) memory() int64 {
	const objectBytes, valueBytes, textGrowth = 352, 112, 4
	if e == nil {
		return 0
	}
	total, inString := int64(len(e.text))*textGrowth, false
	for i := 0; i < len(e.text); i++ {
		switch c := e.text[i]; {
		case c == '\\':
			i++
		case c == '"':
			inString = !inString
		case inString:
		case c == '{':
			total += objectBytes
		case c == ',' || c == '[':
			total += valueBytes
		}
	}
	return total
}

// A filter is an Expression, decoded as any JSON is.
type filter struct{ tree any }

// decode keeps the digits of numbers, which a float64 would round.
func (e *Expression) decode() (f filter, err error) {
	if e == nil {
		return filter{tree: true}, nil
	}
	decoder := json.NewDecoder(bytes.NewReader(e.text))
	decoder.UseNumber()
	err = decoder.Decode(&f.tree)
	return f, err
}

// A test reports whether a row of a file with these statistics may pass.
type test func([]column.Stats) bool

func always([]column.Stats) bool { return true }

func (f filter) bind(columns []column.Column, ignoreCase bool) test {
	return binder{columns, ignoreCase}.bind(f.tree)
}

type binder struct {
	columns    []column.Column
	ignoreCase bool
}

func (b binder) bind(tree any) test {
	if constant, ok := tree.(bool); ok {
		return func([]column.Stats) bool { return constant }
	}
	node, _ := tree.(map[string]any)
	operator, _ := node["type"].(string)
	switch operator {
	case "and":
		left, right := b.bind(node["left"]), b.bind(node["right"])
		return func(stats []column.Stats) bool { return left(stats) && right(stats) }
	case "or":
		left, right := b.bind(node["left"]), b.bind(node["right"])
		return func(stats []column.Stats) bool { return left(stats) || right(stats) }
	}

	compared, ok := b.comparison(node)
	if !ok || compared.transform != "" {
		return always
	}
	c := compared.column
	passes := compared.predicate()
	return func(stats []column.Stats) bool {
		i := slices.IndexFunc(stats, func(s column.Stats) bool { return s.ID == c.ID })
		return i < 0 || stats[i].Values == 0 || passes(&stats[i])
	}
}

// find returns the primitive columns outside of lists and maps that match.
// A name may mean several, since a field's own name can have a dot.
func (b binder) find(columns []column.Column, prefix string, matches func(path string, c *column.Column) bool) (found []*column.Column) {
	for i := range columns {
		c, path := &columns[i], prefix+columns[i].Name
		switch {
		case c.Kind == column.Struct:
			found = append(found, b.find(c.Children, path+".", matches)...)
		case c.Nested():
		case matches(path, c):
			found = append(found, c)
		}
	}
	return found
}

func (c comparison) predicate() func(*column.Stats) bool {
	operator := c.operator
	switch operator {
	case "is-null":
		return func(s *column.Stats) bool { return s.Nulls > 0 }
	case "not-null":
		return func(s *column.Stats) bool { return s.Nulls < s.Values }
	case "not-eq", "not-in":
		return func(*column.Stats) bool { return true }
	case "in":
		operator = "eq"
	}
	values := make([]value, len(c.constants))
	for i, constant := range c.constants {
		values[i] = parseValue(c.column, constant)
	}
	return func(s *column.Stats) bool {
		return slices.ContainsFunc(values, func(v value) bool { return v.mayMatch(operator, s) })
	}
}

// A value compares a column's bound with a constant. It is nil if the constant is not understood.
type value func(bound []byte) (order int, known bool)

func (v value) mayMatch(operator string, s *column.Stats) bool {
	if v == nil {
		return true
	}
	// An unknown bound lies beyond every constant.
	lower, upper := -1, +1
	if order, known := v(s.Lower); known {
		lower = order
	}
	if order, known := v(s.Upper); known {
		upper = order
	}
	anyValue := s.Nulls < s.Values
	switch operator {
	case "lt":
		return anyValue && lower < 0
	case "lt-eq":
		return anyValue && lower <= 0
	case "gt":
		return anyValue && upper > 0
	case "gt-eq":
		return anyValue && upper >= 0
	}
	return anyValue && lower <= 0 && upper >= 0
}

func parseValue(c *column.Column, constant any) value {
	text, isText := constant.(string)
	number, _ := constant.(json.Number)
	switch c.Kind {
	case column.Int, column.Long:
		if n, err := number.Int64(); err == nil {
			return integer(n)
		}
	case column.Date:
		if day, err := time.Parse(time.DateOnly, text); err == nil {
			return integer(day.Unix() / (24 * 60 * 60))
		}
	case column.Timestamp, column.TimestampTZ:
		if micros, ok := parseTime(text); ok {
			return integer(micros)
		}
	case column.String:
		if isText {
			return func(bound []byte) (int, bool) { return strings.Compare(string(bound), text), len(bound) > 0 }
		}
	}
	return nil
}

func parseTime(text string) (micros int64, ok bool) {
	// PyIceberg turns a datetime into UTC, and writes it with no zone.
	for _, layout := range []string{time.RFC3339Nano, "2006-01-02T15:04:05.999999999"} {
		if t, err := time.Parse(layout, text); err == nil && t.Nanosecond()%1000 == 0 {
			return t.UnixMicro(), true
		}
	}
	return 0, false
}

// integer also takes the bounds of a file from before its column was widened.
func integer(n int64) value {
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

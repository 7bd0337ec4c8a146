package scanplan

// Tables are partitioned by the hour of _kafka_commit_time. Spark does not apply a filter again
// if it selects whole hours, so for those a needless file is a wrong answer, and a plan must be exact.

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A verdict says whether some rows of an hour may pass a filter, and whether all of them do.
type verdict struct{ some, all bool }

var (
	unknown  = verdict{some: true}
	negation = map[string]string{"gt-eq": "lt", "gt": "lt-eq", "not-eq": "eq", "not-in": "in", "not-null": "is-null"}
)

func (v verdict) not() verdict { return verdict{some: !v.all, all: !v.some} }

// An hourTest judges the rows that were committed in an hour.
type hourTest func(hour int64) verdict

func fixed(v verdict) hourTest { return func(int64) verdict { return v } }

// bindHours fails with ErrUnknownFilter if it cannot be exact.
func (f filter) bindHours(columns []column.Column, ignoreCase bool) (hourTest, error) {
	return binder{columns, ignoreCase}.bindHours(f.tree)
}

func (b binder) bindHours(tree any) (hourTest, error) {
	if constant, ok := tree.(bool); ok {
		return fixed(verdict{constant, constant}), nil
	}
	node, _ := tree.(map[string]any)
	switch node["type"] {
	case "and", "or":
		left, leftErr := b.bindHours(node["left"])
		right, rightErr := b.bindHours(node["right"])
		both := node["type"] == "and"
		return func(hour int64) verdict {
			l, r := left(hour), right(hour)
			if both {
				return verdict{some: l.some && r.some, all: l.all && r.all}
			}
			return verdict{some: l.some || r.some, all: l.all || r.all}
		}, cmp.Or(leftErr, rightErr)
	case "not":
		child, err := b.bindHours(node["child"])
		return func(hour int64) verdict { return child(hour).not() }, err
	}

	if !b.names(tree, column.CommitTimeID) {
		return fixed(unknown), nil
	}
	c, ok := b.comparison(node)
	if !ok || c.column.ID != column.CommitTimeID {
		return nil, ErrUnknownFilter
	}
	span, known := spans[c.transform]
	values, numeric := c.numbers()
	if !known || !numeric {
		return nil, ErrUnknownFilter
	}
	return func(hour int64) verdict {
		first, last := span(hour)
		if positive, negated := negation[c.operator]; negated {
			return compareSpan(first, last, positive, values).not()
		}
		return compareSpan(first, last, c.operator, values)
	}, nil
}

const hourMicros = int64(time.Hour / time.Microsecond)

// spans give the least and the greatest value that each function of the commit time has in an hour.
var spans = map[string]func(hour int64) (first, last int64){
	"":      func(hour int64) (int64, int64) { return hour * hourMicros, (hour+1)*hourMicros - 1 },
	"hour":  func(hour int64) (int64, int64) { return hour, hour },
	"day":   func(hour int64) (int64, int64) { return hour / 24, hour / 24 },
	"month": func(hour int64) (int64, int64) { return monthOf(hour), monthOf(hour) },
	"year":  func(hour int64) (int64, int64) { return monthOf(hour) / 12, monthOf(hour) / 12 },
}

// monthOf counts from January 1970, as Iceberg does.
func monthOf(hour int64) int64 {
	year, month, _ := time.UnixMicro(hour * hourMicros).UTC().Date()
	return int64(year-1970)*12 + int64(month-time.January)
}

// numbers returns the constants in the unit of the comparison's span.
func (c comparison) numbers() (values []int64, ok bool) {
	for _, constant := range c.constants {
		// Java writes a time as its microseconds, and others as text.
		number, _ := constant.(json.Number)
		text, _ := constant.(string)
		n, err := number.Int64()
		if micros, isTime := parseTime(text); isTime && c.transform == "" {
			n, err = micros, nil
		}
		if day, notDate := time.Parse(time.DateOnly, text); notDate == nil && c.transform == "day" {
			n, err = day.Unix()/(24*60*60), nil
		}
		if err != nil {
			return nil, false
		}
		values = append(values, n)
	}
	return values, true
}

// compareSpan judges a predicate on values that lie from first to last, and are never null.
func compareSpan(first, last int64, operator string, values []int64) verdict {
	switch operator {
	case "eq", "in":
		some := slices.ContainsFunc(values, func(v int64) bool { return first <= v && v <= last })
		return verdict{some: some, all: some && first == last}
	case "lt":
		return verdict{some: first < values[0], all: last < values[0]}
	case "lt-eq":
		return verdict{some: first <= values[0], all: last <= values[0]}
	}
	return verdict{} // is-null
}

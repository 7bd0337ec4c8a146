package scanplan

// Tables are partitioned by the hour of _kafka_commit_time. Spark does not apply a filter again
// if it selects whole hours, so for those a needless file is a wrong answer, and a plan must be exact.

import (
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

// mayPassIn reports whether a row that was committed in an hour may pass.
func (e *Expression) mayPassIn(hour int32, columns []column.Column, ignoreCase bool) bool {
	return e == nil || binder{columns, ignoreCase}.judge(e.tree, int64(hour)).some
}

func (b binder) judge(tree any, hour int64) verdict {
	if constant, ok := tree.(bool); ok {
		return verdict{constant, constant}
	}
	node, _ := tree.(map[string]any)
	operator, _ := node["type"].(string)
	switch operator {
	case "and":
		left, right := b.judge(node["left"], hour), b.judge(node["right"], hour)
		return verdict{some: left.some && right.some, all: left.all && right.all}
	case "or":
		left, right := b.judge(node["left"], hour), b.judge(node["right"], hour)
		return verdict{some: left.some || right.some, all: left.all || right.all}
	case "not":
		return b.judge(node["child"], hour).not()
	}

	// The term's values in this hour lie from first to last.
	const hourMicros = int64(time.Hour / time.Microsecond)
	term, first, last := node["term"], hour*hourMicros, (hour+1)*hourMicros-1
	if transform, ok := term.(map[string]any); ok && transform["transform"] == "hour" {
		term, first, last = transform["term"], hour, hour
	}
	name, _ := term.(string)
	found := b.find(b.columns, "", name)
	if len(found) != 1 || found[0].ID != column.CommitTimeID {
		return unknown
	}
	if positive, ok := negation[operator]; ok {
		return compareSpan(first, last, positive, node).not()
	}
	return compareSpan(first, last, operator, node)
}

// compareSpan judges a predicate on values that lie from first to last, and are never null.
func compareSpan(first, last int64, operator string, node map[string]any) verdict {
	constants, isList := node["values"].([]any)
	if !isList {
		constants = []any{node["value"]}
	}
	var values []int64
	for _, constant := range constants {
		// Java writes a time as its microseconds.
		number, _ := constant.(json.Number)
		if n, err := number.Int64(); err == nil {
			values = append(values, n)
		}
	}
	switch {
	case operator == "is-null":
		return verdict{}
	case len(values) != len(constants):
		return unknown
	case operator == "eq", operator == "in":
		some := slices.ContainsFunc(values, func(v int64) bool { return first <= v && v <= last })
		return verdict{some: some, all: some && first == last}
	case operator == "lt" && !isList:
		return verdict{some: first < values[0], all: last < values[0]}
	case operator == "lt-eq" && !isList:
		return verdict{some: first <= values[0], all: last <= values[0]}
	}
	return unknown
}

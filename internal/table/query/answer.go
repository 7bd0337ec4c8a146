package query

import (
	"context"
	"database/sql"
	"encoding/json"
	"regexp"
	"strings"
)

// An Output takes a statement's result.
type Output interface {
	// Columns is called once, before any row.
	Columns(names []string) error
	// Row may not keep the slice.
	Row(values []sql.NullString) error
}

var (
	subquery  = regexp.MustCompile(`(?i)^(\(|(select|from|with|values|table|describe|desc|show|summarize|pivot|unpivot)\b)`)
	reporting = regexp.MustCompile(`(?i)^(explain|pragma|call|execute)\b`)
	changing  = regexp.MustCompile(`(?i)^(insert|update|delete)\b`)
	// barePoint matches a number that begins with its point, and strings so as to pass over them.
	barePoint = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[^0-9"]\.|^\.`)
)

// isReceipt reports whether a result with these columns is only DuckDB's word that a
// statement has run. Every other result is shown, whatever the statement looks like.
func isReceipt(statement string, columns []string) bool {
	if reporting.MatchString(statement) || hasWord(statement, "returning") {
		return false
	}
	return len(columns) == 0 || len(columns) == 1 && (columns[0] == "Count" || columns[0] == "Success")
}

// answer runs a statement whose tables are in place. DuckDB renders the values
// of a query, so that each type reads as it would be written in SQL.
func (e *Engine) answer(ctx context.Context, statement string, asJSON bool, out Output) error {
	render := "SELECT COLUMNS(*)::VARCHAR"
	if asJSON {
		render = "SELECT to_json(COLUMNS(*))::VARCHAR"
	}
	rendered := true
	switch {
	// The sandbox admits only queries, some of which hide their first word from the pattern.
	case e.sandbox || subquery.MatchString(statement):
		statement = render + " FROM (\n" + statement + "\n)"
	case changing.MatchString(statement) && hasWord(statement, "returning"):
		statement = "WITH _tarn_returned AS (\n" + statement + "\n) " + render + " FROM _tarn_returned"
	default:
		rendered = false
	}
	rows, err := e.conn.QueryContext(ctx, statement)
	if err != nil {
		return err
	}
	defer rows.Close()
	names, err := rows.Columns()
	if err != nil {
		return err
	}
	if !rendered && isReceipt(statement, names) {
		return rows.Close()
	}
	values, targets := make([]sql.NullString, len(names)), make([]any, len(names))
	for i := range values {
		targets[i] = &values[i]
	}
	for err = out.Columns(names); err == nil && rows.Next(); err = out.Row(values) {
		if err := rows.Scan(targets...); err != nil {
			return err
		}
		for i, v := range values {
			switch {
			case !asJSON || !v.Valid:
			case rendered:
				values[i].String = mendJSON(v.String)
			default:
				values[i].String = jsonString(v.String)
			}
		}
	}
	if err != nil {
		return err
	}
	return rows.Err()
}

// mendJSON makes JSON of what DuckDB takes for it. DuckDB leaves out the zero before the point
// of a long decimal that has no room for a whole part, and writes NaN and Infinity bare.
func mendJSON(text string) string {
	if json.Valid([]byte(text)) {
		return text
	}
	text = barePoint.ReplaceAllStringFunc(text, func(match string) string {
		if before, isPoint := strings.CutSuffix(match, "."); isPoint {
			return before + "0."
		}
		return match
	})
	if json.Valid([]byte(text)) {
		return text
	}
	return jsonString(text)
}

func jsonString(text string) string {
	quoted, _ := json.Marshal(text) // a string cannot fail
	return string(quoted)
}

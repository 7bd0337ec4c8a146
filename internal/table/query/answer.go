package query

import (
	"context"
	"database/sql"
	"encoding/json"
	"regexp"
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
	// The sandbox admits only queries, some of which hide their first word from the pattern.
	isQuery := e.sandbox || subquery.MatchString(statement)
	switch {
	case isQuery && asJSON:
		statement = "SELECT to_json(COLUMNS(*))::VARCHAR FROM (\n" + statement + "\n)"
	case isQuery:
		statement = "SELECT COLUMNS(*)::VARCHAR FROM (\n" + statement + "\n)"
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
	if !isQuery && isReceipt(statement, names) {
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
			// DuckDB writes NaN and Infinity bare, which JSON does not allow.
			if asJSON && v.Valid && !(isQuery && json.Valid([]byte(v.String))) {
				quoted, _ := json.Marshal(v.String) // a string cannot fail
				values[i].String = string(quoted)
			}
		}
	}
	if err != nil {
		return err
	}
	return rows.Err()
}

package query

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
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
	reporting = regexp.MustCompile(`(?i)^(explain|pragma|execute)\b`)
	calling   = regexp.MustCompile(`(?i)^call\b`)
	preparing = regexp.MustCompile(`(?i)^prepare\b`)
	executing = regexp.MustCompile(`(?i)^execute\b`)
	changing  = regexp.MustCompile(`(?i)^(insert|update|delete)\b`)
	merging   = regexp.MustCompile(`(?i)^merge\b`)
	// barePoint matches a number that begins with its point, and strings so as to pass over them.
	barePoint = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[^0-9"]\.|^\.`)
)

// isReceipt reports whether a result with these columns is only DuckDB's word that a
// statement has run. Every other result is shown, whatever the statement looks like.
func isReceipt(statement string, columns []string) bool {
	if reporting.MatchString(statement) || hasWord(statement, "returning") && !preparing.MatchString(statement) {
		return false
	}
	return len(columns) == 0 || len(columns) == 1 && (columns[0] == "Count" || columns[0] == "Success")
}

// render returns a statement with the same effect and columns, whose values DuckDB spells as they
// would be written in SQL, or as JSON. It reports false for one that cannot be put inside a query.
func render(statement string, asJSON bool) (_ string, ok bool) {
	clause := afterWith(statement)
	changes := changing.MatchString(clause)
	switch {
	case subquery.MatchString(statement) && !changes && !merging.MatchString(clause):
		return renderQuery(statement, asJSON), true
	case calling.MatchString(statement):
		return renderQuery("FROM "+statement[len("call"):], asJSON), true
	case changes && hasWord(statement, "returning"):
		return "WITH _tarn_returned AS (\n" + statement + "\n) " + renderQuery("FROM _tarn_returned", asJSON), true
	}
	return statement, false
}

// afterWith returns a statement without the WITH clause that it may begin with.
func afterWith(statement string) string {
	w := words{statement}
	if !w.skip("with") {
		return statement
	}
	for depth := 0; w.rest != ""; {
		switch w.next() {
		case "(":
			depth++
		case ")":
			depth--
			// The clause goes on after a list of columns or of keys, and after a comma.
			if depth == 0 && w.take("as", "using", ",") == "" {
				word, rest := nextWord(w.rest)
				return word + rest
			}
		}
	}
	return statement
}

func renderQuery(query string, asJSON bool) string {
	if asJSON {
		return "SELECT to_json(COLUMNS(*))::VARCHAR FROM (\n" + query + "\n)"
	}
	return "SELECT COLUMNS(*)::VARCHAR FROM (\n" + query + "\n)"
}

// renderExecute is render for EXECUTE, which DuckDB takes only by itself. So what was prepared is rendered, and prepared anew.
func (e *Engine) renderExecute(ctx context.Context, statement string, asJSON bool) (_ string, ok bool, _ error) {
	// It may have been deallocated.
	if err := e.check(ctx, statement); err != nil {
		return "", false, err
	}
	name, arguments := nameAfterWord(statement)
	rendered, ok := render(e.prepared[name], asJSON)
	if !ok {
		return statement, false, nil
	}
	return "EXECUTE _tarn_rendered " + arguments, true, e.exec(ctx, "PREPARE _tarn_rendered AS "+rendered)
}

// notePrepared keeps e.prepared in step with a statement that has run.
func (e *Engine) notePrepared(statement string) {
	if !preparing.MatchString(statement) {
		return
	}
	name, rest := nameAfterWord(statement)
	delete(e.prepared, name)
	if word, body := nextWord(rest); strings.EqualFold(word, "as") {
		first, rest := nextWord(body)
		e.prepared[name] = first + rest
	}
}

// nameAfterWord returns the name that follows a statement's first word, as DuckDB compares it, and all after that.
func nameAfterWord(statement string) (name, rest string) {
	_, rest = nextWord(statement)
	name, rest = nextWord(rest)
	return strings.ToLower(strings.Trim(name, `"`)), rest
}

// spelledAlike has the types whose values the driver spells well enough, and whether JSON has them without quotes.
var spelledAlike = map[string]bool{
	"VARCHAR": false, "ENUM": false, "BOOLEAN": true, "FLOAT": true, "DOUBLE": true,
	"TINYINT": true, "SMALLINT": true, "INTEGER": true, "BIGINT": true,
	"UTINYINT": true, "USMALLINT": true, "UINTEGER": true, "UBIGINT": true,
}

// bareColumns tells for each column that DuckDB has not rendered whether JSON has it without
// quotes. It fails for one that the driver would misspell, as it does a UUID or a date.
func bareColumns(rows *sql.Rows) (bare []bool, _ error) {
	columns, err := rows.ColumnTypes()
	for _, c := range columns {
		isBare, ok := spelledAlike[c.DatabaseTypeName()]
		if !ok {
			return nil, fmt.Errorf("this kind of statement cannot print the %s column %q, so it was rolled back; cast the column to VARCHAR", c.DatabaseTypeName(), c.Name())
		}
		bare = append(bare, isBare)
	}
	return bare, err
}

// answer runs a statement whose tables are in place.
func (e *Engine) answer(ctx context.Context, statement string, asJSON bool, out Output) (err error) {
	var rendered bool
	switch {
	// The sandbox admits only queries, some of which hide their first word from the patterns.
	case e.sandbox:
		statement, rendered = renderQuery(statement, asJSON), true
	case executing.MatchString(statement):
		if statement, rendered, err = e.renderExecute(ctx, statement, asJSON); err != nil {
			return err
		}
	default:
		statement, rendered = render(statement, asJSON)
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
		e.notePrepared(statement)
		return rows.Close()
	}
	var bare []bool
	if !rendered {
		if bare, err = bareColumns(rows); err != nil {
			return err
		}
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
			case rendered || bare[i]:
				values[i].String = fixJSON(v.String)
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

// fixJSON makes JSON of what DuckDB takes for it. DuckDB leaves out the zero before the point
// of a long decimal that has no room for a whole part, and writes NaN and Infinity bare.
func fixJSON(text string) string {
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

package query

import (
	"bufio"
	"context"
	"database/sql"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// maxTableRows bounds what is held in order to align it. The rest is counted.
	maxTableRows = 1000
	maxCellRunes = 80
)

// queryWords begin the statements that can stand as a subquery.
var queryWords = []string{"select", "from", "with", "values", "table", "describe", "summarize", "show", "pivot", "unpivot", "("}

// print runs a statement and writes its rows. DuckDB itself turns values into
// text, so every type looks as it does in DuckDB's own shell.
func (s *Session) print(ctx context.Context, statement string) (count int64, err error) {
	first := strings.ToLower(tokens(statement)[0])
	isQuery := slices.Contains(queryWords, first)
	text := statement
	switch {
	case isQuery && s.cfg.Format == "json":
		text = "SELECT to_json(_row)::VARCHAR FROM (\n" + statement + "\n) _row"
	case isQuery:
		text = "SELECT COLUMNS(*)::VARCHAR FROM (\n" + statement + "\n)"
	case !slices.Contains([]string{"explain", "call", "pragma", "execute"}, first):
		return 0, s.exec(ctx, "%s", statement)
	}
	rows, err := s.conn.QueryContext(ctx, text)
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	names, err := rows.Columns()
	if err != nil {
		return 0, err
	}
	out := bufio.NewWriter(s.cfg.Out)
	var p printer = &tablePrinter{out: out, rows: [][]string{names}}
	switch {
	case first == "explain" || isQuery && s.cfg.Format == "json":
		p = linePrinter{out}
	case s.cfg.Format == "csv":
		p = newCSVPrinter(out, names)
	}
	cells, targets := make([]sql.NullString, len(names)), make([]any, len(names))
	for i := range cells {
		targets[i] = &cells[i]
	}
	for ; rows.Next(); count++ {
		if err := rows.Scan(targets...); err != nil {
			return count, err
		}
		p.add(cells)
	}
	if err := rows.Err(); err != nil {
		return count, err
	}
	p.finish()
	return count, out.Flush()
}

// A printer leaves write errors to the final flush.
type printer interface {
	add(row []sql.NullString)
	finish()
}

// A linePrinter writes each row's last cell as it is.
type linePrinter struct{ out io.Writer }

func (p linePrinter) add(row []sql.NullString) { fmt.Fprintln(p.out, row[len(row)-1].String) }
func (linePrinter) finish()                    {}

// A csvPrinter quotes an empty string, to tell it from null. encoding/csv cannot.
type csvPrinter struct{ out io.Writer }

func newCSVPrinter(out io.Writer, names []string) csvPrinter {
	header := make([]sql.NullString, len(names))
	for i, name := range names {
		header[i] = sql.NullString{String: name, Valid: true}
	}
	p := csvPrinter{out}
	p.add(header)
	return p
}

func (p csvPrinter) add(row []sql.NullString) {
	texts := make([]string, len(row))
	for i, cell := range row {
		if texts[i] = cell.String; cell.Valid && (cell.String == "" || strings.ContainsAny(cell.String, ",\"\r\n")) {
			texts[i] = quoteName(cell.String)
		}
	}
	fmt.Fprintln(p.out, strings.Join(texts, ","))
}

func (csvPrinter) finish() {}

// A tablePrinter aligns columns, and numbers to the right.
type tablePrinter struct {
	out     io.Writer
	rows    [][]string // the names first
	omitted int64
}

var numberPattern = regexp.MustCompile(`^(NULL|-?\d+(\.\d+)?(e[-+]?\d+)?)$`)

func (p *tablePrinter) add(row []sql.NullString) {
	if len(p.rows) > maxTableRows {
		p.omitted++
		return
	}
	texts := make([]string, len(row))
	for i, cell := range row {
		if texts[i] = "NULL"; cell.Valid {
			texts[i] = printable(cell.String)
		}
	}
	p.rows = append(p.rows, texts)
}

// printable also keeps an event from sending commands to the terminal.
func printable(text string) string {
	if runes := []rune(text); len(runes) > maxCellRunes {
		text = string(runes[:maxCellRunes-1]) + "…"
	}
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return '·'
		}
		return r
	}, text)
}

func (p *tablePrinter) finish() {
	rules, formats := make([]string, len(p.rows[0])), make([]string, len(p.rows[0]))
	for i := range rules {
		width, align := 0, ""
		for j, row := range p.rows {
			if width = max(width, utf8.RuneCountInString(row[i])); j > 0 && !numberPattern.MatchString(row[i]) {
				align = "-"
			}
		}
		rules[i], formats[i] = strings.Repeat("─", width+2), fmt.Sprintf(" %%%s%ds ", align, width)
	}
	fmt.Fprintf(p.out, "┌%s┐\n", strings.Join(rules, "┬"))
	for j, row := range p.rows {
		for i, text := range row {
			fmt.Fprintf(p.out, "│"+formats[i], text)
		}
		if fmt.Fprintln(p.out, "│"); j == 0 {
			fmt.Fprintf(p.out, "├%s┤\n", strings.Join(rules, "┼"))
		}
	}
	fmt.Fprintf(p.out, "└%s┘\n", strings.Join(rules, "┴"))
	if p.omitted > 0 {
		fmt.Fprintf(p.out, "... and %d more rows; --format csv or json prints them all\n", p.omitted)
	}
}

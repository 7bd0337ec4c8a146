package shell

import (
	"bufio"
	"database/sql"
	"encoding/json"
	"strings"
)

// Formats are the ways to print a result.
var Formats = []string{"table", "csv", "json"}

// A printer writes to a bufio.Writer, which keeps the first error for its Flush.
type printer interface {
	columns(names []string)
	row(values []sql.NullString) error
	finish()
}

func newPrinter(format string, w *bufio.Writer, width int) printer {
	switch format {
	case "csv":
		return csvPrinter{w}
	case "json":
		return &jsonPrinter{w: w}
	}
	return &tablePrinter{w: w, width: width}
}

// result is the engine's Output.
type result struct {
	printer
	begin func()
	begun bool
	rows  int
}

func (r *result) Columns(names []string) error {
	r.begin()
	r.begun = true
	r.columns(names)
	return nil
}

func (r *result) Row(values []sql.NullString) error {
	r.rows++
	return r.row(values)
}

// csvPrinter writes null as nothing and the empty string as "", which
// encoding/csv cannot.
type csvPrinter struct{ w *bufio.Writer }

func (p csvPrinter) columns(names []string) {
	values := make([]sql.NullString, len(names))
	for i, name := range names {
		values[i] = sql.NullString{String: name, Valid: true}
	}
	_ = p.row(values)
}

func (p csvPrinter) row(values []sql.NullString) error {
	for i, v := range values {
		if i > 0 {
			p.w.WriteByte(',')
		}
		if v.Valid && (v.String == "" || strings.ContainsAny(v.String, ",\"\r\n")) {
			v.String = `"` + strings.ReplaceAll(v.String, `"`, `""`) + `"`
		}
		p.w.WriteString(v.String)
	}
	return p.w.WriteByte('\n')
}

func (csvPrinter) finish() {}

// jsonPrinter writes an array of objects, one to a line.
type jsonPrinter struct {
	w       *bufio.Writer
	keys    []string
	between string
}

func (p *jsonPrinter) columns(names []string) {
	for _, name := range names {
		var key strings.Builder
		encoder := json.NewEncoder(&key)
		encoder.SetEscapeHTML(false)
		_ = encoder.Encode(name) // a string into memory
		p.keys = append(p.keys, strings.TrimSpace(key.String())+":")
	}
	p.w.WriteByte('[')
}

func (p *jsonPrinter) row(values []sql.NullString) error {
	p.w.WriteString(p.between + "{")
	p.between = ",\n "
	for i, v := range values {
		if i > 0 {
			p.w.WriteByte(',')
		}
		if !v.Valid {
			v.String = "null"
		}
		p.w.WriteString(p.keys[i])
		p.w.WriteString(v.String)
	}
	return p.w.WriteByte('}')
}

func (p *jsonPrinter) finish() { p.w.WriteString("]\n") }

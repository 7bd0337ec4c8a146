package shell

import (
	"bufio"
	"database/sql"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/mattn/go-runewidth"
)

const (
	// A table is held in memory to be measured, so it has a bound. The other formats have none.
	maxTerminalRows = 100
	maxTableRows    = 100_000

	minColumnWidth = 12
	borderWidth    = 3 // for each column, and one more for the table
)

// tablePrinter draws a box. On a terminal, whose width it is given, it cuts long values to fit.
type tablePrinter struct {
	w     *bufio.Writer
	width int

	lines   [][]string // the names, and then the rows
	textual []bool     // by column: holds something other than numbers
	omitted int64
	plans   []string
}

func (p *tablePrinter) columns(names []string) {
	p.lines, p.textual = [][]string{slices.Clone(names)}, make([]bool, len(names))
	for i, name := range names {
		p.lines[0][i] = printable(name)
	}
}

func (p *tablePrinter) row(values []sql.NullString) error {
	if slices.Equal(p.lines[0], []string{"explain_key", "explain_value"}) {
		p.plans = append(p.plans, values[1].String)
		return nil
	}
	if rows := len(p.lines) - 1; rows == maxTableRows || p.width > 0 && rows == maxTerminalRows {
		p.omitted++
		return nil
	}
	line := make([]string, len(values))
	for i, v := range values {
		if line[i] = "NULL"; v.Valid {
			_, err := strconv.ParseFloat(v.String, 64)
			line[i], p.textual[i] = printable(v.String), p.textual[i] || err != nil
		}
	}
	p.lines = append(p.lines, line)
	return nil
}

func (p *tablePrinter) finish() {
	if p.plans != nil {
		fmt.Fprintln(p.w, strings.Join(p.plans, "\n"))
		return
	}
	widths := make([]int, len(p.textual))
	for _, line := range p.lines {
		for i, text := range line {
			widths[i] = max(widths[i], runewidth.StringWidth(text))
		}
	}
	if p.width > 0 && !p.shrink(widths) {
		p.drawRecords()
	} else {
		p.drawBox(widths)
	}
	if p.omitted > 0 {
		fmt.Fprintf(p.w, "… and %s more rows, which the formats csv and json would print\n", humanize.Comma(p.omitted))
	}
}

// shrink narrows the widest columns of text, and reports whether the box then fits.
func (p *tablePrinter) shrink(widths []int) bool {
	excess := 1 - p.width
	for i := range widths {
		if p.textual[i] {
			widths[i] = min(widths[i], p.width)
		}
		excess += widths[i] + borderWidth
	}
	for ; excess > 0; excess-- {
		widest := -1
		for i, width := range widths {
			if p.textual[i] && width > minColumnWidth && (widest < 0 || width > widths[widest]) {
				widest = i
			}
		}
		if widest < 0 {
			return false
		}
		widths[widest]--
	}
	return true
}

func (p *tablePrinter) drawBox(widths []int) {
	cells := make([]string, len(widths))
	rule := func(left, middle, right string) {
		for i, width := range widths {
			cells[i] = strings.Repeat("─", width+2)
		}
		fmt.Fprintln(p.w, left+strings.Join(cells, middle)+right)
	}
	rule("┌", "┬", "┐")
	for n, line := range p.lines {
		for i, text := range line {
			if p.textual[i] {
				cells[i] = runewidth.FillRight(runewidth.Truncate(text, widths[i], "…"), widths[i])
			} else {
				cells[i] = runewidth.FillLeft(text, widths[i])
			}
		}
		fmt.Fprintln(p.w, "│", strings.Join(cells, " │ "), "│")
		if n == 0 {
			rule("├", "┼", "┤")
		}
	}
	rule("└", "┴", "┘")
}

// drawRecords gives each value a line, for rows with too many columns for a box.
func (p *tablePrinter) drawRecords() {
	names, nameWidth := p.lines[0], 0
	for _, name := range names {
		nameWidth = max(nameWidth, runewidth.StringWidth(name))
	}
	for n, line := range p.lines[1:] {
		fmt.Fprintf(p.w, "── row %d ──\n", n+1)
		for i, text := range line {
			fmt.Fprintln(p.w, runewidth.Truncate(runewidth.FillRight(names[i], nameWidth)+" │ "+text, p.width, "…"))
		}
	}
}

// printable keeps an event's bytes from moving the cursor.
func printable(s string) string {
	if !strings.ContainsFunc(s, unicode.IsControl) {
		return s
	}
	quoted := strconv.Quote(s)
	return quoted[1 : len(quoted)-1]
}

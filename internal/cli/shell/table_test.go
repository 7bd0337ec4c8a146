package shell

import (
	"bufio"
	"database/sql"
	"strings"
	"testing"

	"github.com/mattn/go-runewidth"
)

func draw(width, rows int, values ...string) string {
	var screen strings.Builder
	w := bufio.NewWriter(&screen)
	p := newPrinter("table", w, width)
	names, row := make([]string, len(values)), make([]sql.NullString, len(values))
	for i, v := range values {
		names[i], row[i] = string(rune('a'+i)), sql.NullString{String: v, Valid: true}
	}
	p.columns(names)
	for range rows {
		_ = p.row(row) // into memory
	}
	p.finish()
	_ = w.Flush()
	return screen.String()
}

func TestATableFitsItsTerminalAndKeepsItsNumbers(t *testing.T) {
	const number = "1234567890.123456"
	for width := 25; width < 120; width++ {
		screen := draw(width, 2, strings.Repeat("東京", 50), number, strings.Repeat("x", 30))
		for line := range strings.SplitSeq(screen, "\n") {
			if runewidth.StringWidth(line) > width || !strings.Contains(screen, number) {
				t.Fatalf("in %d columns:\n%s", width, screen)
			}
		}
	}
}

func TestATableSaysWhatItLeavesOut(t *testing.T) {
	if screen := draw(80, maxTerminalRows+7, "x"); strings.Count(screen, "│ x │") != maxTerminalRows || !strings.Contains(screen, "7 more rows") {
		t.Error(screen)
	}
}

func TestAValueCannotControlTheTerminal(t *testing.T) {
	if screen := draw(80, 1, "a\x1b[2J\rb"); strings.ContainsAny(screen, "\x1b\r") {
		t.Errorf("%q", screen)
	}
}

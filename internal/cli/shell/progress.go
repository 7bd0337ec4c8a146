package shell

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/mattn/go-runewidth"

	"github.com/tarnhq/tarn/internal/table/query"
)

const (
	redrawEvery = 100 * time.Millisecond
	logEvery    = 5 * time.Second
	barCells    = 24
	clearLine   = "\r\x1b[K"
)

// progress tells how far a statement has got, until stop. On a terminal it is one line
// that is redrawn and then erased. Elsewhere, as in a job's log, it is a line now and then.
type progress struct {
	work atomic.Pointer[query.Work]
	stop func()
}

func showProgress(w io.Writer) *progress {
	width := terminalWidth(w)
	every := redrawEvery
	if width == 0 {
		every = logEvery
	}
	stopped, began := make(chan struct{}), time.Now()
	var drawing sync.WaitGroup
	p := &progress{stop: sync.OnceFunc(func() {
		close(stopped)
		drawing.Wait()
		if width > 0 {
			fmt.Fprint(w, clearLine)
		}
	})}
	drawing.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(every):
			}
			line := fmt.Sprintf("%4.1f s  %s", time.Since(began).Seconds(), describe(p.work.Load()))
			if width == 0 {
				fmt.Fprintln(w, line)
			} else {
				fmt.Fprint(w, clearLine, runewidth.Truncate(line, width-1, ""))
			}
		}
	})
	return p
}

func (p *progress) update(w query.Work) { p.work.Store(&w) }

func describe(w *query.Work) string {
	switch {
	case w == nil:
		return "working"
	case w.ReadyFiles == w.Files:
		return "running over " + humanize.Comma(w.Rows) + " " + english.PluralWord(int(w.Rows), "row", "")
	}
	share := min(1, w.Fetched/float64(w.Files))
	done := int(share * barCells)
	return fmt.Sprintf("%s%s %3.0f%% of %s, %s", strings.Repeat("█", done), strings.Repeat("░", barCells-done),
		100*share, english.Plural(w.Files, "file", ""), humanize.IBytes(uint64(w.Bytes)))
}

func summary(rows int, took time.Duration, w query.Work) string {
	line := fmt.Sprintf("%s in %.2f s", english.Plural(rows, "row", ""), took.Seconds())
	if all := w.Files + w.SkippedFiles; all > 0 {
		line += fmt.Sprintf("; read %d of %s and %d of their %s, fetched %s", w.Files, english.Plural(all, "file", ""),
			w.RowGroups, english.Plural(w.RowGroups+w.SkippedRowGroups, "row group", ""), humanize.IBytes(uint64(w.Bytes)))
	}
	return line
}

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
	barCells    = 24
	clearLine   = "\r\x1b[K"
)

// progress is a line on a terminal that is drawn until stop, and then erased.
type progress struct {
	work atomic.Pointer[query.Work]
	stop func()
}

func showProgress(w io.Writer) *progress {
	p, width := &progress{stop: func() {}}, terminalWidth(w)
	if width == 0 {
		return p
	}
	stopped, began := make(chan struct{}), time.Now()
	var drawing sync.WaitGroup
	p.stop = sync.OnceFunc(func() { close(stopped); drawing.Wait() })
	drawing.Go(func() {
		defer fmt.Fprint(w, clearLine)
		for {
			select {
			case <-stopped:
				return
			case <-time.After(redrawEvery):
				line := fmt.Sprintf("%4.1f s  %s", time.Since(began).Seconds(), describe(p.work.Load()))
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
		return "running"
	}
	done := barCells * w.ReadyFiles / w.Files
	return fmt.Sprintf("%s%s  %d of %d files, %s", strings.Repeat("█", done), strings.Repeat("░", barCells-done),
		w.ReadyFiles, w.Files, humanize.IBytes(uint64(w.Bytes)))
}

func summary(rows int, took time.Duration, w query.Work) string {
	line := fmt.Sprintf("%s in %.2f s", english.Plural(rows, "row", ""), took.Seconds())
	if all := w.Files + w.SkippedFiles; all > 0 {
		line += fmt.Sprintf("; read %d of %s, fetched %s", w.Files, english.Plural(all, "file", ""), humanize.IBytes(uint64(w.Bytes)))
	}
	return line
}

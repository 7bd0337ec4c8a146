package query

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"

	"golang.org/x/term"
)

const greeting = `A topic's name means live.<topic>: every event that was acknowledged.
End a statement with a semicolon. Try SHOW TABLES; or DESCRIBE <topic>; Ctrl-D leaves.
`

// Prompt reads statements from a terminal until the user leaves. Ctrl-C stops
// a statement that is running, and not the session.
func (s *Session) Prompt(ctx context.Context, in, notes *os.File) error {
	fmt.Fprint(notes, greeting)
	terminal := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{in, notes}, "")
	for ctx.Err() == nil {
		script, err := readStatement(terminal, int(in.Fd()))
		if errors.Is(err, io.EOF) {
			fmt.Fprintln(notes)
			return nil
		} else if err != nil {
			return err
		}
		running, stop := signal.NotifyContext(ctx, os.Interrupt)
		began := time.Now()
		sum, err := s.Run(running, script)
		stop()
		if err != nil {
			fmt.Fprintln(notes, err)
		} else {
			fmt.Fprintln(notes, sum.Describe(time.Since(began)))
		}
	}
	return nil
}

func readStatement(terminal *term.Terminal, fd int) (script string, _ error) {
	cooked, err := term.MakeRaw(fd)
	if err != nil {
		return "", err
	}
	defer term.Restore(fd, cooked)
	if width, height, err := term.GetSize(fd); err == nil && width > 0 {
		_ = terminal.SetSize(width, height)
	}
	for terminal.SetPrompt("tarn> "); ; {
		line, err := terminal.ReadLine()
		if err != nil {
			return "", err
		}
		if script == "" && slices.Contains([]string{"exit", "quit", ".exit", ".quit", `\q`}, strings.Trim(line, " ;")) {
			return "", io.EOF
		}
		switch words := tokens(script + line); {
		case len(words) == 0:
		case words[len(words)-1] == ";":
			return script + line, nil
		default:
			script += line + "\n"
			terminal.SetPrompt("  ... ")
		}
	}
}

// Describe returns one line for people.
func (s Summary) Describe(took time.Duration) string {
	text := fmt.Sprintf("%d rows in %.2f s", s.Rows, took.Seconds())
	if s.Rows == 1 {
		text = strings.Replace(text, "rows", "row", 1)
	}
	if s.Files > 0 {
		text += fmt.Sprintf(", from %d of %d files (%s)", s.Read, s.Files, size(s.ReadBytes))
	}
	return text
}

package shell

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/peterh/liner"

	"github.com/tarnhq/tarn/internal/table/query"
)

const completionTimeout = 2 * time.Second

const help = `Statements are DuckDB's SQL, and end with a semicolon.

  SHOW TABLES;                    every topic
  DESCRIBE orders;                its columns
  FROM orders LIMIT 5;            every acknowledged event, as in live.orders
  FROM tables.orders LIMIT 5;     only what is committed to the table

  .format table|csv|json          how to print results
  .quit                           or Ctrl-D

Tab completes a topic's name, Ctrl-R searches the history, Ctrl-C stops a statement.`

// Prompt runs what a person types, until they leave or ctx ends. It keeps their
// statements in the file history, unless that is empty.
func (s *Shell) Prompt(ctx context.Context, history string) error {
	editor := liner.NewLiner()
	defer editor.Close()
	editor.SetCtrlCAborts(true)
	editor.SetMultiLineMode(true)
	editor.SetTabCompletionStyle(liner.TabPrints)
	editor.SetWordCompleter(func(line string, at int) (string, []string, string) { return s.complete(ctx, []rune(line), at) })
	if file, err := os.Open(history); err == nil {
		_, _ = editor.ReadHistory(file) // a damaged history is a shorter one
		_ = file.Close()
	}
	fmt.Fprintln(s.Err, "Every topic is a table. Try SHOW TABLES; or .help")

	for unfinished := ""; ; {
		line, err := readLine(ctx, editor, unfinished != "")
		words := strings.Fields(strings.TrimSuffix(strings.TrimSpace(line), ";"))
		switch {
		case errors.Is(err, liner.ErrPromptAborted):
			unfinished = ""
		case errors.Is(err, io.EOF), ctx.Err() != nil:
			fmt.Fprintln(s.Err)
			return nil
		case err != nil:
			return err
		case unfinished == "" && len(words) > 0 && (words[0][0] == '.' || slices.Contains([]string{"help", "quit", "exit"}, words[0])):
			editor.AppendHistory(line)
			if leave := s.command(strings.TrimPrefix(words[0], "."), words[1:]); leave {
				return nil
			}
		default:
			var statements []string
			statements, unfinished = query.Split(unfinished + line + "\n")
			for _, statement := range statements {
				editor.AppendHistory(query.OneLine(statement) + ";")
			}
			saveHistory(editor, history)
			s.runTyped(ctx, statements)
		}
	}
}

// readLine gives up when ctx ends. A read of the terminal cannot be interrupted,
// so it is left to end with the process.
func readLine(ctx context.Context, editor *liner.State, continued bool) (string, error) {
	prompt := "tarn> "
	if continued {
		prompt = "  ... "
	}
	var line string
	read := make(chan error, 1)
	go func() {
		var err error
		line, err = editor.Prompt(prompt)
		read <- err
	}()
	select {
	case err := <-read:
		return line, err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

func (s *Shell) runTyped(ctx context.Context, statements []string) {
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt)
	defer stop()
	for _, statement := range statements {
		if err := s.run(ctx, statement); ctx.Err() != nil {
			fmt.Fprintln(s.Err, "Stopped.")
			return
		} else if err != nil {
			fmt.Fprintln(s.Err, err)
			return
		}
	}
}

func (s *Shell) command(name string, args []string) (leave bool) {
	switch {
	case name == "quit", name == "exit":
		return true
	case name == "format" && len(args) == 1 && slices.Contains(Formats, args[0]):
		s.Format = args[0]
	default:
		fmt.Fprintln(s.Err, help)
	}
	return false
}

func (s *Shell) complete(ctx context.Context, line []rune, at int) (head string, words []string, tail string) {
	start := at
	for start > 0 && (line[start-1] == '_' || unicode.IsLetter(line[start-1]) || unicode.IsDigit(line[start-1])) {
		start--
	}
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	names, _ := s.Engine.Tables(ctx) // the next statement will say what is wrong
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, string(line[start:at])) })
	return string(line[:start]), names, string(line[at:])
}

// saveHistory does what it can: a read-only home is no reason to refuse a query.
func saveHistory(editor *liner.State, path string) {
	if path == "" || os.MkdirAll(filepath.Dir(path), 0o755) != nil {
		return
	}
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
		_, _ = editor.WriteHistory(file)
		_ = file.Close()
	}
}

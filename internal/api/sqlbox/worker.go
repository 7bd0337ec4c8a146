package sqlbox

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"

	"github.com/tarnhq/tarn/internal/table/query"
)

const (
	// exitRefused means that stderr says, for the user, why there is no answer.
	exitRefused = 3

	maxCellBytes    = 4 << 10
	maxAnswerBytes  = 4 << 20
	maxColumns      = 1100 // a table's most, and a few more
	maxMessageBytes = 4 << 10
	maxThreads      = 4
)

type job struct {
	SQL, Dir  string
	Limits    Limits
	IsJanitor bool // it has only a Dir
}

type answer struct {
	Columns   []string    `json:"columns"`
	Rows      [][]*string `json:"rows"`
	Truncated bool        `json:"truncated"`
	Files     int         `json:"files"`
	Bytes     int64       `json:"bytes"`
	Warnings  []string    `json:"warnings,omitempty"`
}

// Work is the whole life of a query's process, or of its janitor. It does not return.
func Work() {
	var j job
	if err := json.NewDecoder(os.Stdin).Decode(&j); err != nil {
		refuse(err)
	}
	if j.IsJanitor {
		tidyUp(j.Dir)
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // ends when the server dies
		os.Exit(1)
	}()
	out, err := j.run(context.Background())
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(out)
	}
	if err != nil {
		refuse(err)
	}
	os.Exit(0)
}

func refuse(err error) {
	fmt.Fprint(os.Stderr, cut(err.Error(), maxMessageBytes))
	os.Exit(exitRefused)
}

func (j job) run(ctx context.Context) (*answer, error) {
	engine, err := Open(ctx, query.Config{ // the server removes its folder
		// With half, a large sort or join goes to disk before watchProcess objects.
		Dir: j.Dir, DiskBytes: j.Limits.DiskBytes, MemoryBytes: j.Limits.MemoryBytes / 2, Threads: min(maxThreads, runtime.GOMAXPROCS(0)),
	})
	if err != nil {
		return nil, err
	}
	out := &collector{answer: answer{Columns: []string{}, Rows: [][]*string{}}, maxRows: j.Limits.Rows}
	warn := func(warning string) { out.Warnings = append(out.Warnings, warning) }
	work, err := engine.Run(ctx, query.Request{SQL: j.SQL, MaxRows: j.Limits.Rows + 1, Warn: warn}, out)
	if out.Files, out.Bytes, out.Truncated = work.Files, work.Bytes, errors.Is(err, errFull); out.Truncated {
		err = nil
	}
	return &out.answer, err
}

var errFull = errors.New("the answer is full")

type collector struct {
	answer
	maxRows, size int
}

func (c *collector) Columns(names []string) error {
	if len(names) > maxColumns {
		return fmt.Errorf("the answer has more than %d columns", maxColumns)
	}
	for _, name := range names {
		c.answer.Columns = append(c.answer.Columns, cut(name, maxCellBytes))
	}
	return nil
}

func (c *collector) Row(values []sql.NullString) error {
	if len(c.Rows) == c.maxRows || c.size > maxAnswerBytes {
		return errFull
	}
	row := make([]*string, len(values))
	for i, v := range values {
		if c.size += len("null,"); v.Valid {
			row[i] = new(cut(v.String, maxCellBytes))
			c.size += len(*row[i])
		}
	}
	c.Rows = append(c.Rows, row)
	return nil
}

func cut(text string, maxBytes int) string {
	if len(text) <= maxBytes {
		return text
	}
	return strings.ToValidUTF8(text[:maxBytes], "") + "…"
}

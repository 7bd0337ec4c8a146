// Package query answers SQL over a cluster's tables with an embedded DuckDB.
// See docs/sql.md.
//
// That DuckDB has no extension for Iceberg or S3, and none is downloaded. So a
// statement is planned twice. First it meets empty tables, and its plan shows
// which filters reach each scan. Then the files that may pass those filters are
// fetched, and it runs on them.
package query

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/duckdb/duckdb-go/v2"
)

// Config is what a Session needs.
type Config struct {
	Catalog  string    // URL of the Iceberg REST catalog
	Format   string    // "table", "csv" or "json"
	Out      io.Writer // for results
	Progress io.Writer // a terminal, or nil
}

// A Session is one DuckDB connection. What a statement creates lasts until Close.
type Session struct {
	cfg     Config
	catalog *catalog
	files   *fileCache
	dir     string
	db      *sql.DB
	conn    *sql.Conn
}

// A Summary says what a statement cost.
type Summary struct {
	Rows int64
	// Files is how many the statement's tables have, and Read how many of those
	// their statistics could not rule out.
	Files, Read int
	ReadBytes   int64
}

// Open starts DuckDB. It does not yet ask the cluster anything.
func Open(ctx context.Context, cfg Config) (_ *Session, err error) {
	s := &Session{cfg: cfg, catalog: &catalog{url: strings.TrimSuffix(cfg.Catalog, "/")}}
	if s.dir, err = os.MkdirTemp("", "tarn-sql-"); err != nil {
		return nil, err
	}
	s.files = &fileCache{dir: s.dir, progress: cfg.Progress}
	if s.db, err = sql.Open("duckdb", "?autoinstall_known_extensions=false&autoload_known_extensions=false"); err == nil {
		s.conn, err = s.db.Conn(ctx)
	}
	if err == nil {
		err = s.exec(ctx, "CREATE SCHEMA live; CREATE SCHEMA tables; SET search_path = 'main,live'; SET temp_directory = %s",
			quoteText(filepath.Join(s.dir, "spill")))
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Close ends the session and removes its files.
func (s *Session) Close() error {
	var errs []error
	if s.conn != nil {
		errs = append(errs, s.conn.Close())
	}
	if s.db != nil {
		errs = append(errs, s.db.Close())
	}
	return errors.Join(append(errs, os.RemoveAll(s.dir))...)
}

func (s *Session) exec(ctx context.Context, format string, args ...any) error {
	_, err := s.conn.ExecContext(ctx, fmt.Sprintf(format, args...))
	return err
}

// Run runs each statement of a script in turn, and sums up the last.
func (s *Session) Run(ctx context.Context, script string) (last Summary, err error) {
	for _, statement := range statements(script) {
		if last, err = s.run(ctx, statement); err != nil {
			break
		}
	}
	return last, err
}

func (s *Session) run(ctx context.Context, statement string) (sum Summary, err error) {
	if strings.EqualFold(strings.Join(strings.Fields(statement), " "), "show tables") {
		if statement, err = s.showTables(ctx); err != nil {
			return sum, err
		}
	}
	tables, err := s.loadTables(ctx, statement)
	if err != nil {
		return sum, err
	}
	// A view holds only one statement's files, so it must not outlive it.
	defer func() {
		cleanUp := context.WithoutCancel(ctx)
		if err != nil {
			_ = s.exec(cleanUp, "ROLLBACK") // there may be no transaction
		}
		err = errors.Join(err, s.exec(cleanUp,
			"DROP SCHEMA live CASCADE; DROP SCHEMA tables CASCADE; CREATE SCHEMA live; CREATE SCHEMA tables"))
	}()
	if len(tables) == 0 {
		sum.Rows, err = s.print(ctx, statement)
		return sum, err
	}
	for _, t := range tables {
		if err := s.exec(ctx, "CREATE TABLE %s (%s)", t.sqlName(), t.columns.declare()); err != nil {
			return sum, err
		}
	}
	// In one transaction, now() is the same for the plan and for the run.
	if err := s.exec(ctx, "BEGIN"); err != nil {
		return sum, err
	}
	if err := s.plan(ctx, statement, tables); err != nil {
		return sum, err
	}
	if sum, err = s.files.fetch(ctx, tables); err != nil {
		return sum, err
	}
	for i, t := range tables {
		if err := s.attach(ctx, t, filepath.Join(s.dir, fmt.Sprintf("columns-%d.parquet", i))); err != nil {
			return sum, err
		}
	}
	if sum.Rows, err = s.print(ctx, statement); err != nil {
		return sum, err
	}
	return sum, s.exec(ctx, "COMMIT")
}

// attach puts a view of its files in the place of an empty table. A column
// never changes its name, so files of all ages can be joined by name. An empty
// file goes first, to give every column, in order and at its widest.
func (s *Session) attach(ctx context.Context, t *table, empty string) error {
	if len(t.paths) == 0 {
		return nil
	}
	paths := []string{quoteText(empty)}
	for _, path := range t.paths {
		paths = append(paths, quoteText(path))
	}
	return s.exec(ctx, `COPY %[1]s TO %[2]s (FORMAT parquet); DROP TABLE %[1]s;
		CREATE VIEW %[1]s AS FROM read_parquet([%[3]s], union_by_name = true, hive_partitioning = false)`,
		t.sqlName(), paths[0], strings.Join(paths, ", "))
}

// showTables returns a statement that lists the topics, which DuckDB does not know of.
func (s *Session) showTables(ctx context.Context) (string, error) {
	names, err := s.catalog.list(ctx)
	for i := range names {
		names[i] = quoteText(names[i])
	}
	return fmt.Sprintf("SELECT unnest([%s]::VARCHAR[]) AS name UNION SELECT name FROM (SHOW TABLES) ORDER BY 1", strings.Join(names, ", ")), err
}

func errorIs(err error, types ...duckdb.ErrorType) bool {
	failure, ok := errors.AsType[*duckdb.Error](err)
	for _, t := range types {
		if ok && failure.Type == t {
			return true
		}
	}
	return false
}

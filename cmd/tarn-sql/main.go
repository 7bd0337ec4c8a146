// Command tarn-sql is `tarn sql`. It is a program of its own because it embeds
// DuckDB, which needs cgo, and tarn must stay static.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"unicode/utf8"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"github.com/tarnhq/tarn/internal/api/sqlbox"
	"github.com/tarnhq/tarn/internal/base/usertext"
	"github.com/tarnhq/tarn/internal/cli/command"
	"github.com/tarnhq/tarn/internal/cli/shell"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/login"
	"github.com/tarnhq/tarn/internal/table/query"
)

type cli struct {
	Query *string `arg:"" optional:"" help:"Statements to run. Without any: a prompt, or else the statements on stdin."`

	Format string `default:"table" enum:"table,csv,json" help:"How to print results: table, csv or json."`
	// Shows how many files a filter skipped; there is no measured gain. Off to keep scripts' stderr quiet. Turn it on
	// to tune a query. See journal/skipping-in-sql.md.
	Verbose   bool   `help:"After each result, say on stderr how many files it needed. The prompt always does."`
	Cluster   string `placeholder:"FILE" help:"The cluster.json of a cluster, or its folder. Default: the cluster that a plain 'tarn up' started."`
	Iceberg   string `address:"" placeholder:"URL" help:"The REST catalog to ask, in place of --cluster."`
	TempDir   string `placeholder:"DIR" help:"Where to keep fetched data until the command ends. Default: the system's temporary folder."`
	MaxDisk   size   `default:"8GiB" help:"The most to keep there."`
	MaxMemory size   `placeholder:"SIZE" help:"DuckDB's memory limit. Default: most of the machine's. With --serve, all that one query's process may hold; default: 2GiB."`
	// Keeps a query from this machine's files; that gain is not a figure, and was not measured. Off because one's own
	// queries may import and export. Turn it on for SQL that somebody else wrote. See journal/sql-in-a-box.md.
	Sandbox bool `help:"Allow only queries, with no access to this machine's files."`
	// SelectFrom is for `tarn erase --where`, which gives a condition in place of statements.
	SelectFrom string `hidden:"" env:"-"`

	login.Flags
	serveFlags
}

// size is a number of bytes, such as 500MB or 2GiB.
type size int64

func (s *size) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	*s = size(n)
	return err
}

func main() {
	var flags cli
	run := flags.run
	switch {
	case slices.Equal(os.Args[1:], []string{workerArgument}):
		sqlbox.Work()
	case slices.Equal(os.Args[1:], []string{sandboxArgument}):
		run = runSandboxed
	default:
		parsed := kong.Parse(&flags, kong.Name("tarn sql"), kong.DefaultEnvars("TARN"), kong.Description(
			"Answer SQL over topics. A topic's name means live.<topic>, which has every acknowledged event; tables.<topic> is the committed table."))
		command.PreferCommandLine(parsed)
	}

	// When a reader such as head leaves, there is still a folder to remove.
	signal.Ignore(syscall.SIGPIPE)
	if err := run(); err != nil {
		if !errors.Is(err, syscall.EPIPE) && !errors.Is(err, context.Canceled) && !errors.Is(err, errSaid) {
			fmt.Fprintf(os.Stderr, "tarn: %v\n", err)
		}
		os.Exit(1)
	}
}

func (c *cli) run() (err error) {
	var user login.Login
	if c.Iceberg == "" {
		info, err := up.Find(c.Cluster)
		if err != nil {
			return err
		}
		c.Iceberg, user = info.Iceberg, info.Security.Login
	}
	if c.Serve != "" {
		return c.serve(cmp.Or(c.CA, user.CA)) // each query brings its own login
	}
	if user, err = c.Over(user); err != nil {
		return err
	}
	s := session{
		Query: c.Query, Format: c.Format, Verbose: c.Verbose, SelectFrom: c.SelectFrom,
		Dir: c.TempDir, DiskBytes: cmp.Or(int64(c.MaxDisk), query.DefaultDiskBytes), MemoryBytes: int64(c.MaxMemory),
	}
	cluster := query.Config{Catalog: c.Iceberg, Authorization: user.Authorization(), DialTLS: login.DialTLS(user.CA)}
	if c.Sandbox {
		return s.sandbox(cluster)
	}
	if cache, err := os.UserCacheDir(); err == nil {
		s.History = filepath.Join(cache, "tarn", "sql-history")
	}
	return s.run(query.Open, cluster)
}

// A session is the statements of one command, and how to run them. It holds no secret.
type session struct {
	Query                  *string
	Format, Dir, History   string
	SelectFrom             string
	Verbose                bool
	DiskBytes, MemoryBytes int64
}

func (s session) interactive() bool { return s.Query == nil && term.IsTerminal(int(os.Stdin.Fd())) }

func (s session) run(open func(context.Context, query.Config) (*query.Engine, error), cfg query.Config) (err error) {
	interactive := s.interactive()
	if s.Query == nil && !interactive {
		script, err := usertext.Read(os.Stdin, "standard input")
		if err != nil {
			return err
		}
		if !utf8.ValidString(script) {
			return errors.New("the statements are not in UTF-8; save them as that")
		}
		s.Query = &script
	}
	endings := []os.Signal{syscall.SIGTERM, syscall.SIGHUP}
	if !interactive {
		endings = append(endings, os.Interrupt)
	}
	ctx, stop := signal.NotifyContext(context.Background(), endings...)
	defer stop()

	cfg.Dir, cfg.DiskBytes, cfg.MemoryBytes = s.Dir, s.DiskBytes, s.MemoryBytes
	engine, err := open(ctx, cfg)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, engine.Close()) }()
	if s.SelectFrom != "" && !interactive {
		selected, err := engine.Select(ctx, s.SelectFrom, *s.Query)
		if err != nil {
			return err
		}
		return json.NewEncoder(os.Stdout).Encode(selected)
	}
	sh := shell.Shell{Engine: engine, Format: s.Format, Verbose: s.Verbose || interactive, Out: os.Stdout, Err: os.Stderr}
	if !interactive {
		return sh.Run(ctx, *s.Query)
	}
	return sh.Prompt(ctx, s.History)
}

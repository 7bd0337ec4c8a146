// Command tarn-sql is "tarn sql". It is a program of its own because DuckDB
// needs cgo, and the servers do not.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/term"

	"github.com/tarnhq/tarn/internal/lab/query"
	"github.com/tarnhq/tarn/internal/lab/up"
)

type cli struct {
	Query string `arg:"" optional:"" help:"Statements to run. Default: those on stdin, with a prompt if that is a terminal."`

	Cluster string `placeholder:"FILE" help:"The cluster.json of a cluster, or its folder. Default: the cluster that a plain 'tarn up' started."`
	Iceberg string `placeholder:"URL" help:"A broker's Iceberg REST catalog, in place of --cluster."`
	Format  string `short:"f" default:"table" enum:"table,csv,json" help:"table, csv, or json with one object a line."`
	Verbose bool   `short:"v" help:"Say how many files were read, even if stderr is not a terminal."`
}

func main() {
	var flags cli
	kong.Parse(&flags, kong.Name("tarn sql"), kong.DefaultEnvars("TARN"), kong.Description(
		"Run DuckDB's SQL over topics. A topic's name means live.<topic>, which has every acknowledged event; tables.<topic> is the committed table."))
	if err := flags.run(); err != nil {
		fmt.Fprintf(os.Stderr, "tarn: %v\n", err)
		os.Exit(1)
	}
}

func (c *cli) run() error {
	if c.Iceberg == "" {
		info, err := up.Find(c.Cluster)
		if err != nil {
			return err
		}
		c.Iceberg = info.Iceberg
	}
	cfg := query.Config{Catalog: c.Iceberg, Format: c.Format, Out: os.Stdout}
	if isTerminal(os.Stderr) {
		cfg.Progress, c.Verbose = os.Stderr, true
	}
	prompt := c.Query == "" && isTerminal(os.Stdin)
	if c.Query == "" && !prompt {
		script, err := io.ReadAll(os.Stdin)
		if err != nil {
			return err
		}
		c.Query = string(script)
	}

	// A reader that leaves early, as head does, must not leave files behind.
	signal.Ignore(syscall.SIGPIPE)
	session, err := query.Open(context.Background(), cfg)
	if err != nil {
		return err
	}
	defer session.Close()
	if prompt {
		return session.Prompt(context.Background(), os.Stdin, os.Stderr)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	began := time.Now()
	sum, err := session.Run(ctx, c.Query)
	if err == nil && c.Verbose {
		fmt.Fprintln(os.Stderr, sum.Describe(time.Since(began)))
	}
	return err
}

func isTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/tarnhq/tarn/internal/api/bounded"
	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/api/sqlbox"
	"github.com/tarnhq/tarn/internal/node/certs"
	"github.com/tarnhq/tarn/internal/node/login"
)

// workerArgument makes this program the process of one query.
const workerArgument = "--worker"

const defaultQueryMemory = 2 << 30

type serveFlags struct {
	// Gives the console its SQL page; that gain was not measured, and SELECT 1 takes 0.2 s. Off because the command is
	// otherwise a prompt. Set it, with the brokers' --sql, for people who have no engine of their own. See
	// journal/console-sql.md.
	Serve      string        `group:"Serving the console" placeholder:"HOST:PORT" help:"Answer the console's SQL page, until stopped. Queries run in the sandbox, as the user who sent them. Give brokers the URL in --sql."`
	MaxTime    time.Duration `group:"Serving the console" default:"1m" help:"How long a query may run."`
	MaxRows    uint16        `group:"Serving the console" default:"1000" help:"The most rows in an answer."`
	MaxQueries uint16        `group:"Serving the console" default:"4" help:"How many run at once, each with --max-memory and --max-disk. One user of a secured cluster gets half."`
	TLSCert    string        `group:"Serving the console" name:"tls-cert" env:"TARN_TLS_CERT" type:"path" placeholder:"FILE" help:"A certificate that the brokers trust. Not the nodes' own, which opens the catalog."`
	TLSKey     string        `group:"Serving the console" name:"tls-key" env:"TARN_TLS_KEY" type:"path" placeholder:"FILE" help:"The certificate's key."`
	// Saves making a certificate; that gain was not measured. Off because queries and tokens would cross the network
	// in clear, or anybody could run one. Turn it on only in a network that nobody else is in. See
	// journal/console-sql.md.
	Insecure bool `group:"Serving the console" help:"Listen beyond loopback without TLS, or for a cluster without logins."`
}

func (c *cli) serve(ca string) error {
	address, err := net.ResolveTCPAddr("tcp", c.Serve)
	if err != nil {
		return err
	}
	exposed := !address.IP.IsLoopback() && !c.Insecure
	if exposed && c.TLSCert == "" {
		return fmt.Errorf("refusing to listen on %s, beyond loopback, without TLS; give --tls-cert and --tls-key, or else --insecure", c.Serve)
	}
	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	var source *certs.Source
	if c.TLSCert != "" {
		if source, err = certs.Load(certs.Config{Cert: c.TLSCert, Key: c.TLSKey, CA: ca, Logger: log}); err != nil {
			return err
		}
	}
	self, err1 := os.Executable()
	dir, err2 := filepath.Abs(cmp.Or(c.TempDir, os.TempDir()))
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	routes := gate.New(gate.Config{})
	sqlbox.Mount(routes, sqlbox.Config{
		Broker: c.Iceberg, Transport: &http.Transport{DialTLSContext: login.DialTLS(ca)}, DialTLS: login.DialTLS(ca), Exposed: exposed,
		Worker: []string{self, workerArgument}, Dir: dir, Queries: int(c.MaxQueries), Logger: log,
		Limits: sqlbox.Limits{Time: c.MaxTime, MemoryBytes: cmp.Or(int64(c.MaxMemory), defaultQueryMemory), DiskBytes: int64(c.MaxDisk), Rows: int(c.MaxRows)},
	})
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	defer stop()
	log.Info("serving SQL", "address", listener.Addr(), "iceberg", c.Iceberg)
	return bounded.Serve(ctx, certs.Listen(listener, source.Server()), routes, bounded.Limits{})
}

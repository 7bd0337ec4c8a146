// Package command has the flags and habits that the programs tarn and tarn-lab share.
package command

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/login"
)

// LogFlags are the flags of every command.
type LogFlags struct {
	LogLevel  slog.Level `default:"info" help:"Least severe level to log: debug, info, warn or error."`
	LogFormat string     `default:"text" enum:"text,json" help:"Format of logs: text or json."`
}

func (f LogFlags) logger() *slog.Logger {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}

// Run runs a parsed command, and ends the process if that fails. The command's Run method may ask for
// a context.Context, which ends at the first SIGINT or SIGTERM, and a *slog.Logger, which writes to stderr.
func Run(parsed *kong.Context, logs LogFlags) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean stop. A second one ends the process.
	context.AfterFunc(ctx, stop)

	parsed.BindTo(ctx, (*context.Context)(nil))
	if err := parsed.Run(logs.logger()); err != nil {
		fmt.Fprintf(os.Stderr, "tarn: %v\n", err)
		os.Exit(1)
	}
}

// ClusterFile says which cluster a command works with.
type ClusterFile struct {
	Cluster string `narrows:"" placeholder:"FILE" help:"The cluster.json of a cluster, or its folder. Default: the cluster that a plain 'tarn up' started."`
}

// ClusterFlags are for a client command, which may have to log in.
type ClusterFlags struct {
	ClusterFile
	login.Flags
}

// Load finds the cluster, with the login that the flags give.
func (f ClusterFlags) Load() (up.Info, error) {
	info, err := up.Find(f.Cluster)
	if err == nil && info.Secured() {
		info.Security.Login, err = f.Over(info.Security.Login)
	}
	return info, err
}

// Confine fails if a port without authentication would be reachable from other machines.
func Confine(insecure bool, remedy string, addresses ...string) error {
	if insecure {
		return nil
	}
	for _, address := range addresses {
		resolved, err := net.ResolveTCPAddr("tcp", address) // as net.Listen will
		if err != nil {
			return err
		}
		if !resolved.IP.IsLoopback() {
			return fmt.Errorf("refusing to listen on %s, beyond loopback, without authentication; %s, or else --insecure. See docs/operate/security.md", address, remedy)
		}
	}
	return nil
}

// PrintVerdict prints a summary for people and then one line of JSON.
func PrintVerdict(summary string, report any, violations int) error {
	fmt.Print(summary)
	if err := json.NewEncoder(os.Stdout).Encode(report); err != nil {
		return err
	}
	if violations > 0 {
		return fmt.Errorf("%d violations; docs/internals/testing.md explains each promise", violations)
	}
	return nil
}

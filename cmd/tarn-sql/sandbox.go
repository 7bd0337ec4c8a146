package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/tarnhq/tarn/internal/api/sqlbox"
	"github.com/tarnhq/tarn/internal/table/query"
)

const (
	// sandboxArgument makes this program the confined half of --sandbox.
	sandboxArgument = "--sandboxed"
	// sessionFile, in its folder, tells it what to do. Its stdin is the user's.
	sessionFile = "session.json"
)

// errSaid stands for an error that the confined process has printed.
var errSaid = errors.New("the statement failed")

// sandbox runs the session in a confined process. This one keeps the login and the keys.
func (s session) sandbox(cluster query.Config) error {
	self, err := os.Executable()
	if err = errors.Join(err, sqlbox.Check()); err != nil {
		return err
	}
	dir, err := os.MkdirTemp(s.Dir, "tarn-sandbox-*")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if s.Dir, err = filepath.Abs(dir); err != nil {
		return err
	}
	text, _ := json.Marshal(s) // it has only plain fields
	if err := os.WriteFile(filepath.Join(dir, sessionFile), text, 0o600); err != nil {
		return err
	}

	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM, syscall.SIGHUP, os.Interrupt)
	defer signal.Stop(signals)
	child := exec.Command(self, sandboxArgument)
	child.Dir, child.Env = dir, []string{"TERM=" + os.Getenv("TERM")}
	child.Stdin, child.Stdout, child.Stderr = os.Stdin, os.Stdout, os.Stderr
	wait, _, err := sqlbox.Start(context.Background(), child, cluster) // it prints its answers itself
	if err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- wait() }()
	for {
		select {
		case sig := <-signals:
			// The terminal has sent it a Ctrl-C already, and a second would end the prompt.
			if sig != os.Interrupt || !s.interactive() {
				_ = child.Process.Signal(sig) // it may have just ended
			}
		case err := <-ended:
			if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 {
				return errSaid
			}
			return err
		}
	}
}

func runSandboxed() error {
	text, err := os.ReadFile(sessionFile)
	if err != nil {
		return err
	}
	var s session
	if err := json.Unmarshal(text, &s); err != nil {
		return err
	}
	return s.run(sqlbox.Open, query.Config{})
}

package up

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/tarnhq/tarn/internal/node/admin"
)

const (
	// A node that fails by itself is restarted more and more slowly, until it has
	// once stayed up for steadyTime.
	minRestartDelay = 100 * time.Millisecond
	maxRestartDelay = 3 * time.Second
	steadyTime      = 10 * time.Second
)

// A process keeps one node running, unless it is held down.
type process struct {
	node    Node
	command func() *exec.Cmd
	admin   admin.Client
	log     *slog.Logger
	started func()        // called after each start
	wake    chan struct{} // signalled by release

	mu       sync.Mutex
	held     bool
	pid      int
	running  *os.Process   // nil while down
	exited   chan struct{} // closed when running has exited
	failures int           // exits in a row that were soon and not by SIGKILL
}

// supervise returns when ctx has ended and the node is down.
func (p *process) supervise(ctx context.Context) {
	// The parent whose death kills a child is the thread that started it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for {
		var restart <-chan time.Time
		if failures, held := p.runOnce(); !held {
			restart = time.After(min(minRestartDelay<<min(failures, 8), maxRestartDelay))
		}
		select {
		case <-restart:
		case <-p.wake:
		case <-ctx.Done():
			return
		}
	}
}

func (p *process) runOnce() (failures int, held bool) {
	began := time.Now()
	cmd, err := p.start()
	if cmd != nil {
		p.started()
		err = cmd.Wait()
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	killed := false
	if cmd != nil {
		p.running = nil
		close(p.exited)
		status, _ := cmd.ProcessState.Sys().(syscall.WaitStatus)
		killed = status.Signaled() && status.Signal() == syscall.SIGKILL
	} else if err == nil {
		return 0, true
	}
	if p.failures++; killed || p.held || time.Since(began) > steadyTime {
		p.failures = 0
	}
	if !p.held {
		p.log.Warn("node exited; restarting it", "node", p.node.Name, "error", err, "log", p.node.Log)
	}
	return p.failures, p.held
}

// start returns no command and no error if the node is held.
func (p *process) start() (*exec.Cmd, error) {
	p.mu.Lock() // over the fork, so that a hold either prevents it or sees it
	defer p.mu.Unlock()
	if p.held {
		return nil, nil
	}
	logFile, err := os.OpenFile(p.node.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	cmd := p.command()
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = logFile, logFile, childAttributes()
	if err := cmd.Start(); err != nil {
		fmt.Fprintln(logFile, err)
		return nil, err
	}
	p.running, p.pid, p.exited = cmd.Process, cmd.Process.Pid, make(chan struct{})
	return cmd, nil
}

func (p *process) signal(sig os.Signal) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running == nil {
		return fmt.Errorf("%s: %w", p.node.Name, os.ErrProcessDone)
	}
	return p.running.Signal(sig)
}

// hold sends sig, and keeps the node down once it exits. It returns a function
// that waits for that exit, and resorts to SIGKILL if it takes too long.
func (p *process) hold(sig os.Signal, timeout time.Duration) (wait func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.held = true
	running, exited := p.running, p.exited
	if running == nil {
		return func() {}
	}
	// Signals fail only if the process has exited already.
	_ = running.Signal(sig)
	_ = running.Signal(syscall.SIGCONT)
	overdue := time.AfterFunc(timeout, func() {
		p.log.Warn("node did not stop in time; killing it", "node", p.node.Name, "waited", timeout)
		_ = running.Kill()
	})
	return func() {
		<-exited
		overdue.Stop()
	}
}

func (p *process) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.held = false
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

func (p *process) state() (pid, failures int, held bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pid, p.failures, p.held
}

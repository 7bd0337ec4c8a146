package sqlbox

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"github.com/tarnhq/tarn/internal/table/query"
)

// DuckDB's own settings cannot hold a stranger's query. A COPY can hide in a WITH, or in a
// string that a function runs. A computed NUL makes DuckDB check one path and the kernel open
// another. And whoever can write a file can feed DuckDB's native readers any bytes. So
// the query's process is taken to be the stranger's own, and the box is held from outside:
//
//   - It is given no secret: no variable, no login and no key. Its parent relays what it may read (query.Relay).
//   - Landlock lets it open no file outside its folder, which shuts /proc too.
//   - That folder is its root, so that it cannot learn what other files there are.
//   - A seccomp filter leaves it the system calls that computing needs: no socket, no program, no other process.
//   - RLIMIT_FSIZE bounds each file.
//   - The server watches the folder's total, the memory and the threads, for which the kernel has no limit that needs no root.

// relayDescriptor is where a boxed process finds its connection: the first of exec.Cmd.ExtraFiles.
const relayDescriptor = 3

// Start starts a program that will call Open, and relays its requests to the cluster that
// cfg describes. wait is child.Wait. After that, mayShow is query.Relay's.
func Start(ctx context.Context, child *exec.Cmd, cfg query.Config) (wait, mayShow func() error, _ error) {
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, nil, fmt.Errorf("connecting to the query's process: %w", err)
	}
	defer theirs.Close()
	child.ExtraFiles = append([]*os.File{theirs}, child.ExtraFiles...)
	child.SysProcAttr = processAttributes()
	if child.Env == nil {
		child.Env = []string{} // nil would mean all of ours
	}
	if err := child.Start(); err != nil {
		return nil, nil, errors.Join(err, ours.Close())
	}

	running, stop := context.WithCancel(ctx)
	var relaying sync.WaitGroup
	var confirm func(context.Context) error
	relaying.Go(func() { confirm = query.Relay(running, ours, cfg) })
	wait = func() error {
		defer relaying.Wait()
		defer stop()
		return child.Wait()
	}
	return wait, func() error { return confirm(ctx) }, nil
}

func socketPair() (ours net.Conn, theirs *os.File, _ error) {
	// Under the lock, no other query's process can start before the ends are marked, and inherit them.
	syscall.ForkLock.RLock()
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(ends[0])
		syscall.CloseOnExec(ends[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, err
	}
	theirs = os.NewFile(uintptr(ends[1]), "relay")
	if ours, err = connOf(ends[0]); err != nil {
		return nil, nil, errors.Join(err, theirs.Close())
	}
	return ours, theirs, nil
}

// connOf takes over a socket.
func connOf(descriptor int) (net.Conn, error) {
	file := os.NewFile(uintptr(descriptor), "relay")
	defer file.Close()
	return net.FileConn(file)
}

// Open returns the Engine of a process that Start has started, and confines the process to cfg.Dir.
func Open(ctx context.Context, cfg query.Config) (_ *query.Engine, err error) {
	if cfg.Relay, err = connOf(relayDescriptor); err != nil {
		return nil, err
	}
	cfg.Sandbox = true
	// DuckDB reads /proc and /sys as it starts, and never again. So by starting first it needs no exceptions.
	engine, err := query.Open(ctx, cfg)
	if err != nil {
		return nil, err
	}
	if err := confineAndHide(cfg.Dir, cfg.DiskBytes); err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	return engine, nil
}

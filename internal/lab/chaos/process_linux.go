package chaos

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// forbidWrites makes every write of a process to a file fail, until allow is called.
func forbidWrites(pid int) (allow func() error, err error) {
	var usual unix.Rlimit
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &usual); err != nil {
		return nil, err
	}
	allow = func() error { return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &usual, nil) }
	return allow, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: usual.Max}, nil)
}

func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

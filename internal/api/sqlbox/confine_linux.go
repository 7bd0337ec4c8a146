//go:build amd64 || arm64

package sqlbox

import (
	"errors"
	"fmt"
	"os/signal"
	"syscall"

	"github.com/landlock-lsm/go-landlock/landlock"
	landlocksys "github.com/landlock-lsm/go-landlock/landlock/syscall"
)

// minLandlock is the first version that can keep a process from truncating a file.
const minLandlock = 3

// Check says why this machine cannot confine a query, or returns nil if it can.
func Check() error {
	if err := checkKernel(); err != nil {
		return err
	}
	_, err := rootChanger()
	return err
}

func checkKernel() error {
	if version, err := landlocksys.LandlockGetABIVersion(); err != nil || version < minLandlock {
		return errors.New("this kernel cannot keep a query from the machine's files: that needs Linux 6.2 or later, with Landlock enabled")
	}
	if !hasSeccomp() {
		return errors.New("this kernel cannot keep a query from the network: that needs seccomp filters")
	}
	return nil
}

// Confine binds this process, for good, to a folder, to files of at most maxFileBytes,
// and to the descriptors that it has.
func Confine(dir string, maxFileBytes int64) error {
	return confine(dir, maxFileBytes, func() error { return nil })
}

// confineAndHide is Confine, and also makes dir the root.
func confineAndHide(dir string, maxFileBytes int64) error {
	return confine(dir, maxFileBytes, func() error { return changeRoot(dir) })
}

// confine calls hide after Landlock, which finds the threads through /proc, and
// before the filter, which would refuse it.
func confine(dir string, maxFileBytes int64, hide func() error) error {
	if err := checkKernel(); err != nil {
		return err
	}
	// Or a write past the limit would kill the process if one of DuckDB's threads made it, and the user would not learn why.
	signal.Ignore(syscall.SIGXFSZ)
	limit := uint64(maxFileBytes)
	if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: limit, Max: limit}); err != nil {
		return fmt.Errorf("limiting the size of files: %w", err)
	}

	const use = landlocksys.AccessFSReadFile | landlocksys.AccessFSReadDir |
		landlocksys.AccessFSWriteFile | landlocksys.AccessFSTruncate | landlocksys.AccessFSRefer |
		landlocksys.AccessFSMakeReg | landlocksys.AccessFSMakeDir | landlocksys.AccessFSRemoveFile | landlocksys.AccessFSRemoveDir
	if err := landlock.V3.RestrictPaths(landlock.PathAccess(use, dir)); err != nil {
		return fmt.Errorf("confining the query's files: %w", err)
	}
	if err := hide(); err != nil {
		return fmt.Errorf("changing the query's root: %w", err)
	}
	if err := filterCalls(); err != nil {
		return fmt.Errorf("confining the query's system calls: %w", err)
	}
	return nil
}

//go:build amd64 || arm64

package sqlbox

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Landlock judges what a process opens, but not what it looks up: stat answers for any
// path, and open tells a forbidden file from a missing one. So a query's folder also
// becomes its root, or the query does not run. The process must then keep no descriptor
// of a folder outside it, since a path can start from any.

var errNoOwnRoot = errors.New("this machine cannot hide its files' names from a query: that needs user namespaces, or CAP_SYS_CHROOT")

// rootChanger returns how to start a process so that it may change its root.
var rootChanger = sync.OnceValues(func() (syscall.SysProcAttr, error) {
	inNamespace := syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}},
		AmbientCaps: []uintptr{unix.CAP_SYS_CHROOT},
	}
	for _, way := range []syscall.SysProcAttr{{}, inNamespace} {
		trial := way
		trial.Chroot = "/"
		// No program can have this name, and only the last step fails in this way.
		if _, err := syscall.ForkExec(os.DevNull+"/none", nil, &syscall.ProcAttr{Sys: &trial}); errors.Is(err, syscall.ENOTDIR) {
			return way, nil
		}
	}
	return syscall.SysProcAttr{}, errNoOwnRoot
})

// processAttributes are those of a process that will call confine.
func processAttributes() *syscall.SysProcAttr {
	way, _ := rootChanger() // without one it refuses to run
	return &way
}

// changeRoot makes dir the root. What dir holds keeps its path,
// which DuckDB has been given by now. A link would not do, since DuckDB resolves those.
func changeRoot(dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	if err := syscall.Chroot(dir); err != nil {
		return err
	}
	entries, err := os.ReadDir("/")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for _, entry := range entries {
		if err := os.Rename("/"+entry.Name(), filepath.Join(dir, entry.Name())); err != nil {
			return err
		}
	}
	return os.Chdir(dir)
}

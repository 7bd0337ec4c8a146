package sqlbox

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/landlock-lsm/go-landlock/landlock"
	landlocksys "github.com/landlock-lsm/go-landlock/landlock/syscall"
)

// DuckDB's own settings keep a query inside its folder, but not from writing there:
// a COPY can hide in a WITH, or in a string that a function runs. And whoever can
// write a file can feed DuckDB's native readers any bytes. So the box is held
// from outside DuckDB:
//
//   - Landlock lets the process write only in its folder, read little else, and run no program.
//   - RLIMIT_FSIZE bounds each file.
//   - The server watches the folder's total, for which the kernel has no limit that needs no root.

const (
	// watchDiskEvery bounds how far a query gets past its disk: by what it can write in this time.
	watchDiskEvery = 20 * time.Millisecond
	// minFileBytes is what any file or folder is taken to cost.
	minFileBytes = 4 << 10
)

// systemPaths are what name resolution, TLS, time zones and DuckDB's sizing of itself read.
var systemPaths = []string{
	"/usr", "/lib", "/lib64", "/etc/ssl/certs", "/etc/pki/tls/certs", "/etc/pki/ca-trust", "/etc/hosts", "/etc/resolv.conf",
	"/etc/nsswitch.conf", "/etc/gai.conf", "/etc/localtime", "/proc/self", "/proc/meminfo", "/proc/stat", "/sys/fs/cgroup",
	"/sys/devices/system", "/dev/urandom",
}

// CanConfine reports whether this kernel has Landlock.
func CanConfine() bool {
	_, err := landlocksys.LandlockGetABIVersion()
	return err == nil
}

// Confine binds this process, for good, to a folder and to files of at most maxFileBytes.
// ca is one more file that it may read.
func Confine(dir, ca string, maxFileBytes int64) error {
	// Or a write past the limit would kill the process if one of DuckDB's threads made it, and the user would not learn why.
	signal.Ignore(syscall.SIGXFSZ)
	limit := uint64(maxFileBytes)
	if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: limit, Max: limit}); err != nil {
		return fmt.Errorf("limiting the size of files: %w", err)
	}

	const (
		readFile = landlocksys.AccessFSReadFile
		read     = readFile | landlocksys.AccessFSReadDir
		write    = landlocksys.AccessFSWriteFile | landlocksys.AccessFSTruncate | landlocksys.AccessFSRefer |
			landlocksys.AccessFSMakeReg | landlocksys.AccessFSMakeDir | landlocksys.AccessFSRemoveFile | landlocksys.AccessFSRemoveDir
	)
	rules := []landlock.Rule{
		landlock.PathAccess(read|write, dir),
		landlock.PathAccess(landlocksys.AccessFSRemoveDir, filepath.Dir(dir)), // only empty ones, and so dir in the end
	}
	for _, path := range append(credentialPaths(ca), systemPaths...) {
		switch stat, err := os.Stat(path); {
		case err != nil: // not every system has it
		case stat.IsDir():
			rules = append(rules, landlock.PathAccess(read, path))
		default:
			rules = append(rules, landlock.PathAccess(readFile, path))
		}
	}
	if err := landlock.V3.BestEffort().RestrictPaths(rules...); err != nil {
		return fmt.Errorf("confining the query: %w", err)
	}
	return nil
}

// credentialPaths are the files that workerEnv's variables lead to.
func credentialPaths(ca string) []string {
	paths := []string{ca}
	if home, err := os.UserHomeDir(); err == nil {
		paths = append(paths, filepath.Join(home, ".aws"))
	}
	for _, variable := range os.Environ() {
		name, value, _ := strings.Cut(variable, "=")
		if strings.HasSuffix(name, "_FILE") || name == "SSL_CERT_DIR" || name == "AWS_CA_BUNDLE" {
			paths = append(paths, filepath.SplitList(value)...)
		}
	}
	return paths
}

// diskUse leaves out a file's holes. A local copy is as long as its table file, however little of it was fetched.
func diskUse(info fs.FileInfo) int64 {
	const blockBytes = 512
	bytes := info.Size()
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		bytes = stat.Blocks * blockBytes
	}
	return max(bytes, minFileBytes)
}

// watchDisk calls stop if dir ever holds more than limit. It returns when ctx ends.
func watchDisk(ctx context.Context, dir string, limit int64, stop context.CancelCauseFunc) {
	errFull := fmt.Errorf("the query needs more than %s of disk", humanize.IBytes(uint64(limit)))
	ticker := time.NewTicker(watchDiskEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		var used int64
		err := filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
			if err != nil {
				return nil // it has just been removed
			}
			if info, err := entry.Info(); err == nil {
				used += diskUse(info)
			}
			if used > limit {
				return errFull
			}
			return nil
		})
		if errors.Is(err, errFull) {
			stop(errFull)
		}
	}
}

package main

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// What a run writes to the repository's disk, in GB: test binaries, Go's cache and, for a full run, the tools.
const (
	quickRunGB = 6
	fullRunGB  = 22
)

func freeBytes(fs *syscall.Statfs_t) uint64 { return fs.Bavail * uint64(fs.Bsize) }

// checkRoom fails at once, where a full disk would fail some tests minutes later and for no clear reason.
func checkRoom(dir string, neededGB uint64) error {
	var fs syscall.Statfs_t
	if err := syscall.Statfs(dir, &fs); err != nil {
		return fmt.Errorf("looking for room in %s: %w", dir, err)
	}
	if freeGB := freeBytes(&fs) / 1e9; freeGB < neededGB {
		return fmt.Errorf("this run needs %d GB of disk, and %s has %d GB free; `go clean -cache` may make room", neededGB, dir, freeGB)
	}
	return nil
}

// removeBuilds deletes the programs and the test binaries. Go's cache makes them again in a minute.
func removeBuilds(root string) error {
	return errors.Join(os.RemoveAll(buildDir(root, false)), os.RemoveAll(buildDir(root, true)))
}

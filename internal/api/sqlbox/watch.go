package sqlbox

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	// These bound how far a query gets past its disk and its memory: by what it can fill in this time.
	watchDiskEvery   = 20 * time.Millisecond
	watchMemoryEvery = 10 * time.Millisecond
	// minFileBytes is what any file or folder is taken to cost.
	minFileBytes = 4 << 10
)

// repeat calls check at every tick, until ctx ends.
func repeat(ctx context.Context, every time.Duration, check func()) {
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			check()
		}
	}
}

// watchMemory calls stop if a process ever holds more than limit. It returns when ctx ends.
// DuckDB's own limit covers its operators, but not, for one, the strings that a function builds.
func watchMemory(ctx context.Context, pid int, limit int64, stop context.CancelCauseFunc) {
	repeat(ctx, watchMemoryEvery, func() {
		var mapped, resident int64
		figures, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid)) // one that has ended holds nothing
		_, _ = fmt.Sscan(string(figures), &mapped, &resident)
		if resident*int64(os.Getpagesize()) > limit {
			stop(fmt.Errorf("the query needs more than %s of memory", humanize.IBytes(uint64(limit))))
		}
	})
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

// watchDisk calls stop if a process ever holds more than limit in dir. It returns when ctx ends.
func watchDisk(ctx context.Context, pid int, dir string, limit int64, stop context.CancelCauseFunc) {
	repeat(ctx, watchDiskEvery, func() {
		if err := checkDisk(pid, dir, limit); err != nil {
			stop(err)
		}
	})
}

var errHiddenFiles = errors.New("the query has made files that cannot be measured")

func checkDisk(pid int, dir string, limit int64) error {
	used := removedBytes(pid)
	return filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		switch {
		// A relative path can be short enough for the query, and too long with dir before it.
		case errors.Is(err, syscall.ENAMETOOLONG), errors.Is(err, fs.ErrPermission):
			return errHiddenFiles
		case err != nil:
			return nil // it has just been removed
		}
		if used += diskUse(info); used > limit {
			return fmt.Errorf("the query needs more than %s of disk", humanize.IBytes(uint64(limit)))
		}
		return nil
	})
}

// removedBytes is the disk that a process holds in open files that no longer have a name.
func removedBytes(pid int) (bytes int64) {
	descriptors := fmt.Sprintf("/proc/%d/fd", pid)
	entries, _ := os.ReadDir(descriptors) // one that has ended holds nothing
	for _, entry := range entries {
		info, err := os.Stat(filepath.Join(descriptors, entry.Name()))
		if err != nil || !info.Mode().IsRegular() {
			continue
		}
		if stat, ok := info.Sys().(*syscall.Stat_t); ok && stat.Nlink == 0 {
			bytes += diskUse(info)
		}
	}
	return bytes
}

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

// watchDisk calls stop if dir ever holds more than limit. It returns when ctx ends.
func watchDisk(ctx context.Context, dir string, limit int64, stop context.CancelCauseFunc) {
	errFull := fmt.Errorf("the query needs more than %s of disk", humanize.IBytes(uint64(limit)))
	repeat(ctx, watchDiskEvery, func() {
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
	})
}
